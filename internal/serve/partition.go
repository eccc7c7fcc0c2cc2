package serve

import (
	"time"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
)

// A partition applies the entries of one replica, and serves its clients. It is that replica's [replica.Service].
// Variables of this type are called r, for the replica, since p is always a pending request.
type partition struct {
	*replica.Replica
	host *Host
	id   clustermap.PartitionID
	lead *leader // nil unless the replica leads

	// waiting says that the Machine has yet to deliver what apply needs.
	waiting bool
	// opened has the calls of the next entries to apply.
	opened fifo.Queue[openCall]
	// running is the call that the Machine has begun and not finished, if any.
	running *runningCall
	// loadedAhead is the last entry whose data it has been asked to load.
	loadedAhead clustermap.Seq
	stall       stall

	admission admission
	inflight  inflight
	traced    fifo.Queue[tracedEntry]
	shedder   shedder
	window    window
	share     timeShare

	indexWaits fifo.Queue[pending]

	wake   func() // resumes apply
	resume func() // is wakeRunning
}

// leader is what a partition keeps for one epoch in which its replica leads.
type leader struct {
	// restartedAt is where the log ended when a write last exceeded the disk grant.
	restartedAt clustermap.Seq
	pace        backupPace
	heat        lockHeat
	// hasLoggedPlaces is set for the rest of an attempt to hand the partition over.
	hasLoggedPlaces bool

	pops map[*twophase.Lock]*openPop
	// lastWithdrawal is the latest entry by which it has withdrawn one of those.
	lastWithdrawal clustermap.Seq
	released       []releasedPop
	// deliveredAt is when an owner last confirmed one.
	deliveredAt time.Duration
	// inheritance is set while cuts wait to learn which pops it inherits.
	inheritance *repliedPops
}

func newPartition(h *Host, opened *replica.Replica) *partition {
	r := &partition{Replica: opened, host: h, id: opened.ID()}
	r.admission.replica, r.inflight.replica, r.shedder.replica, r.window.replica, r.share.replica = r, r, r, r, r
	r.shedder.pressure.Wait = h.tuning.ShedWait
	r.wake = func() { r.waiting = false; r.Touch() }
	r.resume = r.wakeRunning
	r.admission.retry = r.admission.wakeHeld
	return r
}

func partitionOf(r *replica.Replica) *partition { return r.Service().(*partition) }

// step does all that the partition's state allows: it commits, applies, starts held requests, and sends what those have logged.
func (r *partition) step() {
	if r.AdvanceCommit(); r.traced.Len() > 0 {
		r.traceCommit()
	}
	if r.running != nil {
		r.resumeRunning()
	}
	r.apply()
	if r.AdvanceReadIndex() {
		r.admission.retryHeld = true
	}
	r.endIndexWaits()
	if len(r.inflight.offers) > 0 {
		r.reviewOffers()
	}
	r.admission.startWaiting()
	r.admission.reviewRerun()
	r.WatchSyncs(r.traced.Len() > 0)
	r.Replicate()
	r.lookAhead()
}

// Changed has the held requests tried again.
func (r *partition) Changed() {
	if r.lead == nil && r.Leads() {
		r.lead = &leader{heat: lockHeat{since: r.host.now, end: r.Marker() - 1}}
		r.admission.forgetStocks()
	}
	r.admission.retry()
}

// Interrupt ends the work that can no longer end in the usual way.
func (r *partition) Interrupt(why replica.Interruption) {
	switch why {
	case replica.EpochEnded:
		r.cancelRunningRead()
		r.lead = nil
	case replica.HistoryRewritten:
		r.cancelRunning()
	case replica.CopyLost:
		r.inflight.abandon()
		r.waiting = false // the load may never end
		r.dropCalls()     // a standby's source has other entries at the same positions
	}
}

// Pending describes the work that has begun and not ended.
func (r *partition) Pending() replica.Pending {
	return replica.Pending{Requests: r.inflight.any(), Reads: r.inflight.reads.Len() > 0, Entry: r.running != nil && r.running.entry != nil}
}

// Tick runs the partition's timers, and reports whether any is still running.
func (r *partition) Tick() bool {
	running := r.admission.tick()
	running = r.admission.tickWaiters() || running
	running = r.admission.tickPlaces() || running
	running = r.tickPops() || running
	running = r.tickIndexWaits() || running
	if r.lead != nil && !r.Busy() {
		r.tickReads()
		r.window.tickPace()
	}
	return running
}

// Sweep does the chores that even an idle partition needs.
func (r *partition) Sweep() {
	r.watchForStall()
	r.admission.sweepWaiters()
	if r.Busy() {
		return
	}
	r.inflight.writes.Shrink()
	r.inflight.reads.Shrink()
	r.inflight.seen = nil
	if r.lead == nil {
		return
	}
	h := r.host
	r.lead.heat.measure(h.now, r.End().Seq, &h.tuning)
	if r.Serving() && r.Applied() == r.End().Seq && h.Machine.Due(r.id, h.Now()) {
		r.Propose(nil)
	}
}

// Close sends the held requests elsewhere.
func (r *partition) Close() {
	r.admission.retryHeld = true
	r.admission.dispatchHeld()
	r.host.partitions[r.id] = nil
}
