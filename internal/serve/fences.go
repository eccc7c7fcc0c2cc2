package serve

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A script that lacks an answer stops the log, to keep its own pipeline in order, and so delays all clients.
// Its next calls are therefore fenced (command.Call.IsFenced), which delays only what is pipelined behind each.

// fences has, for such scripts, how many calls must yet end at their first run before no more are fenced.
type fences map[command.Digest]int

const mostFences, callsPerFence = 256, 32

type fencedEntry struct {
	seq          clustermap.Seq
	flow, number uint64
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

// fence precedes the logging of a request, and reports whether its briefing says that it is fenced.
func (a *admission) fence(p *pending) bool {
	if len(a.fences) > 0 && p.Write && p.Take == nil && p.Call.Step == nil && a.replica.LoggedLevel() >= clustermap.Level5 {
		if script := firstScript(p.Call); script != nil && a.fences[script.ScriptDigest()] > 0 {
			_, b := brief(p.Request, p.Call)
			b.Fenced = true
		}
	}
	return p.Census != nil && p.Census.Briefing != nil && p.Census.Briefing.Fenced
}

// noteFenced follows the logging of such a request, or of a provisional take.
func (a *admission) noteFenced(p *pending) {
	a.currentGate()
	a.gate.fenced = append(a.gate.fenced, fencedEntry{p.at.Seq, flowKey(p.Request, lockedKey), p.Number})
}

// followsFenced reports whether a request was sent behind one that may yet be started again, or refused.
func (a *admission) followsFenced(p *pending) bool {
	if p.Since == p.Number {
		return false
	}
	flow := flowKey(p.Request, lockedKey)
	follows := func(other, number uint64) bool { return other == flow && number < p.Number && p.Follows(number) }
	return slices.ContainsFunc(a.replica.inflight.offers, func(o *offer) bool { return follows(flowKey(o.Request, lockedKey), o.Number) }) ||
		a.gate != nil && a.gate.epoch == a.replica.Epoch() && slices.ContainsFunc(a.gate.fenced, func(t fencedEntry) bool { return follows(t.flow, t.number) })
}

// lowerFences follows the applying of an entry.
func (a *admission) lowerFences(c *runningCall) {
	for a.gate != nil && len(a.gate.fenced) > 0 && a.gate.fenced[0].seq <= a.replica.Applied() {
		a.gate.fenced = a.gate.fenced[1:]
	}
	if c.Request == nil || len(a.fences) == 0 || c.Census == nil || c.Census.Runs != 0 {
		return
	}
	if script := firstScript(c.call); script != nil {
		if a.fences[script.ScriptDigest()]--; a.fences[script.ScriptDigest()] <= 0 {
			delete(a.fences, script.ScriptDigest())
		}
	}
}
