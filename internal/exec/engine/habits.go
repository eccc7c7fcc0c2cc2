package engine

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/command"
)

// On a large board, an update that Preview has not foreseen spends most of its time on cache misses. What a script
// will look up can't be told without running it. So the engine notes which of its arguments it has used for that before.
// A wrong guess costs only time.

// A habit has the places, in a script's command, of a member of its first key and of the amount that is added to that. 0 is none.
type habit struct {
	script         uint64
	member, amount int
	// usualAmount stands in for one that is no argument.
	usualAmount float64
}

type habits [64]habit

// of returns the place for a script's habit, which it shares with others.
func (all *habits) of(cmd *command.Command) (_ *habit, script uint64) {
	script = xxh3.Hash(cmd.Args[1][:min(len(cmd.Args[1]), 16)])
	return &all[script%uint64(len(all))], script
}

// note learns from a command that a script has called.
func (all *habits) note(outer, called *command.Command) {
	const mostSearched = 16
	var access values.Access
	if describeMembers(called, &access); access.Member == nil || !bytes.Equal(called.Key, outer.Key) {
		return
	}
	placeOf := func(word []byte) int {
		first := 3 + outer.KeyCount()
		args := outer.Args[first:min(len(outer.Args), first+mostSearched)]
		if i := slices.IndexFunc(args, func(arg []byte) bool { return bytes.Equal(arg, word) }); i >= 0 {
			return first + i
		}
		return 0
	}
	if h, script := all.of(outer); called.Spec.Is(command.AddsScores) {
		*h = habit{script, placeOf(access.Member), placeOf(called.Args[2]), access.Amount}
	} else if h.script != script {
		*h = habit{script: script, member: placeOf(access.Member)}
	}
}

// describe is describeMembers for a command that runs a script.
func (all *habits) describe(cmd *command.Command, access *values.Access) {
	h, script := all.of(cmd)
	if h.script != script || h.member == 0 || max(h.member, h.amount) >= len(cmd.Args) {
		return
	}
	if access.Member, access.Amount = cmd.Args[h.member], h.usualAmount; h.amount != 0 {
		access.Amount = handler.GuessDouble(cmd.Args[h.amount])
	}
}
