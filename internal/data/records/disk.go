package records

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/storefiles"
)

// disk is Pebble and its directory. Any goroutine may use it.
type disk struct {
	options       Options
	budget        budget
	db            *pebble.DB
	batch         *pebble.Batch // the committer's, for layers of the usual size
	applying      atomic.Bool   // Pebble is taking a batch
	pebbleOptions *pebble.Options
	inventory     *storefiles.Inventory
	lineage       lineage // belongs to the goroutine that flushes, as does positions
	positions     positions
	found         Stamp
	pacer         pacer
	largest       largestRecord
	litter        litter
	bulkReads     bulkReads
	passes        passes
	lending       lending
	falseGarbage  falseGarbage
	garbageTarget garbageTarget
	space         *diskspace.Budget
	upkeep        sync.WaitGroup // sets the paces, watches the disk space, and clears litter
	snapshots     sync.Map       // the open ones, as *pebble.Snapshot keys
	stagedTables  atomic.Uint64  // numbers the files of sinks
	writingHuge   sync.Mutex     // see Sink.putHuge

	// These are for stale.go. heldBytes is the size of the data as of the last cut.
	heldBytes            atomic.Int64
	merging, muchGarbage atomic.Bool
	// blobPercent is the share of Pebble's files that are blob files, as of its last writing.
	blobPercent atomic.Int64

	// lifetime ends when the store begins to close. Transfers hold using for reading, so that
	// Pebble outlives them.
	lifetime    context.Context
	endLifetime context.CancelFunc
	using       sync.RWMutex
	// durableCut is the WrittenBytes at the start of the last flush to end.
	durableCut atomic.Int64
	// committing is the key that the committer is at.
	committing []byte
}

func openDisk(options Options) (*disk, error) {
	d := &disk{options: options, budget: options.budget(), positions: positions{}, pacer: pacer{wrote: make(chan struct{}, 1)}}
	d.space = d.newSpaceBudget()
	fitAllocator(options.Memory)
	files, dir := options.FS, options.Dir
	format, err := inspectDirectory(files, dir)
	if err != nil {
		return nil, err
	}
	fresh := format == 0
	lifetime, end := context.WithCancelCause(context.Background())
	d.lifetime, d.endLifetime = lifetime, func() { end(ErrClosed) }
	err = diskspace.ReleaseBallast(files, dir) // it is made again below, if there is space
	if err != nil {
		return nil, err
	}
	if fresh {
		err = d.create()
	} else {
		err = d.vet(format)
	}
	if err != nil {
		return nil, err
	}
	d.notePositions()
	if err = d.inventory.Save(); err != nil {
		return nil, err
	}
	d.pacer.release() // Pebble may compact as it opens
	d.pebbleOptions = d.newPebbleOptions()
	defer d.pebbleOptions.Cache.Unref() // an open database has its own reference
	d.pebbleOptions.ErrorIfNotExists = !fresh
	d.db, err = pebble.Open(files.PathJoin(dir, storefiles.PebbleDir), d.pebbleOptions)
	if err != nil {
		return nil, err
	}
	err = completeDirectory(files, dir, fresh)
	if err != nil {
		return nil, errors.Join(err, d.db.Close())
	}
	d.batch = d.db.NewBatch(pebble.WithMaxRetainedSizeBytes(int(4 * d.budget.layer)))
	d.space.Measure(d.db)
	d.litter.worst = make(chan Span, 1)
	d.upkeep.Go(d.setPaces)
	d.upkeep.Go(d.clearLitter)
	d.upkeep.Go(d.compactSplitTables)
	return d, nil
}

// create prepares an empty store, unless its owner expects one with data.
func (d *disk) create() error {
	files, dir := d.options.FS, d.options.Dir
	if err := d.lineage.vouch(&d.options); err != nil {
		return err
	}
	d.inventory = storefiles.NewInventory(files, dir)
	return draftFormat(files, dir)
}

// close waits for transfers to notice.
func (d *disk) close() error {
	d.endLifetime()
	d.upkeep.Wait()
	d.using.Lock()
	defer d.using.Unlock()
	for snapshot := range d.snapshots.Range {
		d.closeSnapshot(snapshot.(*pebble.Snapshot))
	}
	return d.db.Close()
}

// WhileOpen runs work, off the core, unless the store has begun to close.
func (d *disk) WhileOpen(work func() error) error {
	d.using.RLock()
	defer d.using.RUnlock()
	if d.Closing() {
		return ErrClosed
	}
	return work()
}

// Closing reports whether the store has begun to close.
func (d *disk) Closing() bool { return d.lifetime.Err() != nil }

// Await waits for an event, and returns false if the store begins to close first.
func (d *disk) Await(event <-chan struct{}) bool { return untilClosed(d, event) }

func (d *disk) openSnapshot() *pebble.Snapshot {
	snapshot := d.db.NewSnapshot()
	d.snapshots.Store(snapshot, nil)
	return snapshot
}

func (d *disk) closeSnapshot(snapshot *pebble.Snapshot) {
	_, open := d.snapshots.LoadAndDelete(snapshot)
	if open {
		d.Check(snapshot.Close())
	}
}
