package coordinator

import (
	"strconv"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// readEachStream is the recipe of XREAD and XREADGROUP.
func readEachStream(a *attempt, cmd *command.Command) []byte {
	var reads []*command.Command
	for key := range cmd.KeyCount() {
		reads = append(reads, parse(cmd.ArgsFor(key)))
	}
	replies := a.try(reads...)
	if failure := firstError(replies); failure != nil {
		return failure
	}
	joined, total := resp.WidenCount(resp.AppendNamedList(nil, 0)), 0
	for _, reply := range replies {
		count, streams := resp.CutNamedList(reply)
		joined, total = append(joined, streams...), total+count
	}
	if total == 0 {
		return replies[0]
	}
	resp.FillCount(joined, 0, total)
	return joined
}

var streamKind = &kind{length: "XLEN"}

func readingStream(key []byte) *command.Command {
	return newCommand("XINFO", []byte("STREAM"), key, []byte("FULL"), []byte("COUNT"), []byte("0"))
}

// writingStream turns the reply of readingStream into an XLOAD.
func writingStream(key []byte, info resp.Value) *command.Command {
	args := [][]byte{key}
	add := func(part string, values ...resp.Value) {
		args = append(args, []byte(part))
		for _, value := range values {
			args = append(args, asArgument(value))
		}
	}
	for _, entry := range info.Field("entries").Elements {
		id, fields := entry.Elements[0], entry.Elements[1].Elements
		add("ENTRY", append([]resp.Value{id, {Kind: resp.Int, Int: int64(len(fields) / 2)}}, fields...)...)
	}
	for _, group := range info.Field("groups").Elements {
		name := group.Field("name")
		add("GROUP", name, group.Field("last-delivered-id"), group.Field("entries-read"))
		for _, consumer := range group.Field("consumers").Elements {
			add("CONSUMER", name, consumer.Field("name"), consumer.Field("seen-time"), consumer.Field("active-time"))
			for _, delivery := range consumer.Field("pending").Elements {
				add("PENDING", append([]resp.Value{name, consumer.Field("name")}, delivery.Elements...)...)
			}
		}
	}
	add("STATE", info.Field("last-generated-id"), info.Field("max-deleted-entry-id"), info.Field("entries-added"))
	return newCommand("XLOAD", args...)
}

func asArgument(value resp.Value) []byte {
	switch value.Kind {
	case resp.Int:
		return strconv.AppendInt(nil, value.Int, 10)
	case resp.Null:
		return []byte("-1") // an unknown count
	default:
		return value.Bytes
	}
}
