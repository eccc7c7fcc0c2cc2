package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// leader is the state of a candidate or primary, for one epoch.
type leader struct {
	// heldAt, if not zero, is the last entry that may commit while a cut is taken.
	heldAt clustermap.Seq
	// restartedAt is where the log ended when a write last exceeded the disk grant.
	restartedAt clustermap.Seq

	// marker is the epoch's first entry. Once it is applied, so is every write that
	// an earlier primary acknowledged.
	marker clustermap.Seq
	// servesSince is when it first took requests, or zero until then. It starts anew if it hasDismissed its waiters for want of backups.
	servesSince  time.Duration
	hasDismissed bool
	// settings are the last that it has logged.
	settings clustermap.Settings
	// sortedSetBytes is what the partition's smallest replica can hold.
	sortedSetBytes int64
	// clockFrom is the entry that gave the partition their clock epoch.
	clockFrom    clustermap.Seq
	followers    []*follower
	followerRoom [clustermap.MostCopies]*follower // spares followers a cache miss
	// extraQuorum is that of the recorded set or of the one that it asks for, whichever is higher (R17).
	extraQuorum uint8
	stragglers  stragglerWait
	heat        heat
	change      *setChange
	handover    handover
	pace        backupPace
	// witnesses are the peers of the counted followers, kept here so that a read need not visit those.
	witnesses   []*peer
	witnessRoom [clustermap.MostCopies]*peer

	indexQuestions queue[indexQuestion]
	takes          map[*twophase.Lock]*openTake
	// lastWithdrawal is the latest entry by which it has withdrawn one of those.
	lastWithdrawal clustermap.Seq
	releases       leaderReleases
}

// leadEpoch starts to lead, or adjusts to a change within the epoch.
func (r *replica) leadEpoch() {
	sortedSetBytes := clustermap.LargestSortedSet(r.host.clusterMap.LeastMemory(r.config))
	if r.lead == nil {
		r.lead = &leader{marker: r.end().Seq + 1, sortedSetBytes: sortedSetBytes}
		r.lead.heat = heat{warmAt: r.host.now, since: r.host.now, end: r.end().Seq}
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
			f := &follower{replica: r, peer: p, since: assignment.Since, levelAt: h.now}
			l.followers = append(l.followers, f)
			f.probe()
		}
	}
	r.recount()
	r.reviewSet()
}

func (r *replica) stopLeading() {
	if r.lead == nil {
		return
	}
	for _, f := range r.lead.followers {
		f.stop()
	}
	r.lead = nil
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

// serving reports whether the replica may take requests (R10).
func (r *replica) serving() bool {
	l := r.lead
	return l != nil && (r.config.Phase == clustermap.Active || broken.Rule("R10 the candidate serves before it is recorded")) && r.applied >= l.marker &&
		!r.unfit() && !l.handover.draining && r.onClock()
}

// Propose logs a payload for which no client waits, if this node serves the partition.
func (h *Host) Propose(id clustermap.PartitionID, payload []byte) {
	if r := h.replica(id); r != nil && r.serving() {
		r.propose(payload)
	}
}

// propose stamps payload and appends it to the log.
func (r *replica) propose(payload []byte) clustermap.Position {
	h := r.host
	e := call.Entry{
		Position: clustermap.Position{Epoch: r.config.Epoch, Seq: r.end().Seq + 1},
		Time:     h.Now(), Seed: h.random.Uint32(), Payload: payload,
	}
	r.appendEntry(&e)
	r.watch()
	return e.Position
}

// advanceCommit commits what the primary and a quorum of counted backups hold, once it has waited for the others.
func (r *replica) advanceCommit() {
	// Entries of earlier epochs commit only together with the marker: until a backup
	// holds that, a later failover could still choose a log without them.
	if durable := r.durable(broken.If("R3 one backup of four commits", 1, r.lead.quorum()), func(f *follower) bool { return f.counts }); durable >= r.lead.marker && durable > r.commit {
		if durable = r.awaitStragglers(durable); durable >= r.lead.marker {
			r.commit = max(r.commit, r.lead.withinHold(durable))
		}
	}
}

// durable returns the last entry that the primary and a quorum of some backups have all synced (R3).
func (r *replica) durable(quorum int, counts func(*follower) bool) clustermap.Seq {
	var synced topValues[clustermap.Seq]
	for _, f := range r.lead.followers {
		if counts(f) {
			synced.add(f.synced)
		}
	}
	return min(synced.reachedBy(quorum), broken.If("R3 a commit does not wait for the primary's disk", r.end().Seq, r.synced))
}

func (r *replica) stepLeader() {
	l := r.lead
	if l.servesSince == 0 && r.serving() && r.hasWorkingQuorum() {
		l.servesSince = r.host.now
	}
	if l.settings != r.wantedSettings() && !l.handover.draining {
		r.proposeSettings()
	}
	if l.releases.areTold {
		r.sendReleases()
	}
	for _, f := range l.followers {
		f.replaceIfPanicked()
		f.replicate()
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
func (r *replica) tickLeader() bool {
	l := r.lead
	r.tickReads()
	r.tickStragglers()
	r.window.tickPace()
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
