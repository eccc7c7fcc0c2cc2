package serve

import (
	"math"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
)

// This file has provisional takes wait for their keys. Package twophase has their rules.

const (
	// A key passes one provisional take in each commit, so that a crash of everything leaves one in doubt.
	// Those that have waited for stackWait share a commit instead.
	stackWait = 100 * time.Millisecond
	// They still take a round trip each. One that has waited for crowdWait, in a line of
	// more than crowdSize, is made final: the end of such a line would otherwise time out.
	crowdWait, crowdSize = 500 * time.Millisecond, 64
	// Scripts form short stacks, run twice, and have less patient clients, so fewer make a crowd.
	crowdOfScripts = 8
	// Nor is there time to wait that long in a line of more than floodSize.
	floodSize = 2048
	// longestDoubt is how long a patient request waits to learn the fate of its entry.
	longestDoubt = 5 * time.Minute
)

// judgeTake makes a prepared take final if the replicas could not lock for it.
func (a *admission) judgeTake(p *pending) {
	r := a.replica
	if p.Take != nil && (r.LoggedLevel() < clustermap.Level5 || len(p.Payload) > twophase.MaxTakeBytes ||
		r.host.Machine.ReplyBytes(r.id, p.Call) > twophase.MaxVoteBytes) {
		p.Take = nil
	}
}

// A takeLine is the provisional takes that wait for the lock on one key, during a review.
type takeLine struct {
	length int // with the requests that are pipelined behind them
	// isTaken says that one has been let go, so that those behind it would only have to wait again, unless they stack.
	// Once one has to, isClosed keeps the rest behind it.
	isTaken, isClosed bool
}

// stops reports whether a request must stay in a line, which may be nil.
func (a *admission) stops(line *takeLine, p *pending) bool {
	if line == nil {
		return false
	}
	line.isClosed = line.isClosed || line.isTaken && p.Take != nil && !a.mayStack(p)
	return line.isClosed || line.isTaken && p.Take == nil
}

// mayStack has no script wait, since many turn out to take nothing.
func (a *admission) mayStack(p *pending) bool {
	return p.Take != nil && (a.replica.host.now-p.arrived >= stackWait || hasScript(p.Call))
}

func hasScript(c *call.Call) bool {
	return slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.Spec.Is(command.RunsScript) })
}

// leavesSlowLine reports whether a take has waited for its key, and the log has room for a slow commit's work.
// The verdicts on the last stack may be filling the window, and a take that missed its commit would find the key locked again.
func (a *admission) leavesSlowLine(p *pending) bool {
	r := a.replica
	hasRoom := time.Duration(r.End().Seq-r.Applied())*r.window.entryCost < mostAhead
	return p.Taker != nil && p.Call != nil && r.host.now-p.arrived >= stackWait && hasRoom
}

func firstKey(c *call.Call) []byte {
	for key := range c.Keys() {
		return key
	}
	return nil
}

func (a *admission) countTakes() (lines map[string]*takeLine) {
	for _, f := range a.held.locked.Items() {
		p := f.requests.Front()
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
		lines[string(key)].length += f.requests.Len()
	}
	return lines
}

// letTake is told of a take whose turn has come. It may lock nothing after all,
// so the rest stay behind it only if the applying of a Finish will bring another review.
func (a *admission) letTake(f *flow, line *takeLine) {
	r, first := a.replica, f.requests.Front()
	isCrowd := line.length > crowdSize || line.length > crowdOfScripts && hasScript(first.Call)
	if line.length > floodSize || isCrowd && r.host.now-first.arrived >= crowdWait {
		for _, p := range f.requests.Items() {
			if !p.takesForSilentGateway() {
				p.Take = nil
			}
		}
	} else {
		line.isTaken = r.Applied() < a.lastFinish
	}
	line.length -= f.requests.Len()
}

// takesForSilentGateway reports whether a waiter is to be sent away instead of taking anything.
func (p *pending) takesForSilentGateway() bool {
	return p.Take != nil && p.Wait != nil && p.Wait.IsSilent != nil && p.Wait.IsSilent()
}

// hasOwnLock reports whether a request asks again for the reply of a take that has yet to get its verdict.
func (a *admission) hasOwnLock(p *pending) bool {
	return a.replica.host.Machine.Blocks(a.replica.id).LockOfTake(&p.Call.Call) != nil
}

// noteTake follows the logging of a provisional take.
func (a *admission) noteTake(p *pending) {
	visitor := a.visitor(p, true)
	a.currentGate().NoteLogged(p.at.Seq, &visitor)
	a.gate.lastTake = p.at.Seq
	a.noteFenced(p)
	a.replica.AnnounceReleases(replica.TakeSet{})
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
	if !slices.ContainsFunc(a.held.locked.Items(), func(f *flow) bool { return f.requests.Front().Take != nil }) {
		return (*flow).rank
	}
	const firstOfPrepares = math.MinInt64 / 2
	return func(f *flow) int64 {
		switch p := f.requests.Front(); {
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
		return int64(f.requests.Front().arrived)
	}
}

func mayRemove(c *call.Call) bool {
	return slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.MayRemove() })
}

// isPatient reports whether a logged write is kept until its fate is known, although its time is over.
func (in *inflight) isPatient(p pending) bool {
	return p.Removes && !p.Impatient.Load() && !p.Abandoned.Load() && in.replica.host.now-p.started < longestDoubt
}
