package wal

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/replica"
	"lanternfall.example/tallow/internal/sys/diskqueue"
)

// Defaults for the sizes in [Options].
const (
	DefaultSegmentSize = 16 << 20
	DefaultRetain      = 128 << 20
	DefaultHardLimit   = 4 << 30
)

const defaultOpenFiles = 1024

var (
	// ErrCorrupt means that something once synced is damaged or missing. The
	// node must then count its disk as empty.
	ErrCorrupt = errors.New("log is damaged")
	// ErrFormat means that the folder holds a log that this version cannot read.
	ErrFormat = errors.New("log has an unknown format")
)

// Queue is the part of [diskqueue.Queue] that a Log uses.
type Queue interface {
	Submit(write *diskqueue.Write)
	Do(file diskqueue.File, write func() error) error
}

// Options configure a Log. Dir, Post, Synced and Fatal are required.
type Options struct {
	// Dir is a folder for the log alone. Open creates it if need be.
	Dir string
	// FS defaults to the real file system.
	FS vfs.FS
	// Queue makes the writes. By default the log has one of its own.
	Queue Queue

	// SegmentSize is the size that files reach once the log has seen some use. It must be 64 KiB or more.
	SegmentSize int64
	// Retain is how many bytes of released segments stay, for replicas that lag.
	Retain int64
	// HardLimit is the size above which released segments go even though a copy
	// in progress wants them. What is not released never goes.
	HardLimit int64
	// OpenFiles is the log's share of descriptors, 1,024 by default. See [Log.segmentRoom].
	OpenFiles int

	// Post runs a function on the node's core.
	Post func(func())
	// Synced is called on the core when all changes up to a mark are durable.
	Synced func(control.Mark)
	// Fatal is called at most once, on any goroutine, when a write, sync or read has
	// failed. The log then never syncs again: after a failed fsync, the next one
	// can succeed without the data being on disk. Fatal must not wait for Close.
	Fatal func(error)
	// ObserveSync, if set, is told on any goroutine how long each write and sync took.
	ObserveSync func(time.Duration)
	// AwaitRoom, if set, is called off the core before a segment of so many bytes is begun. Commits wait until it returns.
	AwaitRoom func(bytes int64)
}

// Log implements [replica.Log]. Its methods are safe on any goroutine, and only Close waits for the disk.
type Log struct {
	options Options
	folder  *folder
	lock    io.Closer

	report      func() // tells the core how far the log is durable
	wakeScribe  signal
	progress    signal // a write has ended, or the log has failed
	wakeJanitor signal
	spares      chan *file    // readied by the janitor for the next segments, in order
	readSlots   chan struct{} // bounds concurrent reads
	stop        chan struct{}
	workers     sync.WaitGroup

	mutex       sync.Mutex
	index       index
	segments    []*segment // oldest first; records go to the last
	mapVersion  clustermap.Version
	store       StoreStamp
	mark        control.Mark // the end of the last record
	wanted      control.Mark // how far a sync has been asked for
	begun       control.Mark // how far commits have begun
	durable     control.Mark
	pending     []*batch // not yet taken for a write
	idleBatches []*batch
	quiet       quiet
	diskFull    bool
	frugal      atomic.Bool
	closed      bool
	failure     error
	// These count the records' bytes since Open: all, those that have left pending, and those that are durable.
	appendedBytes, takenBytes, durableBytes int64

	tail      tail
	commits   [diskqueue.Depth]commit
	inFlight  int
	lastEnded time.Time
	pace      pace
	// wantedInRow is how far the row should reach, as soon as that is durable.
	wantedInRow  control.Mark
	rowLagsSince time.Time
	scribeBegan  time.Time // zero while the scribe has nothing in hand
	writingAhead bool      // no commit may start until it is done

	recovered map[clustermap.PartitionID]replica.History
	lastTime  int64
}

var _ replica.Log = (*Log)(nil)

// Open recovers the log in options.Dir, or starts one. All that it recovers is
// durable. After [ErrCorrupt] or [ErrFormat] the segments are untouched.
//
// Every recovered partition pins its segments until it is released or reset, so
// the caller must go through [Log.Partitions].
func Open(options Options) (*Log, error) {
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.SegmentSize = cmp.Or(options.SegmentSize, DefaultSegmentSize)
	options.Retain = cmp.Or(options.Retain, DefaultRetain)
	options.HardLimit = cmp.Or(options.HardLimit, DefaultHardLimit)
	options.OpenFiles = cmp.Or(options.OpenFiles, defaultOpenFiles)
	options.Queue = cmp.Or[Queue](options.Queue, new(diskqueue.Queue))
	if options.ObserveSync == nil {
		options.ObserveSync = func(time.Duration) {}
	}
	l := &Log{
		options:     options,
		wakeScribe:  make(signal, 1),
		progress:    make(signal, 1),
		wakeJanitor: make(signal, 1),
		spares:      make(chan *file, maxSpares),
		readSlots:   make(chan struct{}, maxReads),
		stop:        make(chan struct{}),
	}
	l.report = func() { options.Synced(l.Durable()) }
	var err error
	if l.folder, l.lock, err = openFolder(options.FS, options.Dir); err != nil {
		return nil, err
	}
	scribe := &scribe{log: l, staging: alignedBuffer(writeSize)}
	janitor, err := l.recover(scribe)
	if err != nil {
		return nil, errors.Join(err, l.folder.close(), l.lock.Close())
	}
	l.workers.Go(func() { l.fail(scribe.run(l.stop)) })
	l.workers.Go(func() { l.fail(janitor.run(l.stop)) })
	return l, nil
}

// Close syncs what is pending, unless the disk is full, and closes the files.
// It must not be called on the core, since it waits for that.
func (l *Log) Close() error {
	l.mutex.Lock()
	wasClosed := l.closed
	l.closed = true
	l.mutex.Unlock()
	if wasClosed {
		return nil
	}
	l.commitAll()
	// The log ends with a fence, so that later damage to its last write is not taken for a tear.
	l.mutex.Lock()
	if l.appendedBytes > 0 && !l.lastSegment().ended {
		l.openBatch()
	}
	l.wantedInRow = l.mark
	l.mutex.Unlock()
	l.wakeScribe.raise()
	l.commitAll()
	close(l.stop)
	l.workers.Wait()
	return errors.Join(l.failure, l.folder.close(), l.lock.Close())
}

// commitAll returns once no commit is in flight, and nothing is left to write or the log has failed.
func (l *Log) commitAll() {
	for l.Sync(); ; <-l.progress {
		l.Commit()
		l.mutex.Lock()
		ended := l.inFlight == 0 && (l.failure != nil || l.durable >= l.wanted && !l.rowIsDue())
		l.mutex.Unlock()
		if ended {
			return
		}
	}
}

func (l *Log) fail(err error) {
	if err == nil {
		return
	}
	l.mutex.Lock()
	first := l.failure == nil
	if first {
		l.failure = err
	}
	l.mutex.Unlock()
	if first {
		l.options.Fatal(err)
		l.progress.raise()
	}
}

// Recovered implements [replica.Log].
func (l *Log) Recovered(p clustermap.PartitionID) (replica.History, bool) {
	history, ok := l.recovered[p]
	history.Ends = append([]clustermap.Position(nil), history.Ends...)
	return history, ok
}

// RecoveredTime returns the time of one of the last entries that Open found, or zero.
func (l *Log) RecoveredTime() int64 { return l.lastTime }

// Partitions lists the partitions that have entries in the log.
func (l *Log) Partitions() []clustermap.PartitionID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var ids []clustermap.PartitionID
	for id := range l.index.occupied() {
		ids = append(ids, id)
	}
	return ids
}

// NotedMap returns the highest version ever given to NoteMap.
func (l *Log) NotedMap() clustermap.Version {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mapVersion
}

// A StoreStamp names a flush of the node's store, to which the log may have been trimmed.
type StoreStamp struct{ Run, Flush uint64 }

// NotedStore returns the last stamp given to NoteStore.
func (l *Log) NotedStore() StoreStamp {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.store
}

// Mark implements [replica.Log].
func (l *Log) Mark() control.Mark {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mark
}

// Durable returns how far the log is synced. After Open it is at least every
// mark that was ever passed to Synced, unless the disk has lost writes.
func (l *Log) Durable() control.Mark {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.durable
}

// Oldest implements [replica.Log].
func (l *Log) Oldest(p clustermap.PartitionID) clustermap.Seq {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if runs := l.index.of(p).runs; len(runs) > 0 {
		return runs[0].first
	}
	return 0
}

// Release implements [replica.Log]. A Reset takes it back.
func (l *Log) Release(p clustermap.PartitionID, flushed, keep clustermap.Seq) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	partition := l.index.of(p)
	if partition.flushed != flushed || partition.keep != keep {
		partition.flushed, partition.keep = flushed, keep
		if len(l.segments) > 1 {
			l.wakeJanitor.raise()
		}
	}
}

// Stats is the log's state at one moment.
type Stats struct {
	// SyncingFor is how long the oldest write and sync under way has taken so far; zero if there is none.
	SyncingFor time.Duration
	// PendingBytes are in memory and not yet durable. The log never refuses a
	// change, so the node must hold writes back when this is large.
	PendingBytes int64
	// AppendedBytes counts the records added since Open.
	AppendedBytes int64
	// DiskBytes counts all files, spare ones included.
	DiskBytes int64
	// Segments counts the files that hold records.
	Segments int
	// DiskFull means that the log can neither get space nor recycle any. Syncs
	// stop when the segments that are ready have filled, and resume when it can.
	DiskFull bool
}

// Stats returns the log's present state. It is cheap.
func (l *Log) Stats() Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stats := Stats{
		PendingBytes: l.appendedBytes - l.durableBytes, AppendedBytes: l.appendedBytes,
		DiskBytes: l.folder.bytes.Load(), Segments: len(l.segments), DiskFull: l.diskFull,
	}
	if began := l.waitingSince(); !began.IsZero() {
		stats.SyncingFor = time.Since(began)
	}
	return stats
}

func (l *Log) setDiskFull(full bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.diskFull = full
}

// signal wakes one goroutine. Raising it twice is the same as once.
type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
