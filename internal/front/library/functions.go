package library

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/base/glob"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

var functionSubcommands = map[string]subcommand{
	"load":    {1, resp.MaxArguments, answerer.loadLibrary},
	"delete":  {1, 1, answerer.deleteLibrary},
	"flush":   {0, 1, answerer.flushLibraries},
	"list":    {0, resp.MaxArguments, answerer.listLibraries},
	"dump":    {0, 0, answerer.dumpLibraries},
	"restore": {1, 2, answerer.restoreLibraries},
	"stats":   {0, 0, answerer.functionStats},
	"kill":    {0, 0, refusal("NOTBUSY No scripts in execution right now.")},
	"help": {0, 0, helpText(
		"FUNCTION <subcommand> [<arg> ...]. Each acts on the whole cluster. Subcommands are:",
		"LOAD [REPLACE] <code>", "    Keep a library, and return its name.",
		"DELETE <library>", "    Forget one library.",
		"FLUSH [ASYNC|SYNC]", "    Forget all libraries.",
		"LIST [LIBRARYNAME <pattern>] [WITHCODE]", "    Describe the libraries and their functions.",
		"DUMP", "    Return all libraries, in a form that only Tallow reads.",
		"RESTORE <payload> [FLUSH|APPEND|REPLACE]", "    Load the libraries of such a dump.",
		"STATS", "    Count the libraries and functions.",
		"KILL", "    Reply NOTBUSY: a function that runs too long stops by itself.",
	)},
}

// readLibrary runs a library's top level within the limits of a rehearsal.
func readLibrary(code string) (library *script.Library, err error) {
	if len(code) > command.MaxScriptBytes {
		return nil, command.ErrScriptTooLong
	}
	r := &rehearsal{steps: rehearsalSteps, bytes: rehearsalBytes}
	err = command.Error("ERR FUNCTION LOAD timeout: the library's top level takes too many steps or too much memory")
	r.perform(func() { library, err = script.ReadLibrary(r, code) })
	return library, err
}

func (l *Library) loadLibrary(ctx context.Context, args [][]byte) ([]byte, error) {
	options, code := args[:len(args)-1], args[len(args)-1]
	for _, option := range options {
		if !command.IsWord(option, "replace") {
			return nil, command.Error("ERR Unknown option given: " + unquoted(option))
		}
	}
	library, err := readLibrary(string(code))
	if err != nil {
		return nil, err
	}
	return resp.AppendBulk(nil, library.Name), l.addLibraries(ctx, script.Catalog{library}, len(options) > 0)
}

func unquoted(word []byte) string { return strings.Trim(command.Quote(word), "'") }

func (l *Library) deleteLibrary(ctx context.Context, args [][]byte) ([]byte, error) {
	name := string(args[0])
	isGone := func(old script.Catalog) bool { return len(old.Without(name)) == len(old) }
	return resp.AppendOK(nil), l.editOnce(ctx, "delete "+name, isGone, func(old script.Catalog) (script.Catalog, error) {
		if isGone(old) {
			return nil, command.Error("ERR Library not found")
		}
		return old.Without(name), nil
	})
}

func (l *Library) flushLibraries(ctx context.Context, args [][]byte) ([]byte, error) {
	if len(args) == 1 && !command.IsWord(args[0], "sync") && !command.IsWord(args[0], "async") {
		return nil, command.Error("ERR FUNCTION FLUSH only supports SYNC|ASYNC option")
	}
	return resp.AppendOK(nil), l.editCatalog(ctx, func(script.Catalog) (script.Catalog, error) { return nil, nil })
}

func (a answerer) dumpLibraries(ctx context.Context, _ [][]byte) ([]byte, error) {
	functions, err := a.Functions(ctx)
	if err != nil {
		return nil, err
	}
	dump := script.DumpOf(functions.packed)
	if err := a.reserve(len(dump)); err != nil {
		return nil, err
	}
	return resp.AppendBulk(nil, dump), nil
}

// restoreLibraries takes only the code from a dump, and checks it as FUNCTION LOAD does.
func (l *Library) restoreLibraries(ctx context.Context, args [][]byte) ([]byte, error) {
	policy := "append"
	if len(args) == 2 {
		policy = strings.ToLower(string(args[1]))
	}
	if !slices.Contains([]string{"append", "replace", "flush"}, policy) {
		return nil, command.Error("ERR Wrong restore policy given, value should be either FLUSH, APPEND or REPLACE.")
	}
	dumped, err := script.ReadDump(args[0])
	if err != nil {
		return nil, err
	}
	var added script.Catalog
	for _, library := range dumped {
		if ctx.Err() != nil {
			return nil, command.Error("ERR FUNCTION RESTORE timeout; load the libraries one by one")
		}
		if library, err = readLibrary(library.Code); err != nil {
			return nil, err
		}
		if added, err = added.With(script.Catalog{library}, false); err != nil {
			return nil, err
		}
	}
	if policy == "flush" {
		return resp.AppendOK(nil), l.editCatalog(ctx, func(script.Catalog) (script.Catalog, error) { return added, nil })
	}
	return resp.AppendOK(nil), l.addLibraries(ctx, added, policy == "replace")
}

func (a answerer) listLibraries(ctx context.Context, args [][]byte) ([]byte, error) {
	pattern := []byte("*")
	var withCode, hasPattern bool
	for ; len(args) > 0; args = args[1:] {
		switch {
		case !withCode && command.IsWord(args[0], "withcode"):
			withCode = true
		case hasPattern || !command.IsWord(args[0], "libraryname"):
			return nil, command.Error("ERR Unknown argument " + unquoted(args[0]))
		case len(args) == 1:
			return nil, command.Error("ERR library name argument was not given")
		default:
			pattern, hasPattern, args = bytes.ToLower(args[1]), true, args[1:]
		}
	}
	functions, err := a.Functions(ctx)
	if err != nil {
		return nil, err
	}
	var count int
	var listed []byte
	comparisons := 1 << 24
	for _, library := range functions.catalog {
		matches, compared := glob.MatchWithin(pattern, []byte(strings.ToLower(library.Name)), comparisons)
		if comparisons -= compared; comparisons < 0 {
			return nil, command.Error("ERR the pattern takes too long to match")
		}
		if matches {
			count, listed = count+1, appendLibrary(listed, library, withCode)
		}
	}
	if err := a.reserve(len(listed)); err != nil {
		return nil, err
	}
	return append(resp.AppendArray(nil, count), listed...), nil
}

func appendBulks(reply []byte, words ...string) []byte {
	for _, word := range words {
		reply = resp.AppendBulk(reply, word)
	}
	return reply
}

func appendLibrary(reply []byte, library *script.Library, withCode bool) []byte {
	fields := 3
	if withCode {
		fields++
	}
	reply = appendBulks(resp.AppendMap(reply, fields), "library_name", library.Name, "engine", "LUA", "functions")
	reply = resp.AppendArray(reply, len(library.Functions))
	for _, f := range library.Functions {
		if reply = appendBulks(resp.AppendMap(reply, 3), "name", f.Name, "description"); f.Description == nil {
			reply = resp.AppendNull(reply)
		} else {
			reply = resp.AppendBulk(reply, *f.Description)
		}
		reply = resp.AppendSet(resp.AppendBulk(reply, "flags"), len(f.Flags))
		for _, flag := range f.Flags {
			reply = resp.AppendStatus(reply, flag)
		}
	}
	if withCode {
		reply = appendBulks(reply, "library_code", library.Code)
	}
	return reply
}

func (l *Library) functionStats(ctx context.Context, _ [][]byte) ([]byte, error) {
	functions, err := l.Functions(ctx)
	if err != nil {
		return nil, err
	}
	reply := resp.AppendNull(resp.AppendBulk(resp.AppendMap(nil, 2), "running_script"))
	reply = resp.AppendBulk(resp.AppendMap(resp.AppendBulk(reply, "engines"), 1), "LUA")
	reply = resp.AppendInt(resp.AppendBulk(resp.AppendMap(reply, 2), "libraries_count"), int64(len(functions.catalog)))
	return resp.AppendInt(resp.AppendBulk(reply, "functions_count"), int64(len(functions.byName))), nil
}
