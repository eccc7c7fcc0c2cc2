package records

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/data/diskspace"
)

// This file has what the store does about the budget in package diskspace.

// spacePoll is how often a job that waits for disk space looks for it.
const spacePoll = 50 * time.Millisecond

func (d *disk) newSpaceBudget() *diskspace.Budget {
	return diskspace.New(diskspace.Options{
		FS: d.options.FS, Dir: d.options.Dir, Reserve: d.options.DiskReserve, OnScarce: d.options.OnScarce, OtherwiseFull: d.options.OtherwiseFull,
		Coming: d.options.ComingBytes, Inflow: d.pacer.inflow.Load, Check: d.Check, Sleep: func(length time.Duration) { untilClosed(d, time.After(length)) },
	})
}

// DiskSpace is diskspace.Budget.Left.
func (d *disk) DiskSpace() (growth, spare int64) { return d.space.Left() }

// WrittenBytes counts the changes in memory that have been sent on their way to the disk.
func (d *disk) WrittenBytes() int64 { return d.space.Cut() }

// OpenBytes counts those that have not been sent yet. Call it on the core.
func (s *Store) OpenBytes() (bytes int64) {
	for i := range s.writeback.stripes {
		if open := s.writeback.stripes[i].open; open != nil {
			bytes += int64(len(open.arena))
		}
	}
	return bytes
}

// NoteLogged is diskspace.Budget.NoteLogged.
func (d *disk) NoteLogged(total int64) { d.space.NoteLogged(total) }

// AwaitRoomForLog precedes the log's taking of so many more bytes, on any goroutine. unstored counts those of its entries that are in no cut layer.
//
// A replica that catches up gets entries whatever space it has, and faster than it stores them. Each then takes its space twice, until a
// flush lets the log be trimmed. A flush that finds no space is fatal, so the log waits while it would take that of the flushes to come.
// It does not wait for a store that stands still, whose job may be waiting for a delete that is yet to be logged.
func (s *Store) AwaitRoomForLog(bytes int64, unstored func() int64) {
	crowdsFlushes := func() bool {
		waiting := unstored()
		return s.space.Backlog()+waiting > diskspace.GuardStep && s.space.Unclaimed()-waiting < 2*bytes
	}
	written, since := s.pacer.written.Load(), time.Now()
	for crowdsFlushes() && time.Since(since) < diskspace.Patience {
		s.pacer.release()
		if signal(s.writeback.urgent); !untilClosed(s.disk, time.After(spacePoll)) {
			return
		}
		if now := s.pacer.written.Load(); now != written {
			written, since = now, time.Now()
		}
	}
}

// watchDiskSpace runs until the store closes.
func (s *Store) watchDiskSpace() {
	for untilClosed(s.disk, time.After(s.space.Interval())) {
		wasShort := s.space.IsShort()
		s.space.Measure(s.db)
		if s.space.IsShort() && !wasShort || s.logCrowdsDisk() {
			signal(s.writeback.urgent) // a flush decides on reclaiming, and lets the log be trimmed
		}
	}
}

// logCrowdsDisk reports whether the changes since the last flush take much of the space that
// is left. The log holds them too until the next, so they would have writes refused that fit.
func (d *disk) logCrowdsDisk() bool {
	const share, least = 4, 4 * mebibyte
	growth, _ := d.space.Left()
	return d.space.Cut()-d.durableCut.Load() > max(growth/share, least)
}

// failUnlessNoSpace takes the errors of Pebble's background work.
func (d *disk) failUnlessNoSpace(err error) {
	if !errors.Is(err, diskspace.ErrNoSpace) {
		d.Fail(err)
		return
	}
	d.space.NoteFailedCompaction()
}

// blobPolicy rewrites blob files for less garbage while space is short.
func (d *disk) blobPolicy() pebble.ValueSeparationPolicy {
	policy := largeValues
	policy.TargetGarbageRatio = d.garbageTarget.ratio()
	if d.space.IsShort() {
		policy.TargetGarbageRatio = min(leastGarbageRatio, float64(d.space.MostGarbage())/float64(max(d.heldBytes.Load(), 1)))
	}
	return policy
}

// awaitSpaceToStart matters to a replica that is catching up, and so gets jobs faster than it frees what they replace.
// A job that may not fit lets the earlier ones end first, and then waits for as long as space keeps coming free.
func (j *Job) awaitSpaceToStart() {
	s := j.store
	space := func() int64 { return s.space.AboveFloor() - s.space.Reserve()/2 }
	if space() >= s.space.JobBytes() {
		return
	}
	j.unpin()
	for _, written := range j.earlier {
		select {
		case <-written:
		case <-j.ctx.Done():
		}
	}
	s.awaitFreeing(j.ctx, space, j.size)
}

// AwaitSpaceToRewrite precedes the commit of so many bytes that replace others. It matters to a replica that is catching up, or
// whose log is from before rewrites were charged: that gets them faster than it frees the old copies, and a flush cannot wait.
// What is kept for freeing is used only once no more space comes, and what does not fit at all waits like a job.
func (tx *Tx) AwaitSpaceToRewrite(bytes int64) {
	s := tx.partition.store
	space := func() int64 { return s.space.Unclaimed() - diskspace.KeptForFreeing }
	if _, spare := s.space.Left(); spare-diskspace.KeptForFreeing >= bytes || tx.coroutine == nil {
		return
	}
	tx.OffCore(func(ctx context.Context) {
		for {
			s.askToReclaim()
			s.awaitFreeing(ctx, space, bytes)
			if s.space.Unclaimed() >= bytes || ctx.Err() != nil || s.Closing() {
				return
			}
			s.space.DropBallast()
		}
	})
}

func (s *Store) askToReclaim() {
	s.post(func() { s.reclaimer.uncounted = true })
	signal(s.writeback.urgent)
}

// awaitFreeing waits until there is so much space, for as long as some keeps coming free.
func (s *Store) awaitFreeing(ctx context.Context, space func() int64, wanted int64) {
	failed := s.space.FailedCompactions()
	for most, since := space(), time.Now(); most < wanted && time.Since(since) < diskspace.Patience && ctx.Err() == nil && !s.Closing(); {
		time.Sleep(spacePoll)
		if now := space(); now > most || s.pacer.reclaiming.Load() && s.space.FailedCompactions() == failed {
			most, since = now, time.Now()
		}
	}
}

// checkSpace leaves the wait to a scan that is open, unless one record's visit writes so much that it must be here.
func (j *Job) checkSpace() error {
	if j.scans > 0 && !j.cramped && (j.store.space.IsShort() || j.isOutOfSpace()) {
		j.cramped = true
	} else {
		j.awaitSpace()
	}
	return nil
}

// isOutOfSpace leaves the ballast's space to the compactions that free deleted data.
// A job may use it only if it was free at the start, and so may have been promised, and if the job is likely to end within it.
func (j *Job) isOutOfSpace() bool {
	space := j.store.space.AboveFloor() - 2*diskspace.GuardStep
	mayEnd := !j.hadBallast && j.size-j.stored <= space && j.stored <= 2*j.size
	return space < 0 || !mayEnd && space < diskspace.LargestBallast && space < j.store.space.LackingBallast()
}

// awaitSpace holds up a job while the disk is full. Its entry is committed, so it cannot be refused, unless its result has been deleted.
func (j *Job) awaitSpace() {
	s := j.store
	j.cramped = false
	for askedAt := time.Now(); j.isOutOfSpace() && j.ctx.Err() == nil && !s.Closing(); time.Sleep(spacePoll) {
		j.unpin()
		s.post(s.giveUpDeletedResults)
		if time.Since(askedAt) > diskspace.Patience { // a compaction that failed beside the job may fit by now
			askedAt = time.Now()
			s.space.DropBallast()
			s.askToReclaim()
		}
	}
}
