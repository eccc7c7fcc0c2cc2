package engine

import (
	"strconv"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// hint translates the Load column of the command's row for the store.
func (b *callBuffers) hint(cmd *command.Command) values.Hint {
	rest := cmd.Args[min(1+cmd.KeyCount(), len(cmd.Args)):]
	switch cmd.Spec.Load {
	case command.LoadValue, command.LoadScore, command.LoadIncrement, command.LoadTopRanks:
		return values.Hint{Whole: true, FewScores: cmd.Spec.Is(command.AddsScores) && len(rest) <= records.MostDiskScores}
	case command.LoadRanks:
		return values.Hint{Ranks: true}
	case command.LoadStream:
		return values.StreamHint
	case command.LoadMember:
		return values.Hint{Members: rest[:1]}
	case command.LoadMembers:
		return values.Hint{Members: rest}
	case command.LoadPairs:
		b.members = b.members[:0]
		for i := len(rest) % 2; i < min(len(rest), 2*values.HintedMembers); i += 2 { // options may precede the pairs
			b.members = append(b.members, rest[i])
		}
		return values.Hint{Members: b.members}
	case command.LoadEnds:
		count := max(numberAt(rest, 0, 1), 1)
		if cmd.EndsWithTimeout() {
			count = 1
		}
		b.runs = append(b.runs[:0], values.Run{First: 0, Last: count - 1}, values.Run{First: -count, Last: -1})
		return values.Hint{Runs: b.runs}
	case command.LoadHead:
		b.runs = append(b.runs[:0], values.Run{First: 0, Last: 0})
		return values.Hint{Runs: b.runs, Pushes: true}
	case command.LoadTail:
		b.runs = append(b.runs[:0], values.Run{First: -1, Last: -1})
		return values.Hint{Runs: b.runs, Pushes: true}
	case command.LoadIndex:
		index := numberAt(rest, 0, 0)
		b.runs = append(b.runs[:0], values.Run{First: index, Last: index})
		return values.Hint{Runs: b.runs}
	case command.LoadRange, command.LoadTrimmed, command.LoadBytes:
		b.runs = append(b.runs[:0], values.Run{First: numberAt(rest, 0, 0), Last: numberAt(rest, 1, 0)})
		return values.Hint{Runs: b.runs, Trims: cmd.Spec.Load == command.LoadTrimmed}
	case command.LoadBit:
		offset := numberAt(rest, 0, 0) / 8
		b.runs = append(b.runs[:0], values.Run{First: offset, Last: offset})
		return values.Hint{Runs: b.runs}
	case command.LoadPatch:
		b.runs = append(b.runs[:0], values.Run{First: -1, Last: -1})
		if len(rest) > 1 {
			offset := numberAt(rest, 0, 0)
			b.runs = append(b.runs, values.Run{First: offset, Last: offset + len(rest[1])})
		}
		return values.Hint{Runs: b.runs}
	default:
		return headerOnly
	}
}

// numberAt returns an argument if it is there and is a number. Reporting a bad one is the handler's job.
func numberAt(args [][]byte, i, otherwise int) int {
	if i < len(args) && len(args[i]) <= len("-9223372036854775808") {
		if number, err := strconv.Atoi(string(args[i])); err == nil {
			return number
		}
	}
	return otherwise
}
