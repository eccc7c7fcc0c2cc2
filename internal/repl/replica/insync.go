package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// This file changes the in-sync set and the quorum. The leader decides on a change, waits until it is safe, and asks the
// controllers to record it. backups.go chooses the members.

// A setChange is a leader's request for another in-sync set (R11), or another quorum (R17).
type setChange struct {
	basis   clustermap.Version
	members []clustermap.Member
	quorum  int
	// sent says that the controllers may record it at any time. It then stands,
	// however long the wait, until the map shows a later basis (R12).
	sent   bool
	sentAt time.Duration
}

func (c *setChange) extraQuorum() uint8 { return uint8(c.quorum - 1) }

// recount decides which followers count: recorded incarnations (R1, R11) of an
// active epoch (R10) that are not being dropped (R12). It also decides how many are needed.
func (r *Replica) recount() {
	l, change := r.lead, r.lead.change
	l.voters, l.extraQuorum = l.voterRoom[:0], r.config.ExtraQuorum
	if change != nil {
		l.extraQuorum = max(l.extraQuorum, change.extraQuorum())
	}
	if broken.Rule("R12 a backup counts while it is being dropped") {
		change = nil
	}
	if broken.Rule("R17 a higher quorum counts only once it is recorded") {
		l.extraQuorum = r.config.ExtraQuorum
	}
	if broken.Rule("R17 a lower quorum counts before it is recorded") && change != nil {
		l.extraQuorum = change.extraQuorum()
	}
	for _, f := range l.followers {
		member := f.peer.member
		f.counts = f.recorded() && (change == nil || slices.Contains(change.members, member))
		if broken.Rule("R10 the candidate serves before it is recorded") && r.config.Phase == clustermap.Levelling {
			f.counts = true
		}
		if broken.Rule("R11 a newcomer counts before it is recorded") && r.config.Phase == clustermap.Active && change != nil {
			f.counts = slices.Contains(change.members, member)
		}
		if broken.Rule("R13 the primary's machine must accuse it") && f.peer.machine == r.host.clusterMap.Node(r.host.self.Node).Machine {
			f.counts = false
		}
		if f.counts {
			l.voters = append(l.voters, f.peer)
		}
	}
	r.Watch() // reads may be waiting for a backup that no longer counts
	r.Touch()
}

// recorded reports whether the follower is a backup in the set of an active epoch.
func (f *follower) recorded() bool {
	config := f.replica.config
	return config.Phase == clustermap.Active && slices.Contains(config.Backups(), f.peer.member)
}

// wantedSet returns the backups and the quorum to ask for. The quorum rises
// only with as many backups again, and once that stops nothing (R17).
func (r *Replica) wantedSet(room []clustermap.Member) (backups []clustermap.Member, quorum int) {
	l, m := r.lead, r.host.clusterMap
	if quorum = m.Quorum(); quorum > r.config.Quorum() {
		backups = r.wantedBackups(room, quorum)
		isWanted := func(f *follower) bool { return f.following() && slices.Contains(backups, f.peer.member) }
		if l.hasFollowers(broken.If("R17 a quorum rises before the new copies have joined", quorum, 2*quorum), isWanted) && l.hasFollowers(quorum, func(f *follower) bool { return f.recorded() && isWanted(f) }) {
			return backups, quorum
		}
	}
	quorum = m.LeastQuorum(r.config)
	return r.wantedBackups(room, quorum), quorum
}

// reviewSet starts, changes or withdraws a request that has not been sent.
func (r *Replica) reviewSet() {
	l := r.lead
	if broken.Rule("R12 a drop that was sent is given up after a timeout") && l.change != nil && l.change.sent && r.config.Phase == clustermap.Active && r.host.now-l.change.sentAt >= r.host.tuning.Resend/2 {
		l.change = nil
		r.recount()
	}
	if l.change != nil && l.change.sent {
		r.sendSetChange()
		return
	}
	var buffer [2 * clustermap.MostCopies]clustermap.Member
	backups, quorum := r.wantedSet(buffer[:0])
	unchanged := r.config.Phase == clustermap.Active && quorum == r.config.Quorum() && len(backups) == len(r.config.Backups()) &&
		!slices.ContainsFunc(backups, func(m clustermap.Member) bool { return !slices.Contains(r.config.Backups(), m) })
	if unchanged || len(backups) < quorum || r.Unfit() {
		if l.change != nil {
			l.change = nil
			r.recount()
		}
		return
	}
	l.change = &setChange{basis: r.config.Changed, members: append([]clustermap.Member{r.host.self}, backups...), quorum: quorum}
	r.recount()
	r.Watch()
}

// sendSetChange sends the request once a quorum of the new set holds everything committed, the
// marker (R9, R12, R17), and which takes have been released. It repeats the request from then on.
func (r *Replica) sendSetChange() {
	h, l, change := r.host, r.lead, r.lead.change
	if change.sent && !h.mayRepeatReport(change.sentAt) {
		return
	}
	inNewSet := func(f *follower) bool { return slices.Contains(change.members, f.peer.member) }
	covered := r.durable(change.quorum, inNewSet) >= max(r.commit, l.marker) &&
		l.hasFollowers(change.quorum, func(f *follower) bool { return inNewSet(f) && f.knowsReleases() })
	if broken.Rule("R9 the candidate brings nobody level") {
		covered = covered || r.config.Phase == clustermap.Levelling
	}
	if broken.Rule("R12 a drop does not wait for the new set to hold everything") {
		covered = covered || r.config.Phase == clustermap.Active
	}
	if broken.Rule("R12 a drop waits for one backup that stays") {
		covered = covered || change.quorum == r.config.Quorum() && r.durable(1, inNewSet) >= max(r.commit, l.marker)
	}
	if broken.Rule("R17 a quorum rises before it holds what is committed") {
		covered = covered || change.quorum > r.config.Quorum() && r.durable(1, inNewSet) >= r.commit
	}
	if !change.sent && !covered {
		return
	}
	change.sent, change.sentAt = true, h.now
	h.report.SetChanges = append(h.report.SetChanges, control.SetChange{
		Partition: r.id, Basis: change.basis, InSync: change.members, ExtraQuorum: change.extraQuorum(),
	})
}
