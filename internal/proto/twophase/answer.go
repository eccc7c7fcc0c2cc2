package twophase

import (
	"iter"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Outcome says what a slot has made of a step.
type Outcome uint8

const (
	// Agreed is the vote for a block. The reply is the array of the share's replies.
	Agreed Outcome = iota + 1
	// Failed is a vote against it that is to be remembered. The reply is CONFLICT, or the error of a command under STRICT.
	Failed
	// Refused is one that is not: the reply is the nil of a failed watch, IDREUSED, or the error of a limit.
	Refused
	// Hot says that a Prepare has locked nothing, since it names a hot board. The reply is the error.
	Hot
	// Locked says that another attempt has a key, or waits for it. A Prepare or a Finish has changed nothing, and a Decide has Aborted.
	Locked
	// Ended says that a Prepare came too late for its attempt or its round, or that a key which a Peek watches has changed.
	// It also tells a node that its withdrawal came too late, and that the pop has run (P6).
	Ended
	// Committed is the pivot's word that the attempt has committed. The reply is the block's, if the step had the identity.
	Committed
	// Aborted is its word that nothing of the attempt is to run from now on. The reply, unless it is empty, is final.
	Aborted
	// Done answers Finish and Forget. For an open share, the reply is the array of its replies, unless the slot no longer has them.
	Done
	// Mistimed is Aborted for a Decide whose share has no instant in common with its Span.
	Mistimed
	// LacksKey is the vote of a timed Prepare whose script has come to a key that the share does not name. The reply is that key.
	// It is also Aborted for a Decide of release 0.4 that needs a key which its hold lacks.
	LacksKey
	// Tried answers a trial. The reply is its trace, as a varint, and then that of the share. The Span starts at its time.
	Tried
	// Opened is the vote of an open share. The reply is what a trial of it has answered, and binds nobody.
	Opened
	// Ordered is Committed for an attempt with open shares. The reply, if there is one, is a Receipt.
	Ordered
)

var outcomeNames = [...]string{"unanswered", "agreed", "failed", "refused", "hot", "locked", "ended", "committed", "aborted", "done", "mistimed", "lacks a key", "tried", "opened", "ordered"}

func (o Outcome) String() string { return outcomeNames[o] }

// Answer is the reply to a step. A step may get an ordinary error instead, which is never the pivot's word.
type Answer struct {
	Outcome Outcome
	// Reply is protocol-neutral.
	Reply []byte
	// FailedAt is, with Failed, the number of the command in its share, or AtGuard. With Hot, it is that of the board among its keys.
	FailedAt int
	// Restores stands, in a vote, for the restores that the cluster has had. Each voids all earlier votes.
	// With Hot it is the number of the board's members, which release 0.4 leaves out.
	Restores uint64
	// Span is that of a vote, or of a Peek's replies.
	Span Span
	// Order comes with Ordered.
	Order Order
}

// HasCommitted reports whether the answer is the pivot's word that the attempt has.
func (a *Answer) HasCommitted() bool { return a.Outcome == Committed || a.Outcome == Ordered }

// IsFinal reports whether the answer to a Decide leaves nothing of its block to be tried again.
func (a *Answer) IsFinal() bool {
	if a.HasCommitted() {
		return true
	}
	_, hasRun := ParseReceipt(a.Reply)
	message := resp.ErrorMessage(a.Reply)
	return hasRun || len(a.Reply) > 0 && !strings.HasPrefix(message, "UNKNOWN") && !strings.HasPrefix(message, "IDREUSED")
}

// AtGuard is where a block fails for a watch or a version: before any command.
const AtGuard = -1

// AppendTrailer completes an answer whose Reply is in dst already. It travels as a bulk string:
//
//	| reply | outcome | failed at + 1 | restores | from | until | clock | shows clock | length of those varints (1) |
//
// An Order precedes the reply. A zero Span is left out, and release 0.3 reads no further than the restores.
func (a *Answer) AppendTrailer(dst []byte) []byte {
	if a.Outcome == Ordered {
		dst = slices.Insert(dst, 0, a.Order.Append(make([]byte, 0, 256))...)
	}
	start := len(dst)
	dst = wire.AppendUint(dst, uint64(a.Outcome), uint64(a.FailedAt+1), a.Restores)
	if a.Span != (Span{}) {
		dst = a.Span.append(dst)
	}
	return append(dst, byte(len(dst)-start))
}

// ParseAnswer reads the bulk string that a step gets, and points into it.
func ParseAnswer(text []byte) (Answer, error) {
	end := len(text) - 1
	if end < 0 || int(text[end]) > end {
		return Answer{}, wire.ErrMalformed
	}
	start := end - int(text[end])
	in := wire.NewReader(text[start:end])
	answer := Answer{Outcome(readBelow(&in, uint64(len(outcomeNames)))), text[:start:start], int(in.Uint()) - 1, in.Uint(), Span{}, Order{}}
	if in.Len() > 0 {
		answer.Span = readSpan(&in)
	}
	if answer.Outcome == Ordered && in.Err() == nil {
		in = wire.NewReader(answer.Reply)
		answer.Order = ReadOrder(&in)
		answer.Reply = answer.Reply[len(answer.Reply)-in.Len():]
	}
	return answer, in.Err()
}

// Replies yields the neutral reply of each command of a share that has Agreed.
func (a *Answer) Replies() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		rest, more := resp.ArrayElements(a.Reply)
		for more {
			var reply []byte
			reply, rest, more = resp.CutValue(rest)
			more = more && yield(reply)
		}
	}
}
