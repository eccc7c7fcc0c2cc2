package conn

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	writeSize = transport.WriteSize
	// minSharedBytes is the size from which a shared reply is sent in place, not copied.
	minSharedBytes = 4 << 10
)

// flush sends the replies whose turn has come.
//
// Replies are rendered even while the socket is full, because many clients write
// a whole pipeline before they read. A stream is the exception: it yields one
// piece a turn, at the client's pace, so that neither the core nor the other
// connections wait for it.
func (c *Conn) flush() error {
	if err := c.sendBacklog(); err != nil {
		return err
	}
	w := c.worker
	for op := c.nextReply(); op.sendable(); op = c.nextReply() {
		if (op.hasMore() || op.gathered != nil) && !op.secureReply() || !op.judge() {
			return c.sendOutput()
		}
		if !op.rendered && len(op.Reply.Body) >= longReplyBytes {
			op.renderAside()
			break
		}
		if err := c.render(op); err != nil {
			w.output = w.output[:0]
			return err
		}
		if op.hasMore() {
			break
		}
		if op.State() == pipeline.Streaming {
			c.streamedAt = w.now
		}
		if c.pipe.Sent(w.now) {
			c.refusalsEnd = c.written + uint64(c.backlog.unsent+len(w.output))
		}
		op.Release()
	}
	if err := c.sendOutput(); err != nil {
		return err
	}
	if head := c.nextReply(); head.sendable() && c.wantsPiece() {
		head.pulling = true
		head.Pull(head.pulled)
	}
	return nil
}

// nextReply returns the call whose reply is to leave next, or nil.
func (c *Conn) nextReply() *Call { return callOrNil(c.pipe.Next()) }

// judge reports whether the next reply may leave now, and makes it UNKNOWN if the pipeline says so.
func (op *Call) judge() bool {
	verdict := op.conn.pipe.Judge(op.worker.now)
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
	switch c := op.conn; {
	case c.state >= orphaned:
		op.Release()
	case err != nil && op.gathered != nil:
		op.refuseGathered(errBrokeOff)
	case err != nil:
		c.evict(err.Error())
	}
}

// wantsPiece lets a stream run ahead of the client only when the client may be
// unable to read, since it is stuck writing the rest of its pipeline.
func (c *Conn) wantsPiece() bool {
	if !c.congested() {
		return true
	}
	_, seesInput := c.socket.(transport.Pollable)
	return c.heldBack && !c.overdrawn(c.backlog.bytes) && (!c.pipe.HasStreams() || !seesInput || c.socket.UnreadBytes() > 0)
}

// congested reports whether the client has fallen behind in reading.
func (c *Conn) congested() bool { return !c.backlog.empty() || !c.socket.Drained() }

// render moves what a call has of its reply to the worker's output.
func (c *Conn) render(op *Call) error {
	w := c.worker
	if op.Tag != pipeline.Untagged {
		w.output = resp.AppendWireInt(w.output, op.Tag)
		op.Tag = pipeline.Untagged
	}
	if len(op.shared) >= minSharedBytes {
		if err := c.sendOutput(); err != nil {
			return err
		}
		return c.send(segment{data: op.shared, shared: true})
	}
	switch {
	case !op.rendered:
		w.output = buffers.Grow(append(w.output, op.shared...), len(op.Reply.Body))
		w.output = resp.Render(w.output, op.Reply.Body, op.protocol)
	case len(op.Reply.Body) < writeSize:
		w.output = append(w.output, op.Reply.Body...)
	default:
		return c.sendInPlace(op)
	}
	op.Reply.Body = op.Reply.Body[:0]
	if len(w.output) >= writeSize {
		return c.sendOutput()
	}
	return nil
}

// longReplyBytes is the size from which rendering a reply would keep the loop's other connections waiting.
const longReplyBytes = 4 << 20

// renderAside has another goroutine render the call's reply into a buffer of its own.
func (op *Call) renderAside() {
	c, body, protocol := op.conn, op.Reply.Body, op.protocol
	op.pulling = true
	go func() {
		size := len(body) + len(body)/16
		buffers.MakeRoom(size)
		wire := resp.Render(make([]byte, 0, size), body, protocol)
		c.Post(func() {
			op.Reply.Body, op.rendered = wire, true
			c.touch()
			op.pulled(nil)
		})
	}()
}

// sendInPlace sends a long rendered reply without a copy. The backlog takes its buffer if need be.
func (c *Conn) sendInPlace(op *Call) error {
	if err := c.sendOutput(); err != nil {
		return err
	}
	err := c.send(segment{data: op.Reply.Body, given: true})
	op.Reply.Body = op.Reply.Body[:0]
	if !c.backlog.empty() {
		op.Reply.Body = nil
	}
	return err
}

func (c *Conn) sendOutput() error {
	w := c.worker
	if len(w.output) == 0 {
		return nil
	}
	err := c.send(segment{data: w.output})
	w.output = buffers.Recycle(w.output, w.maxScratch)
	return err
}

func (c *Conn) send(s segment) error {
	if c.backlog.empty() {
		sent, err := c.write(s.data)
		if s.data = s.data[sent:]; err != nil || len(s.data) == 0 {
			return err
		}
	}
	c.backlog.push(s)
	return nil
}

func (c *Conn) sendBacklog() error {
	for !c.backlog.empty() {
		sent, err := c.write(c.backlog.front())
		if err != nil || !c.backlog.consume(sent) {
			return err
		}
	}
	return nil
}

func (c *Conn) write(data []byte) (int, error) {
	sent, err := c.socket.Send(data)
	if sent > 0 {
		c.worker.counters.BytesOut.Add(uint64(sent))
		c.written, c.sentLastAt = c.written+uint64(sent), c.worker.now
		c.noteProgress()
	}
	return sent, err
}

// A segment is a run of output. The backlog copies it unless it is shared or given.
type segment struct {
	data   []byte
	shared bool // it never changes, and is charged to nobody
	given  bool // nothing else refers to it
}

// A backlog is output that waits for room in the socket.
type backlog struct {
	segments []segment
	sent     int // of the first segment
	bytes    int // in the segments that are not shared
	unsent   int // in all segments

	sharedSegments int
}

func (b *backlog) empty() bool { return len(b.segments) == 0 }

func (b *backlog) push(s segment) {
	b.unsent += len(s.data)
	if s.shared {
		b.sharedSegments++
		b.segments = append(b.segments, s)
		return
	}
	b.bytes += len(s.data)
	switch n := len(b.segments); {
	case s.given:
		b.segments = append(b.segments, s)
	case n > 0 && !b.segments[n-1].shared && len(b.segments[n-1].data) < writeSize:
		b.segments[n-1].data = append(b.segments[n-1].data, s.data...)
	default:
		b.segments = append(b.segments, segment{data: bytes.Clone(s.data)})
	}
}

func (b *backlog) front() []byte { return b.segments[0].data[b.sent:] }

// consume drops sent bytes from the front, and reports whether that ended a segment.
func (b *backlog) consume(sent int) bool {
	first := b.segments[0]
	b.unsent -= sent
	if b.sent += sent; b.sent < len(first.data) {
		return false
	}
	if first.shared {
		b.sharedSegments--
	} else {
		b.bytes -= len(first.data)
	}
	b.segments[0] = segment{}
	if b.segments, b.sent = b.segments[1:], 0; b.empty() {
		b.segments = nil
	}
	return true
}
