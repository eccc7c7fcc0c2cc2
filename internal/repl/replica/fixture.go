package replica

import (
	"lanternfall.example/tallow/internal/base/invariant"
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// A Fixture is a primary whose disk and backups a test plays by hand. It lets the tests of a [Service] set up
// in one line what would take a cluster many messages. Only tests may use it.
type Fixture struct{ *Replica }

// A FixtureBackup is a follower of a Fixture.
type FixtureBackup struct{ follower *follower }

// NewFixture opens a Host's next partition, as a primary of epoch 1 that has an empty log and no followers yet.
func NewFixture(h *Host) Fixture {
	r := newReplica(h, clustermap.PartitionID(len(h.replicas)), &clustermap.Partition{Epoch: 1, Phase: clustermap.Active})
	r.since, r.lead, h.replicas = 1, new(leader), append(h.replicas, r)
	r.service.Changed()
	return Fixture{r}
}

// NewBackupFixture opens a Host's next partition, as a backup that has logged some entries and knows them to be committed.
func NewBackupFixture(h *Host, entries []replog.Entry) {
	r := newReplica(h, clustermap.PartitionID(len(h.replicas)), &clustermap.Partition{Epoch: 1})
	h.replicas = append(h.replicas, r)
	r.accept(&message{entries: entries, commit: clustermap.Seq(len(entries))})
	r.writeLog()
}

// AddBackup adds a follower that is being sent entries, and that either counts towards the quorum or not.
func (f Fixture) AddBackup(counts bool) FixtureBackup {
	added := &follower{releases: new(followerReleases), replica: f.Replica, peer: new(peer), state: streaming, counts: counts}
	f.lead.followers = append(f.lead.followers, added)
	return FixtureBackup{added}
}

// CommitUpTo has the entries up to seq synced and committed.
func (f Fixture) CommitUpTo(seq clustermap.Seq) { f.synced, f.commit = seq, seq }

// Depose has the replica forget that it leads, and tells nobody.
func (f Fixture) Depose() { f.lead = nil }

// Drain begins a handover.
func (f Fixture) Drain() { f.lead.handover.draining = true }

// SetMarker makes an entry the first of the epoch.
func (f Fixture) SetMarker(seq clustermap.Seq) { f.lead.marker = seq }

// SetLevels sets the feature level that the primary has logged, and that of the map.
func (f Fixture) SetLevels(logged, inMap clustermap.Level) {
	f.lead.settings.Level, f.host.settings.Level = logged, inMap
}

// SetRole sets the cluster's.
func (f Fixture) SetRole(role clustermap.Role) {
	f.host.clusterMap.Standby.Role, f.host.closed = role, !role.ServesClients()
}

// SetReady says whether the primary itself counts as ready.
func (f Fixture) SetReady(ready bool) { f.readiness.ready = ready }

// IsSlowToReplay reports whether an empty replica would be sent a snapshot instead of the log.
func (f Fixture) IsSlowToReplay() bool { return f.isSlowToReplay() }

// Applied returns the last entry that the backup has said that it applied.
func (b FixtureBackup) Applied() clustermap.Seq { return b.follower.applied }

// Ack has the backup say how far it has applied, and whether it is ready.
func (b FixtureBackup) Ack(applied clustermap.Seq, ready bool) {
	b.follower.applied = applied
	b.follower.noteReadiness(!ready)
}

// SetCatchUpDivisor makes the backup an unready one that has been found to need this divisor.
func (b FixtureBackup) SetCatchUpDivisor(divisor int) {
	b.follower.unready, b.follower.catchUp.divisor = true, divisor
}

// SetCounts says whether the backup is in the in-sync set.
func (b FixtureBackup) SetCounts(counts bool) { b.follower.counts = counts }

// SetSilent has the backup fall silent, or else be heard just now.
func (b FixtureBackup) SetSilent(silent bool) {
	if b.follower.peer.silent = silent; !silent {
		b.follower.peer.heardAt = b.follower.replica.host.now
	}
}

// HearReleases has the backup acknowledge all that have been announced, or else forget them all.
func (b FixtureBackup) HearReleases(hears bool) {
	if b.follower.releases.heard = (PopSet{}); hears {
		b.follower.releases.heard = b.follower.replica.releases.PopSet
	}
}

// ShareReleases leaves both replicas knowing what the backup has heard, as two backups would after their primary's death.
func (b FixtureBackup) ShareReleases(isSure bool) {
	mark := releaseMark{b.follower.releases.heard, isSure}
	b.follower.replica.releases, b.follower.releases.inherited = mark, mark
}

// TellCapacity makes the backup one that is asked about claims.
func (b FixtureBackup) TellCapacity() { b.follower.peer.knowsCapacity = true }

// AnswerClaims has the backup answer those that it has been sent. It reports whether it was sent any,
// and until which entry the last has it keep the space.
func (b FixtureBackup) AnswerClaims(promises func() bool) (until clustermap.Seq, wasSent bool) {
	for _, note := range b.follower.peer.takeClaimNotes() {
		if until, wasSent = note.until, true; note.Bytes > 0 {
			b.follower.receivePromise(claimNote{ticket: note.ticket, promised: promises()})
		}
	}
	return until, wasSent
}

// takeClaimNotes empties a peer's outbox, and returns what it said of claims.
func (p *peer) takeClaimNotes() (notes []claimNote) {
	in := wire.NewReader(p.outbox)
	p.outbox = nil
	for _, _, err := readFrameHeader(&in); in.Len() > 0; {
		var m message
		invariant.Check(err == nil && m.read(&in) == nil, "a Host can read its own frames")
		if m.kind == kindClaim || m.kind == kindPromise {
			notes = append(notes, m.claim)
		}
	}
	return notes
}
