package script

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/parse"

	"lanternfall.example/tallow/internal/proto/command"
)

const chunkName = "user_script"

// These bound the time and memory of compiling, which cannot pause.
const (
	maxTokens    = 100_000
	maxFunctions = 2000
	// maxConstants is for one function. The compiler looks at all of them for each use of one.
	maxConstants = 10_000
	maxDepth     = 500
	maxUpvalues  = 255
)

// A Program is a compiled script. Any number of goroutines may run it at once.
type Program struct {
	proto    *lua.FunctionProto
	readOnly bool
	tokens   int
	size     int // about the memory that it takes
	// callees says what kind of thing each name is that the script calls, for errors.
	callees map[string]string
}

// CompileSteps is about the microseconds that a script of some length takes to compile.
func CompileSteps(length int) int { return 20 + length/2 }

// Compile returns a script's program, or else the error reply for it.
func Compile(source string) (*Program, command.Error) {
	body, readOnly, failure := cutShebang(source)
	if failure != "" {
		return nil, failure
	}
	p, err := compile(body, chunkName)
	if err != nil {
		return nil, command.Error("ERR Error compiling script (new function): " + err.Error())
	}
	p.readOnly = readOnly
	return p, ""
}

// cutShebang takes off a first line such as "#!lua flags=no-writes", but leaves its line break.
func cutShebang(source string) (body string, readOnly bool, failure command.Error) {
	if !strings.HasPrefix(source, "#!") {
		return source, false, ""
	}
	end := strings.IndexByte(source, '\n')
	if end < 0 {
		return "", false, "ERR Invalid script shebang"
	}
	words := strings.Fields(source[:end])
	if !strings.EqualFold(words[0], "#!lua") {
		return "", false, command.Error("ERR Could not find scripting engine " + command.Quote([]byte(words[0][2:])))
	}
	for _, option := range words[1:] {
		flags, ok := strings.CutPrefix(option, "flags=")
		if !ok {
			return "", false, command.Error("ERR Unknown lua shebang option: " + brief(option))
		}
		for flag := range strings.SplitSeq(flags, ",") {
			switch flag {
			case "no-writes":
				readOnly = true
			case "", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys":
			default:
				return "", false, command.Error("ERR Unexpected flag in script shebang: " + brief(flag))
			}
		}
	}
	return source[end:], readOnly, ""
}

// brief returns as much of a script's text as an error should show.
func brief(s string) string { return s[:min(len(s), 128)] }

func compile(source, name string) (p *Program, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case syntaxError:
			p, err = nil, fmt.Errorf("%s:%d: %s", name, cause.line, cause.message)
		default: // every replica meets it, so it must not end the process
			p, err = nil, fmt.Errorf("%s: the compiler cannot handle this script", name)
		}
	}()
	p = &Program{tokens: countTokens(source), callees: map[string]string{}}
	tree, err := parse.Parse(strings.NewReader(source), name)
	if mistake, ok := errors.AsType[*parse.Error](err); ok {
		if mistake.Pos.Line == parse.EOF {
			mistake.Pos.Line, mistake.Token = 1+strings.Count(source, "\n"), "<eof>"
		}
		panic(syntaxError{mistake.Pos.Line, fmt.Sprintf("%s near '%s'", mistake.Message, brief(mistake.Token))})
	} else if err != nil {
		return nil, err
	}
	p.proto, err = lua.Compile(rewrite(tree, p.callees), name)
	if mistake, ok := errors.AsType[*lua.CompileError](err); ok {
		panic(syntaxError{mistake.Line, mistake.Message})
	}
	p.size = len(source) + trim(p.proto)
	return p, err
}

// A syntaxError is the panic that ends a compilation.
type syntaxError struct {
	line    int
	message string
}

// countTokens leaves mistakes to the parser.
func countTokens(source string) (count int) {
	scanner, lexer := parse.NewScanner(strings.NewReader(source), ""), new(parse.Lexer)
	for ; ; count++ {
		token, err := scanner.Scan(lexer)
		if err != nil || token.Type == parse.EOF {
			return count
		}
		if count == maxTokens {
			panic(syntaxError{token.Pos.Line, fmt.Sprintf("script has more than %d tokens", maxTokens)})
		}
	}
}

// trim frees the kilobytes of spare room that the compiler leaves in each function, and returns about what is left.
func trim(proto *lua.FunctionProto) (size int) {
	if len(proto.DbgUpvalues) > maxUpvalues {
		panic(syntaxError{proto.LineDefined, fmt.Sprintf("function has more than %d upvalues", maxUpvalues)})
	}
	proto.IsVarArg &^= lua.VarArgNeedsArg // or each call would put a table of the virtual machine's own kind in arg
	proto.Code, proto.DbgSourcePositions = slices.Clone(proto.Code), slices.Clone(proto.DbgSourcePositions)
	proto.DbgCalls, proto.DbgLocals = slices.Clone(proto.DbgCalls), nil
	size = 1536 + 20*len(proto.Code) + 64*len(proto.Constants)
	for _, inner := range proto.FunctionPrototypes {
		size += trim(inner)
	}
	return size
}
