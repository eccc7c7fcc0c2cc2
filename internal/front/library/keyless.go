package library

import (
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

// Programs written for one server often declare no keys. Such a script is rehearsed, without data, up to the first key that it uses.

const rehearsalSteps, rehearsalBytes = 200_000, 8 << 20

// rehearsals bounds the processors and the memory that they take.
var rehearsals = make(chan struct{}, 2)

func needsKey(cmd *command.Command, source *script.Source) bool {
	return !cmd.HasKey && strings.Contains(source.Text, "call")
}

// A rehearsal implements script.Host. It is also the panic that ends it.
type rehearsal struct {
	steps int
	bytes int64
	now   time.Time
	// key is nil if the script has used none by the end. The other two say whether the seed and the time may have had a say.
	key             []byte
	drew, readClock bool
}

// rehearse runs a script up to its first key, at a given time.
func (l *Library) rehearse(source *script.Source, args [][]byte, seed uint64, now time.Time) (r *rehearsal) {
	r = &rehearsal{steps: rehearsalSteps, bytes: rehearsalBytes, now: now}
	program, _ := l.Cache.Compile(source, clustermap.NewestLevel)
	if program == nil {
		return r
	}
	for _, arg := range args {
		r.bytes += int64(len(arg))
	}
	r.perform(func() {
		_ = program.Run(r, &script.Request{Args: args, Seed: seed, OnDraw: func() { r.drew = true }}, func([]byte) {}) // its partition will refuse it too
	})
	return r
}

// perform runs a script whose host is r, until it ends or r ends it.
func (r *rehearsal) perform(run func()) {
	rehearsals <- struct{}{}
	defer func() {
		<-rehearsals
		if cause := recover(); cause != nil && cause != r {
			panic(cause)
		}
	}()
	run()
}

// roams reports whether a script's first key lies in another slot at some other time at which it may run, as
// "rate:"..second does. Those times differ from the rehearsal's in every unit, and allow for a clock that is off and a slow commit.
func (l *Library) roams(source *script.Source, args [][]byte, seed uint64, first *rehearsal) bool {
	const unit = 1_111_111 * time.Microsecond
	return first.readClock && slices.ContainsFunc([]time.Duration{-unit, unit, 4 * unit}, func(later time.Duration) bool {
		other := l.rehearse(source, args, seed, first.now.Add(later))
		return !command.SameSlot(first.key, other.key)
	})
}

func (r *rehearsal) Call(cmd *command.Command) []byte {
	switch {
	case cmd.HasKey:
		r.key = append([]byte{}, cmd.Key...)
		panic(r)
	case cmd.Spec.Is(command.ReadsClock):
		r.readClock = true
		return command.AppendTimeReply(nil, r.now)
	}
	return resp.AppendInt(nil, 0)
}

func (r *rehearsal) Step(count int) {
	if r.steps -= count; r.steps < 0 {
		panic(r)
	}
}

func (r *rehearsal) Charge(bytes int64) {
	if r.bytes -= bytes; r.bytes < 0 {
		panic(r)
	}
}

func (r *rehearsal) Compute(_ int, work func()) { work() }

func (r *rehearsal) Detach() {}
