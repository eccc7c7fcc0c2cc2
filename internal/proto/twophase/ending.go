package twophase

import (
	"slices"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/base/wire"
)

// An Ending marks a command of a Decide that ends a command or script across slots, whose pivot can't be locked (G9). It needs clustermap.Level6.
type Ending struct {
	// Command is its number in the share.
	Command int
	// IsUnshown keeps its reply out of the block's. Such a command only fills or deletes a scratch key.
	IsUnshown bool
	// The rest is for a script. It runs with this Seed and these KEYS, and its first commands get the replies that other slots have voted.
	Seed  uint64
	Keys  [][]byte
	Voted []VotedCall
}

// A VotedCall is one such command, by the HashOfCall of its arguments.
type VotedCall struct {
	Hash  uint64
	Reply []byte
}

// HashOfCall lets the pivot check that a script takes the course that it took at the coordinator.
func HashOfCall(args [][]byte) uint64 { return xxh3.Hash(appendStrings(nil, args)) }

// EndingOf returns that of one of a Decide's commands, or nil.
func (s *Step) EndingOf(command int) *Ending {
	if i, found := slices.BinarySearchFunc(s.Endings, command, func(e Ending, command int) int { return e.Command - command }); found {
		return &s.Endings[i]
	}
	return nil
}

// Shows reports whether the reply of one of a Decide's commands goes in the block's.
func (s *Step) Shows(command int) bool {
	e := s.EndingOf(command)
	return e == nil || !e.IsUnshown
}

// appendEndings appends them as varints and strings:
//
//	| count | ( command | is unshown | seed | count | key ... | count | ( hash | reply ) ... ) ... |
func appendEndings(dst []byte, endings []Ending) []byte {
	dst = wire.AppendUint(dst, uint64(len(endings)))
	for _, e := range endings {
		dst = appendStrings(wire.AppendUint(dst, uint64(e.Command), flagIf(e.IsUnshown, 1), e.Seed), e.Keys)
		dst = wire.AppendUint(dst, uint64(len(e.Voted)))
		for _, voted := range e.Voted {
			dst = wire.AppendBytes(wire.AppendUint(dst, voted.Hash), voted.Reply)
		}
	}
	return dst
}

// readEndings takes them only in the order of their commands.
func readEndings(in *wire.Reader, commands int) (endings []Ending) {
	for range readBelow(in, uint64(commands)+1) {
		e := Ending{Command: int(readBelow(in, uint64(commands))), IsUnshown: in.Uint() != 0, Seed: in.Uint(), Keys: readStrings(in, nil)}
		for range readBelow(in, MaxRounds) {
			e.Voted = append(e.Voted, VotedCall{in.Uint(), in.Bytes()})
		}
		if len(endings) > 0 && e.Command <= endings[len(endings)-1].Command {
			in.Fail()
		}
		endings = append(endings, e)
	}
	return endings
}
