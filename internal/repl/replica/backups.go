package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file chooses the backups that a leader asks for. No two members of a set share a
// machine (R13), so every rule that counts members counts machines. Nor does a move bring
// a quorum into the primary's zone (R14).

// wantedBackups keeps the backups that keep up, adds those that have caught up,
// and leaves out the leaving once all their replacements are in.
func (r *Replica) wantedBackups(backups []clustermap.Member, quorum int) []clustermap.Member {
	var fitRoom, chosenRoom [2 * clustermap.MostCopies]*follower
	fit := r.fitFollowers(fitRoom[:0])
	fit = r.limitOwnZone(fit, quorum)
	chosen := onePerMachine(chosenRoom[:0], fit)
	r.lead.replaceWithinMachine(chosen, fit)
	if r.replacementsAreIn(chosen, quorum) {
		chosen = slices.DeleteFunc(chosen, (*follower).leaving)
	}
	for _, f := range chosen {
		backups = append(backups, f.peer.member)
	}
	return backups
}

// fitFollowers appends the followers on other machines that keep up, or have caught up.
func (r *Replica) fitFollowers(fit []*follower) []*follower {
	h := r.host
	ownMachine := h.clusterMap.Node(h.self.Node).Machine
	if broken.Rule("R13 a backup on the primary's machine counts") {
		ownMachine = ""
	}
	if broken.Rule("R13 a candidate activates with a backup on its machine") && r.config.Phase == clustermap.Levelling {
		ownMachine = ""
	}
	for _, f := range r.lead.followers {
		keepsUp := f.recorded() && f.level(h.tuning.DropAfter)
		caughtUp := f.following() && (r.config.Phase != clustermap.Active || f.caughtUp())
		// A snapshot can bring a hung disk level, but a failover would then wait for its answer.
		// Only a candidate with no other choice takes one.
		if f.peer.health&stalled != 0 && (r.config.Phase == clustermap.Active || r.HasWorkingQuorum()) {
			caughtUp = false
		}
		if broken.Rule("R9 the candidate brings nobody level") {
			caughtUp = caughtUp || r.config.Phase != clustermap.Active && f.state == streaming
		}
		if (keepsUp || caughtUp) && f.peer.machine != ownMachine {
			fit = append(fit, f)
		}
	}
	return fit
}

// limitOwnZone leaves fewer than a quorum of the fit in the primary's zone, where there are more only because one replica
// is replacing another, or the number of copies is changing. They would let that zone commit alone, and hold up its failover.
func (r *Replica) limitOwnZone(fit []*follower, quorum int) []*follower {
	h := r.host
	zone := h.clusterMap.Node(h.self.Node).Zone
	hasExtras := len(r.config.Replicas) > 2*quorum+1
	if zone == "" || !hasExtras || !r.worksWithout(zone, quorum) && !broken.Rule("R14 a backup is kept out although no other zone works") {
		return fit
	}
	excess := 1 - quorum
	for _, f := range fit {
		if f.peer.zone == zone {
			excess++
		}
	}
	if broken.Rule("R14 two backups of four join the primary's zone") {
		excess -= int(r.config.ExtraQuorum)
	}
	keepOut := func(matches func(*follower) bool) {
		fit = slices.DeleteFunc(fit, func(f *follower) bool {
			if excess <= 0 || f.peer.zone != zone || !matches(f) {
				return false
			}
			excess--
			return true
		})
	}
	if broken.Rule("R14 a backup joins in the zone of a leaving primary") {
		return fit
	}
	keepOut((*follower).leaving)
	copiesChange := r.lead.hasFollowers(2*quorum+1, func(f *follower) bool { return !f.leaving() })
	if own, _ := r.config.Replica(h.self.Node); own.Leaving || copiesChange && !broken.Rule("R14 a new copy joins the primary's zone before the quorum rises") {
		keepOut(func(f *follower) bool { return !f.recorded() })
		keepOut((*follower).recorded)
	}
	return fit
}

// worksWithout reports whether over a quorum of followers work outside a zone, in two zones at least.
func (r *Replica) worksWithout(zone string, quorum int) bool {
	works := func(f *follower) bool {
		return f.peer.zone != zone && !f.peer.suspected && f.level(r.host.tuning.DropAfter)
	}
	if !r.lead.hasFollowers(quorum+1, works) {
		return false
	}
	first := r.lead.followers[slices.IndexFunc(r.lead.followers, works)]
	return r.lead.hasFollowers(1, func(f *follower) bool { return f.peer.zone != first.peer.zone && works(f) })
}

// onePerMachine appends one of the fit for each machine. A recorded backup keeps its place while it is heard.
func onePerMachine(chosen, fit []*follower) []*follower {
	for _, f := range fit {
		switch i := slices.IndexFunc(chosen, f.sharesMachine); {
		case i < 0 || broken.Rule("R13 two backups share a machine"):
			chosen = append(chosen, f)
		case chosen[i].peer.silent, f.recorded() && !f.peer.silent:
			chosen[i] = f
		}
	}
	return chosen
}

// replaceWithinMachine gives one leaving backup's place to a node of its machine that stays. Neither
// of the two counts until the controllers have answered (R11, R12), so a quorum of others must be working.
func (l *leader) replaceWithinMachine(chosen, fit []*follower) {
	if broken.Rule("a backup never yields to a node of its machine") {
		return
	}
	for _, f := range fit {
		i := slices.IndexFunc(chosen, f.sharesMachine)
		if f.leaving() || f.peer.silent || !chosen[i].leaving() {
			continue
		}
		if l.hasFollowers(l.quorum(), func(other *follower) bool {
			return (other != chosen[i] && other.working() || broken.Rule("the only working backup yields to a node of its machine")) && slices.Contains(chosen, other)
		}) {
			chosen[i] = f
			return
		}
	}
}

// replacementsAreIn reports whether a quorum of followers stay, and all of them are recorded, ready and chosen again.
func (r *Replica) replacementsAreIn(chosen []*follower, quorum int) bool {
	staying := 0
	for _, f := range r.lead.followers {
		if f.leaving() {
			continue
		}
		if !f.recorded() || f.unready || !slices.Contains(chosen, f) {
			return false
		}
		staying++
	}
	return staying >= quorum
}

func (f *follower) sharesMachine(other *follower) bool { return f.peer.machine == other.peer.machine }

// following reports whether the follower has joined this epoch's log, and is being sent the rest.
func (f *follower) following() bool { return f.state == streaming && f.holdsMarker() && !f.peer.silent }

func (f *follower) leaving() bool {
	assignment, _ := f.replica.config.Replica(f.peer.member.Node)
	return assignment.Leaving
}
