package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file chooses the backups that a leader asks for. No two members of a set share a
// machine (R13), so every rule that counts members counts machines. Nor does a move bring
// a backup into the primary's zone (R14).

// wantedBackups keeps the backups that keep up, adds those that have caught up,
// and leaves out the leaving once all their replacements are in.
func (r *replica) wantedBackups(backups []clustermap.Member) []clustermap.Member {
	var fitRoom, chosenRoom [2 * clustermap.Copies]*follower
	fit := r.fitFollowers(fitRoom[:0])
	fit = slices.DeleteFunc(fit, (*follower).keptOutOfZone)
	chosen := onePerMachine(chosenRoom[:0], fit)
	replaceWithinMachine(chosen, fit)
	if r.replacementsAreIn(chosen) {
		chosen = slices.DeleteFunc(chosen, (*follower).leaving)
	}
	for _, f := range chosen {
		backups = append(backups, f.peer.member)
	}
	return backups
}

// fitFollowers appends the followers on other machines that keep up, or have caught up.
func (r *replica) fitFollowers(fit []*follower) []*follower {
	h := r.host
	ownMachine := h.clusterMap.Node(h.self.Node).Machine
	for _, f := range r.lead.followers {
		keepsUp := f.recorded() && f.level(h.tuning.DropAfter)
		caughtUp := f.following() && (r.config.Phase != clustermap.Active || f.caughtUp())
		// A snapshot can bring a hung disk level, but a failover would then wait for its answer.
		// Only a candidate with no other choice takes one.
		if f.peer.health&stalled != 0 && (r.config.Phase == clustermap.Active || r.hasWorkingBackup()) {
			caughtUp = false
		}
		if (keepsUp || caughtUp) && f.peer.machine != ownMachine {
			fit = append(fit, f)
		}
	}
	return fit
}

// keptOutOfZone reports whether the follower is in the primary's zone only because one of the two is replacing the
// other, and the set can be made of two other zones. It would let that zone commit alone, and hold up its failover.
func (f *follower) keptOutOfZone() bool {
	r, h := f.replica, f.replica.host
	zone := h.clusterMap.Node(h.self.Node).Zone
	if own, _ := r.config.Replica(h.self.Node); zone == "" || f.peer.zone != zone || !own.Leaving && !f.leaving() {
		return false
	}
	var first *follower
	for _, other := range r.lead.followers {
		switch {
		case other.peer.zone == zone || other.peer.suspected || !other.level(h.tuning.DropAfter):
		case first == nil:
			first = other
		case first.peer.zone != other.peer.zone:
			return true
		}
	}
	return false
}

// onePerMachine appends one of the fit for each machine. A recorded backup keeps its place while it is heard.
func onePerMachine(chosen, fit []*follower) []*follower {
	for _, f := range fit {
		switch i := slices.IndexFunc(chosen, f.sharesMachine); {
		case i < 0:
			chosen = append(chosen, f)
		case chosen[i].peer.silent, f.recorded() && !f.peer.silent:
			chosen[i] = f
		}
	}
	return chosen
}

// replaceWithinMachine gives one leaving backup's place to a node of its machine that stays. Neither
// of the two counts until the controllers have answered (R11, R12), so another backup must be working.
func replaceWithinMachine(chosen, fit []*follower) {
	for _, f := range fit {
		i := slices.IndexFunc(chosen, f.sharesMachine)
		if f.leaving() || f.peer.silent || !chosen[i].leaving() {
			continue
		}
		if slices.ContainsFunc(chosen, func(other *follower) bool { return other != chosen[i] && other.working() }) {
			chosen[i] = f
			return
		}
	}
}

// replacementsAreIn reports whether there are followers that stay, and all of them are recorded, ready and chosen again.
func (r *replica) replacementsAreIn(chosen []*follower) bool {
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
	return staying > 0
}

func (f *follower) sharesMachine(other *follower) bool { return f.peer.machine == other.peer.machine }

// following reports whether the follower has joined this epoch's log, and is being sent the rest.
func (f *follower) following() bool { return f.state == streaming && f.holdsMarker() && !f.peer.silent }

func (f *follower) leaving() bool {
	assignment, _ := f.replica.config.Replica(f.peer.member.Node)
	return assignment.Leaving
}
