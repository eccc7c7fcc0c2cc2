package session

import (
	"errors"
	"slices"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// wrappedKey is where ONCE and IFVERSION tell clients to find their key. It is
// right unless one wraps the other or a count precedes the keys. The exact
// answer, movablekeys, would cost redis-py two more round trips for every call.
var wrappedKey = command.KeyPositions{First: 3, Last: 3, Step: 1}

// command answers COMMAND from the command table.
func (*Session) command(dst []byte, args [][]byte) []byte {
	if len(args) == 1 {
		return appendCommandInfos(dst, command.All())
	}
	switch subcommand := Subcommand(args); {
	case subcommand == "count" && len(args) == 2:
		return resp.AppendInt(dst, int64(len(command.All())))
	case subcommand == "list" && len(args) == 2:
		dst = resp.AppendArray(dst, len(command.All()))
		for _, spec := range command.All() {
			dst = resp.AppendBulk(dst, spec.Name)
		}
		return dst
	case subcommand == "info":
		return appendCommandInfos(dst, specsNamed(args[2:]))
	case subcommand == "docs":
		return appendCommandDocs(dst, specsNamed(args[2:]))
	case subcommand == "getkeys" && len(args) > 2:
		return appendCommandKeys(dst, args[2:])
	}
	return AppendBadSubcommand(dst, args, "COUNT, LIST, INFO, DOCS and GETKEYS")
}

// specsNamed returns nil for each unknown name, and every command for no names.
func specsNamed(names [][]byte) []*command.Spec {
	if len(names) == 0 {
		return command.All()
	}
	specs := make([]*command.Spec, len(names))
	for i, name := range names {
		specs[i] = command.Lookup(name)
	}
	return specs
}

func appendCommandInfos(dst []byte, specs []*command.Spec) []byte {
	dst = resp.AppendArray(dst, len(specs))
	for _, spec := range specs {
		if spec == nil {
			dst = resp.AppendNull(dst)
		} else {
			dst = appendCommandInfo(dst, spec)
		}
	}
	return dst
}

func appendCommandInfo(dst []byte, spec *command.Spec) []byte {
	keys := spec.Keys
	if spec.Is(command.Wrapper) {
		keys = wrappedKey
	}
	dst = resp.AppendBulk(resp.AppendArray(dst, 10), spec.Name)
	dst = resp.AppendInt(dst, int64(spec.Arity))
	flags := flagNames(spec)
	dst = resp.AppendSet(dst, len(flags))
	for _, flag := range flags {
		dst = resp.AppendStatus(dst, flag)
	}
	for _, position := range []int{keys.First, keys.Last, keys.Step} {
		dst = resp.AppendInt(dst, int64(position))
	}
	categories := acl.CategoriesOf(spec)
	dst = resp.AppendSet(dst, len(categories))
	for _, category := range categories {
		dst = resp.AppendStatus(dst, "@"+category)
	}
	// Tips, key specifications and subcommands are left empty.
	for range 3 {
		dst = resp.AppendSet(dst, 0)
	}
	return dst
}

func flagNames(spec *command.Spec) (names []string) {
	if spec.Is(command.Write | command.Wrapper) {
		names = append(names, "write")
	}
	if spec.Is(command.Read) {
		names = append(names, "readonly")
	}
	if spec.Is(command.MayGrow) {
		names = append(names, "denyoom")
	}
	if spec.Is(command.Blocks) {
		names = append(names, "blocking")
	}
	if spec.Is(command.PubSub) {
		names = append(names, "pubsub")
	}
	if spec.Is(command.Brief) {
		names = append(names, "fast")
	}
	if spec.Keys.Movable() {
		names = append(names, "movablekeys")
	}
	if allowedToStrangers(spec) {
		names = append(names, "no_auth")
	}
	return names
}

func appendCommandDocs(dst []byte, specs []*command.Spec) []byte {
	header, count := len(dst), 0
	dst = resp.AppendMap(dst, 0)
	for _, spec := range specs {
		if spec != nil {
			dst = resp.AppendMap(resp.AppendBulk(dst, spec.Name), 3)
			dst = resp.AppendBulks(dst, "summary", spec.Summary, "group", spec.Group, "complexity", spec.Complexity)
			count++
		}
	}
	return resp.SetCount(dst, header, count)
}

// appendCommandKeys words its errors as Valkey does, because redis-py matches on them.
func appendCommandKeys(dst []byte, args [][]byte) []byte {
	parsed, err := command.Parse(args)
	switch {
	case parsed.Spec == nil:
		return resp.AppendError(dst, "ERR Invalid command specified")
	case err != nil && !errors.Is(err, command.ErrCrossSlot):
		return resp.AppendError(dst, "ERR Invalid arguments specified for command")
	case !parsed.HasKey:
		return resp.AppendError(dst, "ERR The command has no key arguments")
	}
	keys := slices.Collect(parsed.Keys())
	return resp.AppendBulks(resp.AppendArray(dst, len(keys)), keys...)
}
