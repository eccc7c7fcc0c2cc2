package serve

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A script that lacks an answer or meets a limit stops the log, so that the writes of its pipeline can't pass it, and that delays every
// client. So the primary fences the next calls of such a script: it keeps whatever is pipelined behind each out of the
// log until it has been applied. A fenced call can then start again without a stop. See [command.Call.IsFenced].

// fences has the scripts whose calls are fenced. It counts how many more of those must succeed at their first run before
// that ends.
type fences map[command.Digest]int

const mostFences, callsPerFence = 256, 32

type fencedEntry struct {
	seq          clustermap.Seq
	flow, number uint64
	pop          []byte // its name, if it is a provisional pop
}

func (a *admission) raiseFence(c *call.Call) {
	script := firstScript(c)
	if script == nil {
		return
	}
	if a.fences == nil || len(a.fences) >= mostFences {
		a.fences = fences{}
	}
	a.fences[script.ScriptDigest()] = callsPerFence
}

// fence is called before a request is logged. It marks the request as fenced if its script is, and reports whether it is
// marked.
func (a *admission) fence(p *pending) bool {
	if len(a.fences) > 0 && p.Write && p.PopName == nil && p.Call.Step == nil {
		if script := firstScript(p.Call); script != nil && a.fences[script.ScriptDigest()] > 0 {
			_, b := inputsOf(p.Request, p.Call)
			b.Fenced = true
		}
	}
	return p.Lookup != nil && p.Lookup.Inputs != nil && p.Lookup.Inputs.Fenced
}

// noteFenced records that a fenced request, or a provisional pop, has been logged.
func (a *admission) noteFenced(p *pending) {
	a.currentGate()
	a.gate.fenced = append(a.gate.fenced, fencedEntry{p.at.Seq, flowKey(p.Request, lockedKey), p.Number, p.PopName})
}

// followsFenced reports whether a request must wait, since it was sent behind one that may yet be started again, or refused.
// A provisional pop need not wait for others. It is stacked on the last of them instead, and so shares their fate.
func (a *admission) followsFenced(p *pending) bool {
	if p.follows = nil; p.Since == p.Number {
		return false
	}
	r, flow := a.replica, flowKey(p.Request, lockedKey)
	var last fencedEntry
	count, onlyPops := 0, true
	note := func(earlier fencedEntry) {
		if earlier.flow == flow && earlier.number < p.Number && p.Follows(earlier.number) {
			if count++; earlier.number >= last.number {
				last = earlier
			}
			onlyPops = onlyPops && earlier.pop != nil
		}
	}
	for _, o := range r.inflight.offers {
		note(fencedEntry{flow: flowKey(o.Request, lockedKey), number: o.Number, pop: o.lock.Attempt})
	}
	for _, earlier := range r.unconfirmedPops() {
		note(earlier.fencedEntry)
	}
	if a.gate != nil && a.gate.epoch == r.Epoch() {
		for _, earlier := range a.gate.fenced {
			note(earlier)
		}
	}
	if count == 0 {
		return false
	}
	if !onlyPops || count >= twophase.MostStacked || a.stackLimit(p) == 0 || p.Wait != nil {
		return true
	}
	p.follows = last.pop
	return false
}

// A releasedPop is one whose reply has left the primary. Its owner may still withdraw it, so what follows it waits for the verdict.
type releasedPop struct {
	fencedEntry
	lock *twophase.Lock
	turn call.Turn
}

func (r *partition) noteReleased(o *offer) {
	entry := fencedEntry{flow: flowKey(o.Request, lockedKey), number: o.Number, pop: o.lock.Attempt}
	r.lead.released = append(r.unconfirmedPops(), releasedPop{entry, o.lock, o.Turn})
}

// unconfirmedPops returns the released pops that have no verdict.
func (r *partition) unconfirmedPops() []releasedPop {
	l := r.lead
	if l == nil || len(l.released) == 0 {
		return nil
	}
	records := r.host.Machine.Blocks(r.id)
	l.released = slices.DeleteFunc(l.released, func(pop releasedPop) bool { return !records.Has(pop.lock) || l.openPop(pop.lock).verdictAt != 0 })
	return l.released
}

// refuseBehind precedes an owner's withdrawal of a pop, and holds back what was sent behind that.
func (r *partition) refuseBehind(lock *twophase.Lock) {
	for _, pop := range r.unconfirmedPops() {
		if pop.lock == lock {
			pop.turn.NoteRefusalIn(r.id, 0)
		}
	}
}

// lowerFences is called for each applied entry. It forgets the fenced entries up to there, and counts a call that needed
// no second run. A script that has met a limit raises its fence instead, and holds back what follows it.
func (a *admission) lowerFences(c *runningCall) {
	for a.gate != nil && len(a.gate.fenced) > 0 && a.gate.fenced[0].seq <= a.replica.Applied() {
		a.gate.fenced = a.gate.fenced[1:]
	}
	if c.Request != nil && c.Reply.MetLimit {
		c.NoteRefusal()
		a.raiseFence(c.call)
		return
	}
	if c.Request == nil || len(a.fences) == 0 || c.Lookup == nil || c.Lookup.Runs != 0 {
		return
	}
	if script := firstScript(c.call); script != nil {
		if a.fences[script.ScriptDigest()]--; a.fences[script.ScriptDigest()] <= 0 {
			delete(a.fences, script.ScriptDigest())
		}
	}
}
