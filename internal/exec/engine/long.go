package engine

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Decoding a call, and describing it to the request-ID table, take time in proportion to its length and cannot pause.
// So another goroutine does both for a long call. Nothing changes such a payload, even after its request has ended.

// decodeAside has a call wait for its decoding.
func (e *Engine) decodeAside(c *call.Call, ready func()) {
	decoded, loads := call.New(c.Payload), &call.Loads{Left: 1}
	c.Loads = loads
	var identity *twophase.Identity
	decode := func() {
		if decoded.Decode() == nil && decoded.RequestID != nil && decoded.Step == nil {
			identity = new(new(callBuffers).identityOf(decoded))
		}
	}
	e.store.LoadThen(decode, func() {
		if c.Loads == loads {
			c.Adopt(decoded)
			c.Loads, c.Derived = nil, identity
		}
		ready()
	})
}
