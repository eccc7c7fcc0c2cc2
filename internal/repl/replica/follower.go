package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// This file is the leader's side of replication. It feeds each follower from memory, from the log, or with a snapshot.
// follow.go has the other side.

// followerState says how a leader is feeding a follower.
type followerState uint8

const (
	probing   followerState = iota // waiting to learn where its log parts from ours
	streaming                      // sending entries, within a window
	copying                        // sending a snapshot
)

// A follower is a leader's record of another replica: how far that has come, and what is on its way there.
type follower struct {
	replica *Replica
	peer    *peer
	since   clustermap.Version
	state   followerState
	// counts says that its acks commit entries and its echoes confirm reads.
	counts bool
	// unready says that it could not take over at once, by its latest ack.
	unready bool
	catchUp catchUp

	synced  clustermap.Seq // it holds the leader's entries this far, on disk
	applied clustermap.Seq
	sent    clustermap.Seq // or put in the peer's outbox
	// lastFrame numbers the peer's frame that has the last of those, and lastFrameFrom is the first entry in it.
	lastFrame     uint64
	lastFrameFrom clustermap.Seq
	// panickedAt is the entry before which it last said that it has stopped, or zero.
	panickedAt clustermap.Seq
	// needs is the entry that it is catching up from, which the log should keep.
	needs clustermap.Seq

	unacked      fifo.Queue[batch]
	unackedBytes int
	blocked      bool // it is in its peer's blocked list
	reading      bool
	nudge        bool // send an append even if there are no entries for it
	// attempt rises whenever the feed starts afresh, which voids reads and copies under way.
	attempt  uint32
	snapshot Copy // is being sent
	// copiedAt is the attempt with which the last snapshot ended. A hello that answers an
	// earlier probe may describe the copy that was replaced, and would set off another snapshot.
	copiedAt uint32

	releases   *followerReleases // apart, since most writes don't need them in the cache
	backoff    backoff
	progressAt time.Duration // when it was last probed or asked again, or acknowledged something new
	// These measure its lag in time. goal was the commit point at goalAt, and levelAt is the last moment whose commits it is
	// known to hold.
	goal            clustermap.Seq
	goalAt, levelAt time.Duration
	// wasLevel says that it has reached a goal. Until then levelAt is only when this record was made.
	wasLevel bool
	// readsUntil is how long it is assumed to be answering reads, since it last asked for a read index.
	readsUntil time.Duration
}

// batch is a run of entries on its way.
type batch struct {
	last  clustermap.Seq
	bytes int
}

// stop ends whatever is under way.
func (f *follower) stop() {
	f.attempt++
	if f.snapshot != nil {
		f.snapshot.Cancel()
	}
	f.peer.release(f.unackedBytes)
	f.unacked.Truncate(0)
	f.state, f.unackedBytes, f.reading, f.snapshot = probing, 0, false, nil
}

func (f *follower) probe() {
	r := f.replica
	f.stop()
	f.progressAt = r.host.now
	r.host.send(f.peer, &message{kind: kindProbe, partition: r.id, epoch: r.config.Epoch, attempt: f.attempt})
	r.Watch()
}

func (f *follower) receive(m *message) {
	if m.kind == kindQuestion {
		f.takeQuestion(m.index.ticket)
		return
	}
	if m.kind == kindPromise {
		f.receivePromise(m.claim)
		return
	}
	if m.kind == kindReleaseAck {
		f.receiveReleaseAck(m.release)
		return
	}
	f.backoff = backoff{}
	switch m.kind {
	case kindHello:
		if f.state != copying && (m.attempt >= f.copiedAt || broken.Rule("a hello from before a snapshot sets off another")) {
			f.greeted(m)
		}
		f.replica.Touch()
	case kindAck, kindUnreadyAck:
		f.acknowledged(m)
		f.noteReadiness(m.kind == kindUnreadyAck)
		f.replica.react()
	}
}

// greeted takes a hello, which describes the follower's log. It resumes from where the two logs part (R9), or falls back
// on a snapshot.
func (f *follower) greeted(m *message) {
	r := f.replica
	r.Watch()
	common, found := r.history.Common(&m.history)
	diverged := !found || common.Seq < m.applied
	if f.state == streaming && !m.missed && !m.damaged && !diverged {
		// It answers a repeated probe. What is on its way would only queue on a slow link a second time.
		f.nudge = true
		return
	}
	f.stop()
	f.panickedAt = 0 // its next ack says so, if it still has
	if m.damaged && !diverged {
		// Its snapshot must not be older than what it has applied, and that is committed.
		r.commit, f.applied = max(r.commit, m.applied), max(f.applied, m.applied)
		// So is an entry at which it has failed. This copy tries that first, or replicas that all fail there would cure each other in circles.
		if r.applied < m.panickedAt && m.panickedAt <= common.Seq {
			r.commit, f.panickedAt = max(r.commit, m.panickedAt), m.panickedAt
			return
		}
	}
	if diverged || m.damaged || common.Seq == 0 && r.isSlowToReplay() {
		f.copy()
		return
	}
	f.state, f.sent, f.nudge, f.progressAt = streaming, max(common.Seq, f.synced), true, r.host.now
	if f.needs = 0; f.sent < r.commit {
		f.needs = f.sent + 1
	}
}

// longReplay is well over what a snapshot adds to the sending of its data.
const longReplay = time.Second

// isSlowToReplay reports whether an empty replica should get a snapshot although the log is whole.
// A snapshot costs by the size of the data, and the log by all that clients have ever had the partition do.
func (r *Replica) isSlowToReplay() bool { return r.applied > 0 && r.replayTime >= longReplay }

func (f *follower) acknowledged(m *message) {
	r := f.replica
	if m.synced > r.End().Seq {
		return
	}
	f.applied, f.panickedAt = max(f.applied, m.applied), m.panickedAt
	if m.synced <= f.synced {
		return
	}
	f.synced, f.sent, f.progressAt = m.synced, max(f.sent, m.synced), r.host.now
	freed := 0
	for f.unacked.Len() > 0 && f.unacked.Front().last <= f.synced {
		freed += f.unacked.Pop().bytes
	}
	f.unackedBytes -= freed
	f.peer.release(freed)
	if f.needs != 0 && f.state == streaming {
		if f.needs = f.synced + 1; f.sent == r.End().Seq {
			f.needs = 0
		}
	}
}

// replicate sends what the window allows. One partition may fill half of it, and
// catching up may too, so that neither starves the other partitions' writes.
func (f *follower) replicate() {
	if f.state != streaming {
		return
	}
	r := f.replica
	tuning := &r.host.tuning
	for f.sent < r.End().Seq && !f.reading && f.unackedBytes < tuning.WindowBytes/2 {
		entries, window := r.tailFrom(f.sent+1), tuning.WindowBytes
		if entries == nil {
			window /= 2
		}
		if f.peer.unacked >= window {
			f.peer.waitForRoom(f)
			break
		}
		if entries == nil {
			f.readLog()
			break
		}
		f.sendEntries(entries)
	}
	if f.nudge && f.state == streaming {
		f.sendEntries(nil)
	}
}

// sendEntries sends a chunk from the front of entries, which follow those sent.
func (f *follower) sendEntries(entries []replog.Entry) {
	r, h := f.replica, f.replica.host
	prev, known := r.history.At(f.sent)
	if !known {
		f.copy()
		return
	}
	count, bytes := 0, 0
	for ; count < len(entries) && bytes < h.tuning.ChunkBytes; count++ {
		bytes += entries[count].Size()
	}
	m := message{kind: kindAppend, partition: r.id, epoch: r.config.Epoch, commit: r.commit, prev: prev, entries: entries[:count]}
	h.holdBackCommit(&m)
	f.limitToShown(&m)
	if frame := f.peer.frames + 1; count > 0 && frame != f.lastFrame {
		f.lastFrame, f.lastFrameFrom = frame, f.sent+1
	}
	h.sendWithRound(f.peer, &m)
	f.requestSync(count, bytes)
	f.nudge = false
	if count == 0 {
		return
	}
	if f.unacked.Len() == 0 {
		f.progressAt = h.now
	}
	f.sent += clustermap.Seq(count)
	f.unacked.Push(batch{f.sent, bytes})
	f.charge(bytes)
}

// hastenCommitted has the next Flush send a frame that holds a committed entry, although its link's round has not ended.
// So no reply leaves before its entry is on the way to every backup that has room for it (R19). Commits wait for none of
// those beyond the quorum, yet any of them can bring an entry back if its other holders are rolled back unnoticed.
func (f *follower) hastenCommitted() {
	if f.lastFrame > f.peer.frames && f.lastFrameFrom <= f.replica.commit && !broken.Rule("R19 a committed entry waits for a slow backup's round") {
		f.peer.asking.syncAtOnce(f.replica.host.now)
	}
}

// working reports whether f can be expected to commit entries.
func (f *follower) working() bool { return f.counts && f.state == streaming && !f.peer.silent }

func (f *follower) charge(bytes int) {
	f.unackedBytes += bytes
	f.peer.unacked += bytes
}

// readLog fetches entries that have left memory, and reserves room for them.
func (f *follower) readLog() {
	r, h := f.replica, f.replica.host
	from, attempt, reserved := f.sent+1, f.attempt, r.readBytes(f.sent+1)
	if oldest := h.log.Oldest(r.id); oldest == 0 || from < oldest {
		f.copy()
		return
	}
	f.reading = true
	f.charge(reserved)
	h.log.Read(r.id, from, h.tuning.ChunkBytes, func(entries []replog.Entry) {
		if attempt != f.attempt {
			return
		}
		f.reading, f.unackedBytes = false, f.unackedBytes-reserved
		f.peer.release(reserved)
		if len(entries) > 0 && from == f.sent+1 {
			f.sendEntries(entries)
		}
		r.Touch()
	})
}

// copy sends a snapshot, and keeps the log from there on.
func (f *follower) copy() {
	r, h := f.replica, f.replica.host
	f.stop()
	if r.damaged {
		return
	}
	f.state, f.needs = copying, r.applied+1
	r.releaseLog()
	h.stats.SnapshotsStarted++
	attempt := f.attempt
	f.snapshot = h.copies.Send(r.id, r.config.Epoch, f.peer.member, !r.HasWorkingQuorum(), func() {
		if attempt != f.attempt {
			return
		}
		// A tick soon probes, to learn whether it has installed the snapshot.
		f.snapshot = nil
		f.stop()
		f.copiedAt, f.progressAt = f.attempt, h.now-h.tuning.Resend+2*h.tuning.Tick
		r.Watch()
	})
}

// tick repeats what may have been lost, and reports whether anything is left to time.
func (f *follower) tick() bool {
	r, h := f.replica, f.replica.host
	f.trackLevel()
	overdue := h.now-f.progressAt >= h.tuning.Resend
	switch {
	case f.state == copying:
		return false
	case f.state == streaming && f.synced == r.End().Seq && r.commit == r.End().Seq && !f.applyAwaited():
		return false
	case f.peer.silent:
	case overdue && f.state == probing:
		if f.mayAsk() {
			f.probe()
		}
	case overdue && f.unacked.Len() > 0 && f.mayAsk():
		// The entries may only be slow. An empty append follows them, and brings a hello if they were lost.
		f.nudge, f.progressAt = true, h.now
		r.Touch()
	case f.state == streaming && (f.applyAwaited() || f.synced < f.sent) && f.unacked.Len() == 0 && f.mayAsk():
		f.nudge = true
		r.Touch()
	}
	return true
}

// applyAwaited reports whether the leader needs to hear soon that the follower has applied more.
func (f *follower) applyAwaited() bool {
	r := f.replica
	watched := r.config.Successor != 0 || r.lead.watchesApplied
	behind := f.applied < r.commit && (watched || f.applied < r.lead.marker || f.applied+handoverBacklog < r.commit)
	return behind || f.readinessAwaited()
}

// sweep keeps a snapshot's urgency current, and tells a follower of the last commits once the partition has gone quiet.
// It hears of the others with the next entries, which spares a seldom written partition half its messages.
func (f *follower) sweep() {
	r, h := f.replica, f.replica.host
	if f.snapshot != nil {
		f.snapshot.SetUrgent(!r.HasWorkingQuorum())
	}
	if f.state == streaming && f.applied < r.commit && !f.peer.silent && h.now-f.progressAt >= h.tuning.Sweep/2 && f.mayAsk() {
		f.nudge = true
		r.Touch()
	}
}

func (f *follower) holdsMarker() bool { return f.synced >= f.replica.lead.marker }

// trackLevel moves levelAt to the last moment whose commits the follower is known to hold. One whose
// disk hangs, or that does not hear the leader, is not level even if nothing is written, since it could take no write.
func (f *follower) trackLevel() {
	r, now := f.replica, f.replica.host.now
	switch {
	case f.state == copying || f.peer.suspected || !f.holdsMarker():
	case f.synced >= r.commit:
		f.goal, f.goalAt, f.levelAt, f.wasLevel = r.commit, now, now, true
	case f.synced >= f.goal:
		f.wasLevel = f.goal != 0
		f.goal, f.goalAt, f.levelAt = r.commit, now, max(f.levelAt, f.goalAt)
	}
}

// level reports whether the follower is at most lag behind the commits.
func (f *follower) level(lag time.Duration) bool {
	f.trackLevel()
	return f.replica.host.now-f.levelAt <= lag
}

// caughtUp reports whether the follower is near enough to join the set. A measured lag swings between one and two times
// the true one. The bound is half of that for leaving, so a follower that joins is not dropped again at once.
func (f *follower) caughtUp() bool {
	tuning := &f.replica.host.tuning
	return f.level(max(broken.If("a backup joins only when it is four ticks behind", 0, tuning.DropAfter/2), 4*tuning.Tick)) && f.wasLevel
}

// holdBackCommit keeps news of commits out of an append whose entries are all best applied together with those before them.
func (h *Host) holdBackCommit(m *message) {
	isOther := func(e replog.Entry) bool { return !h.application.FollowsClosely(e.Payload) }
	if len(m.entries) > 0 && !slices.ContainsFunc(m.entries, isOther) {
		m.commit = 0
	}
}
