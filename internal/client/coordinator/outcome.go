package coordinator

import (
	"cmp"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// An error other than UNKNOWN promises that the block has changed nothing and never will, and another attempt is safe only
// on the same condition. So a transaction keeps one record of what it may have done, its effect. Every result leaves through
// answer and every further attempt begins in retry, and both go by that record, whatever their caller believes.

// An effect is what a transaction may have done to the data.
type effect uint8

const (
	// unchanged: nothing that could commit it has been sent, or all of that has been refused for good.
	unchanged effect = iota
	// undecided: a Decide has been sent, or a convoy may send one, and the pivot has not said what became of it.
	undecided
	// decided: the pivot has committed the block, or has given a stored reply that may be that of a commit.
	decided
)

// errAfterCommit is the cause of doubt where the coordinator would otherwise repeat a block that may have run.
const errAfterCommit command.Error = "the block's reply was lost"

// mayHaveWritten counts a read that later commands of its pipeline have followed, since another attempt could see what they write.
func (t *Transaction) mayHaveWritten() bool {
	isFollowed := t.current != nil && t.current.isInStream && !broken.Rule("G8 a read is tried again behind the commands that followed it")
	return (t.writes || isFollowed) && t.effect != unchanged
}

// answer ends the transaction. A failure becomes doubt if the block may have written, and so does any reply while that is undecided.
func (t *Transaction) answer(result Result) {
	if t.answered {
		return
	}
	if t.mayHaveWritten() && (result.Err != nil || t.effect == undecided) {
		result.Err = cmp.Or(result.Err, error(cmp.Or(command.Error(resp.ErrorMessage(result.Reply)), errAfterCommit)))
		result.Reply, result.InDoubt = nil, true
	}
	if t.convoy != nil && t.convoy.shrinksFor(result.Reply) {
		t.retry(0)
		return
	}
	if t.current != nil {
		result.ID, result.Key = t.current.identity.ID, t.pivotKey
	}
	if result.InDoubt && t.referredID != nil {
		result.ID = t.referredID
	}
	t.answered = true
	t.noteDetour(false)
	t.host.Answer(result)
}

// retry makes another attempt after a pause, unless the last may have written or the transaction has been stopped.
func (t *Transaction) retry(pause time.Duration) {
	if t.mayHaveWritten() {
		t.answer(Result{Err: errAfterCommit})
		return
	}
	t.current, t.effect = nil, unchanged
	switch {
	case t.stoppedBy != nil:
		t.answer(Result{Err: t.stoppedBy})
	case t.convoy != nil && t.convoy.isTooWide():
		t.contended = nil // so that its line takes no more
		t.answer(Result{Err: errGoAlone})
	case pause == 0:
		t.tryAgain()
	default:
		t.host.After(pause, t.tryAgain)
	}
}
