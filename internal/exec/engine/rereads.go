package engine

import (
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
)

// readAgain replaces the output of a pinned read with all that the read has to show. A reply that is too long to store can still
// be streamed, so only a retry gets the refusal. Likewise only a mark's first attempt gets the changes.
//
// Only the replica that answers does this, so it is no part of the entry: it must neither take back nor add anything. If it can't
// go through, the stored reply stands.
func (x *execution) readAgain(c *call.Call, seed uint64, stored []byte) {
	x.out = handler.Output{Mode: handler.Streamed, Body: x.out.Body[:0], Owner: x.tx}
	x.scope.Seed = seed // so that a script takes the same course
	x.isRereading = true
	x.execute(c)
	x.isRereading = false
	if x.metLock || x.lacksAnswers {
		x.metLock, x.lacksAnswers, c.LockedKey, x.reply.Inquiry, x.reply.PutOff = false, false, nil, nil, false
		x.out.Discard()
		x.out.Stored(stored)
	}
}

// mayChangeState reports whether what runs now is part of an entry, as it is on every replica.
func (x *execution) mayChangeState() bool { return x.logged && !x.isRereading }

// takeBack undoes the changes of a call that is refused.
func (x *execution) takeBack() {
	if x.mayChangeState() {
		x.tx.RollBack()
	}
}
