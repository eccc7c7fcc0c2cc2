package records

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"

	"lanternfall.example/tallow/internal/base/buffers"
)

// largeValues keeps all but small values in files of their own, which most compactions need not
// rewrite. The tree is then a small part of the data, and cheap to keep shallow: see journal/cold-data.md.
var largeValues = pebble.ValueSeparationPolicy{
	Enabled:               true,
	MinimumSize:           256,
	MaxBlobReferenceDepth: 1000,
	// Pebble sets no timer for a file that is too young to rewrite, so an idle node would keep it for good.
	RewriteMinimumAge: 0,
}

const (
	// diskBlockBytes is about what one cold read fetches.
	diskBlockBytes = 8 * kibibyte
	// Flushes are frequent and small, and each spans all keys. Letting this many gather before
	// a compaction saves rewriting the level below for every one, but a cold read searches each.
	usualSublevels = 6
	// Pebble stalls its writers at these.
	mostMemtables = 4
	mostSublevels = 64
)

// uncachedFiles is the part of a limit on open files that is kept out of Pebble's cache of them,
// for files that are being written, and those that an iterator holds after the cache has let go.
func uncachedFiles(limit int) int { return min(limit/2, 512) }

func (d *disk) newPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                 pacedDisk{readAheadDisk{d.options.FS, &d.passes}, &d.pacer},
		FormatMajorVersion: pebble.FormatValueSeparation,
		Merger:             bucketMerger,
		DisableWAL:         true,
		Cache:              newBlockCache(d.budget.pebble),
		MemTableSize:       uint64(d.budget.memtable),
		MaxOpenFiles:       d.options.OpenFiles - uncachedFiles(d.options.OpenFiles),

		BytesPerSync: writeStep,

		MemTableStopWritesThreshold: mostMemtables,
		L0CompactionThreshold:       2 * usualSublevels,
		L0StopWritesThreshold:       mostSublevels,
		// A level smaller than what gathers above it would only be passed through.
		LBaseMaxBytes:              usualSublevels * 3 / 2 * d.budget.memtable,
		CompactionConcurrencyRange: d.compactionsAtOnce,
		FlushDelayDeleteRange:      10 * time.Second,
		// Deleting many files at once delays the log's syncs on the same file system.
		TargetByteDeletionRate: 128 * mebibyte,
		// A bulk load makes dead files faster than that. By default Pebble takes minutes to catch up.
		ObsoleteBytesMaxRatio:  0.05,
		ObsoleteBytesTimeframe: 2 * time.Second,

		Logger: pebbleLogger{d.Fail},
		EventListener: &pebble.EventListener{
			BackgroundError: d.failUnlessNoSpace,
			WriteStallBegin: func(pebble.WriteStallBeginInfo) { d.pacer.release() },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { d.Fail(info.Details) },
		},
	}
	// The kernel would read up to the device's limit ahead of a compaction, often megabytes, while cold reads wait.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	// An ingest queued behind a memtable would be lost in a crash, since there is no WAL.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// A staged copy lies between other areas, and can go straight to the bottom level.
	options.Experimental.IngestSplit = func() bool { return true }
	options.Experimental.ValueSeparationPolicy = d.blobPolicy
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      diskBlockBytes,
			IndexBlockSize: 32 * kibibyte,
			FilterPolicy:   bloom.FilterPolicy(10),
		}
		// A file's filter is read whole, so small files keep a cold read short. Their sizes count the values in blob files.
		options.TargetFileSizes[level] = 16 * mebibyte << (level / 2)
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	d.makePebbleGiveWay(options)
	d.space.Fit(options)
	options.FS = blobGuard{options.FS, d}
	d.inventory.Watch(options, d.Fail, d.failUnlessNoSpace)
	d.watchRewrites(options)
	options.EnsureDefaults()
	return options
}

type pebbleLogger struct{ fail func(error) }

func (pebbleLogger) Infof(format string, args ...any) {
	slog.Debug("pebble", "detail", fmt.Sprintf(format, args...))
}

func (pebbleLogger) Errorf(format string, args ...any) {
	slog.Error("pebble", "detail", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) { l.fail(fmt.Errorf(format, args...)) }

// ReadDisk returns a copy of one record. Any goroutine may call it.
func (d *disk) ReadDisk(key []byte) Record {
	value, closer, err := d.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return Absent
	}
	d.Check(err)
	d.largest.note(len(value))
	buffers.MakeRoom(len(value))
	value = slices.Clone(value)
	d.Check(closer.Close())
	return Present(value)
}

// scanDisk visits the records of a span in order, until visit returns false. The span must not
// divide a sorted set's scores.
func scanDisk(source pebble.Reader, keys Span, visit func(key, value []byte) bool) (err error) {
	once := scanner{source: source}
	defer func() { err = errors.Join(err, once.close()) }()
	return once.scan(keys, visit)
}

// ScanDisk visits what Pebble has been given of a span, until visit returns false. Any goroutine may call it.
func (d *disk) ScanDisk(keys Span, visit func(key, value []byte) bool) {
	d.Check(scanDisk(d.db, keys, visit))
}

// scanNames visits the keys that Pebble has in a span, and reads no value. It gives up if the store begins to close.
func (d *disk) scanNames(keys Span, visit func(key []byte)) (complete bool) {
	records, err := d.db.NewIter(&pebble.IterOptions{LowerBound: keys.From, UpperBound: keys.To})
	d.Check(err)
	for valid := records.First(); valid && !d.Closing(); valid = records.Next() {
		visit(records.Key())
	}
	d.Check(records.Close())
	return !d.Closing()
}

// A scanner is scanDisk for one span after another. It keeps a table of each level open between
// them, since opening those costs more than reading a short span.
type scanner struct {
	source  pebble.Reader
	records *pebble.Iterator
	// noteBucket, if set, is told the size of each bucket of scores.
	noteBucket func(size int)
}

func (s *scanner) scan(keys Span, visit func(key, value []byte) bool) error {
	return s.scanStored(keys, expandBuckets(visit))
}

// scanStored is scan that leaves buckets of scores whole.
func (s *scanner) scanStored(keys Span, visit func(key, value []byte) (more bool, err error)) (err error) {
	if s.records != nil {
		s.records.SetBounds(keys.From, keys.To)
	} else if s.records, err = s.source.NewIter(&pebble.IterOptions{LowerBound: keys.From, UpperBound: keys.To}); err != nil {
		return err
	}
	for more := s.records.First(); more; more = more && s.records.Next() {
		value, err := s.records.ValueAndErr()
		if s.noteBucket != nil && spaceOf(keys.From) == spaceScores {
			s.noteBucket(len(value))
		}
		if err == nil {
			more, err = visit(s.records.Key(), value)
		}
		if err != nil {
			return err
		}
	}
	return s.records.Error()
}

// expandBuckets returns a visitor of stored records that shows visit each score as a record of its own.
func expandBuckets(visit func(key, value []byte) bool) func(key, value []byte) (more bool, err error) {
	var memberKey []byte
	return func(key, value []byte) (bool, error) {
		if spaceOf(key) == spaceScores {
			return visitBucket(key, value, &memberKey, visit)
		}
		return visit(key, value), nil
	}
}

func (s *scanner) close() error {
	if s.records == nil {
		return nil
	}
	return s.records.Close()
}
