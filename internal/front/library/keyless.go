package library

import (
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
	key   []byte
}

// firstKey returns nil if the script has used no key by the end of its rehearsal. It also reports whether the seed may have had a say.
func (l *Library) firstKey(source *script.Source, args [][]byte, seed uint64) (key []byte, drew bool) {
	program, _ := l.Cache.Compile(source, clustermap.NewestLevel)
	if program == nil {
		return nil, false
	}
	r := &rehearsal{steps: rehearsalSteps, bytes: rehearsalBytes}
	for _, arg := range args {
		r.bytes += int64(len(arg))
	}
	rehearsals <- struct{}{}
	defer func() {
		<-rehearsals
		if cause := recover(); cause != nil && cause != r {
			panic(cause)
		}
		key = r.key
	}()
	_ = program.Run(r, &script.Request{Args: args, Seed: seed, OnDraw: func() { drew = true }}, func([]byte) {}) // its partition will refuse it too
	return nil, drew
}

func (r *rehearsal) Call(cmd *command.Command) []byte {
	switch {
	case cmd.HasKey:
		r.key = append([]byte{}, cmd.Key...)
		panic(r)
	case cmd.Spec.Is(command.ReadsClock):
		return command.AppendTimeReply(nil, time.Now())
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
