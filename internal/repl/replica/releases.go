package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A primary releases the reply of a provisional pop only once a quorum of backups has heard that it will (P3). They keep that in
// memory. So if it dies, and more replicas are sure that they have not heard than a quorum leaves over, the next one withdraws the pop.

// A releaseMark has the pops whose replies may have left a primary. It only grows.
type releaseMark struct {
	PopSet
	// isSure says that the replica has vouched for no other pop, and that the same replicas could have done so as can now.
	// It is false from a start, or a change of those, until a primary has told it all that it must know.
	isSure bool
}

func (m releaseMark) rulesOut(version uint64) bool { return m.isSure && !m.has(version) }

// releaseNote is in a kindRelease and its answer.
type releaseNote struct {
	PopSet
	// basis names the sender's view of the partition.
	basis clustermap.Version
	// before is, in the answer, the mark that the follower had.
	before releaseMark
}

// leaderReleases is a leader's part.
type leaderReleases struct {
	// areTold says that the epoch has had a pop, so that the followers must have the replica's mark.
	areTold bool
	// inherited is the mark with which it took over. It needs so many followers to agree.
	inherited releaseMark
	needed    int
}

// followerReleases is what a leader knows of one follower.
type followerReleases struct {
	sent  releaseNote
	heard PopSet
	// inherited is from the first answer in which it was sure.
	inherited releaseMark
}

// InheritReleases must be called as a leader applies its marker, before it announces any release.
func (r *Replica) InheritReleases() {
	r.lead.releases.inherited, r.lead.releases.needed = r.releases, len(r.config.Replicas)-1-r.config.Quorum()
}

// HasAnnounced reports whether the replica's mark has a pop.
func (r *Replica) HasAnnounced(version uint64) bool { return r.releases.has(version) }

// QuorumHasHeard reports whether a quorum of a leader's counted backups have a pop in their marks, so that its reply may leave.
func (r *Replica) QuorumHasHeard(version uint64) bool {
	return r.lead.hasFollowers(r.lead.quorum(), func(f *follower) bool { return f.counts && f.releases.heard.has(version) })
}

// ProvesHeld reports whether too few replicas can have known of a pop's release for that to have happened.
func (r *Replica) ProvesHeld(version uint64) bool {
	l := r.lead
	agrees := func(f *follower) bool { return f.releases.inherited.rulesOut(version) }
	return l.releases.inherited.rulesOut(version) && l.hasFollowers(max(l.releases.needed, 1), agrees)
}

// AnnounceReleases adds to the mark. With no pops it only makes the followers sure of it.
func (r *Replica) AnnounceReleases(pops PopSet) {
	r.releases.PopSet, r.lead.releases.areTold = r.releases.with(pops), true
	r.Watch()
}

func (r *Replica) sendReleases() {
	note := releaseNote{PopSet: r.releases.PopSet, basis: r.config.Changed}
	r.releases.isSure = true
	for _, f := range r.lead.followers {
		if sent := f.releases.sent; f.state == streaming && (sent.basis != note.basis || !sent.hasAll(note.PopSet)) {
			f.releases.sent = note
			r.host.send(f.peer, &message{kind: kindRelease, partition: r.id, epoch: r.config.Epoch, release: note})
		}
	}
}

func (r *Replica) receiveRelease(note releaseNote) {
	note.before = r.releases
	r.releases = releaseMark{r.releases.with(note.PopSet), r.releases.isSure || note.basis == r.config.Changed}
	r.host.send(r.host.peer(r.config.Leader.Node), &message{kind: kindReleaseAck, partition: r.id, epoch: r.config.Epoch, since: r.since, release: note})
}

func (f *follower) receiveReleaseAck(note releaseNote) {
	if f.releases.heard = f.releases.heard.with(note.PopSet); !f.releases.inherited.isSure {
		f.releases.inherited = note.before
	}
	f.replica.Touch()
}

// knowsReleases reports whether the follower has all that it needs to.
func (f *follower) knowsReleases() bool {
	return !f.replica.lead.releases.areTold || f.releases.heard.hasAll(f.replica.releases.PopSet)
}

// tickReleases repeats a mark that may have been lost, and reports whether it did.
func (f *follower) tickReleases() bool {
	if f.knowsReleases() || f.state != streaming || f.peer.silent {
		return false
	}
	f.releases.sent = releaseNote{}
	f.replica.Touch()
	return true
}

// noteReplicas follows each change of the partition's record.
func (r *Replica) noteReplicas(previous *clustermap.Partition) {
	isSame := slices.EqualFunc(previous.Replicas, r.config.Replicas, func(a, b clustermap.Replica) bool { return a.Node == b.Node && a.Since == b.Since })
	if !isSame || previous.ExtraQuorum != r.config.ExtraQuorum || previous.Epoch.Generation() != r.config.Epoch.Generation() {
		r.releases.isSure = false
	}
}
