package node

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/replica"
	"lanternfall.example/tallow/internal/repl/wal"
	"lanternfall.example/tallow/internal/sys/gradual"
)

// The disk counts as hung when a sync of the log takes stallAfter longer than its bytes need at slowDiskRate a second.
const (
	stallAfter   = time.Second
	slowDiskRate = 16 << 20
)

func isStalled(log wal.Stats) bool {
	return log.SyncingFor.Seconds() > stallAfter.Seconds()+float64(log.PendingBytes)/slowDiskRate
}

var errHungDisk = errors.New("a read or sync of the disk has hung")

// diskIsHung reports whether the node should be replaced as primary. Any goroutine may call it.
func (n *Node) diskIsHung() bool {
	return n.folder.watch.Hung(time.Now()) || isStalled(n.log.Stats())
}

// openDisk opens the log and the store, and replaces what proves to be damaged.
func (n *Node) openDisk(ctx context.Context) error {
	n.disk.Delay = n.config.SimulatedLogDelay
	n.disk.KeepWriters()
	if err := n.openOrMend(ctx, n.openLog, n.replaceLog); err != nil {
		return err
	}
	if err := n.openOrMend(ctx, n.openStore, func() error { return n.salvageStore(ctx) }, n.replaceBoth); err != nil {
		return err
	}
	if err := n.openMark(); err != nil {
		return err
	}
	if err := n.dropPeerMarksOfStray(); err != nil {
		return err
	}
	n.store = n.engine.Store()
	n.openedStore.Store(n.store.Store)
	debug.SetMemoryLimit(n.heapLimit())
	return n.folder.clearSuspicion()
}

func (n *Node) files() vfs.FS { return n.folder.watch.Wrap(gradual.Wrap(vfs.Default)) }

func (n *Node) openLog() (err error) {
	n.log, err = wal.Open(wal.Options{
		Dir: n.folder.path(logDir), FS: n.files(), Queue: &n.disk, Post: n.Post, Fatal: n.fail, OpenFiles: n.config.OpenFiles.Log,
		Retain: n.config.KeepLog, SegmentSize: min(n.config.KeepLog/4, wal.DefaultSegmentSize),
		ObserveSync: n.observeSync, AwaitRoom: n.awaitRoomForLog,
		Synced: func(mark control.Mark) {
			if n.host != nil {
				n.mark.Store(uint64(mark)) // before anything is acknowledged
				n.host.Synced(mark)
			}
		},
	})
	return err
}

func (n *Node) storeOptions() records.Options {
	log := n.log
	return records.Options{
		Dir: n.folder.path(storeDir), FS: n.files(), Memory: n.budget.store, SortedSetsLike: n.budget.boards, OpenFiles: n.config.OpenFiles.Store, Post: n.Post,
		DiskReserve: n.config.DiskReserve, OtherwiseFull: func() bool { return log.Stats().DiskFull },
		// What is pending goes to the log and then to the store. Entries in memory also stand for what other primaries have yet to send.
		ComingBytes: func() int64 {
			return 2*log.Stats().PendingBytes + n.unstored.Load() + clustermap.LeastCopies*n.inTail.Load()
		},
		Owner: n.folder.owner(), Reached: records.Stamp(log.NotedStore()), OnFlush: n.noteFlush, Verify: n.folder.Suspect,
		OnScarce: func(belowReserve, short bool) { log.SetFrugal(logMustGiveWay(n.Map(), belowReserve, short)) },
		Preload:  true,
		OnFatal: func(err error) {
			n.fail(err)
			select {} // the store must not go on, and the process is about to exit
		},
	}
}

// noteUnstored counts the writes that the disk's budget can't see: those in the store's open layers, and those not yet applied.
func (n *Node) noteUnstored() {
	inMemory, spilled := n.host.UnappliedBytes()
	n.unstored.Store(n.store.OpenBytes() + spilled)
	n.inTail.Store(inMemory)
}

func (n *Node) awaitRoomForLog(bytes int64) {
	if store := n.openedStore.Load(); store != nil {
		store.AwaitRoomForLog(bytes, n.unstored.Load)
	}
}

// logMustGiveWay reports whether the log should give up what it keeps for replicas that lag. Clients are refused before
// that, and a restore is not. So what clients could store on a disk, a restore can bring back to it.
func logMustGiveWay(m *clustermap.Map, belowReserve, short bool) bool {
	return belowReserve || short && m != nil && m.Restore.UnderWay()
}

// noteFlush ties the store to the log, for which the controllers vouch in turn (R7). It runs on the core.
func (n *Node) noteFlush(stamp records.Stamp) {
	if n.host != nil {
		n.log.NoteStore(wal.StoreStamp(stamp))
		n.log.Sync()
	}
}

func (n *Node) openStore() (err error) {
	if n.folder.Repeated {
		return fmt.Errorf("%w, as was found twice: %s", records.ErrCorrupt, n.folder.Complaint)
	}
	if n.engine, err = engine.Open(engine.Options{NodeName: n.config.Name, Store: n.storeOptions(), Halted: n.folder.halted}); err != nil {
		return err
	}
	intact := true
	n.OnCore(func() { intact = replica.Intact(n.log, n.engine, n.log.Partitions()) })
	if !intact {
		return errors.Join(errGap, n.engine.Close())
	}
	return nil
}

func (n *Node) closeDisk() error {
	n.OnCore(func() { n.host = nil })
	return errors.Join(n.log.Close(), n.engine.Close(), n.mark.Close(), n.folder.lock.Close())
}
