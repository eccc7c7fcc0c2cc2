package replica

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A limit is enforced as an entry is applied, and can't take back the entries behind it. So a chained request,
// which must not pass any refusal, is not logged while one that it follows may yet meet a limit.

// A limitWatch is a primary's view of the entries that it has yet to apply.
type limitWatch struct {
	// risky has each connection's latest chained request that may meet a limit. None is later than lastRisky.
	risky     map[uint64]riskyEntry
	lastRisky clustermap.Seq
	// logged sums the entries' growth, and may wrap. It was marked at the entry markAt, and settled at one that has been applied.
	logged, marked, settled uint64
	markAt                  clustermap.Seq
}

type riskyEntry struct {
	seq    clustermap.Seq
	number uint64
}

// watchSettings precedes the logging of settings, which may lower a limit.
func (r *replica) watchSettings() {
	r.settleGrowth()
	r.lead.limits.logged += call.AnyGrowth
}

// settleGrowth forgets the growth of entries that have been applied.
func (r *replica) settleGrowth() {
	switch w := &r.lead.limits; {
	case r.applied == r.end().Seq:
		w.settled, w.marked = w.logged, w.logged
	case r.applied >= w.markAt:
		w.settled, w.marked, w.markAt = w.marked, w.logged, r.end().Seq
	}
}

// watchLimits precedes the logging of a request.
func (r *replica) watchLimits(p pending) {
	w := &r.lead.limits
	r.settleGrowth()
	if p.IsChained() && r.host.Machine.MayMeetLimit(r.id, p.Call, w.logged-w.settled) {
		if w.risky == nil {
			w.risky = map[uint64]riskyEntry{}
		}
		w.lastRisky = r.end().Seq + 1
		w.risky[p.Conn] = riskyEntry{w.lastRisky, p.Number}
	}
	w.logged += p.Call.Growth()
}

// followsRisk reports whether a request follows one that may yet meet a limit.
func (r *replica) followsRisk(p pending) bool {
	earlier := r.lead.limits.risky[p.Conn]
	return earlier.seq > r.applied && p.Follows(earlier.number)
}

// endRisk follows the applying of an entry, whose request may be nil.
func (r *replica) endRisk(request *call.Request) {
	if request != nil && request.IsChained() && resp.IsError(request.Reply.Body) && command.Withholds(resp.ErrorMessage(request.Reply.Body)) {
		request.NoteRefusal()
	}
	if l := r.lead; l != nil && l.limits.risky != nil {
		r.retryHeld = true
		if r.applied >= l.limits.lastRisky {
			l.limits.risky = nil
		} else if request != nil && l.limits.risky[request.Conn].seq == r.applied {
			delete(l.limits.risky, request.Conn)
		}
	}
}
