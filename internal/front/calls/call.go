package calls

import (
	"bytes"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// maxPooledBytes is the largest buffer that a pooled call keeps.
	maxPooledBytes = 4 << 10

	// ErrUnexpectedReply is for a reply that the server needs for itself, and can't use.
	ErrUnexpectedReply command.Error = "ERR a partition gave an unexpected reply"
)

// A Call is one command on its way from request to reply, or one part of a command that
// spans partitions. Only its connection's worker may use it, except between Start and Finish.
type Call struct {
	// worker is its line's. Here it spares the core a cache miss.
	worker           *Worker
	pipeline.Command // its Reply holds the answer, even if no backend sees the call
	line             *Line

	// Then, if set, takes the call's next answer in place of the client. It must answer or release the call.
	Then func(*Call)
	// Resume sends on a call that has not been let Pass, or finishes it with the refusal. Submit needs none.
	Resume func(refusal error)
	// Waiter, if set, decides [pipeline.Owner.IsStale] for such a call.
	Waiter interface{ IsStale(now time.Duration) bool }
	// Claim is [pipeline.Owner.Claim] for a spread block.
	Claim func(isClear, isAwaited bool) pipeline.Claim
	// NeedsVerdict asks the handler to make the call a provisional pop, if it pops, and to set Verdict.
	NeedsVerdict bool
	Verdict      func(delivered bool)
	// HasLocked, unless it is nil, says whether a pop that has its reply waits for a verdict. A final one does not.
	HasLocked *bool
	// lastVerdict takes the place of Verdict from when the pop has its reply until that is sent.
	lastVerdict func(delivered bool)
	accept      func() // see NewPopOwner
	// Each of these may be nil. GiveUp answers a call that has expired, if no backend or Forwarder has it.
	// Refused is told if the call's reply is a refusal, and Released when that has been sent or thrown away.
	GiveUp, Refused, Released func()
	// Resent says that it is [command.Call.Resent], and PageBytes is its [command.Command.MostPageBytes].
	Resent    bool
	PageBytes int

	script    uint64        // see [command.Command.ScriptHash]
	replaces  bool          // see [command.Command.Replaces]
	spec      *command.Spec // until it has been counted
	sender    string        // see survey.Sender
	protocol  resp.Protocol
	notes     notes
	startedAt time.Duration

	bytes        int // counted in the line's callBytes
	requestBytes int // the part of those that its request takes
	asideBytes   int // see chargeAside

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
	invalid                        // it was refused as it was read
	countedPop                     // in its line's openPops
	isPiece                        // its reply continues one that has begun
)

func (op *Call) has(note notes) bool { return op.notes&note != 0 }

func callOrNil(cmd *pipeline.Command) *Call {
	if cmd == nil {
		return nil
	}
	return callOf(&cmd.Request)
}

func callOf(request *call.Request) *Call { return request.Owner.(*Call) }

// NewPart returns a call that has no reply of its own. Its answer goes to then, which must release it.
func (ln *Line) NewPart(then func(*Call)) *Call {
	part := ln.takeCall()
	part.Then = then
	ln.pipe.AddPart(&part.Command, ln.worker.now)
	return part
}

// NewCall returns the call for the client's next command. Spec is nil if that is unknown.
func (ln *Line) NewCall(spec *command.Spec, protocol resp.Protocol) *Call {
	op := ln.takeCall()
	op.spec, op.protocol = spec, protocol
	ln.pipe.Add(&op.Command, ln.worker.now)
	return op
}

// SetProtocol changes that in which the reply is sent.
func (op *Call) SetProtocol(protocol resp.Protocol) { op.protocol = protocol }

// NoteInvalid says that the call is refused as it was read.
func (op *Call) NoteInvalid() { op.notes |= invalid }

func (ln *Line) takeCall() *Call {
	op := ln.worker.calls.Get()
	op.Owner, op.line, op.worker = op, ln, ln.worker
	ln.calls++
	return op
}

// SubmitCommand is Submit for the payload of one command.
func (op *Call) SubmitCommand(parsed *command.Command) {
	if !op.fitsLink() {
		return
	}
	w := op.line.worker
	payload := parsed.AppendPayload(w.payload)
	w.payload = buffers.Reuse(payload, w.maxScratch)
	if op.Resent {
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
	if op.Resent {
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
	ln := op.line
	switch {
	case given:
		op.Payload = payload
	case write:
		op.Payload = bytes.Clone(payload)
	default:
		op.Payload = append(op.Payload, payload...)
	}
	op.Behind, op.Conn = ln.pipe.UnderWay() > 0, ln.id
	op.sender = ln.client.Sender()
	op.Begin(len(payload), write)
	if op.IsPart() { // its reply is gathered by its command, not sent
		ln.pipe.SetTurn(&op.Turn)
	} else {
		op.Allowance = &ln.allowance
	}
	if !write && op.Behind && ln.worker.isSparingCore(op.Partition) {
		ln.pipe.AwaitWrites(&op.Command)
	}
	if op.IsPart() || op.Pass(brief) {
		ln.worker.add(&op.Request)
	}
}

// Start hands the call to another goroutine, which must finish it. Size is the memory that its request takes.
func (op *Call) Start(size int, write bool) {
	op.Begin(size, write)
	op.Trace.Enter(stages.Nodes)
	op.expectReply()
}

// Begin is Start for a call that its own worker will answer, and whose reply is short.
func (op *Call) Begin(size int, write bool) {
	ln := op.line
	op.Write, op.startedAt, op.Waited = write, ln.worker.now, ln.worker.now-ln.receivedAt
	ln.hasWritten = ln.hasWritten || write
	if ln.worker.sampler.Pick() {
		op.beginTrace()
	}
	ln.pipe.Start(&op.Command)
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
	op.line.worker.mailbox.deliver(&op.Request)
}

// FinishRendered is Finish for a reply in wire form, which it copies.
func (op *Call) FinishRendered(wire []byte) {
	if op.mayRefuseReply(len(wire)) && !op.line.worker.host.Budget.Fits(len(wire)) {
		op.Finish(resp.AppendError(op.Reply.Body, command.ErrNoMemoryForReply.Error()))
		return
	}
	op.rendered = true
	op.Finish(append(buffers.Grow(op.Reply.Body, len(wire)), wire...))
}

// returned takes a finished call back on its worker.
func (op *Call) returned() {
	ln := op.line
	w := ln.worker
	if op.asideBytes != 0 {
		op.chargeAside(-op.asideBytes)
	}
	op.endStuck()
	if op.Reply.Tail != nil && (op.Then != nil || op.Reply.Bytes() >= longWriteReplyBytes) { // only render knows of tails
		op.Reply.JoinTail()
	}
	ln.noteReply(op)
	op.LeaveBudget()
	if log := w.host.SlowLog; op.Ran > 0 && log != nil && log.Wants(op.Ran) {
		log.Add(op.Payload, op.Ran, op.sender)
	}
	if op.Wait == nil && op.spec != tallowSpec { // those wait by their clients' choice, as a gateway does for news
		w.counters.NoteLatency(op.Write, w.now-op.SentAt())
	}
	if op.Outcome != call.Done {
		op.Reply.Body = resp.AppendError(op.Reply.Body[:0], w.host.Explain(op))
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

// AnswerInPieces is Answer for a reply in wire form that is made as its client reads it.
func (op *Call) AnswerInPieces(pieces Pieces) {
	op.pieces = pieces
	op.AnswerRendered(op.Reply.Body)
}

// Refuse answers a call with an error.
func (op *Call) Refuse(message string) { op.Answer(resp.AppendError(op.Reply.Body[:0], message)) }

// Reword is for Refused, and replaces the refusal's words. It still holds back the same commands.
func (op *Call) Reword(reply []byte) { op.Reply.Body, op.rendered, op.shared = reply, false, nil }

// RefusalText returns the message of a call's error, in whichever form its reply is.
func (op *Call) RefusalText() string {
	rest, _ := op.errorMessage()
	message, _, _ := bytes.Cut(rest, []byte("\r"))
	return string(message)
}

// conclude passes on a call that has its reply.
func (op *Call) conclude() {
	ln := op.line
	ln.Touch()
	if op.Removes || op.MayPop {
		op.judgePop()
	}
	op.settle()
	if then := op.Then; then != nil {
		op.Then = nil
		then(op)
		return
	}
	if op.IsDroppedUnseen() {
		op.refuseReply(pipeline.ErrClientHidden)
	}
	op.traceAnswer()
	op.count()
	op.noteTaken()
	if op.Refused != nil && op.refusal() != command.NotRefused {
		op.Refused()
	}
	if !ln.closed {
		if op.isLong() {
			op.setAside()
		}
		op.holdReply()
	}
	if ln.pipe.Answer(&op.Command, op.hasMore()); ln.closed {
		op.Release()
	}
}

// settle tells the pipeline what the call's present reply means for the commands behind it.
func (op *Call) settle() {
	outcome := op.refusal()
	if op.Write && outcome == command.NotRefused && op.isError() && command.IsTooLong(op.Err()) { // as when APPEND outgrows a value
		outcome = command.Withheld
	}
	op.line.pipe.Settle(&op.Command, outcome, op.worker.now)
}

// Release ends a call that is not under way.
func (op *Call) Release() {
	ln := op.line
	ln.pipe.Release(&op.Command)
	if op.lastVerdict != nil { // its reply is thrown away
		op.takeLastVerdict()(false)
	}
	if op.IsAssured() {
		ln.worker.host.Budget.Add(-int64(op.PageBytes))
	}
	op.closeStream()
	op.RefundReply()
	if op.has(cameInPieces) {
		ln.repliesInPieces--
	}
	ln.calls--
	ln.callBytes -= op.bytes
	if op.Released != nil {
		op.Released()
	}

	if op.Trace != nil {
		ln.worker.ended = append(ln.worker.ended, op.Trace)
	}
	if ln.shedRun == op {
		ln.shedRun = nil
	}

	payload, body := buffers.Reuse(op.Payload, maxPooledBytes), buffers.Recycle(op.Reply.Body, maxPooledBytes)
	if op.Write || op.Logged {
		payload = nil
	}
	*op = Call{}
	op.Payload, op.Reply.Body = payload, body
	ln.worker.calls.Put(op)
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
		return value, ErrUnexpectedReply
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
	ln, stream, body := op.line, op.Reply.More, op.Reply.Body
	pull := func() {
		body, more, err := stream.Next(body)
		if !more || err != nil {
			stream.Close()
			stream = nil
		}
		ln.Post(func() {
			op.Reply, op.rendered = call.Reply{Body: body, More: stream}, false
			ln.Touch()
			done(err)
		})
	}
	ln.worker.host.Post(func() { stream.Load(pull) })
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
		op.line.worker.host.Post(stream.Close)
	}
}
