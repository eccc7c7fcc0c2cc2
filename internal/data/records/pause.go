package records

import (
	"bytes"
	"context"
	"fmt"
	"runtime/debug"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/base/coroutine"
)

// A Tx that runs on a coroutine shares the core. It pauses when its slice is over, and leaves all that
// needs the disk to other goroutines. Any other Tx does the same work on the core, without a break.
//
// A call that is cancelled, or was only being tried, panics where it would pause.
// So whatever it holds across a pause needs a defer.

// bytesPerStep is how many bytes count as a step of work when they are copied or compared.
const bytesPerStep = 1024

// RunOn lets the Tx pause and wait on a coroutine, from now until it ends.
func (tx *Tx) RunOn(c *coroutine.Coroutine) { tx.coroutine = c }

// LeaveTry is that of its coroutine.
func (tx *Tx) LeaveTry() { tx.coroutine.LeaveTry() }

// Step counts work, in units of up to a microsecond, and may pause.
func (tx *Tx) Step(count int) { tx.coroutine.Step(count) }

// StepOver is Step for the handling of one item of some size.
func (tx *Tx) StepOver(size int) { tx.coroutine.Step(1 + size/bytesPerStep) }

// Await waits until done is called on the core. The Tx must run on a coroutine.
func (tx *Tx) Await(start func(done func())) { tx.coroutine.Await(start) }

// OffCore runs a job on a goroutine of its own, and waits for it. The job may use only what belongs to
// its call. If the call is cancelled, ctx ends, and the job goes on until it notices.
func (tx *Tx) OffCore(job func(ctx context.Context)) {
	s := tx.partition.store
	ctx, cancel := context.WithCancel(s.lifetime)
	defer cancel()
	tx.leaveTo(s.background.Go, func() { job(ctx) })
}

// Detach has the call itself go on off the core. Until Attach it may use only what belongs to it, which the Tx does not.
func (tx *Tx) Detach() {
	s := tx.partition.store
	tx.coroutine.Detach(func(work, done func()) {
		s.background.Go(func() {
			work()
			s.post(done)
		})
	})
}

// Attach brings the call back to the core, if it has left.
func (tx *Tx) Attach() { tx.coroutine.Attach() }

// leaveTo has start run work off the core, and waits for it. A panic in work becomes the call's own.
func (tx *Tx) leaveTo(start func(func()), work func()) {
	if tx.coroutine == nil {
		work()
		return
	}
	s := tx.partition.store
	var failure error
	tx.Await(func(done func()) {
		start(func() {
			defer func() {
				if cause := recover(); cause != nil {
					failure = fmt.Errorf("off the core: %v\n%s", cause, debug.Stack())
				}
				s.post(done)
			}()
			work()
		})
	})
	if failure != nil {
		panic(failure)
	}
}

// load is leaveTo for a read of the disk.
func (tx *Tx) load(read func()) {
	s, priority := tx.partition.store, tx.Priority()
	tx.diskWaits++
	tx.leaveTo(func(work func()) { s.addLoad(priority, work) }, read)
}

// Priority is that of the Tx's loads.
func (tx *Tx) Priority() Priority {
	if tx.writable {
		return Urgent
	}
	return Usual
}

// DiskWaits changes whenever a Tx on a coroutine has waited for the disk.
func (tx *Tx) DiskWaits() uint32 {
	if tx.coroutine == nil {
		return 0
	}
	return tx.diskWaits
}

// loadRecord reads a committed record that is not in memory. Only this Tx could change it meanwhile.
func (tx *Tx) loadRecord(key []byte, hash uint32, familySize int64) Record {
	tx.coroutine.LeaveTry()
	s, own := tx.partition.store, bytes.Clone(key)
	s.counters.BlockingReads++
	var r Record
	tx.load(func() { r = s.ReadDisk(own) })
	r = tx.partition.noteRead(own, hash, r, familySize)
	s.memory.trimLater() // the Tx pays its debt only when it ends, and may read far more than the cache holds
	return r
}

// A scan's batches grow, so that a short one reads little and a long one seldom waits.
const (
	firstBatchRecords, mostBatchRecords = 128, 8192
	batchBytesPerRecord                 = 128
)

// scanInBatches is scanDisk with the disk read off the core. Write-back may go on
// between batches, so the caller must lay the changes that were unwritten at the start over it.
func (tx *Tx) scanInBatches(keys Span, visit func(key, value []byte) bool) {
	s := tx.partition.store
	if tx.coroutine == nil {
		s.ScanDisk(keys, visit)
		return
	}
	rest, expand := keys.clone(), expandBuckets(visit)
	var batch recordBatch
	for most := firstBatchRecords; ; most = min(4*most, mostBatchRecords) {
		tx.load(func() { s.Check(batch.read(s.disk, rest, most)) })
		var key, value []byte
		for packed := batch.packed; len(packed) > 0; {
			key, value, packed = nextRecord(packed)
			more, err := expand(key, value)
			s.Check(err)
			if !more {
				return
			}
		}
		if !batch.full {
			return
		}
		rest = rest.After(key)
	}
}

// A recordBatch holds copies of some adjacent records, as Pebble has them.
type recordBatch struct {
	packed []byte
	full   bool // there may be more in the span
}

func (b *recordBatch) read(d *disk, keys Span, most int) error {
	b.packed, b.full = b.packed[:0], false
	count, records := 0, scanner{source: d.db}
	err := records.scanStored(keys, func(key, value []byte) (bool, error) {
		d.largest.note(len(value))
		buffers.MakeRoom(len(value))
		b.packed = appendRecord(b.packed, key, value)
		count++
		b.full = count == most || len(b.packed) >= most*batchBytesPerRecord
		return !b.full, nil
	})
	if err == nil {
		d.noteLitter(keys, records.records)
	}
	d.Check(records.close())
	return err
}
