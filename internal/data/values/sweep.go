package values

import (
	"slices"

	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/records"
)

const (
	// sweepKeys is the most keys deleted in one turn on the core.
	sweepKeys = 256
	// sweepMillis is the partition time between sweeps, so that they gather some work.
	sweepMillis = 500
	// mostSweeps is how many partitions take a step at once, unless they are in debt.
	mostSweeps = 4
	// A partition whose debt reaches urgentDebt does not wait for its turn. At mostDebt its writes wait.
	urgentDebt = 2 * sweepKeys
	mostDebt   = 32 * sweepKeys
)

// sweep is the state of a partition's removal of expired keys. Each replica sweeps
// when it likes: the keys are already absent, so no result depends on it.
type sweep struct {
	area            records.Area // notBefore counts only while the partition's keys are there
	notBefore       int64
	queued, running bool
	// earliestSet is no later than any expiry set since the running step captured the list.
	earliestSet int64
	// behind says that the last step left expired keys. debt is how many more keys and fields have been
	// given an expiry than have been swept, since that began.
	behind  bool
	debt    int
	waiting []func() // for the end of the running step
	// heldUp says that a call has passed slowLapsed fields since it was last not behind.
	heldUp bool
	// hashes are those that the running step has looked into, by their byTime. leftFields says that it could not take all.
	hashes     map[records.Generation]*hashSweep
	leftFields bool
	// counts are those made ahead of requests, likewise by their byTime.
	counts map[records.Generation]*countAhead
	// resumeAt is where in the list the next step starts, if the steps before it have put off hashes for want of disk space.
	resumeAt []byte
}

// sweepQueue has partitions take turns, so that a mass expiry does not flood the disk.
type sweepQueue struct {
	waiting []*Partition
	running int
}

func (tx *Tx) noteExpiry(moment int64, first bool) {
	sweep := &tx.partition.sweep
	tx.records.NextExpiry, sweep.earliestSet = earlier(tx.records.NextExpiry, moment), earlier(sweep.earliestSet, moment)
	tx.partition.reapBound.from = min(tx.partition.reapBound.from, moment)
	if first {
		sweep.noteWork()
	}
}

func (s *sweep) noteWork() {
	if s.behind {
		s.debt++
	}
}

// SweepLags reports that keys expire faster than they are swept, so new writes should wait.
func (p *Partition) SweepLags() bool { return p.sweep.running && p.sweep.debt >= mostDebt }

// SweepIsBehind reports that the last step left work or a call has held it up, and that a step is on its way.
func (p *Partition) SweepIsBehind() bool {
	return (p.sweep.behind || p.sweep.heldUp) && (p.sweep.running || p.sweep.queued)
}

// SweepWasHeldUp reports that a call has lately kept the partition to walk a hash that IsSlowToWalk.
func (p *Partition) SweepWasHeldUp() bool { return p.sweep.heldUp }

// WhenSwept calls ready on the core after the next step. One is on its way if SweepLags, SweepIsBehind or HasMassExpiry.
func (p *Partition) WhenSwept(ready func()) { p.sweep.waiting = append(p.sweep.waiting, ready) }

func (p *Partition) hasExpiredKeys() bool {
	state := p.State()
	return state.NextExpiry != 0 && state.NextExpiry <= state.OwnTime
}

func (p *Partition) sweepIfDue() {
	sweep, queue := &p.sweep, &p.store.sweeps
	switch {
	case !p.hasExpiredKeys() || sweep.running:
	case !sweep.behind && sweep.area == p.State().Area && p.State().OwnTime < sweep.notBefore:
	case sweep.debt >= urgentDebt || queue.running < mostSweeps && len(queue.waiting) == 0:
		p.startSweepStep()
	case !sweep.queued:
		sweep.queued, queue.waiting = true, append(queue.waiting, p)
	}
}

func (q *sweepQueue) startWaiting() {
	for q.running < mostSweeps && len(q.waiting) > 0 {
		p := q.waiting[0]
		q.waiting, p.sweep.queued = q.waiting[1:], false
		if !p.sweep.running && p.hasExpiredKeys() {
			p.startSweepStep()
		} else if !p.sweep.running {
			p.sweep.wake()
		}
	}
}

func (s *sweep) wake() {
	waiting := s.waiting
	s.waiting = nil
	for _, ready := range waiting {
		ready()
	}
}

func (p *Partition) startSweepStep() {
	p.sweep.running = true
	p.store.sweeps.running++
	p.WhenIdle(p.findExpired) // an open Tx may have set an expiry that the list does not show yet
}

// findExpired reads the first names off the list by expiry, and then their headers, both off the core.
func (p *Partition) findExpired() {
	s, area, now := p.store, p.State().Area, p.State().OwnTime
	listed := area.ExpiriesFrom(p.State().NextExpiry)
	if p.sweep.resumeAt != nil && p.sweep.area == area {
		listed.From = p.sweep.resumeAt
	}
	p.sweep.area, p.sweep.notBefore, p.sweep.earliestSet = area, now+sweepMillis, 0
	list := p.Capture(listed)
	s.AddSlowLoad(func() {
		names, next, nextKey := readExpired(list, now)
		finish := func() {
			s.counters.SweepSteps++
			p.WhenIdle(func() { p.findExpiredFields(names, func() { p.finishSweepStep(names, next, nextKey) }) })
		}
		s.OnCore(func() { p.LoadHeaders(names, records.Slow, finish) })
	})
}

// LoadHeaders calls done once the headers of some keys have been loaded, at once if they are in memory.
func (p *Partition) LoadHeaders(names [][]byte, priority records.Priority, done func()) {
	s, missing := p.store, records.Needs{Priority: priority}
	for _, name := range names {
		missing.Record(p.Partition, s.keep(p.State().Area.HeaderKey(s.keyBuffer[:0], name)), p.KeyCount())
	}
	if missing.None() {
		done()
	} else {
		p.Fetch(missing, done)
	}
}

// readExpired consumes a snapshot of the list by expiry. It returns the first keys that
// are due, and the expiry and the listing of the one after them.
func readExpired(list *records.RangeSnapshot, now int64) (names [][]byte, next int64, nextKey []byte) {
	defer list.Close()
	list.Read(func(key, _ []byte) bool {
		expiresAt, name := records.ParseExpiryKey(key)
		if expiresAt > now || len(names) == sweepKeys {
			next, nextKey = expiresAt, slices.Clone(key)
			return false
		}
		names = append(names, slices.Clone(name))
		return true
	})
	return names, next, nextKey
}

func (p *Partition) finishSweepStep(names [][]byte, next int64, nextKey []byte) {
	s, sweep := p.store, &p.sweep
	if s.Closing() {
		return
	}
	putOff := sweep.area == p.State().Area && p.deleteExpired(names, next)
	if sweep.resumeAt = nil; putOff && len(names) == sweepKeys {
		sweep.resumeAt = nextKey
	}
	isFree := func(name []byte) bool { return p.Blocks().LockOn(name) == nil && !p.awaitsReaping(name) } // or the next step would find the same keys
	hasMore := sweep.leftFields || len(names) == sweepKeys && slices.ContainsFunc(names, isFree)
	sweep.running, sweep.behind, sweep.hashes = false, hasMore && p.hasExpiredKeys(), nil
	sweep.debt = max(sweep.debt-len(names), 0)
	if !sweep.behind {
		sweep.debt, sweep.heldUp = 0, false
	}
	s.sweeps.running--
	p.sweepIfDue()
	s.sweeps.startWaiting()
	sweep.wake()
}

// deleteExpired cannot wait for the disk, so it leaves a key whose header has been evicted again to a later step, like one that is locked.
// A packed hash loses its fields by being written anew, which is put off while the disk has used half of what it keeps for deleting.
func (p *Partition) deleteExpired(names [][]byte, next int64) (putOff bool) {
	growth, spare := p.store.DiskSpace()
	isRunningOut := growth < 0 && spare < max(-growth, diskspace.KeptForFreeing)
	putOff = p.sweep.resumeAt != nil
	tx := p.write()
	tx.leavesUnsettled = true // settling may wait for the disk
	for _, name := range names {
		if l, known := p.peekKey(name); !known || p.Blocks().LockOn(name) != nil {
			next = p.State().NextExpiry
			continue
		} else if l.awaitsReaping(p.Events(), name, p.State().OwnTime) { // as some key may at every step, which must still move on
			next = earlier(next, l.sweepAt())
			continue
		}
		k := tx.Key(name)
		if isRunningOut && k.hasUnsavedSettling() && k.size > freeRewriteBytes {
			putOff = true
			continue
		}
		if tx.DropIfExpired(name) {
			p.store.counters.ExpiredKeys++
		}
		p.sweep.debt -= k.sweepFields()
		next = earlier(next, k.sweepAt())
	}
	if tx.leavesUnsettled = false; putOff {
		next = p.State().NextExpiry
	}
	tx.records.NextExpiry = earlier(next, p.sweep.earliestSet)
	tx.End()
	return putOff
}

func (k *Key) hasUnsavedSettling() bool {
	return !k.stored.spread() && k.stored.isUnsettledAt(k.records.OwnTime)
}

// DropIfExpired deletes the records of a key that has expired, and reports whether it had any. It settles a hash.
func (tx *Tx) DropIfExpired(name []byte) bool {
	k := tx.Key(name)
	expired := k.stored.expiredAt(tx.records.OwnTime)
	k.changed = k.changed || expired || k.hasUnsavedSettling() // it is absent or settled already, so saving it does that
	return expired
}
