package calls

import (
	"slices"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/front/subscriber"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	writeSize = transport.WriteSize
	// minSharedBytes is the size from which a shared reply is sent in place, not copied.
	minSharedBytes = 4 << 10
)

// Flush sends the replies whose turn has come.
//
// Replies are rendered even while the socket is full, because many clients write
// a whole pipeline before they read. A stream is the exception: it yields one
// piece a turn, at the client's pace, so that neither the core nor the other
// connections wait for it.
func (ln *Line) Flush() error {
	if err := ln.SendBacklog(); err != nil {
		return err
	}
	w := ln.worker
	defer ln.confirmPops()
	for op := ln.nextReply(); op.sendable(); op = ln.nextReply() {
		if op.IsBehindDoubt() {
			op.refuseReply(pipeline.ErrBehindDoubt)
		}
		if (op.hasMore() || op.gathered != nil) && !op.secureReply() || !op.judge() {
			return ln.sendOutput()
		}
		if !op.rendered && len(op.Reply.Body) >= longReplyBytes {
			op.renderAside()
			break
		}
		if op.lastVerdict != nil {
			op.sendPop()
		}
		if err := ln.render(op); err != nil {
			w.output = w.output[:0]
			return err
		}
		if op.hasMore() {
			break
		}
		if op.State() == pipeline.Streaming {
			ln.streamedAt = w.now
		}
		if ln.pipe.Sent(w.now) {
			ln.refusalsEnd = ln.written + uint64(ln.backlog.Len()+len(w.output))
		}
		op.Release()
	}
	if err := ln.sendOutput(); err != nil {
		return err
	}
	if head := ln.nextReply(); head.sendable() && ln.wantsPiece() {
		head.pulling = true
		head.Pull(head.pulled)
	}
	return nil
}

// HasBacklog reports whether there is output that the socket has refused.
func (ln *Line) HasBacklog() bool { return !ln.backlog.IsEmpty() }

// nextReply returns the call whose reply is to leave next, or nil.
func (ln *Line) nextReply() *Call { return callOrNil(ln.pipe.Next()) }

// judge reports whether the next reply may leave now, and makes it UNKNOWN if the pipeline says so.
func (op *Call) judge() bool {
	verdict := op.line.pipe.Judge(op.worker.now)
	if verdict == pipeline.AsUnknown && op.rendered {
		op.Reply.Body = slices.Insert(op.Reply.Body, 1, []byte(pipeline.UnknownPrefix)...)
	} else if verdict == pipeline.AsUnknown {
		op.Reply.Body = resp.AppendError(nil, pipeline.UnknownPrefix+resp.ErrorMessage(op.Reply.Body))
	}
	return verdict != pipeline.NotYet
}

// sendable reports whether a call, which may be nil, has its reply or a piece of it at hand.
func (op *Call) sendable() bool { return op != nil && op.HasReply() && !op.pulling }

// pulled takes back the first of a connection's replies, with another piece.
func (op *Call) pulled(err error) {
	op.pulling = false
	switch ln := op.line; {
	case ln.closed:
		op.Release()
	case err != nil && op.gathered != nil:
		op.refuseGathered(errBrokeOff)
	case err != nil:
		ln.client.Evict(err.Error())
	}
}

// wantsPiece lets a stream run ahead of the client only when the client may be
// unable to read, since it is stuck writing the rest of its pipeline.
func (ln *Line) wantsPiece() bool {
	if !ln.IsCongested() {
		return true
	}
	_, seesInput := ln.socket.(transport.Pollable)
	return ln.client.IsHeldBack() && !ln.overdrawn(ln.backlog.Held()) && (!ln.pipe.HasStreams() || !seesInput || ln.socket.UnreadBytes() > 0)
}

// IsCongested reports whether the client has fallen behind in reading.
func (ln *Line) IsCongested() bool { return !ln.backlog.IsEmpty() || !ln.socket.Drained() }

// render moves what a call has of its reply to the worker's output.
func (ln *Line) render(op *Call) error {
	w := ln.worker
	if op.Tag != pipeline.Untagged {
		w.output = resp.AppendWireInt(w.output, op.Tag)
		op.Tag = pipeline.Untagged
	}
	if len(op.shared) >= minSharedBytes {
		if err := ln.sendOutput(); err != nil {
			return err
		}
		return ln.send(buffers.Segment{Data: op.shared, Shared: true})
	}
	switch {
	case op.Reply.Tail != nil && !op.rendered && !op.isError(): // a refusal may have taken its string's place
		w.output = resp.RenderExtended(w.output, op.Reply.Body, op.Reply.Tail)
	case !op.rendered:
		w.output = buffers.Grow(append(w.output, op.shared...), len(op.Reply.Body))
		w.output = resp.Render(w.output, op.Reply.Body, op.protocol)
	case len(op.Reply.Body) < writeSize:
		w.output = append(w.output, op.Reply.Body...)
	default:
		return ln.sendInPlace(op)
	}
	op.Reply.Body = op.Reply.Body[:0]
	if len(w.output) >= writeSize {
		return ln.sendOutput()
	}
	return nil
}

// longReplyBytes is the size from which rendering a reply would keep the loop's other connections waiting.
const longReplyBytes = 4 << 20

// renderAside has another goroutine render the call's reply into a buffer of its own.
func (op *Call) renderAside() {
	ln, body, protocol := op.line, op.Reply.Body, op.protocol
	op.pulling = true
	go func() {
		size := len(body) + len(body)/16
		buffers.MakeRoom(size)
		wire := resp.Render(make([]byte, 0, size), body, protocol)
		ln.Post(func() {
			op.Reply.Body, op.rendered = wire, true
			ln.Touch()
			op.pulled(nil)
		})
	}()
}

// sendInPlace sends a long rendered reply without a copy. The backlog takes its buffer if need be.
func (ln *Line) sendInPlace(op *Call) error {
	if err := ln.sendOutput(); err != nil {
		return err
	}
	err := ln.send(buffers.Segment{Data: op.Reply.Body, Given: true})
	op.Reply.Body = op.Reply.Body[:0]
	if !ln.backlog.IsEmpty() {
		op.Reply.Body = nil
	}
	return err
}

func (ln *Line) sendOutput() error {
	w := ln.worker
	if len(w.output) == 0 {
		return nil
	}
	err := ln.send(buffers.Segment{Data: w.output})
	w.output = buffers.Recycle(w.output, w.maxScratch)
	return err
}

func (ln *Line) send(s buffers.Segment) error {
	if ln.backlog.IsEmpty() {
		sent, err := ln.write(s.Data)
		if s.Data = s.Data[sent:]; err != nil || len(s.Data) == 0 {
			return err
		}
	}
	ln.backlog.Push(s)
	return nil
}

// SendBacklog sends the output that the socket has refused so far, and no other.
func (ln *Line) SendBacklog() error {
	for !ln.backlog.IsEmpty() {
		sent, err := ln.write(ln.backlog.Front())
		if err != nil || !ln.backlog.Consume(sent) {
			return err
		}
	}
	return nil
}

func (ln *Line) write(data []byte) (int, error) {
	sent, err := ln.socket.Send(data)
	if sent > 0 {
		ln.worker.counters.BytesOut.Add(uint64(sent))
		ln.written += uint64(sent)
		ln.client.NoteOutput()
	}
	return sent, err
}

// PushOutput returns the way by which a subscriber's messages go between the replies.
func (ln *Line) PushOutput() subscriber.Output { return pushOutput{ln} }

type pushOutput struct{ ln *Line }

func (o pushOutput) Write(data []byte) error {
	w := o.ln.worker
	if w.output = append(w.output, data...); len(w.output) < writeSize {
		return nil
	}
	return o.Flush()
}

func (o pushOutput) WriteShared(data []byte) (waits bool, err error) {
	if err = o.Flush(); err == nil {
		err = o.ln.send(buffers.Segment{Data: data, Shared: true})
	}
	return err == nil && !o.ln.backlog.IsEmpty(), err
}

func (o pushOutput) Flush() error                { return o.ln.sendOutput() }
func (o pushOutput) Backlog() (int, int)         { return o.ln.backlog.Held(), o.ln.backlog.SharedSegments() }
func (o pushOutput) IsOverBudget(bytes int) bool { return o.ln.account.Strained(bytes) }
