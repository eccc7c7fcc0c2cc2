package script

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/parse"

	"lanternfall.example/tallow/internal/proto/clustermap"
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
	proto *lua.FunctionProto
	// level is the feature level whose rules and prices it follows.
	level    clustermap.Level
	readOnly bool
	// isLibrary says that the program is a library, and function is then the one to call.
	isLibrary bool
	function  string
	tokens    int
	looks     int // that the compiler took at names and constants
	size      int // about the memory that it takes
	// mostUpvalues is the most that one of its functions has.
	mostUpvalues int
	// callees says what kind of thing each name is that the script calls, for errors.
	callees map[string]string
}

// CompileSteps is about the microseconds that a script of some length takes to compile.
func CompileSteps(length int) int { return 20 + length/2 }

// looksPerStep prices the part of compiling that grows faster than the text.
const looksPerStep = 4

// Compile returns a script's program for calls of some feature level, or else the error reply for it.
func Compile(source string, level clustermap.Level) (*Program, command.Error) {
	c := compileScript(source, level)
	return c.Program, c.Failure
}

// A Compilation has a script's program, or else the error reply for it.
type Compilation struct {
	Program *Program
	Failure command.Error
	// Steps is about the microseconds that it took. All replicas agree on it.
	Steps int
	// isShared says that a cache counts the program's memory for its library.
	isShared bool
}

func compileScript(source string, level clustermap.Level) *Compilation {
	if call, isFunction := strings.CutPrefix(source, command.FunctionMark); isFunction && level >= clustermap.Level6 {
		return compileFunction(call, level)
	}
	body, readOnly, failure := cutShebang(source)
	if failure != "" {
		return &Compilation{Failure: failure, Steps: len(source) / bytesPerStep}
	}
	p, err := compile(body, chunkName, level)
	steps := p.steps(source)
	if err != nil {
		return &Compilation{Failure: command.Error("ERR Error compiling script (new function): " + err.Error()), Steps: steps}
	}
	p.readOnly = readOnly
	return &Compilation{Program: p, Steps: steps}
}

// steps is for Compilation.Steps.
func (p *Program) steps(source string) int {
	return len(source)/bytesPerStep + p.tokens/2 + p.looks/looksPerStep/stepsPerHostStep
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

// lanes bound the memory of the compilations under way. A text waits only for others of about its length, and a short one for none.
var lanes = [...]struct {
	leastBytes int
	places     chan struct{}
}{{64 << 10, make(chan struct{}, 2)}, {16 << 10, make(chan struct{}, 2)}, {2 << 10, make(chan struct{}, 2)}}

func enterLane(length int) (leave func()) {
	for _, lane := range lanes {
		if length >= lane.leastBytes {
			lane.places <- struct{}{}
			return func() { <-lane.places }
		}
	}
	return func() {}
}

// compile may block. With an error too, it returns a program that tells how much work was done.
func compile(source, name string, level clustermap.Level) (p *Program, err error) {
	defer enterLane(len(source))()
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case syntaxError:
			err = fmt.Errorf("%s:%d: %s", name, cause.line, cause.message)
		default: // every replica meets it, so it must not end the process
			err = fmt.Errorf("%s: the compiler cannot handle this script", name)
		}
	}()
	if level >= sinceLargerPrograms {
		source = mendComments(source)
	}
	p = &Program{level: max(level, clustermap.Level4), callees: map[string]string{}}
	p.countTokens(source)
	tree, err := parse.Parse(strings.NewReader(source), name)
	if mistake, ok := errors.AsType[*parse.Error](err); ok {
		if mistake.Pos.Line == parse.EOF {
			mistake.Pos.Line, mistake.Token = 1+strings.Count(source, "\n"), "<eof>"
		}
		panic(syntaxError{mistake.Pos.Line, fmt.Sprintf("%s near '%s'", mistake.Message, brief(mistake.Token))})
	} else if err != nil {
		return p, err
	}
	p.proto, err = lua.Compile(rewrite(tree, p), name)
	if mistake, ok := errors.AsType[*lua.CompileError](err); ok {
		panic(syntaxError{mistake.Line, mistake.Message})
	}
	p.size = len(source) + p.trim(p.proto)
	if level >= sinceLargerPrograms {
		splitMoves(p.proto)
	}
	return p, err
}

// A syntaxError is the panic that ends a compilation.
type syntaxError struct {
	line    int
	message string
}

// countTokens leaves mistakes to the parser.
func (p *Program) countTokens(source string) {
	scanner, lexer := parse.NewScanner(strings.NewReader(source), ""), new(parse.Lexer)
	for ; ; p.tokens++ {
		token, err := scanner.Scan(lexer)
		if err != nil || token.Type == parse.EOF {
			return
		}
		if p.tokens == maxTokens {
			panic(syntaxError{token.Pos.Line, fmt.Sprintf("script has more than %d tokens", maxTokens)})
		}
	}
}

// trim frees the kilobytes of spare room that the compiler leaves in each function, and returns about what is left.
func (p *Program) trim(proto *lua.FunctionProto) (size int) {
	if len(proto.DbgUpvalues) > maxUpvalues {
		panic(syntaxError{proto.LineDefined, fmt.Sprintf("function has more than %d upvalues", maxUpvalues)})
	}
	p.mostUpvalues = max(p.mostUpvalues, len(proto.DbgUpvalues))
	proto.IsVarArg &^= lua.VarArgNeedsArg // or each call would put a table of the virtual machine's own kind in arg
	proto.Code, proto.DbgSourcePositions = slices.Clone(proto.Code), slices.Clone(proto.DbgSourcePositions)
	proto.DbgCalls, proto.DbgLocals = slices.Clone(proto.DbgCalls), nil
	size = 1536 + 20*len(proto.Code) + 64*len(proto.Constants)
	for _, inner := range proto.FunctionPrototypes {
		size += p.trim(inner)
	}
	return size
}

// splitMoves undoes the compiler's fusing of hundreds of moves into one instruction, which would cost one step.
func splitMoves(proto *lua.FunctionProto) {
	const opcodeShift, countShift, countMask, mostFused = 26, 9, 0x1ff, 8
	for i, instruction := range proto.Code {
		if int(instruction>>opcodeShift) == lua.OP_MOVEN && instruction>>countShift&countMask >= mostFused {
			proto.Code[i] = instruction&(1<<opcodeShift-1) | uint32(lua.OP_MOVE)<<opcodeShift // the others still follow it
		}
	}
	for _, inner := range proto.FunctionPrototypes {
		splitMoves(inner)
	}
}
