package replica

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// replica is this node's copy of one partition. In each epoch it leads, follows
// or is sealed.
type replica struct {
	host   *Host
	id     clustermap.PartitionID
	config *clustermap.Partition
	since  clustermap.Version // names this copy; zero if the node is to hold none

	partitionLog
	// commit is the last entry known to be committed.
	commit       clustermap.Seq
	applied      clustermap.Seq
	backlog      queue[call.Entry] // read back from the log, to be applied
	backlogBytes int               // set aside for that
	// replayTime is how long the entries up to applied took, or longReplay more if some ran before this replica was opened.
	replayTime time.Duration
	// awaitsBacklog holds from asking for a read until it ends, and readsBacklog from its start.
	awaitsBacklog, readsBacklog bool
	// waiting says that the Machine has yet to deliver what apply needs.
	waiting bool
	// opened has the calls of the next entries to apply.
	opened queue[openCall]
	// running is the call that the Machine has begun and not finished, if any.
	running *runningCall
	stall   stall
	// applyPutOff says that the last step left committed entries for the next.
	applyPutOff bool
	// loadedAhead is the last entry whose data it has been asked to load.
	loadedAhead clustermap.Seq
	// damaged says that the applied data cannot be trusted until a snapshot replaces it.
	damaged bool
	// panickedAt, if set, is the entry that panicked or failed, before which applying has stopped.
	panickedAt clustermap.Position
	// busy says that a snapshot is being installed, or the copy deleted. Until that
	// ends the replica hears nothing, not even the map.
	busy bool

	lead   *leader
	follow following
	seal   sealing

	readiness readiness
	releases  releaseMark

	// These serve clients. None of them decides what commits.
	admission admission
	inflight  inflight
	shedder   shedder
	window    window
	share     timeShare

	indexWaits queue[pending]

	dirty, watched bool
	wake           func() // resumes apply
	resume         func() // is wakeRunning
}

// Intact reports whether a log and a Machine fit together as they would after any
// crash. If not, entries are missing, and the disk must be treated as empty.
func Intact(log Log, machine Machine, logged []clustermap.PartitionID) bool {
	for _, id := range logged {
		if history, ok := log.Recovered(id); ok && history.Base.Seq > machine.Applied(id).Seq {
			return false
		}
	}
	return true
}

func (h *Host) hasData(id clustermap.PartitionID) bool {
	_, logged := h.Log.Recovered(id)
	return logged || h.Machine.Applied(id).Seq > 0 || h.Machine.Condemned(id)
}

func newReplica(h *Host, id clustermap.PartitionID, config *clustermap.Partition) *replica {
	r := &replica{host: h, id: id, config: config}
	r.admission.replica, r.inflight.replica, r.shedder.replica, r.window.replica, r.share.replica = r, r, r, r, r
	r.shedder.pressure.Wait = h.tuning.ShedWait
	r.wake = func() { r.waiting = false; r.touch() }
	r.resume = r.wakeRunning
	r.admission.retry = r.admission.wakeHeld
	return r
}

// open makes a replica. At the node's start it picks up whatever the log holds.
func (h *Host) open(id clustermap.PartitionID, starting bool) *replica {
	r := newReplica(h, id, &clustermap.Partition{})
	applied := h.Machine.Applied(r.id)
	r.commit, r.applied, r.damaged = applied.Seq, applied.Seq, h.Machine.Condemned(id)
	r.history = History{Base: applied}
	if applied.Seq > 0 {
		r.replayTime = longReplay
	}
	if history, ok := h.Log.Recovered(r.id); ok && starting {
		if history.Holds(applied) {
			r.history = History{Base: history.Base, Ends: append([]clustermap.Position(nil), history.Ends...)}
		} else {
			h.Log.Reset(r.id) // a snapshot overtook it
		}
	}
	r.logged, r.synced = r.end().Seq, r.end().Seq
	return r
}

// reconfigure brings the replica into line with the Host's map.
func (r *replica) reconfigure() {
	if r.busy {
		return
	}
	h := r.host
	previous, config := r.config, h.clusterMap.Partitions[r.id]
	if broken.Rule("R5 a replica answers and goes on in the old epoch") && config.Phase == clustermap.Sealing && previous.Phase == clustermap.Active && previous.Epoch != 0 && h.random.IntN(8) > 0 {
		r.config = config
		r.answer()
		r.config = previous
		return
	}
	assignment, assigned := config.Replica(h.self.Node)
	if config.Epoch != previous.Epoch || config.Leader != previous.Leader || assignment.Since != r.since {
		r.cancelRunningRead()
		r.stopLeading()
		r.follow, r.seal = following{greet: true}, sealing{}
	}
	if config.Epoch.Generation() != previous.Epoch.Generation() {
		r.cancelRunning()
		r.commit, r.panickedAt = r.applied, clustermap.Position{} // history is being rewritten
	}
	r.config, r.since = config, assignment.Since
	r.noteMembership(previous)
	r.noteReplicas(previous)
	if !assigned {
		r.drop()
		return
	}
	if broken.Rule("R9 a backup cuts its log at its commit point") && config.Leader != h.self && config.Leader != previous.Leader && config.Leader.Node != 0 && r.commit < r.end().Seq {
		r.cutLog(r.commit)
	}
	if config.Leader == h.self {
		r.leadEpoch()
	}
	r.admission.retry()
	r.watch()
}

// drop deletes the copy: the log first, so that a crash leaves no gap before it.
func (r *replica) drop() {
	h := r.host
	r.inflight.abandon()
	r.resetLog(clustermap.Position{})
	r.commit, r.applied, r.damaged, r.busy = 0, 0, false, true
	r.panickedAt = clustermap.Position{}
	h.afterSync(func() {
		h.Machine.Drop(r.id, func() {
			r.busy = false
			if _, assigned := h.clusterMap.Partitions[r.id].Replica(h.self.Node); assigned {
				r.reconfigure()
			} else {
				r.admission.retryHeld = true
				r.admission.dispatchHeld()
				r.busy, h.replicas[r.id] = true, nil
			}
			h.updatePeers()
		})
	})
	r.admission.retry()
}

func (r *replica) receive(from *peer, m *message) {
	if r.busy || m.epoch != r.config.Epoch { // R5
		return
	}
	switch {
	case r.lead != nil:
		if f := r.lead.follower(from.member); f != nil && f.since == m.since {
			f.receive(m)
		}
	case from.member == r.config.Leader:
		r.receiveFromLeader(m)
	}
}

// reconnect starts afresh with p, since messages may have been lost.
func (r *replica) reconnect(p *peer) {
	if r.lead != nil {
		if f := r.lead.follower(p.member); f != nil && f.state != copying {
			f.probe()
		}
	}
}

// touch schedules a step for the next Flush.
func (r *replica) touch() {
	if !r.dirty {
		r.dirty = true
		r.host.dirty.push(r)
	}
}

// watch schedules ticks until tick finds nothing left to time.
func (r *replica) watch() {
	if !r.watched {
		r.watched = true
		r.host.watched = append(r.host.watched, r)
	}
}

// step does all that the replica's state allows.
func (r *replica) step() {
	if r.lead != nil {
		r.advanceCommit()
	}
	if r.running != nil {
		r.resumeRunning()
	}
	// A primary waits for a backup's sync and ack, not for its apply. So a backup
	// lets those start, and applies in the next Flush.
	if r.applyPutOff = r.lead == nil && r.running == nil && !r.applyPutOff && r.canApply(); r.applyPutOff {
		r.touch()
	} else {
		r.apply()
	}
	r.noteReadIndexReached()
	r.endIndexWaits()
	if len(r.inflight.offers) > 0 {
		r.reviewOffers()
	}
	if r.admission.waiters != nil {
		r.admission.serveWaiters()
	}
	if r.admission.held.len() > 0 {
		r.admission.dispatchHeld()
	}
	r.admission.reviewRerun()
	if r.busy {
		return
	}
	r.writeLog()
	switch {
	case r.lead != nil:
		r.stepLeader()
	case r.config.Phase == clustermap.Sealing:
		r.stepSeal()
	default:
		r.stepFollower()
	}
	r.trimTail()
}

// tick runs the replica's timers, and reports whether any is still running.
func (r *replica) tick() bool {
	running := r.admission.tick()
	running = r.admission.tickWaiters() || running
	running = r.tickTakes() || running
	running = r.tickIndexWaits() || running
	running = r.reviewReadiness() || running
	switch h := r.host; {
	case r.busy:
	case r.lead != nil:
		running = r.tickLeader() || running
	case r.config.Phase == clustermap.Sealing:
		if r.seal.synced && h.mayRepeatReport(r.seal.answeredAt) {
			r.answer()
		}
		running = true
	}
	return running
}

// sweep does the chores that even an idle partition needs.
func (r *replica) sweep() {
	r.watchForStall()
	r.admission.sweepWaiters()
	r.reviewReadiness()
	if r.busy {
		return
	}
	r.releaseLog()
	r.tail.shrink()
	r.inflight.writes.shrink()
	r.inflight.reads.shrink()
	r.inflight.seen = nil
	if r.lead == nil {
		if r.damaged { // its hello may have been lost, and an idle leader would not ask again
			r.follow.greet = true
			r.touch()
		}
		return
	}
	for _, f := range r.lead.followers {
		f.sweep()
	}
	r.lead.heat.measure(r.host.now, r.end().Seq, &r.host.tuning)
	r.reviewSet()
	if h := r.host; r.serving() && r.applied == r.end().Seq && h.Machine.Due(r.id, h.Now()) {
		r.propose(nil)
	}
}
