package replica

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// A Replica is this node's copy of one partition. In each epoch it leads, follows, or is sealed while the controllers
// choose a leader.
type Replica struct {
	host    *Host
	service Service
	id      clustermap.PartitionID
	config  *clustermap.Partition
	since   clustermap.Version // names this copy; zero if the node is to hold none

	partitionLog
	// commit is the last entry known to be committed.
	commit       clustermap.Seq
	applied      clustermap.Seq
	backlog      fifo.Queue[replog.Entry] // read back from the log, to be applied
	backlogBytes int                      // set aside for that
	// replayTime estimates how long another node would need to replay the log up to applied. It starts at longReplay if some
	// of those entries were applied before this replica was opened.
	replayTime time.Duration
	// awaitsBacklog is set from RequestBacklog until the entries have come, and readsBacklog once their read has begun.
	awaitsBacklog, readsBacklog bool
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
	pull   pulling
	// discardedFor is the assignment for which the copy has been deleted, for as long as that has it stay empty.
	discardedFor clustermap.Version

	readiness readiness
	releases  releaseMark

	watchesSyncs          bool // as WatchSyncs last said
	due, dueNext, watched bool // it is in the Host's list of the same name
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
	_, logged := h.log.Recovered(id)
	return logged || h.machine.Applied(id).Seq > 0 || h.machine.Condemned(id)
}

func newReplica(h *Host, id clustermap.PartitionID, config *clustermap.Partition) *Replica {
	r := &Replica{host: h, id: id, config: config}
	r.service = h.application.Open(r)
	return r
}

// Service returns what [Application.Open] returned for the replica.
func (r *Replica) Service() Service { return r.service }

// ID returns the replica's partition.
func (r *Replica) ID() clustermap.PartitionID { return r.id }

// Config returns the map's record of the partition, as far as the replica has acted on it.
func (r *Replica) Config() *clustermap.Partition { return r.config }

// Epoch returns the epoch of that record.
func (r *Replica) Epoch() clustermap.Epoch { return r.config.Epoch }

// Busy reports whether the copy is being replaced or deleted. The Machine must then be left alone.
func (r *Replica) Busy() bool { return r.busy }

// open makes a replica. At the node's start it picks up whatever the log holds.
func (h *Host) open(id clustermap.PartitionID, starting bool) *Replica {
	r := newReplica(h, id, &clustermap.Partition{})
	applied := h.machine.Applied(r.id)
	r.commit, r.applied, r.damaged = applied.Seq, applied.Seq, h.machine.Condemned(id)
	r.history = History{Base: applied}
	if applied.Seq > 0 {
		r.replayTime = longReplay
	}
	if history, ok := h.log.Recovered(r.id); ok && starting {
		if history.Holds(applied) {
			r.history = History{Base: history.Base, Ends: append([]clustermap.Position(nil), history.Ends...)}
			r.noteRecovered()
		} else {
			h.log.Reset(r.id) // a snapshot overtook it
		}
	}
	r.logged, r.synced = r.End().Seq, r.End().Seq
	return r
}

// reconfigure brings the replica into line with the Host's map.
func (r *Replica) reconfigure() {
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
		r.service.Interrupt(EpochEnded)
		r.stopLeading()
		r.follow, r.seal = following{greet: true}, sealing{}
	}
	if assignment.Since != r.since {
		r.pull = pulling{}
	}
	if config.Epoch.Generation() != previous.Epoch.Generation() {
		r.service.Interrupt(HistoryRewritten)
		r.commit, r.panickedAt = r.applied, clustermap.Position{} // history is being rewritten
	}
	r.config, r.since = config, assignment.Since
	r.noteMembership(previous)
	r.noteReplicas(previous)
	if r.mustDiscard(assignment) || !assigned {
		r.drop()
		return
	}
	r.returnToInstant()
	if broken.Rule("R9 a backup cuts its log at its commit point") && config.Leader != h.self && config.Leader != previous.Leader && config.Leader.Node != 0 && r.commit < r.End().Seq {
		r.cutLog(r.commit)
	}
	if config.Leader == h.self {
		r.leadEpoch()
	}
	r.noteChange()
	r.Watch()
}

// drop deletes the copy: the log first, so that a crash leaves no gap before it.
func (r *Replica) drop() {
	h := r.host
	r.service.Interrupt(CopyLost)
	r.resetLog(clustermap.Position{})
	r.commit, r.applied, r.damaged, r.busy = 0, 0, false, true
	r.panickedAt = clustermap.Position{}
	h.afterSync(func() {
		h.machine.Drop(r.id, func() {
			r.busy = false
			if _, assigned := h.clusterMap.Partitions[r.id].Replica(h.self.Node); assigned {
				r.reconfigure()
			} else {
				r.service.Close()
				r.busy, h.replicas[r.id] = true, nil
			}
			h.updatePeers()
		})
	})
	r.noteChange()
}

func (r *Replica) receive(from *peer, m *message) {
	if r.busy || m.epoch != r.config.Epoch || r.isDiscarded() { // R5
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
func (r *Replica) reconnect(p *peer) {
	if r.lead != nil {
		if f := r.lead.follower(p.member); f != nil && f.state != copying {
			f.probe()
		}
	}
}

// Touch makes the replica due for a step.
func (r *Replica) Touch() {
	if !r.due {
		r.due = true
		r.host.due.Push(r)
	}
}

// react follows the usual events of a write: an append, the end of a sync, or an ack. It does the protocol's part at once,
// while the replica is in the processor's cache, and makes the replica due only if that gives its Service work.
// A primary waits for a backup's sync and ack, and not for its applying, so a backup first lets a Flush start those.
func (r *Replica) react() {
	if r.lead == nil {
		if r.Replicate(); !r.dueNext && r.CanApply() {
			r.dueNext, r.host.dueNext = true, append(r.host.dueNext, r)
		}
		return
	}
	if r.AdvanceCommit(); r.due || r.CanApply() || r.lead.watchesApplied || r.watchesSyncs {
		r.Touch()
	} else {
		r.Replicate()
	}
}

// noteChange tells the Service, and makes the replica due.
func (r *Replica) noteChange() {
	r.Touch()
	r.service.Changed()
}

// Watch has the replica and its Service ticked, until neither has a timer running. An idle replica gets no ticks.
func (r *Replica) Watch() {
	if !r.watched {
		r.watched = true
		r.host.watched = append(r.host.watched, r)
	}
}

// Replicate ends the replica's step. It hands new entries to the Log, and queues the messages that its role calls for.
func (r *Replica) Replicate() {
	if r.busy {
		return
	}
	r.writeLog()
	switch {
	case r.lead != nil:
		r.stepLeader()
	case r.isDiscarded():
	case r.pulls():
		r.commitPulled()
	case r.config.Phase == clustermap.Sealing:
		r.stepSeal()
	default:
		r.stepFollower()
	}
	r.trimTail()
}

// tick runs the replica's timers, and reports whether any is still running.
func (r *Replica) tick() bool {
	running := r.service.Tick()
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
func (r *Replica) sweep() {
	r.reviewReadiness()
	if r.busy {
		return
	}
	r.releaseLog()
	r.tail.Shrink()
	r.trimRecent()
	r.recent.Shrink()
	if r.lead == nil {
		if r.damaged { // its hello may have been lost, and an idle leader would not ask again
			r.follow.greet = true
			r.Touch()
		}
		return
	}
	for _, f := range r.lead.followers {
		f.sweep()
	}
	r.lead.heat.measure(r.host.now, r.End().Seq, &r.host.tuning)
	r.reviewSet()
}
