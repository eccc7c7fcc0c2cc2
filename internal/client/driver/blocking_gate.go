package driver

import "context"

// Gated returns a Caller whose blocking commands call gate before each attempt. It may block, and end their context.
func (c Caller) Gated(gate func()) Caller {
	c.gate = gate
	return c
}

// WaitingWhile returns a Caller whose blocking commands time out when a context ends.
func (c Caller) WaitingWhile(waiting context.Context) Caller {
	c.waiting = waiting
	return c
}

// goesOn reports whether the command may make another attempt.
func (b *blockingPop) goesOn(ctx context.Context) bool {
	if b.gate != nil && ctx.Err() == nil {
		b.gate()
	}
	return ctx.Err() == nil
}
