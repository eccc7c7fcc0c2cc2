package handler

import (
	"slices"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// mostEstimated bounds the commands of a call that an estimate looks at, since it cannot pause.
const mostEstimated = 256

// ReplyBytes estimates how much stored data the reply of a call that writes will hold, from the keys that are in memory.
// It is 0 only if the reply can hold none.
func ReplyBytes(p *values.Partition, c *command.Call) (total int64) {
	sample := c.Commands[:min(len(c.Commands), mostEstimated)]
	for i := range sample {
		if cmd := &sample[i]; cmd.Takes() || cmd.ReadsData() || cmd.OnlyReads() {
			key, _ := p.Summarize(cmd.Key)
			total += 1 + replyBytes(cmd, key, c.RequestID != nil)
		}
	}
	if len(sample) < len(c.Commands) {
		return 1 + total*int64(len(c.Commands))/mostEstimated
	}
	return total
}

// MostCopiedToReply bounds the bytes in a call's reply that are not removed from their keys. It is 0 only if there are none.
func MostCopiedToReply(p *values.Partition, c *command.Call) (most int64) {
	looks := mostEstimated
	for i := range c.Commands {
		cmd := &c.Commands[i]
		switch {
		case !cmd.HasKey && cmd.Spec.Is(command.Read) && !cmd.Spec.Is(command.Brief), cmd.CopiesOtherKeys(), i == 16*mostEstimated:
			return MaxReplyBytes
		case !cmd.HasKey:
			most += argumentBytes(cmd) // as for ECHO
		case cmd.ReadsData() || cmd.OnlyReads() || cmd.Spec.Is(command.KeepsReturned):
			for name := range cmd.Keys() {
				key, known := p.Summarize(name)
				if looks--; looks < 0 || !known {
					return MaxReplyBytes
				}
				most += 1 + key.DiskBytes()*repeats(cmd)
			}
		}
	}
	return most
}

// repeats is how often a read may return one element.
func repeats(cmd *command.Command) int64 {
	switch cmd.Spec.Selects {
	case command.NamedElements:
		return int64(len(cmd.Args) - 2)
	case command.RandomElements:
		count, _ := parseInteger(cmd.Args[min(2, len(cmd.Args)-1)])
		return -min(max(count, -MaxBuiltElements), -1)
	default:
		return 1
	}
}

func argumentBytes(cmd *command.Command) (total int64) {
	sample := cmd.Args[1:min(len(cmd.Args), 1+mostEstimated)]
	for _, arg := range sample {
		total += int64(len(arg))
	}
	return total * int64(len(cmd.Args)-1) / int64(max(len(sample), 1))
}

// replyBytes goes by a command's first key. It takes elements to be of the average size,
// and the number that a write takes from its last argument.
func replyBytes(cmd *command.Command, key values.Summary, stored bool) int64 {
	const usualScriptReplyBytes, usualPagesBehind = 256, 64
	switch {
	case cmd.Spec.Is(command.RunsScript):
		return usualScriptReplyBytes
	case key.Type == values.TypeString, cmd.OnlyReads() && !slices.ContainsFunc(cmd.Args[2:min(len(cmd.Args), mostEstimated)], isLimit):
		return key.Bytes
	case key.Type == values.TypeNone || cmd.Spec.Is(command.Read) && !stored:
		return 0
	case cmd.Spec.Is(command.ReadsStreams): // a page for each entry, and few readers are far behind
		return key.Part(min(cmd.StreamRead().Count, key.Elements, usualPagesBehind)).Bytes
	case cmd.EndsWithTimeout():
		return key.Part(1).Bytes
	case cmd.Spec.Is(command.Read):
		return key.Part(elementsRead(cmd, key.Elements)).Bytes
	}
	count, _ := parseInteger(cmd.Args[len(cmd.Args)-1])
	if cmd.Spec.Selects == command.NamedElements {
		count = int64(len(cmd.Args)) // each names one, but for a few
	}
	return key.Part(atMost(max(count, 1), key.Elements)).Bytes
}

func isLimit(option []byte) bool { return command.IsWord(option, "limit") }

// elementsRead counts the elements of a whole collection, a range of positions or some names, and none for any other read.
func elementsRead(cmd *command.Command, length int) int {
	switch cmd.Spec.Selects {
	case command.AllElements:
		return length
	case command.NamedElements:
		return min(len(cmd.Args)-2, length)
	case command.RankRange:
		first, isFirst := parseInteger(cmd.Args[2])
		last, isLast := parseInteger(cmd.Args[3])
		if isFirst && isLast && (len(cmd.Args) == 4 || command.IsWord(cmd.Args[4], "withscores")) {
			return clampSpan(first, last, length).len()
		}
	default:
	}
	return 0
}
