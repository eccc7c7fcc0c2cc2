package replica

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// A handover is a primary's attempt to pass a partition to the map's Successor with no write in doubt. The primary stops
// taking requests, finishes those that it has, and resigns. An ordinary failover follows, and only that is needed for
// safety, so the primary is free to resume if it takes too long.
type handover struct {
	draining, resigned bool
	// until is when the drain is given up, or, after that, when it may be tried again.
	until time.Duration
	// The drain starts when the successor has applied goal, which was the commit at goalAt.
	goal   clustermap.Seq
	goalAt time.Duration
	// since is when the successor was first in step, and zero while it is not.
	since time.Duration
	// outrunAt is when a backup was first seen to have applied the marker before this leader.
	outrunAt time.Duration
}

// A successor may have this many entries left to apply, and be this many ticks
// behind. That keeps a partition from passing to a node that is still loading its
// large values, whether writes are many or few.
const (
	handoverBacklog = 2000
	handoverLag     = 4
)

// On slow links no successor is ever that near, and no drain that short. So for each two
// Tuning.Resend that a handover has waited, its bounds grow by their first size, up to mostLeeway times that.
const mostLeeway = 20

func (r *Replica) leeway() int {
	h, since := r.host, r.lead.handover.since
	if since == 0 {
		return 1
	}
	return min(1+int((h.now-since)/(2*h.tuning.Resend)), broken.If("a handover's bounds never grow", 1, mostLeeway))
}

// successor returns the follower to hand over to, if it is fit to take over. The controllers know only who is barred, so a
// primary that leaves for its limp passes over their choice if another backup is clearly better, and that one is not.
func (r *Replica) successor() (chosen *follower) {
	if r.config.Successor == 0 {
		return nil
	}
	for _, f := range r.lead.followers {
		if f.peer.member.Node == r.config.Successor && f.inStep() && !f.peer.suspected {
			chosen = f
		}
	}
	if chosen == nil || !r.host.limps() || !r.mayStay() || r.isClearlyBetter(chosen) {
		return chosen
	}
	for _, f := range r.lead.followers {
		assigned, _ := r.config.Replica(f.peer.member.Node)
		if f.ready() && r.isClearlyBetter(f) && !assigned.Leaving && !r.host.clusterMap.Node(assigned.Node).Yields() {
			return f
		}
	}
	return chosen
}

func (r *Replica) isClearlyBetter(f *follower) bool {
	return r.host.vitals.IsClearlyBetter(&f.peer.link)
}

// mayStay reports whether nothing but a bar for slowness makes the primary yield.
func (r *Replica) mayStay() bool {
	self := r.host.clusterMap.Node(r.host.self.Node)
	assigned, _ := r.config.Replica(self.ID)
	return self.Bar.IsLimp() && !self.Stopping && !assigned.Leaving
}

// nearlyApplied reports whether a successor has little left to apply.
func (f *follower) nearlyApplied() bool {
	return f.applied+clustermap.Seq(handoverBacklog*f.replica.leeway()) >= f.replica.commit
}

// inStep reports whether the follower is a counted backup, or is being fed like one. A successor
// may be outside the set, since another node may hold its machine's or its zone's place there.
func (f *follower) inStep() bool {
	return f.counts || !f.recorded() && f.following() && !broken.Rule("a primary hands over only to a member of the set")
}

// ReachLimit is how long a primary serves on for a gateway that cannot reach its successor. That outlasts
// the 30 s of a usual DNS cache, yet one broken gateway can't keep a node from being drained or stopped.
const ReachLimit = 40 * time.Second

// SetUnreached names the nodes that one of this node's gateways cannot reach.
func (h *Host) SetUnreached(nodes []clustermap.NodeID) { h.unreached = nodes }

// awaitsGateways reports whether a handover should wait because a gateway can't reach the successor. A primary that must
// go does not wait, and one that is stopping has waited already.
func (r *Replica) awaitsGateways() bool {
	h := r.host
	return slices.Contains(h.unreached, r.config.Successor) && h.now-r.lead.handover.since < ReachLimit &&
		!h.clusterMap.Node(h.self.Node).Yields()
}

// mayStartHandover reports whether the successor is near enough for the pause to be short. A primary that limps goes at
// once, unless its successor would be no better. If its limp ends meanwhile, and the partition is to be its own, it stays.
func (r *Replica) mayStartHandover() bool {
	f := r.successor()
	switch {
	case f == nil || !f.nearlyApplied():
		return false
	case r.host.limps():
		return !f.peer.ailing() && (!r.mayStay() || r.isClearlyBetter(f))
	case r.mayStay() && r.config.Replicas[0].Node == r.host.self.Node:
		return false
	case f.unready, r.awaitsGateways():
		return false
	}
	h, state := r.host, &r.lead.handover
	if state.goal == 0 || h.now-state.goalAt > time.Duration(r.leeway())*handoverLag*h.tuning.Tick {
		state.goal, state.goalAt = r.commit, h.now
	}
	return f.applied >= state.goal
}

// tickHandover reports whether a handover or a resignation is pending.
func (r *Replica) tickHandover() bool {
	h, state := r.host, &r.lead.handover
	if r.successor() == nil {
		state.since = 0
	} else if state.since == 0 {
		state.since = h.now
	}
	switch {
	case h.now < state.until:
	case broken.If("P2 a primary that alone panicked stays", r.damaged, r.Unfit()):
		if r.config.Phase == clustermap.Active || r.hasPassedLogOn() {
			r.service.Interrupt(CopyLost)
			r.resign(0, control.Unfit)
		}
	case r.cold():
		r.yieldIfOutrun()
	case state.draining:
		*state = handover{until: h.now + 4*h.tuning.Resend, since: state.since}
		r.noteChange()
	case !h.reportPassed(state.until):
		// No controller has answered since the last attempt, so another would pause the partition for nothing.
	case r.config.Successor != 0 && r.Serving() && r.mayStartHandover():
		*state = handover{draining: true, until: h.now + time.Duration(r.leeway())*h.tuning.Drain, since: state.since}
		r.Touch()
	}
	return r.Unfit() || r.cold() || state.draining || r.config.Successor != 0
}

// hasPassedLogOn reports whether an unfit candidate, chosen because no other log would do, can do no more:
// a follower that may be fit has that log, or all that it hears have panicked.
func (r *Replica) hasPassedLogOn() bool {
	hopeful := false
	for _, f := range r.lead.followers {
		if f.panickedAt == 0 && f.holdsMarker() {
			return true
		}
		hopeful = hopeful || f.panickedAt == 0 && !f.peer.silent
	}
	return r.panicked() && !hopeful
}

// cold reports whether a new leader has entries of earlier epochs to apply before it can serve.
func (r *Replica) cold() bool { return r.applied+1 < r.lead.marker }

// yieldIfOutrun resigns if a follower could serve sooner. A leader may have been chosen only for its long log, with much
// of it still to apply, and by now the followers have that log too. Even a few entries can take seconds, so it also
// resigns after trailing that follower for readyLag.
func (r *Replica) yieldIfOutrun() {
	h, state := r.host, &r.lead.handover
	heir := r.readyHeir()
	if heir == 0 {
		return
	}
	state.outrunAt = cmp.Or(state.outrunAt, h.now)
	if r.applied+handoverBacklog < r.lead.marker || h.now-state.outrunAt >= readyLag {
		r.resign(heir, control.Backlogged)
	}
}

// readyHeir returns a follower that could serve at once, if possible one that is not barred, or zero.
func (r *Replica) readyHeir() (heir clustermap.NodeID) {
	for _, f := range r.lead.followers {
		if f.ready() && (heir == 0 || r.host.clusterMap.Node(heir).Yields()) {
			heir = f.peer.member.Node
		}
	}
	return heir
}

// ready reports whether the follower could serve at once.
func (f *follower) ready() bool {
	return f.counts && !f.peer.suspected && !f.unready && f.applied >= f.replica.lead.marker
}

// finishHandover resigns once nothing is in doubt. A primary that limps might never get
// there in time, so it only sends its log off, and learns its writes' fate from the next one's.
func (r *Replica) finishHandover() {
	f, end := r.successor(), r.End().Seq
	if r.lead.handover.resigned || f == nil || !f.nearlyApplied() {
		return
	}
	drained := f.synced == end && r.IsIdle()
	if drained || r.host.limps() && f.sent == end {
		r.resign(f.peer.member.Node, control.HandedOver)
	}
}

func (r *Replica) resign(successor clustermap.NodeID, reason control.EndReason) {
	h := r.host
	r.lead.handover.resigned, r.lead.handover.until = true, h.now+2*h.tuning.Resend
	resignation := control.Resignation{Partition: r.id, Epoch: r.config.Epoch, Successor: successor, Reason: reason}
	h.report.Resignations = append(h.report.Resignations, resignation)
}
