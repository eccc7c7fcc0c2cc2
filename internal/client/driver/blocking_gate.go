package driver

import "context"

// Gated returns a Caller whose blocking commands call gate before each attempt. It may block, and end their context.
func (c Caller) Gated(gate func()) Caller {
	c.gate = gate
	return c
}

// goesOn reports whether the command may make another attempt.
func (b *blockingPop) goesOn(ctx context.Context) bool {
	if b.gate != nil && ctx.Err() == nil {
		b.gate()
	}
	return ctx.Err() == nil
}
