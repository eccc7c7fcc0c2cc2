package engine

import (
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// EmptyReply returns the reply of a prepared call if that is one poll, which would find nothing and whose request ID is unused.
// Otherwise, or if it can't tell at once, it returns nil.
func (e *Engine) EmptyReply(id clustermap.PartitionID, c *call.Call, now int64) (reply []byte) {
	defer survivePanic(id, func() { reply = nil })
	isLone := c.Kind == call.Command && c.Decode() == nil && !c.IsBlock && c.Step == nil
	if !isLone || e.restore.UnderWay() {
		return nil
	}
	p, cmd := e.store.Partition(id), &c.Commands[0]
	switch {
	case cmd.IsPoll():
		reply = replyIfAbsent(p, cmd)
	case cmd.Spec.Is(command.ReadsStreams):
		reply = handler.ReplyIfCaughtUp(p, cmd, now)
	}
	if reply != nil && !e.hasUnusedID(c, p, now) {
		return nil
	}
	return reply
}

// MayWait reports whether a prepared blocking pop would wait if its keys were empty.
func (e *Engine) MayWait(id clustermap.PartitionID, c *call.Call, now int64) (mayWait bool) {
	defer survivePanic(id, func() { mayWait = false })
	return !e.restore.UnderWay() && c.Commands[0].ReplyIfAbsent() != nil && e.hasUnusedID(c, e.store.Partition(id), now)
}

// hasUnusedID is also true of a call without a request ID.
func (e *Engine) hasUnusedID(c *call.Call, p *values.Partition, now int64) bool {
	return c.RequestID == nil || e.misdated(c, p, now) == "" && !e.isSettled(c, p, now)
}

func replyIfAbsent(p *values.Partition, cmd *command.Command) []byte {
	for i := range cmd.SourceCount() {
		if key, known := p.Summarize(cmd.KeyAt(i)); !known || key.Type != values.TypeNone || i == preparedKeys {
			return nil
		}
	}
	return cmd.ReplyIfAbsent()
}

// Stock returns what a key holds.
func (e *Engine) Stock(id clustermap.PartitionID, name []byte) call.Stock {
	p := e.store.Partition(id)
	key, known := p.Summarize(name)
	if !known {
		return call.Stock{}
	}
	return call.Stock{Type: key.Type.String(), Elements: key.Elements}
}

// Unread counts what a stream has for a reader that waits, as far as some number. See handler.Unread.
func (e *Engine) Unread(id clustermap.PartitionID, name []byte, cursor call.Cursor, most int) (count int) {
	defer survivePanic(id, func() { count = most })
	return handler.Unread(e.store.Partition(id), name, cursor, most)
}

// ReportChanges has changed called with each key that an entry of the partition writes, until it is called with nil.
func (e *Engine) ReportChanges(id clustermap.PartitionID, changed func(key []byte)) {
	e.store.Partition(id).KeyChanged = changed
}

// waitsAgain reports whether the call is a blocking pop that has found nothing, and has time left.
func (x *execution) waitsAgain() bool { return x.call.MayWait && resp.IsNull(x.out.Body) }

// sequel returns the payload with which a call that has replied null may wait, if it is a blocking read.
func (x *execution) sequel() []byte {
	c := x.call
	if c.Writes || c.IsBlock || !c.Commands[0].Waits() {
		return nil
	}
	return x.pinned(&c.Commands[0]).AppendPayload(nil)
}

// pinned returns a waiting read of streams with each $ replaced by the ID at which its stream ended when the wait began.
func (x *execution) pinned(cmd *command.Command) *command.Command {
	return cmd.Pinned(func(key []byte) []byte {
		end := handler.EndOfStreamAt(&x.scope, key, x.reply.Lateness.Began, x.reply.Lateness.Now)
		if end == nil {
			panic(scriptStopped(command.ErrReadTooLate)) // which refuses any call
		}
		return end
	})
}
