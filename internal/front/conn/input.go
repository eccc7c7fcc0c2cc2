package conn

import (
	"bytes"
	"errors"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// receive takes bytes from the client, and keeps no reference to them.
func (c *Conn) receive(data []byte) {
	c.noteInput()
	if c.stopped {
		return
	}
	c.worker.stats.Receives.Add(1)
	c.worker.stats.BytesIn.Add(uint64(len(data)))
	c.received, c.lastRead = c.received+uint64(len(data)), len(data)
	c.NoteInput(c.midRequest())
	c.ahead.signs.NoteRead(c.Now(), len(data))
	switch {
	case c.heldBack && c.keepAhead(data):
	case len(c.input) > 0:
		c.runBehindBuffered(data)
	default:
		if rest := c.run(data); len(rest) > 0 {
			c.input = bytes.Clone(rest)
		}
	}
}

// runBehindBuffered adds data to the input that has been kept, and runs that.
func (c *Conn) runBehindBuffered(data []byte) {
	if size := len(c.input) + len(data); size > cap(c.input) {
		c.growInput(size)
	}
	if !c.stopped {
		c.input = append(c.input, data...)
		c.runBuffered()
	}
}

// midRequest reports whether the client has begun a request that the connection is not done with.
func (c *Conn) midRequest() bool {
	return len(c.input) > 0 || c.skipper.Active() || !c.ahead.input.IsEmpty()
}

// paused reports whether the next request must wait. One that will be refused unread need not.
func (c *Conn) paused() bool { return c.ahead.overflow == nil && c.IsPaused() }

// unfinishedBytes is what the connection holds until the client sends more.
func (c *Conn) unfinishedBytes() int { return cap(c.input) + c.session.Transaction.Bytes() }

// maxIdleBytes is what a connection may hold for as long as it likes.
const maxIdleBytes = 64 << 10

// requestCopies is how often a request is held just after its last byte has come: as input, encoded, and on its way onward.
const requestCopies = 3

// leastRoom is for what the other loops take meanwhile.
const leastRoom = 1 << 20

// growInput finds memory for size bytes, or refuses the unfinished request if it is large and the budget is spent.
func (c *Conn) growInput(size int) {
	// Growth trusts only bytes that have come. An announced size merely stops
	// the last doubling from overshooting.
	size = max(size, cap(c.input)*5/4, min(2*cap(c.input), c.parser.Needed()))
	large := !c.heldBack && max(len(c.input), c.parser.Needed()) > maxIdleBytes
	if large && !c.HasMemory(size-cap(c.input)) {
		c.skipRequest(c.input, command.ErrNoMemoryForRequest)
		c.runBuffered()
		return
	}
	if large && c.worker.server.config.AwaitsCollections {
		buffers.MakeRoom(max(requestCopies*size, leastRoom))
	}
	c.input = buffers.Append(make([]byte, 0, size), c.input)
}

func (c *Conn) runBuffered() {
	rest := c.run(c.input)
	clear(c.worker.args[:]) // they would keep a large buffer alive
	c.worker.parsed = command.Command{}
	switch {
	case len(rest) == 0:
		c.input = nil
	case 2*len(rest) < len(c.input):
		c.input = bytes.Clone(rest)
	default:
		c.input = rest
	}
}

// run dispatches the whole requests in data, and returns the bytes to keep for later.
func (c *Conn) run(data []byte) (rest []byte) {
	c.heldBack = false
	c.worker.server.config.Users.CheckLease()
	for len(data) > 0 && !c.stopped {
		size, err := c.runFirst(data)
		switch {
		case err != nil:
			c.worker.stats.ProtocolErrors.Add(1)
			c.fail("ERR " + err.Error())
		case size == 0 && !c.stopped:
			return data
		}
		data = data[size:]
		c.consumed += uint64(size)
	}
	return nil
}

// runFirst handles the request at the start of data, and returns how many bytes it is done with.
// That is none if the request is unfinished or held back.
func (c *Conn) runFirst(data []byte) (size int, err error) {
	if c.skipper.Active() {
		return c.skipper.Skip(data)
	}
	if c.pipe.Consume(c.consumed); c.paused() {
		c.heldBack = true
		return 0, nil
	}
	args, size, err := c.parser.Parse(data, c.worker.args[:], c.session.Limits())
	switch {
	case err != nil && errors.As(err, new(resp.LimitError)):
		c.worker.stats.ProtocolErrors.Add(1)
		c.skipRequest(data, command.Error("ERR "+err.Error()))
		return c.skipper.Skip(data)
	case len(args) > 0 && !c.dispatch(args):
		c.heldBack = true
		return 0, nil
	}
	return size, err
}

// skipRequest refuses the request at the start of data, which is too large to take. The connection
// goes on if it can, because a client that loses it sends its whole pipeline again.
func (c *Conn) skipRequest(data []byte, reason command.Error) {
	skipper, wellFormed := resp.StartSkipping(data)
	if !wellFormed || !c.session.Authenticated() {
		c.fail(reason.Error())
		return
	}
	c.parser, c.skipper = resp.Parser{}, skipper
	spec := command.Lookup(resp.RequestName(data))
	c.session.Transaction.NoteSent(c.pipe.Count()+1, nil)
	if c.ahead.overflow != nil {
		c.ahead.overflow.add(spec, nil)
		return
	}
	op := c.newCall()
	returnsData, inBlock := spec != nil && spec.MayReturnData(), c.session.Transaction.Open()
	if inBlock {
		c.blockStart.note(returnsData, true)
	}
	c.noteTooLarge(op, spec, returnsData && !inBlock || c.Tagged())
	c.refuseCommand(op, spec, reason)
	c.session.NoteRefusal(spec, nil)
	c.endCommand()
}
