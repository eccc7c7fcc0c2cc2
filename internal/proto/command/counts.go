package command

import (
	"math"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Replicas must agree on the reply of a block's PUBLISH, and don't know the subscribers. So from Level5
// the primary counts those first, and logs the payload with the counts at its end: a varint for each such command,
// and then the ScriptInputs of its scripts, if they have any.

// Channels returns a message without a payload for each command that publishes, unless the call has its counts.
func (c *Call) Channels() (messages []Message) {
	for i := 0; c.LacksCounts() && i < len(c.Commands); i++ {
		if cmd := &c.Commands[i]; cmd.Spec.Is(Publishes) {
			message, _ := MessageOf(cmd.Spec, cmd.Args, func([]byte) []byte { return nil }) // running it reports the error
			messages = append(messages, message)
		}
	}
	return messages
}

// LacksCounts reports whether the payload could have counts, and has none.
func (c *Call) LacksCounts() bool { return c.publishes && c.countsBytes == 0 }

// WithCounts returns a copy of a payload that has a count for each of its Channels.
func WithCounts(payload []byte, counts []int64) []byte {
	payload = slices.Grow(slices.Clip(payload), len(counts))
	for _, count := range counts {
		payload = wire.AppendUint(payload, uint64(min(count, math.MaxUint32)))
	}
	return payload
}

// WithoutCounts returns the call's payload as it was sent.
func (c *Call) WithoutCounts(payload []byte) []byte { return payload[:len(payload)-c.countsBytes] }

func (c *Call) decodeCounts(in *wire.Reader) {
	c.countsBytes, c.Level = in.Len(), max(c.Level, clustermap.Level5)
	c.Identity = c.WithoutCounts(c.Identity)
	for i := range c.Commands {
		if cmd := &c.Commands[i]; cmd.Spec.Is(Publishes) {
			cmd.Subscribers = uint32(in.Uint())
		}
	}
	if c.inputsBytes = in.Len(); c.runsScripts && in.Len() > 0 {
		c.Inputs = readScriptInputs(in)
	}
}
