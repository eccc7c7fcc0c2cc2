package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// BuiltinNames returns the name of each function in Go that a script can reach.
func BuiltinNames() (names []string) {
	m := newMachine(false)
	note := func(key, v value) {
		name := key.String()
		if v.Type() == lua.LTFunction && !strings.HasPrefix(name, "server.") {
			names = append(names, name)
		}
		if t := asTable(v); t != nil && name != "_G" && name != globalsName && name != "server" {
			for _, e := range t.entries {
				if e.value.Type() == lua.LTFunction {
					names = append(names, name+"."+e.key.String())
				}
			}
		}
	}
	m.root.Env.ForEach(note)
	m.operators.ForEach(note)
	return names
}

// NoteOpcodes adds those of the program's instructions.
func (p *Program) NoteOpcodes(seen map[int]bool) {
	for pending := []*lua.FunctionProto{p.proto}; len(pending) > 0; pending = append(pending[1:], pending[0].FunctionPrototypes...) {
		for _, instruction := range pending[0].Code {
			seen[int(instruction>>26)] = true
		}
	}
}

// StepsToCompile is what a script costs that is compiled without a cache.
func StepsToCompile(source string) int { return compileScript(source, clustermap.NewestLevel).Steps }
