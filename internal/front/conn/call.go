package conn

import (
	"bytes"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// maxPooledBytes is the largest buffer that a pooled call keeps.
	maxPooledBytes = 4 << 10

	errUnexpectedReply command.Error = "ERR a partition gave an unexpected reply"
)

// A Call is one command on its way from request to reply, or one part of a command that
// spans partitions. Only its connection's worker may use it, except between Start and Finish.
type Call struct {
	pipeline.Command // its Reply holds the answer, even if no backend sees the call
	// worker is its conn's. Here it spares the core a cache miss.
	worker *worker
	conn   *Conn

	// Then, if set, takes the call's next answer in place of the client. It must answer or release the call.
	Then func(*Call)
	// Resume sends on a call that has not been let Pass, or finishes it with the refusal. Submit needs none.
	Resume func(refusal error)
	// Verdict is set by a handler that makes the call a provisional take, as Provisional asks.
	Verdict func(delivered bool)
	accept  func() // see Asker

	spec        *command.Spec  // until it has been counted
	guard       *command.Guard // of a block under WATCH
	publication *publication   // of a PUBLISH
	sender      string         // see survey.Sender
	protocol    resp.Protocol
	notes       notes
	startedAt   time.Duration

	bytes        int // counted in the conn's callBytes
	requestBytes int // the part of those that its request takes
	asideBytes   int // see chargeAside
	pageBytes    int // see command.Command.MostPageBytes

	rendered bool // Reply.Body is in wire form
	pulling  bool // its stream's next piece is being made, or its reply rendered
	// shared, if set, is the reply in wire form, and belongs to someone else.
	shared   []byte
	pieces   Pieces    // the rest of its reply, if another process has it
	gathered *gathered // its reply so far, while none may be sent
}

// notes are the counts in which a call is included, and the facts that decide how its reply is counted.
type notes uint8

const (
	estimated    notes = 1 << iota // in a replyEstimate
	stuck                          // in its link's stuck load
	cameInPieces                   // in repliesInPieces
	failedWatch                    // in unsentWatchErrors
	invalid                        // it was refused as it was read
	isPiece                        // its reply continues one that has begun
	watching                       // it is a WATCH
)

func (op *Call) has(note notes) bool { return op.notes&note != 0 }

func callOrNil(c *pipeline.Command) *Call {
	if c == nil {
		return nil
	}
	return callOf(&c.Request)
}

func callOf(request *call.Request) *Call { return request.Owner.(*Call) }

// NewPart returns a call that has no reply of its own. Its answer goes to then, which must release it.
func (c *Conn) NewPart(then func(*Call)) *Call {
	part := c.takeCall()
	part.Then = then
	c.pipe.AddPart(&part.Command, c.worker.now)
	return part
}

// newCall returns the call for the client's next command.
func (c *Conn) newCall() *Call {
	op := c.takeCall()
	op.protocol = c.session.Protocol()
	c.pipe.Add(&op.Command, c.worker.now)
	return op
}

func (c *Conn) takeCall() *Call {
	op := c.worker.calls.get()
	op.Owner, op.conn, op.worker = op, c, c.worker
	c.calls++
	return op
}

// SubmitCommand is Submit for the payload of one command.
func (op *Call) SubmitCommand(parsed *command.Command) {
	if !op.fitsLink() {
		return
	}
	w := op.conn.worker
	payload := parsed.AppendPayload(w.payload)
	w.payload = buffers.Reuse(payload, w.maxScratch)
	if op.Number != 0 && op.Number == op.conn.resent {
		command.MarkResent(payload)
	}
	op.submit(payload, parsed.Writes(), w.payload == nil, parsed.Spec.Is(command.Brief))
	op.holdDecoded(parsed.DecodedBytes())
}

// SubmitBlock is Submit for the payload of a block.
func (op *Call) SubmitBlock(block *command.Block) {
	if !op.fitsLink() {
		return
	}
	payload := block.AppendPayload(nil)
	if op.conn.blockStart.number == op.conn.resent {
		command.MarkResent(payload)
	}
	op.submit(payload, block.Writes(), true, false)
	op.holdDecoded(block.DecodedBytes())
}

// holdDecoded charges the memory that the core needs to decode the call, where that is much.
func (op *Call) holdDecoded(bytes int) {
	if bytes > maxPooledBytes {
		op.holdRequest(bytes)
	}
}

// Submit starts a call whose Partition is set, in the service's next batch. It copies
// payload. The log keeps a write's payload, so that gets memory of its own.
func (op *Call) Submit(payload []byte, write bool) { op.submit(payload, write, false, false) }

// submit takes a payload that is given, and that nothing else refers to, without a copy.
func (op *Call) submit(payload []byte, write, given, brief bool) {
	c := op.conn
	switch {
	case given:
		op.Payload = payload
	case write:
		op.Payload = bytes.Clone(payload)
	default:
		op.Payload = append(op.Payload, payload...)
	}
	op.Behind, op.Conn = c.pipe.UnderWay() > 0, c.session.ID()
	op.sender = c.currentSender()
	op.start(len(payload), write)
	if op.IsPart() { // its reply is gathered by its command, not sent
		op.Turn = c.pipe.Turn()
	} else {
		op.Allowance = &c.allowance
	}
	if op.IsPart() || op.Pass(brief) {
		c.worker.add(&op.Request)
	}
}

// Start hands the call to another goroutine, which must finish it. Size is the memory that its request takes.
func (op *Call) Start(size int, write bool) {
	op.start(size, write)
	op.expectReply()
}

func (op *Call) start(size int, write bool) {
	c := op.conn
	op.Write, op.startedAt, op.Waited = write, c.worker.now, c.worker.now-c.receivedAt
	c.hasWritten = c.hasWritten || write
	c.pipe.Start(&op.Command)
	op.holdRequest(size)
}

// Finish takes back submitted requests whose Outcome is set, and does not keep the slice.
// It never blocks and may be called from any goroutine.
// Each call may wake a goroutine, so pass a whole batch at once.
func Finish(requests []*call.Request) {
	for len(requests) > 0 {
		owner, run := callOf(requests[0]).worker, 1
		for run < len(requests) && callOf(requests[run]).worker == owner {
			run++
		}
		owner.mailbox.deliver(requests[:run]...)
		requests = requests[run:]
	}
}

// Finish ends a started call with a neutral reply, which it keeps. Any goroutine may call it.
func (op *Call) Finish(reply []byte) {
	op.Outcome, op.Reply.Body = call.Done, reply
	op.conn.worker.mailbox.deliver(&op.Request)
}

// FinishRendered is Finish for a reply in wire form, which it copies.
func (op *Call) FinishRendered(wire []byte) {
	if op.mayRefuseReply(len(wire)) && !op.conn.worker.server.budget.Fits(len(wire)) {
		op.Finish(resp.AppendError(op.Reply.Body, command.ErrNoMemoryForReply.Error()))
		return
	}
	op.rendered = true
	op.Finish(append(buffers.Grow(op.Reply.Body, len(wire)), wire...))
}

// returned takes a finished call back on its worker.
func (op *Call) returned() {
	c := op.conn
	w := c.worker
	if op.asideBytes != 0 {
		op.chargeAside(-op.asideBytes)
	}
	op.endStuck()
	c.noteReply(op)
	op.LeaveBudget()
	op.logIfSlow()
	if op.Wait == nil && op.spec != tallowSpec { // those wait by their clients' choice, as a gateway does for news
		w.counters.NoteLatency(op.Write, w.now-op.startedAt)
	}
	if op.Outcome != call.Done {
		op.Reply.Body = resp.AppendError(op.Reply.Body[:0], w.server.service.Explain(op))
	}
	op.conclude()
}

// Answer gives a call its neutral reply, which is sent when its turn comes.
func (op *Call) Answer(reply []byte) {
	op.Reply.Body, op.rendered = reply, false
	op.conclude()
}

// AnswerRendered is Answer for a reply in wire form.
func (op *Call) AnswerRendered(wire []byte) {
	op.Reply.Body, op.rendered = wire, true
	op.conclude()
}

// AnswerShared is Answer for a reply in wire form that never changes.
func (op *Call) AnswerShared(wire []byte) {
	op.shared = wire
	op.conclude()
}

// Refuse answers a call with an error.
func (op *Call) Refuse(message string) { op.Answer(resp.AppendError(op.Reply.Body[:0], message)) }

// conclude passes on a call that has its reply.
func (op *Call) conclude() {
	c := op.conn
	c.touch()
	if op.Removes {
		op.giveVerdict()
	}
	op.settle()
	if then := op.Then; then != nil {
		op.Then = nil
		then(op)
		return
	}
	op.count()
	op.noteTaken()
	if op.guard != nil && op.refusal() != command.NotRefused {
		c.session.Transaction.KeepGuard(op.guard)
	}
	if c.state < orphaned {
		if op.isLong() {
			op.setAside()
		}
		op.holdReply()
	}
	if c.pipe.Answer(&op.Command, op.hasMore()); c.state >= orphaned {
		op.Release()
	}
}

// settle tells the pipeline what the call's present reply means for the commands behind it.
func (op *Call) settle() {
	outcome := op.refusal()
	if op.Write && outcome == command.NotRefused && op.isError() && command.IsTooLong(op.Err()) { // as when APPEND outgrows a value
		outcome = command.Withheld
	}
	op.conn.pipe.Settle(&op.Command, outcome, op.worker.now)
}

// Release ends a call that is not under way.
func (op *Call) Release() {
	c := op.conn
	c.pipe.Release(&op.Command)
	if op.IsAssured() {
		c.worker.server.budget.Add(-int64(op.pageBytes))
	}
	op.closeStream()
	op.RefundReply()
	if op.has(cameInPieces) {
		c.repliesInPieces--
	}
	c.calls--
	c.callBytes -= op.bytes
	if op.has(failedWatch) {
		c.unsentWatchErrors--
	}

	if c.streak.run == op {
		c.streak.run = nil
	}

	payload, body := buffers.Reuse(op.Payload, maxPooledBytes), buffers.Recycle(op.Reply.Body, maxPooledBytes)
	if op.Write || op.Logged {
		payload = nil
	}
	*op = Call{}
	op.Payload, op.Reply.Body = payload, body
	c.worker.calls.put(op)
}

func (op *Call) isError() bool { return !op.rendered && resp.IsError(op.Reply.Body) }

// refusal classifies the call's reply. One in wire form may be a run of refusals, of which the first counts.
func (op *Call) refusal() command.Refusal {
	if !op.rendered && op.shared == nil {
		return command.RefusalIn(op.Reply.Body)
	}
	if rest, isError := op.errorMessage(); isError {
		message, _, _ := bytes.Cut(rest, []byte("\r"))
		return command.Error(message).Refusal()
	}
	return command.NotRefused
}

// Err returns the call's reply if that is an error.
func (op *Call) Err() error {
	if !op.isError() {
		return nil
	}
	return command.Error(resp.ErrorMessage(op.Reply.Body))
}

// Decode parses a reply that the server needs for itself, which must have no stream
// left. An error reply becomes an error. The value outlives the call.
func (op *Call) Decode() (value resp.Value, err error) {
	if err := op.Err(); err != nil {
		return value, err
	}
	whole := slices.Clone(op.Reply.Body)
	if op.rendered {
		value, err = resp.ParseValue(whole)
	} else {
		value, err = resp.Decode(whole, resp.RESP2)
	}
	if err != nil {
		return value, errUnexpectedReply
	}
	return value, nil
}

// Pull has the core add the next piece of the call's stream to its reply, and then runs
// done on the worker. Until then the call must be neither used nor released.
func (op *Call) Pull(done func(error)) {
	if op.pieces != nil {
		op.pullPiece(done)
		return
	}
	c, stream, body := op.conn, op.Reply.More, op.Reply.Body
	pull := func() {
		body, more, err := stream.Next(body)
		if !more || err != nil {
			stream.Close()
			stream = nil
		}
		c.Post(func() {
			op.Reply, op.rendered = call.Reply{Body: body, More: stream}, false
			c.touch()
			done(err)
		})
	}
	c.worker.server.service.Post(func() { stream.Load(pull) })
}

// hasMore reports whether the call's reply goes on beyond what is at hand.
func (op *Call) hasMore() bool { return op.Reply.More != nil || op.pieces != nil }

// DropRest ends the call's reply with what is at hand, and reports whether there was more.
func (op *Call) DropRest() (hadMore bool) {
	defer op.closeStream()
	return op.hasMore()
}

func (op *Call) closeStream() {
	if pieces := op.pieces; pieces != nil {
		op.pieces = nil
		pieces.Close()
	}
	if stream := op.Reply.More; stream != nil {
		op.Reply.More = nil
		op.conn.worker.server.service.Post(stream.Close)
	}
}
