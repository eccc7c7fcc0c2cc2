package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A primary releases the reply of a provisional take only once a quorum of backups has heard that it will (P3). They keep that in
// memory. So if it dies, and more replicas are sure that they have not heard than a quorum leaves over, the next one withdraws the take.

// A releaseMark has the takes whose replies may have left a primary. It only grows.
type releaseMark struct {
	takeSet
	// isSure says that the replica has vouched for no other take, and that the same replicas could have done so as can now.
	// It is false from a start, or a change of those, until a primary has told it all that it must know.
	isSure bool
}

func (m releaseMark) rulesOut(version uint64) bool { return m.isSure && !m.has(version) }

// releaseNote is in a kindRelease and its answer.
type releaseNote struct {
	takeSet
	// basis names the sender's view of the partition.
	basis clustermap.Version
	// before is, in the answer, the mark that the follower had.
	before releaseMark
}

// leaderReleases is a leader's part.
type leaderReleases struct {
	// areTold says that the epoch has had a take, so that the followers must have the replica's mark.
	areTold bool
	// inherited is the mark with which it took over. It needs so many followers to agree.
	inherited releaseMark
	needed    int
}

// followerReleases is what a leader knows of one follower.
type followerReleases struct {
	sent  releaseNote
	heard takeSet
	// inherited is from the first answer in which it was sure.
	inherited releaseMark
}

// inheritTakes follows the applying of the marker. The mark must cover what any earlier primary may have released, before it is passed on.
func (r *replica) inheritTakes() {
	l := r.lead
	l.releases.inherited, l.releases.needed = r.releases, len(r.config.Replicas)-1-r.config.Quorum()
	for _, lock := range r.host.Machine.Blocks(r.id).Locks() {
		if lock.IsTake {
			l.openTake(lock).isInherited = true
			r.announceReleases(takeSet{upTo: lock.Version})
		}
	}
}

// provesHeld reports whether too few replicas can have known of a take's release for that to have happened.
func (l *leader) provesHeld(version uint64) bool {
	agrees := func(f *follower) bool { return f.releases.inherited.rulesOut(version) }
	return l.releases.inherited.rulesOut(version) && l.hasFollowers(max(l.releases.needed, 1), agrees)
}

// announceReleases adds to the mark. With no takes it only makes the followers sure of it.
func (r *replica) announceReleases(takes takeSet) {
	r.releases.takeSet, r.lead.releases.areTold = r.releases.with(takes), true
	r.watch()
}

// setOfOnly returns a set with some open takes, and no other that is open. It may have those that have ended, which keeps it short.
func (r *replica) setOfOnly(versions []uint64) takeSet {
	slices.Sort(versions)
	set := takeSet{upTo: versions[len(versions)-1]}
	if r.lead.settings.Level < clustermap.Level6 { // release 0.4 can't read exceptions
		return set
	}
	for _, lock := range r.host.Machine.Blocks(r.id).Locks() {
		if _, isGiven := slices.BinarySearch(versions, lock.Version); lock.IsTake && !isGiven && lock.Version < set.upTo {
			set.except = append(set.except, lock.Version)
		}
	}
	slices.Sort(set.except)
	return set
}

func (r *replica) sendReleases() {
	note := releaseNote{takeSet: r.releases.takeSet, basis: r.config.Changed}
	r.releases.isSure = true
	for _, f := range r.lead.followers {
		if sent := f.releases.sent; f.state == streaming && (sent.basis != note.basis || !sent.hasAll(note.takeSet)) {
			f.releases.sent = note
			r.host.send(f.peer, &message{kind: kindRelease, partition: r.id, epoch: r.config.Epoch, release: note})
		}
	}
}

func (r *replica) receiveRelease(note releaseNote) {
	note.before = r.releases
	r.releases = releaseMark{r.releases.with(note.takeSet), r.releases.isSure || note.basis == r.config.Changed}
	r.host.send(r.host.peer(r.config.Leader.Node), &message{kind: kindReleaseAck, partition: r.id, epoch: r.config.Epoch, since: r.since, release: note})
}

func (f *follower) receiveReleaseAck(note releaseNote) {
	if f.releases.heard = f.releases.heard.with(note.takeSet); !f.releases.inherited.isSure {
		f.releases.inherited = note.before
	}
	f.replica.touch()
}

// knowsReleases reports whether the follower has all that it needs to.
func (f *follower) knowsReleases() bool {
	return !f.replica.lead.releases.areTold || f.releases.heard.hasAll(f.replica.releases.takeSet)
}

// tickReleases repeats a mark that may have been lost, and reports whether it did.
func (f *follower) tickReleases() bool {
	if f.knowsReleases() || f.state != streaming || f.peer.silent {
		return false
	}
	f.releases.sent = releaseNote{}
	f.replica.touch()
	return true
}

// noteReplicas follows each change of the partition's record.
func (r *replica) noteReplicas(previous *clustermap.Partition) {
	isSame := slices.EqualFunc(previous.Replicas, r.config.Replicas, func(a, b clustermap.Replica) bool { return a.Node == b.Node && a.Since == b.Since })
	if !isSame || previous.ExtraQuorum != r.config.ExtraQuorum || previous.Epoch.Generation() != r.config.Epoch.Generation() {
		r.releases.isSure = false
	}
}
