package command

import (
	"math"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Replicas must agree on the reply of a block's PUBLISH, and don't know the subscribers. So from Level5
// the primary counts those first, and logs the payload with a census at its end: a varint for each such command,
// and then the Briefing of its scripts, if they have one.

// Channels returns a message without a payload for each command that publishes, unless the call has its census.
func (c *Call) Channels() (messages []Message) {
	for i := 0; c.LacksCensus() && i < len(c.Commands); i++ {
		if cmd := &c.Commands[i]; cmd.Spec.Is(Publishes) {
			message, _ := MessageOf(cmd.Spec, cmd.Args, func([]byte) []byte { return nil }) // running it reports the error
			messages = append(messages, message)
		}
	}
	return messages
}

// LacksCensus reports whether the payload could have one, and has none.
func (c *Call) LacksCensus() bool { return c.publishes && c.censusBytes == 0 }

// WithCensus returns a copy of a payload that has a count for each of its Channels.
func WithCensus(payload []byte, counts []int64) []byte {
	payload = slices.Grow(slices.Clip(payload), len(counts))
	for _, count := range counts {
		payload = wire.AppendUint(payload, uint64(min(count, math.MaxUint32)))
	}
	return payload
}

// WithoutCensus returns the call's payload as it was sent.
func (c *Call) WithoutCensus(payload []byte) []byte { return payload[:len(payload)-c.censusBytes] }

func (c *Call) decodeCensus(in *wire.Reader) {
	c.censusBytes, c.Level = in.Len(), max(c.Level, clustermap.Level5)
	c.Identity = c.WithoutCensus(c.Identity)
	for i := range c.Commands {
		if cmd := &c.Commands[i]; cmd.Spec.Is(Publishes) {
			cmd.Subscribers = uint32(in.Uint())
		}
	}
	if c.briefingBytes = in.Len(); c.runsScripts && in.Len() > 0 {
		c.Briefing = readBriefing(in)
	}
}
