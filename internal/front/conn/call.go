package conn

import (
	"bytes"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	untagged = -1
	// maxPooledBytes is the largest buffer that a pooled call keeps.
	maxPooledBytes = 4 << 10

	errUnexpectedReply command.Error = "ERR a partition gave an unexpected reply"
)

// A Call is one command on its way from request to reply, or one part of a command that
// spans partitions. Only its connection's worker may use it, except between Start and Finish.
type Call struct {
	call.Request // Reply holds the answer, even if no backend sees the call
	// worker is its conn's. Here it spares the core a cache miss.
	worker *worker

	staged

	// Slot is for the handler's use.
	Slot clustermap.Slot
	// Then, if set, takes the call's next answer in place of the client. It must answer or release the call.
	Then func(*Call)
	// Provisional asks the handler to make the call a provisional take. If it does, it sets Verdict.
	Provisional bool
	Verdict     func(delivered bool)
	accept      func() // see Asker
	// Resume sends on a call that has not been let Pass, or finishes it with the refusal. Submit needs none.
	Resume func(refusal error)

	conn                            *Conn
	spec                            *command.Spec // until it has been counted
	sender                          string        // see survey.Sender
	nextReply                       *Call
	previousStarted, nextStarted    *Call
	tag                             int64
	protocol                        resp.Protocol
	command                         uint64 // the number of the command that it is, or is a part of
	sentAt, dispatchedAt, startedAt time.Duration
	bytes                           int // counted in the conn's callBytes
	requestBytes                    int // the part of those that its request takes
	asideBytes                      int // see chargeAside
	pageBytes                       int // see command.Command.MostPageBytes
	increments                      bool
	publication                     *publication // of a PUBLISH
	answered                        bool
	pulling                         bool   // its stream's next piece is being made, or its reply rendered
	estimated                       bool   // it counts in a replyEstimate
	isPiece                         bool   // its reply continues one that has begun
	pieces                          Pieces // the rest of its reply, if another process has it
	invalid                         bool   // it was refused as it was read
	cameInPieces                    bool
	hasID                           bool // its client has given it a request ID
	isWatch, failedWatch            bool
	execNumber                      uint64         // of the EXEC for which a MULTI's reply is withheld
	spans                           bool           // several partitions
	returnsData                     bool           // it is a read, and not a brief one, or a write that may outgrow a limit
	isScript                        bool           // see command.Taking
	guard                           *command.Guard // of a block under WATCH
	fragile                         bool           // its reply may yet break off
	stuck                           bool           // it counts in its link's stuck load
	unawaited                       bool           // it would be fragile, were it not so deep in its pipeline
	gathered                        *gathered      // its reply so far, while none may be sent
	pop                             uint64         // the same for pops that are alike, and zero for any other call
	awaitsTurn                      bool           // it is among the takesInLine
	turnedAway                      bool           // it was refused at its gate, though that answer may not have come yet
	holdsGate                       bool
	sent                            bool // all of its reply is in the output
	streams                         bool // it holds its gate until the rest of its reply has been sent
	rendered                        bool // Reply.Body is in wire form
	// shared, if set, is the reply in wire form, and belongs to someone else.
	shared []byte
}

func callOf(request *call.Request) *Call { return request.Owner.(*Call) }

// NewPart returns a call that has no reply of its own. Its answer goes to then, which must release it.
func (c *Conn) NewPart(then func(*Call)) *Call {
	part := c.worker.calls.get()
	part.Owner, part.conn, part.tag, part.Then = part, c, untagged, then
	part.worker = c.worker
	part.command, part.sentAt, part.dispatchedAt = c.commands, c.sentAt(), c.worker.now
	c.calls++
	return part
}

// newCall returns the call for the client's next command. An untagged reply takes
// its place in the queue now, and a tagged one when it is ready.
func (c *Conn) newCall() *Call {
	c.commands++
	op := c.NewPart(nil)
	op.protocol = c.session.Protocol()
	op.Turn = c.Turn()
	switch {
	case c.order.tagged:
		op.tag = c.order.nextTag
		c.order.nextTag++
	case c.state < orphaned:
		if c.replies.head == nil {
			c.headSince = c.worker.now
		}
		c.replies.push(op)
	}
	return op
}

// Cancel abandons the call with a tag, if it is under way, or the rest of its long reply.
func (c *Conn) Cancel(tag int64) {
	c.dropLong(tag)
	if op := c.started.find(tag); op != nil && tag != untagged {
		op.Abandoned.Store(true)
		if op.Wait != nil {
			c.endWait(op.Wait)
		}
	}
}

// Urge makes the call with a tag [call.Request.Urgent], if it is under way.
func (c *Conn) Urge(tag int64) {
	if op := c.started.find(tag); op != nil && tag != untagged {
		op.Urgent.Store(true)
	}
}

// HoldBackLaterCommands makes the connection start nothing more until this call has its answer.
func (op *Call) HoldBackLaterCommands() { op.conn.blocker = op }

// SubmitCommand is Submit for the payload of one command.
func (op *Call) SubmitCommand(parsed *command.Command) {
	if !op.fitsLink() {
		return
	}
	w := op.conn.worker
	payload := parsed.AppendPayload(w.payload)
	w.payload = buffers.Reuse(payload, w.maxScratch)
	if op.Number != 0 && op.Number == op.conn.order.resent {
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
	if op.conn.blockStart.number == op.conn.order.resent {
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
	isPart := op.Number == 0 // its reply is gathered by its command, not sent
	op.Behind, op.Conn, op.Turn = c.started.first != nil, c.session.ID(), c.Turn()
	op.sender = c.currentSender()
	op.start(len(payload), write)
	if !isPart {
		op.Allowance = &c.allowance
	}
	if isPart || op.Pass(brief) {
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
	c.started.add(op)
	op.insistOnOpening()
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
	op.leaveStarted()
	op.endStuck()
	op.noteReturn()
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

func (op *Call) leaveStarted() {
	c := op.conn
	c.started.remove(op)
	c.awaitsCalls = c.awaitsCalls && c.started.first != nil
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
	op.leaveStage()
	if len(c.announcers) > 0 {
		delete(c.announcers, op)
	}
	if c.blocker == op {
		c.blocker = nil
	}
	if then := op.Then; then != nil {
		op.Then = nil
		then(op)
		return
	}
	op.count()
	op.noteOutcome()
	if c.state >= orphaned {
		op.Release()
		return
	}
	op.answered = true
	if c.place.pace == resting && op.isError() {
		c.spell.lastError = max(c.spell.lastError, op.Number)
	}
	if op.isLong() {
		op.setAside()
	}
	op.holdReply()
	op.settleOrder()
	op.forgetRequestInLull()
	if op.tag != untagged {
		c.replies.push(op)
	}
}

// Release ends a call that is not under way.
func (op *Call) Release() {
	c := op.conn
	op.leaveStage()
	op.releaseOrder()
	op.closeStream()
	op.RefundReply()
	if op.cameInPieces {
		c.repliesInPieces--
	}
	c.calls--
	c.callBytes -= op.bytes
	if op.failedWatch {
		c.unsentWatchErrors--
	}

	if c.spell.run == op {
		c.spell.run = nil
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
	if !op.rendered {
		return command.RefusalIn(op.Reply.Body)
	}
	if rest, isError := bytes.CutPrefix(op.Reply.Body, []byte("-")); isError {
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
