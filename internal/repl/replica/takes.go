package replica

import (
	"bytes"
	"math"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file is the primary's part in provisional takes, whose rules package twophase has.

const (
	// A take without a verdict counts as delivered once the partition has served for wantedPatience, if a request waits for
	// one of its keys, and otherwise for idlePatience. The first is less than a plain write may wait.
	wantedPatience, idlePatience = time.Second, time.Minute
	// A key passes one provisional take in each commit. One that has waited for crowdWait, in a line of
	// more than crowdSize, is made final instead: the end of such a line would otherwise time out.
	crowdWait, crowdSize = 500 * time.Millisecond, 64
	// Nor is there time to wait that long in a line of more than floodSize.
	floodSize = 2048
	// longestDoubt is how long a patient request waits to learn the fate of its entry.
	longestDoubt = 5 * time.Minute
)

// judgeTake makes a prepared take final if the replicas could not lock for it.
func (a *admission) judgeTake(p *pending) {
	r := a.replica
	if p.Take != nil && (r.lead.settings.Level < clustermap.Level5 || len(p.Payload) > twophase.MaxTakeBytes ||
		r.host.Machine.ReplyBytes(r.id, p.Call) > twophase.MaxVoteBytes) {
		p.Take = nil
	}
}

// A takeLine is the provisional takes that wait for the lock on one key, during a review.
type takeLine struct {
	length int // with the requests that are pipelined behind them
	// isTaken says that one has been let go, so that all behind it would only have to wait again.
	isTaken bool
}

func firstKey(c *call.Call) []byte {
	for key := range c.Keys() {
		return key
	}
	return nil
}

func (a *admission) countTakes() (lines map[string]*takeLine) {
	for _, f := range a.held.locked.items() {
		p := f.requests.front()
		if p.Take == nil || !isCommand(p.Call) {
			continue
		}
		if lines == nil {
			lines = map[string]*takeLine{}
		}
		key := firstKey(p.Call)
		if lines[string(key)] == nil {
			lines[string(key)] = new(takeLine)
		}
		lines[string(key)].length += f.requests.len()
	}
	return lines
}

// letTake is told of a take whose turn has come. It may lock nothing after all,
// so the rest stay behind it only if the applying of a Finish will bring another review.
func (a *admission) letTake(f *flow, line *takeLine) {
	r := a.replica
	if line.length > floodSize || line.length > crowdSize && r.host.now-f.requests.front().arrived >= crowdWait {
		for _, p := range f.requests.items() {
			if !p.takesForSilentGateway() {
				p.Take = nil
			}
		}
	} else {
		line.isTaken = r.applied < a.lastFinish
	}
	line.length -= f.requests.len()
}

// takesForSilentGateway reports whether a waiter is to be sent away instead of taking anything.
func (p *pending) takesForSilentGateway() bool {
	return p.Take != nil && p.Wait != nil && p.Wait.IsSilent != nil && p.Wait.IsSilent()
}

// hasOwnLock reports whether a request asks again for the reply of a take that has yet to get its verdict.
func (a *admission) hasOwnLock(p *pending) bool {
	r, id := a.replica, p.Call.RequestID
	return requestid.IsProvisional(id) && r.host.Machine.Blocks(r.id).LockOf(&twophase.Step{Slot: clustermap.SlotOf(firstKey(p.Call)), Attempt: id}) != nil
}

// noteTake follows the logging of a provisional take.
func (a *admission) noteTake(p *pending) {
	visitor := a.visitor(p, true)
	a.currentGate().NoteLogged(p.at.Seq, &visitor)
	a.gate.lastTake = p.at.Seq
	a.replica.lead.heat.locking++
}

// skipsVerdict answers a step that says a take was delivered, if that has no lock. A gateway does not know which ones were final.
func (a *admission) skipsVerdict(p pending) (skipped bool) {
	r, step := a.replica, p.Call.Step
	if step.Kind != twophase.Finish || !step.Commit || !requestid.IsProvisional(step.Attempt) || r.host.Machine.Blocks(r.id).LockOf(step) != nil {
		return false
	}
	p.Reply.Body = resp.AppendBulk(p.Reply.Body, (&twophase.Answer{Outcome: twophase.Done}).AppendTrailer(nil))
	r.host.finish(p.Request, call.Done)
	return true
}

// rankOfLocked returns how to order the flows that wait for locks. Each take makes all behind it wait again, so while there are any,
// all go in the order in which they came. But a call that needs no verdict leaves that line, unless it owes waiters their turn. It does so at once if
// it removes nothing, or if it is a step, whose block may be keeping other slots locked. Prepares alternate with the takes, which they would starve.
func (a *admission) rankOfLocked() func(*flow) int64 {
	if !slices.ContainsFunc(a.held.locked.items(), func(f *flow) bool { return f.requests.front().Take != nil }) {
		return (*flow).rank
	}
	const firstOfPrepares = math.MinInt64 / 2
	return func(f *flow) int64 {
		switch p := f.requests.front(); {
		case p.Write && p.Wait != nil:
			return int64(p.Wait.Began)
		case p.Take != nil, !isCommand(p.Call), a.owesWaiters(p):
		case p.Call.Step != nil && p.Call.Step.Kind == twophase.Prepare:
			if a.gate.lastPrepare < a.gate.lastTake {
				return firstOfPrepares + f.rank()
			}
		case p.Call.Step != nil, !mayRemove(p.Call), a.replica.host.now-p.arrived >= briefWait:
			return math.MinInt64
		}
		return int64(f.requests.front().arrived)
	}
}

func mayRemove(c *call.Call) bool {
	return slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.MayRemove() })
}

// tickTakes ages the locks of provisional takes, and reports whether there are any.
// It counts ticks in which a verdict could have been committed, so neither an outage nor a pause of this process counts.
func (r *replica) tickTakes() bool {
	l, h := r.lead, r.host
	if l == nil || r.busy {
		return false
	}
	var ages map[*twophase.Lock]time.Duration
	for _, lock := range h.Machine.Blocks(r.id).Locks() {
		if !lock.IsTake {
			continue
		}
		if ages == nil {
			ages = map[*twophase.Lock]time.Duration{}
		}
		if ages[lock] = l.takeAges[lock]; r.serving() && r.hasWorkingQuorum() && r.running == nil {
			ages[lock] += h.tuning.Tick
		}
	}
	l.takeAges = ages
	return ages != nil
}

// OrphanedTakes returns the verdicts for a partition's takes whose own have not come in time. It names each once in every wantedPatience.
func (h *Host) OrphanedTakes(id clustermap.PartitionID) (verdicts []twophase.Step) {
	r := h.replica(id)
	if r == nil || r.lead == nil || r.busy {
		return nil
	}
	r.watch()
	for _, lock := range h.Machine.Blocks(id).Locks() {
		if age := r.lead.takeAges[lock]; age >= idlePatience || age >= wantedPatience && r.admission.waitsFor(lock) {
			r.lead.takeAges[lock] = 0
			r.admission.dismissTakesOf(requestid.ProcessOf(lock.Attempt))
			verdicts = append(verdicts, twophase.FinishOfTake(lock.Attempt, lock.Slot, true))
		}
	}
	return verdicts
}

// waitsFor reports whether a lock holds up some request.
func (a *admission) waitsFor(lock *twophase.Lock) bool {
	return slices.ContainsFunc(a.held.locked.items(), func(f *flow) bool {
		c, hasKeys := f.requests.front().Call, false
		if !isCommand(c) {
			return true
		}
		for key := range c.Keys() {
			if hasKeys = true; lock.Covers(key) {
				return true
			}
		}
		return !hasKeys || lock.Covers(c.LockedKey)
	})
}

// dismissTakesOf refuses the waiting takes of a gateway that has left one without a verdict.
// If it hangs, each would take a job and hold its key in turn. If not, it sends them again.
func (a *admission) dismissTakesOf(process []byte) {
	dismiss := func(request *call.Request) bool {
		isTheirs := requestid.IsProvisional(request.Take) && bytes.Equal(requestid.ProcessOf(request.Take), process)
		return isTheirs && !request.Abandoned.Swap(true)
	}
	for f := range a.held.all {
		for _, p := range f.requests.items() {
			dismiss(p.Request)
		}
	}
	if a.waiters != nil {
		for _, w := range a.waiters.asleep() {
			if dismiss(w.Request) {
				w.Review()
			}
		}
	}
}

// isPatient reports whether a logged write is kept until its fate is known, although its time is over.
func (in *inflight) isPatient(p pending) bool {
	return p.Removes && !p.Impatient.Load() && !p.Abandoned.Load() && in.replica.host.now-p.started < longestDoubt
}
