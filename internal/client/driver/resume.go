package driver

import (
	"bytes"
	"context"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// The reply of a write may be the only copy of what that removed, so it must outlast its node even after its
// caller has been given some pieces. Every replica has it under the request ID. The client asks again, and skips as much.

// resumePause spaces the attempts that give the caller nothing new.
const resumePause = 100 * time.Millisecond

// A storedWrite is a write that has run, and how far its reply has come.
type storedWrite struct {
	wire, id []byte
	slot     clustermap.Slot
	commands int
	// drop frees the stored reply, if only this client knows its ID.
	drop []byte
	// given counts the bytes that the caller has, and repeated those of them that are yet to come again.
	given, repeated int
	// lostAt is when the reply broke off, or zero if the caller has had more since.
	lostAt instant
}

func storedWriteOf(r *request) *storedWrite {
	w := &storedWrite{wire: bytes.Clone(r.wire), id: bytes.Clone(r.id), slot: r.slot, commands: r.commands}
	if r.idKind == ownID {
		w.drop = r.dropReplyCommand()
	}
	return w
}

// resuming returns what takes a piece in place of done, and passes on only what is new.
func (l *LongReply) resuming(done func(piece []byte, more bool, err error)) func([]byte, bool, error) {
	w := l.write
	return func(piece []byte, more bool, err error) {
		switch {
		case err != nil && w.lostAt == 0:
			w.lostAt = now()
			l.resume(done)
			return
		case err != nil && now()-w.lostAt < longestRun:
			c := l.conn.client
			time.AfterFunc(resumePause, func() {
				c.mu.Lock()
				defer c.unlock()
				l.resume(done)
			})
			return
		}
		old := min(w.repeated, len(piece))
		w.repeated, w.given = w.repeated-old, w.given+len(piece)-old
		if len(piece) > old {
			w.lostAt = 0
		}
		if !more && err == nil && w.drop != nil && !l.conn.failed {
			l.conn.ask(w.drop, ignoreReply)
		}
		done(piece[old:], more, err)
	}
}

// newRepeat returns a request for the stored reply of a write. Its ID is not the client's to date anew, since it has run.
func newRepeat(wire, id []byte, slot clustermap.Slot, commands int) *request {
	r := newRequest()
	r.wire, r.id, r.slot, r.commands = append(r.wire, wire...), append(r.id, id...), slot, commands
	r.access, r.idKind, r.history, r.lengthy, r.taking.Takes = logged, idempotent, doubtful, true, true
	r.bulk = len(wire) >= bulkBytes
	return r
}

// resume sends the write again.
func (l *LongReply) resume(done func(piece []byte, more bool, err error)) {
	c, w := l.conn.client, l.write
	if c.closed {
		done(nil, false, ErrClosed)
		return
	}
	r := newRepeat(w.wire, w.id, w.slot, w.commands)
	w.repeated, r.ctx, r.inPieces = w.given, context.Background(), true
	r.done = Callback(func(whole Reply, err error) {
		c.mu.Lock()
		defer c.unlock()
		switch again, isLong := err.(*LongReply); { //nolint:errorlint // A long reply is never wrapped.
		case isLong:
			again.stopHeartbeat()
			l.conn, l.tag, l.start = again.conn, again.tag, again.start
			done(nil, true, nil)
		case err != nil:
			done(nil, false, err)
		default:
			l.resuming(done)(whole, false, nil)
		}
	})
	c.enqueue(r, r.submitted)
}
