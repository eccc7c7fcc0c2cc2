package script

import (
	"errors"
	"slices"
	"strings"
	"sync"

	lua "github.com/yuin/gopher-lua"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Each call of a function runs its library's top level anew, and then the callback that this has registered.
// So no variable outlives a call, and a replica needs nothing but the entry. See command.FunctionScript.

const libraryChunkName = "user_function"

// ErrNoFunction is the reply to a call of a function that no library has.
const ErrNoFunction command.Error = "ERR Function not found"

const nameRule = " names can only contain letters, numbers, or underscores(_) and must be at least one character long"

// functionFlags are in the order in which FUNCTION LIST gives them. Only the first has an effect.
var functionFlags = []string{"no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"}

// A Function is what a library has registered.
type Function struct {
	Name string
	// Description is nil if there is none.
	Description *string
	Flags       []string
}

// A registration is the part of a session that only functions use.
type registration struct {
	// isOpen says that the library's top level is running.
	isOpen bool
	// callback and noWrites are those of the function that is being called.
	callback value
	noWrites bool
	// onRegister is Request.onRegister.
	onRegister func(Function) (refusal command.Error)
}

// Libraries have other globals than scripts, and so machines of their own.
var idleLibraryMachines = sync.Pool{New: func() any { return newMachine(true) }}

// IsName reports whether a library or a function may have the name.
func IsName(name string) bool {
	return name != "" && !strings.ContainsFunc(name, func(r rune) bool {
		return r != '_' && (r < '0' || r > '9') && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z')
	})
}

// compileFunction takes what follows command.FunctionMark.
func compileFunction(source string, level clustermap.Level) *Compilation {
	name, code, _ := strings.Cut(source, "\n")
	body := strings.IndexByte(code, '\n')
	if body < 0 {
		return &Compilation{Failure: ErrNoFunction, Steps: len(source) / bytesPerStep}
	}
	p, err := compile(code[body:], libraryChunkName, level)
	if err != nil {
		return &Compilation{Failure: command.Error("ERR Error compiling function: " + err.Error()), Steps: p.steps(source)}
	}
	return p.calling(name, source)
}

// calling returns a library's program as the call of one of its functions. The compiled code is shared.
func (p *Program) calling(function, source string) *Compilation {
	call := *p
	call.isLibrary, call.function = true, function
	return &Compilation{Program: &call, Steps: p.steps(source)}
}

// runFunction is run for a library. Without a function to call, it only runs the top level.
func (m *machine) runFunction() []byte {
	m.entry.Proto, m.registration.isOpen = m.program.proto, true
	thread, r := m.main, &m.registration
	m.main = nil // unless it ends well
	failure := m.attempt(func() {
		thread.Push(m.entry)
		thread.Call(0, 0)
	})
	switch r.isOpen = false; {
	case failure != nil:
		return resp.AppendError(m.out[:0], "ERR Error registering functions: "+m.messageOf(failure))
	case r.callback == nil:
		return resp.AppendError(m.out[:0], string(ErrNoFunction))
	case r.noWrites:
		m.forbidden = command.Write | command.Publishes
	case m.forbidden != 0:
		return resp.AppendError(m.out[:0], "ERR Can not execute a script with write flag using *_ro command.")
	}
	m.fillInput()
	return m.runOn(thread, r.callback, m.keys.value(), m.args.value())
}

// registerFunction is redis.register_function.
func (m *machine) registerFunction() int {
	r := &m.registration
	m.refuseUnless(r.isOpen, "ERR server.register_function can only be called on FUNCTION LOAD command")
	function, callback := m.registrationArguments()
	m.spend(len(function.Name) / 8)
	if r.onRegister != nil {
		if refusal := r.onRegister(function); refusal != "" {
			panic(stop(refusal))
		}
	}
	if strings.EqualFold(function.Name, m.program.function) {
		r.callback, r.noWrites = callback, slices.Contains(function.Flags, functionFlags[0])
	}
	return 0
}

func (m *machine) registrationArguments() (function Function, callback value) {
	count, hasName := m.L.GetTop(), false
	m.refuseUnless(count == 1 || count == 2, "ERR wrong number of arguments to server.register_function")
	if count == 2 {
		function.Name, hasName = m.toText(m.arg(1))
		m.refuseUnless(hasName, "ERR first argument to server.register_function must be a string")
		m.refuseUnless(m.arg(2).Type() == lua.LTFunction, "ERR second argument to server.register_function must be a function")
		return function, m.arg(2)
	}
	named := asTable(m.arg(1))
	m.refuseUnless(named != nil, "ERR calling server.register_function with a single argument is only applicable to Lua table (representing named arguments).")
	for key, v := range m.all(named) {
		name, isText := m.toText(key)
		m.refuseUnless(isText, "ERR named argument key given to server.register_function is not a string")
		switch strings.ToLower(brief(name)) {
		case "function_name":
			function.Name, hasName = m.toText(v)
			m.refuseUnless(hasName, "ERR function_name argument given to server.register_function must be a string")
		case "description":
			description, isText := m.toText(v)
			m.refuseUnless(isText, "ERR description argument given to server.register_function must be a string")
			function.Description = &description
		case "callback":
			m.refuseUnless(v.Type() == lua.LTFunction, "ERR callback argument given to server.register_function must be a function")
			callback = v
		case "flags":
			function.Flags = m.flagsIn(asTable(v))
		default:
			m.refuseUnless(false, "ERR unknown argument given to server.register_function")
		}
	}
	m.refuseUnless(hasName, "ERR server.register_function must get a function name argument")
	m.refuseUnless(callback != nil, "ERR server.register_function must get a callback argument")
	return function, callback
}

func (m *machine) flagsIn(list *table) []string {
	m.refuseUnless(list != nil, "ERR flags argument to server.register_function must be a table representing function flags")
	given := map[string]bool{}
	for i := 1; list.at(i) != lua.LNil; i++ {
		m.spend(builtinCost)
		flag, _ := m.toText(list.at(i))
		flag = strings.ToLower(brief(flag))
		m.refuseUnless(slices.Contains(functionFlags, flag), "ERR unknown flag given")
		given[flag] = true
	}
	return slices.DeleteFunc(slices.Clone(functionFlags), func(flag string) bool { return !given[flag] })
}

// ReadLibrary checks the code of a library, and runs its top level on a host that is never asked to run a command.
func ReadLibrary(host Host, code string) (*Library, error) {
	name, err := libraryName(code)
	if err != nil {
		return nil, err
	}
	compilation := compileFunction("\n"+code, clustermap.NewestLevel)
	if compilation.Failure != "" {
		return nil, compilation.Failure
	}
	library, names, size := &Library{Name: name, Code: code}, map[string]bool{}, 0
	request := &Request{Logs: true, onRegister: func(f Function) command.Error {
		if size += len(f.Name); f.Description != nil {
			size += len(*f.Description)
		}
		switch {
		case size+len(command.FunctionScript("", ""))+len(code) > command.MaxScriptBytes || len(library.Functions) == maxFunctions:
			return ErrCatalogFull
		case !IsName(f.Name):
			return "ERR Function" + nameRule
		case names[strings.ToLower(f.Name)]:
			return "ERR Function already exists in the library"
		}
		library.Functions, names[strings.ToLower(f.Name)] = append(library.Functions, f), true
		return ""
	}}
	var failure command.Error
	if refusal := compilation.Program.Run(host, request, func(reply []byte) { failure = command.Error(resp.ErrorMessage(reply)) }); refusal != "" {
		return nil, refusal
	}
	switch {
	case !errors.Is(failure, ErrNoFunction): // as it must be, since none was asked for
		return nil, failure
	case len(library.Functions) == 0:
		return nil, command.Error("ERR No functions registered")
	}
	return library, nil
}

// libraryName reads a first line such as "#!lua name=scores".
func libraryName(code string) (string, error) {
	line, _, hasBody := strings.Cut(code, "\n")
	switch {
	case !strings.HasPrefix(line, "#!"):
		return "", command.Error("ERR Missing library metadata")
	case !hasBody:
		return "", command.Error("ERR Invalid library metadata")
	}
	words, name, hasName := strings.Fields(line), "", false
	for _, word := range words[1:] {
		option, given, hasValue := strings.Cut(word, "=")
		switch {
		case !hasValue || !strings.EqualFold(option, "name"):
			return "", command.Error("ERR Invalid metadata value given: " + brief(word))
		case hasName:
			return "", command.Error("ERR Invalid metadata value, name argument was given multiple times")
		}
		name, hasName = strings.Trim(given, `"'`), true
	}
	switch {
	case !hasName:
		return "", command.Error("ERR Library name was not given")
	case !IsName(name):
		return "", command.Error("ERR Library" + nameRule)
	case !strings.EqualFold(words[0], "#!lua"):
		return "", command.Error("ERR Engine " + command.Quote([]byte(words[0][2:])) + " not found")
	}
	return name, nil
}
