package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// leader is the state of a candidate or primary, for one epoch.
type leader struct {
	// heldAt, if not zero, is the last entry that may commit while a cut is taken.
	heldAt clustermap.Seq

	// marker is the epoch's first entry. Once it is applied, so is every write that
	// an earlier primary acknowledged.
	marker clustermap.Seq
	// settings are the last that it has logged.
	settings clustermap.Settings
	// sortedSetBytes is what the partition's smallest replica can hold.
	sortedSetBytes int64
	// clockFrom is the entry that gave the partition the clock epoch of those settings.
	clockFrom    clustermap.Seq
	followers    []*follower
	followerRoom [clustermap.MostCopies]*follower // spares followers a cache miss
	// extraQuorum is that of the recorded set or of the one that it asks for, whichever is higher (R17).
	extraQuorum uint8
	heat        heat
	change      *setChange
	handover    handover
	yielded     bool // see Yield
	// watchesApplied is as WatchBackupsApplied last said.
	watchesApplied bool
	// voters are the peers of the counted followers. They are kept here so that a read need not visit those.
	voters    []*peer
	voterRoom [clustermap.MostCopies]*peer

	indexQuestions fifo.Queue[indexQuestion]
	releases       leaderReleases
}

// leadEpoch starts to lead, or adjusts to a change within the epoch.
func (r *Replica) leadEpoch() {
	sortedSetBytes := clustermap.LargestSortedSet(r.host.clusterMap.LeastMemory(r.config))
	if r.lead == nil {
		r.lead = &leader{marker: r.End().Seq + 1, sortedSetBytes: sortedSetBytes}
		r.lead.heat = heat{warmAt: r.host.now, since: r.host.now, end: r.End().Seq}
		r.lead.followers = r.lead.followerRoom[:0]
		r.proposeSettings() // R9
		if r.config.Phase == clustermap.Levelling {
			r.host.stats.Promotions++
		}
	}
	l, h := r.lead, r.host
	l.sortedSetBytes = sortedSetBytes
	if l.change != nil && l.change.basis != r.config.Changed {
		l.change = nil // it has taken effect, or never will
	}
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool {
		assignment, _ := r.config.Replica(f.peer.member.Node)
		gone := assignment.Since != f.since || h.peer(f.peer.member.Node) != f.peer
		if gone {
			f.stop()
		}
		return gone
	})
	for _, assignment := range r.config.Replicas {
		if assignment.Node == h.self.Node {
			continue
		}
		if p := h.needPeer(assignment.Node); l.follower(p.member) == nil {
			f := &follower{releases: new(followerReleases), replica: r, peer: p, since: assignment.Since, levelAt: h.now}
			l.followers = append(l.followers, f)
			f.probe()
		}
	}
	r.recount()
	r.reviewSet()
}

func (r *Replica) stopLeading() {
	if r.lead == nil {
		return
	}
	for _, f := range r.lead.followers {
		f.stop()
	}
	r.lead = nil
	r.dropRecent()
}

func (l *leader) follower(member clustermap.Member) *follower {
	for _, f := range l.followers {
		if f.peer.member == member {
			return f
		}
	}
	return nil
}

// neededFrom returns the oldest entry that a live follower is catching up from, or zero.
func (l *leader) neededFrom() (oldest clustermap.Seq) {
	for _, f := range l.followers {
		if f.needs != 0 && !f.peer.silent && (oldest == 0 || f.needs < oldest) {
			oldest = f.needs
		}
	}
	return oldest
}

// Serving reports whether the replica may take requests (R10).
func (r *Replica) Serving() bool {
	l := r.lead
	return l != nil && (r.config.Phase == clustermap.Active || broken.Rule("R10 the candidate serves before it is recorded")) && r.applied >= l.marker &&
		!r.Unfit() && !l.handover.draining && !r.host.closed && r.onClock()
}

// Propose logs a payload for which no client waits, if this node serves the partition.
func (h *Host) Propose(id clustermap.PartitionID, payload []byte) {
	if r := h.Replica(id); r != nil && r.Serving() {
		r.Propose(payload)
	}
}

// Propose stamps payload and appends it to a leader's log.
func (r *Replica) Propose(payload []byte) clustermap.Position {
	h := r.host
	at := clustermap.Position{Epoch: r.config.Epoch, Seq: r.End().Seq + 1}
	r.appendEntry(at, h.Now(), h.random.Uint32(), payload)
	r.Touch()
	r.Watch()
	return at
}

// AdvanceCommit begins a replica's step. It commits what the primary and a quorum of counted backups hold.
func (r *Replica) AdvanceCommit() {
	if r.lead == nil {
		return
	}
	// Entries of earlier epochs commit only together with the marker: until a backup
	// holds that, a later failover could still choose a log without them.
	if durable := r.durable(broken.If("R3 one backup of four commits", 1, r.lead.quorum()), func(f *follower) bool { return f.counts }); durable >= r.lead.marker && durable > r.commit {
		r.commit = max(r.commit, r.lead.withinHold(durable))
	}
}

// durable returns the last entry that the primary and a quorum of some backups have all synced (R3).
func (r *Replica) durable(quorum int, counts func(*follower) bool) clustermap.Seq {
	var synced topValues[clustermap.Seq]
	for _, f := range r.lead.followers {
		if counts(f) {
			synced.add(f.synced)
		}
	}
	if broken.Enabled && broken.Rule("R3 a commit does not wait for the primary's disk") {
		return synced.reachedBy(quorum)
	}
	return min(synced.reachedBy(quorum), r.synced)
}

func (r *Replica) stepLeader() {
	l := r.lead
	if l.settings != r.wantedSettings() && !l.handover.draining && !l.yielded {
		r.proposeSettings()
	}
	if l.releases.areTold {
		r.sendReleases()
	}
	for _, f := range l.followers {
		f.replaceIfPanicked()
		f.replicate()
		f.hastenCommitted()
	}
	if l.change != nil {
		r.sendSetChange()
	} else if r.config.Phase == clustermap.Levelling {
		r.reviewSet()
	}
	if l.handover.draining {
		r.finishHandover()
	}
}

// tickLeader reports whether anything is left to time.
func (r *Replica) tickLeader() bool {
	l := r.lead
	running, unsettled := false, l.change != nil
	for _, f := range l.followers {
		running = f.tick() || running
		running = f.tickReleases() || running
		unsettled = unsettled || !f.counts && !f.peer.silent
	}
	if unsettled {
		r.reviewSet()
	}
	return r.tickHandover() || running || l.change != nil
}

// BetterElsewhere reports whether clients should be sent to another node. During a failover
// they should not, since stock clients would give up within a second.
func (r *Replica) BetterElsewhere() bool {
	if r.since == 0 || r.host.closed {
		return true
	}
	primary := r.host.peer(r.config.Leader.Node)
	return r.config.Phase == clustermap.Active && primary != nil && !primary.suspected
}

// Leads reports whether the replica is its epoch's candidate or primary. Methods that speak of a leader need that.
func (r *Replica) Leads() bool { return r.lead != nil }

// Marker returns the first entry of a leader's epoch.
func (r *Replica) Marker() clustermap.Seq { return r.lead.marker }

// ServesFrom returns the entry that a leader must have applied before its data may be read.
func (r *Replica) ServesFrom() clustermap.Seq { return max(r.lead.marker, r.lead.clockFrom) }

// Draining reports whether a leader has stopped taking requests, so as to hand over or to yield.
func (r *Replica) Draining() bool { return r.lead.handover.draining || r.host.closed }

// MayPropose is like Serving, but lasts into a handover, in which the requests that have started may need more entries.
func (r *Replica) MayPropose() bool {
	return r.lead != nil && !r.busy && r.config.Phase == clustermap.Active && r.applied >= r.lead.marker &&
		!r.Unfit() && r.onClock() && !r.lead.handover.resigned && !r.lead.yielded
}
