package call

import (
	"sync/atomic"
	"time"
	"unsafe"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Request is one client call to one partition. It belongs to the node's core from when it
// is submitted until it is finished, which happens exactly once. It can then be reused, but the
// bytes of Payload must stay unchanged for good if Write is set or Logged is.
type Request struct {
	Partition clustermap.PartitionID
	Write     bool
	// Takes says that the reply may be the only copy of what the write removes.
	Takes bool
	// Removes says that the data is then nowhere else, and that the client has no request ID by which to ask again.
	// Such a write ends as Unknown only if it is Impatient or Abandoned, or after minutes.
	Removes bool
	// MayPop stands in for Removes if only the call's run can tell. Its client's hang-up cancels it no sooner than any other write.
	MayPop bool
	// Behind says that earlier requests of the same connection are unanswered, so
	// this one must not overtake them.
	Behind bool
	// AtBackup lets this node answer a read although it is only a backup.
	AtBackup bool
	// IsProbe says that a read of the whole partition only looks for its primary, and need not see what is locked.
	IsProbe bool
	// AsksIndex says that the request has no call. It ends when the backup has reached a read index, and then has that in Index.
	AsksIndex bool
	// Stage is that of a plain connection's write. A request is refused behind one of a stage that it Awaits, if a limit has kept that out of the log.
	Stage, Awaits command.Stage
	Outcome       Outcome
	// Logged says that Payload went into the log, which a read's may too.
	Logged   bool
	inBudget bool // the charge is on the Allowance's Budget too
	// Conn identifies the connection.
	Conn uint64
	Turn
	Payload []byte
	// Call is the core's decoding of Payload. It is nil outside the core.
	Call *Call
	// PopName, if set, names the request as a provisional pop, which needs a verdict. The core clears it if it makes the request final.
	PopName []byte
	// Wait is nil unless the request may be parked.
	Wait *Wait
	// Owner is for the submitter's use.
	Owner any
	// Abandoned may be set by the submitter at any time, once the client has stopped waiting.
	// The core then refuses the request rather than start it.
	Abandoned atomic.Bool
	expired   atomic.Bool
	// Lease is set for a write that may be a plain one. That starts after StartBy only under the lease.
	Lease   *Lease
	StartBy time.Duration
	// Waited is how long the request lay in its connection's buffer before it was submitted.
	Waited time.Duration
	// AdmittedAt is when the core took it, counted from the node's start.
	AdmittedAt time.Duration
	// Ran is how long the call has had its partition to itself, pauses included.
	Ran time.Duration
	// Trace is nil unless the request is sampled.
	Trace *stages.Trace
	// Lookup is set once the primary has begun to ask about subscribers for a block or a script.
	Lookup *SubscriberLookup
	// Allowance is shared by the connection's requests. It may be nil.
	Allowance   *Allowance
	charge      charge
	assurance   atomic.Uint32
	Speculation Speculation
	// Reply is set when Outcome is Done. Its Body is appended to, so a reused
	// Request can bring an empty buffer.
	Reply Reply

	// The core leaves the rest alone for most requests. See Prefetch.

	// TrialName is set in place of PopName for a script. The core makes it the PopName if the script pops, or is likely to.
	TrialName []byte
	// PopOwner is set along with either, and stays.
	PopOwner *PopOwner
	// Urgent may be set like Abandoned, once long replies can't be sent until this one has been.
	Urgent atomic.Bool
	// Impatient may be set likewise, if its client would repeat other writes by sending it again.
	Impatient atomic.Bool
	// Trailing is how many more for its partition were waiting in its connection when it was submitted.
	Trailing int
	waitsFor uint64 // the Allowance's wake-up for which it has signed up
	Index    ReadIndex
	// MovedTo is set when Outcome is Moved.
	MovedTo clustermap.NodeID
}

// Prefetch readies the processor for the fields that every request uses. Those pass from one processor's cache
// to another's and back, a line at a time, so they lie together at the start.
func (request *Request) Prefetch() {
	prefetch.Start(request, unsafe.Offsetof(request.Reply)+unsafe.Offsetof(request.Reply.Lateness))
}

// Offer follows a provisional pop's tag on a gateway's link, ahead of its reply. The gateway answers with TALLOW ACCEPT and the tag.
const Offer = ">1\r\n+offer\r\n"

// A PopOwner reaches the owner of a provisional pop. It has either Ask or Withdraw. The core calls its functions, which must not block.
type PopOwner struct {
	// Ask has a gateway say whether it still waits. If it does, accept is run on the core.
	Ask func(accept func())
	// Withdraw has this node, which is the owner and no longer the primary, give its verdict against the pop.
	// answered, unless it is nil, gets the new primary's answer on the core.
	Withdraw func(verdict twophase.Step, answered func(twophase.Outcome))
	// IsEarly, unless it is nil, reports whether this node would have to keep the reply behind earlier ones.
	IsEarly func() bool
	// IsDeferred is set when a gateway says the same, by TALLOW DEFER ahead of its TALLOW ACCEPT.
	IsDeferred atomic.Bool
	// HasLocked is set by the core once the pop has locked its keys. One that has found nothing needs no confirmation.
	HasLocked bool
}

// A SubscriberLookup is what the primary has learned of subscribers for a call. It is apart from the Request, which may have been reused by then.
type SubscriberLookup struct {
	// Open says that the hubs are being asked.
	Open   bool
	Counts []int64
	Inputs *command.ScriptInputs
	// Runs counts those of the call that lacked an answer. No write up to the entry After has run since the last.
	Runs  int
	After clustermap.Seq
	// NeedsTurn says that other calls may have been changing what it asks.
	NeedsTurn bool
}

// IsOpen is false for nil.
func (c *SubscriberLookup) IsOpen() bool { return c != nil && c.Open }

// An Inquiry is what a run has asked about subscribers and not been told.
type Inquiry struct {
	Questions []command.Question
	command.Draw
}

// Outcome says how a request ended.
type Outcome uint8

// Moved, Unavailable, Overloaded, OutOfTurn and Busy promise that the request changed
// nothing and never will.
const (
	// Done: the request ran, or was refused by the engine, and Reply says which.
	Done Outcome = iota + 1
	// Moved: another node is the primary.
	Moved
	// Unavailable: the partition had no working primary for as long as the request could be held.
	Unavailable
	// Overloaded: too much is waiting already.
	Overloaded
	// Unknown: the write is in the log, and may or may not commit.
	Unknown
	// OutOfTurn: the request was sent behind one that was refused.
	OutOfTurn
	// Busy: the partition was taken up by a long command or a slow load for as long as the request could be held.
	Busy
)

// Reply is a protocol-neutral answer.
type Reply struct {
	Body []byte
	// More, if set, yields the rest of an answer too large to build at once.
	More Stream
	// Tail, if set, continues the one string in Body. Its pieces never change, and other replies may have them too.
	Tail [][]byte
	// Held is the memory that More holds at first, or the length of Tail.
	Held int
	// After, if set, says that the call has left work to the background. The reply is right already,
	// but is held until After calls done on the core, so that a client can't outrun that work.
	After func(done func())
	// Messages are those that a block or a script has published. They are sent if this reply is.
	Messages []command.Message
	// budget is set for a write whose reply has been given memory, and reserved is that memory.
	budget   *budget.Budget
	reserved int64
	// passed says that it has gone on without memory, as one at a time may.
	passed bool
	// Whole asks for a reply without More.
	Whole bool
	// WaitsAgain says that a blocking pop has found nothing, and that this is not its reply yet.
	WaitsAgain bool
	// PutOff says that a fenced call has done nothing. It must wait for the answers to its Inquiry, or for the verdicts on the pops before it.
	PutOff bool
	// Conduct is that of the call's scripts.
	Conduct Conduct
	// MetLimit says that this is a script's refusal, which its connection's later requests must not pass.
	MetLimit bool
	// Inquiry is set in place of a reply, for a call that must be started again with the answers.
	Inquiry *Inquiry

	// Most replies have no use for the rest. See Request.Prefetch.

	// Lateness is given to a blocking read, unless it has only just begun.
	Lateness Lateness
	// Sequel is set for a blocking read that has found nothing. It is the payload that finds what is added from then on.
	Sequel []byte
	// Span is set for a block that only reads.
	Span twophase.Span
}

// Conduct is what a run of a script shows of whether its next will pop.
type Conduct uint8

const (
	// Idle has written nothing but by pops that found nothing.
	Idle Conduct = iota
	// Updated has written, and returns nothing that it has removed.
	Updated
	// Popped returns what it has removed.
	Popped
)

// Bytes is the memory that the reply takes.
func (reply *Reply) Bytes() int { return len(reply.Body) + reply.Held }

// SetTail sets the Tail of a reply that has no More.
func (reply *Reply) SetTail(pieces [][]byte) { reply.Tail, reply.Held = pieces, resp.TailBytes(pieces) }

// JoinTail moves the Tail into the Body.
func (reply *Reply) JoinTail() {
	if reply.Tail != nil {
		reply.Body, reply.Tail, reply.Held = resp.ExtendBulk(nil, reply.Body, reply.Tail), nil, 0
	}
}

// usualPageBytes is the size of a page of ten members with their scores.
const usualPageBytes = 320

// PrefetchBody readies the processor for the start of a reply that has been made.
func (reply *Reply) PrefetchBody() {
	prefetch.SharedSlice(reply.Body[:min(len(reply.Body), usualPageBytes)])
}

// PrefetchRoom readies the processor for the making of the request's reply.
func (request *Request) PrefetchRoom() {
	const usualWriteBytes = 32
	body, usual := request.Reply.Body, usualPageBytes
	if request.Write {
		usual = usualWriteBytes
	}
	prefetch.Slice(body[:min(cap(body), usual)])
}

// Stream yields a large answer in pieces, all as of the instant of its call.
// Its methods must be called on the node's core.
type Stream interface {
	// Load calls done, at once or in a later turn, when Next will not have to wait for the disk.
	// The stream must be neither read nor closed meanwhile.
	Load(done func())
	// Next appends a piece that takes well under a millisecond to make. After an
	// error the answer cannot be finished, and the connection must be closed.
	Next(dst []byte) (piece []byte, more bool, err error)
	// Close releases the stream, whether or not it was read to its end.
	Close()
}

// DiscardReply drops a reply that will not be sent.
func (request *Request) DiscardReply() {
	request.RefundReply()
	request.Reply.Discard()
}

// Discard empties the reply, and closes its stream.
func (reply *Reply) Discard() {
	if reply.More != nil {
		reply.More.Close()
	}
	*reply = Reply{Body: reply.Body[:0]}
}
