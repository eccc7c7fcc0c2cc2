package pipeline

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// These checks have the numbers of the rules in docs/guarantees.md. None looks at what the pipeline believes.

// slack covers the pipeline's polling, and a partition's answer.
const slack = 60 * time.Millisecond

func (w *world) check() error {
	return cmp.Or(w.checkEnd(), w.checkTimeouts(), w.checkHangUp(), w.checkRefusals(), w.checkFirstReplies(), w.checkWaits(), w.checkRecovery())
}

func (w *world) checkEnd() error {
	p := &w.pipe
	if w.delivered < len(w.all) {
		return fmt.Errorf("no reply: %v", w.all[w.delivered])
	}
	if p.open.newest != nil || p.open.underWay != 0 || p.open.waiting != 0 || p.open.has(1<<classCount-1) || len(p.queues) > 0 || p.streams != 0 || p.IsPaused() {
		return errors.New("the idle pipeline still holds something")
	}
	return nil
}

// failed reports whether the command's reply is one that may hold something back.
func (r *request) failed() bool { return r.reply != command.NotRefused }

func (r *request) refused() bool { return r.failed() && r.reply != command.Withheld }

// follows reports whether a command was sent before its client could know the reply of an earlier one.
func (r *request) follows(earlier *request) bool {
	return r.arrived.before(earlier.left) || r.group >= 0 && r.group == earlier.group
}

// unseenBy yields the earlier commands that a command follows, the latest first.
func (w *world) unseenBy(r *request, yield func(*request)) {
	for i := r.index - 1; i >= 0 && r.follows(w.all[i]); i-- {
		yield(w.all[i])
	}
}

// Rule 1: a pipeline with a plain write waits no longer than the timeout for its next reply, and nothing expires sooner.
func (w *world) checkTimeouts() error {
	var movedAt time.Duration
	for i, r := range w.all {
		if r.expiredAt != 0 && r.expiredAt < r.arrived.time+simTimeout && !r.putOffSince.happened() && r.dispatched.time == r.arrived.time {
			return fmt.Errorf("rule 1: expired at %v: %v", r.expiredAt, r)
		}
		waitsSince := max(movedAt, r.arrived.time)
		for _, write := range w.all[i:min(i+w.depth, len(w.all))] {
			// A refusal may wait for those of its followers, and an answer for the client to read.
			if limit := max(waitsSince, write.arrived.time) + simTimeout + simTimeout/shortWhile + slack; r.returned.time <= limit || w.hasPaused {
				break
			} else if write.kind.isPlainWrite() {
				return fmt.Errorf("rule 1: not answered by %v: %v", limit, r)
			}
		}
		movedAt = r.left.time
	}
	return nil
}

// Rule 2: once the client has left, no pop starts, and no plain write that is old, unless replies keep leaving. Nothing else is dropped.
func (w *world) checkHangUp() error {
	for _, r := range w.all {
		if !w.hungUp.before(r.returned) && !r.dropped {
			continue
		}
		startedLate := w.hungUp.before(r.logged) && r.logged.happened()
		age := r.returned.time - r.arrived.time
		switch {
		case startedLate && r.kind == pop:
			return fmt.Errorf("rule 2: a pop started without its client: %v", r)
		case startedLate && r.kind.isPlainWrite() && r.logged.time > max(r.arrived.time+call.LateWrite, w.readsUntil(r.logged, 0)):
			return fmt.Errorf("rule 2: a write started late without its client: %v", r)
		case !r.dropped:
		case !w.hungUp.before(r.returned), !r.kind.isPlainWrite(), r.kind != pop && age < call.LateWrite-slack && !w.hasPaused:
			return fmt.Errorf("rule 2: dropped without need: %v", r)
		case r.kind != pop && !w.hasPaused && !r.putOffSince.happened() && r.cancelled.time+slack < w.readsUntil(r.cancelled, slack):
			return fmt.Errorf("rule 2: dropped although its client's replies kept leaving: %v", r)
		}
	}
	return nil
}

// readsUntil returns how long the client counts as reading, by the replies before some moment. It leaves out those that only just came in time.
func (w *world) readsUntil(at moment, margin time.Duration) (until time.Duration) {
	for _, r := range w.all {
		switch {
		case !r.sent.before(at):
			return until
		case r.sent.before(w.hungUp):
			until = r.sent.time + call.LeaseTime
		case r.sent.time+margin <= max(until, r.arrived.time+call.LateWrite):
			until = r.sent.time + call.LateWrite
		}
	}
	return until
}

// Rules 4 and 5: a command that follows a failure does not run if that must hold it back, and the pipeline refuses no other.
func (w *world) checkRefusals() (err error) {
	for _, r := range w.all {
		hasCause := false
		w.unseenBy(r, func(earlier *request) {
			if mustStop(earlier, r) && r.logged.happened() && (earlier.reply != command.InDoubt || earlier.returned.before(r.logged) || earlier.partition != r.partition) {
				err = cmp.Or(err, fmt.Errorf("rule 4 or 5: %v ran behind %v", r, earlier))
			}
			hasCause = hasCause || w.mayStop(earlier, r)
		})
		if r.byPipeline && !r.dropped && !r.inDrain && !hasCause && !w.wasPutOff(r) {
			err = cmp.Or(err, fmt.Errorf("rule 4: refused although it follows nothing that failed: %v", r))
		}
	}
	return err
}

// wasPutOff reports whether a command counts as having arrived sooner than it did. So does one behind a refusal that
// had left while a later one had not, since the pipeline knows of those only together.
func (w *world) wasPutOff(r *request) bool {
	for i := r.index - 1; i >= 0; i-- {
		earlier := w.all[i]
		if earlier.putOffSince.happened() || r.putOffSince.happened() {
			return true
		}
		if !r.follows(earlier) {
			return earlier.failed() && i+1 < r.index && w.all[i+1].left.time > w.all[i+1].returned.time+step
		}
	}
	return false
}

func mustStop(earlier, r *request) bool {
	withholdsData := earlier.reply == command.Withheld && (earlier.kind.returnsData() || earlier.kind == pop)
	isElsewhere := earlier.partition != r.partition
	switch {
	case !earlier.failed():
		return false
	case earlier.refused() && (!isElsewhere || earlier.kind == spanningWrite || r.kind == spanningWrite && earlier.kind != message):
		return true
	case withholdsData && r.kind.isWrite() && (!isElsewhere || r.kind == spanningWrite):
		return true
	case r.kind == message:
		return earlier.kind.isWrite()
	case r.kind == push:
		return earlier.kind.isWrite() && earlier.kind != push && earlier.reply != command.Redirected
	}
	return false
}

// mayStop is wider than mustStop by the cases in which the pipeline refuses everything.
func (w *world) mayStop(earlier, r *request) bool {
	if !earlier.failed() {
		// Its partition's refusal of it was expected, or it was given up in the meantime.
		return earlier.Is(follower)
	}
	stopsAll := earlier.kind == spanningWrite || earlier.inDrain || earlier.kind == longRange || w.anyExpired ||
		earlier.reply == command.Withheld && earlier.kind.returnsData() || earlier.byPipeline && !earlier.IsRouted()
	wasFirst := r.kind.isPlainWrite() && earlier.refused() && w.opensPipeline(earlier)
	return stopsAll || wasFirst || mustStop(earlier, r) || earlier.refused() && (r.kind == message || r.kind == spanningWrite) ||
		earlier.kind == pop && (earlier.partition == r.partition || r.kind == message || r.kind == spanningWrite)
}

// opensPipeline reports whether all earlier commands had their replies when a command was dispatched.
func (w *world) opensPipeline(r *request) bool {
	return r.index == 0 || w.all[r.index-1].returned.before(r.dispatched)
}

// Rule 4: if the first reply of a pipeline invites a retry, none of its plain writes has run or will.
func (w *world) checkFirstReplies() error {
	for i, first := range w.all {
		if i > 0 && !w.all[i-1].left.before(first.arrived) || !first.reply.InvitesRetry() || first.renamed {
			continue
		}
		for _, later := range w.all[i+1:] {
			if !later.arrived.before(first.left) {
				break
			}
			if later.kind.isPlainWrite() && later.logged.happened() {
				return fmt.Errorf("rule 4: %v would be sent again with %v", later, first)
			}
		}
	}
	return nil
}

// Rule 5: a command that must wait for an earlier one starts only once that has returned.
func (w *world) checkWaits() (err error) {
	for _, r := range w.all {
		w.unseenBy(r, func(earlier *request) {
			samePartition, waitsUntil := earlier.partition == r.partition, earlier.returned
			var mustWait bool
			switch {
			case r.kind == message, r.kind == push && !samePartition && earlier.kind != push:
				mustWait = earlier.kind.isWrite()
			case r.kind == pop && r.logged.before(waitsUntil):
				err = cmp.Or(err, fmt.Errorf("rule 3: %v started before the reply of %v", r, earlier))
			case r.kind.isWrite() && samePartition:
				mustWait = earlier.kind.returnsData() && (r.kind != increment || !earlier.IsAssured()) || earlier.kind == pop
			}
			if mustWait && r.logged.before(waitsUntil) {
				err = cmp.Or(err, fmt.Errorf("rule 5: %v did not wait for %v", r, earlier))
			}
		})
	}
	return err
}

// Rule 4: later commands are new. So a client that never pauses is served again soon after the last fault.
func (w *world) checkRecovery() error {
	for _, r := range w.all {
		if first := w.all[max(r.group, 0)]; r.failed() && r.arrived.time > quietAt-time.Second && (r.group < 0 || first.arrived.time > quietAt-2*time.Second) {
			return fmt.Errorf("rule 4: still refused long after the last fault: %v", r)
		}
	}
	return nil
}
