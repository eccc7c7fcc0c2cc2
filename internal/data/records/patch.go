package records

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/storefiles"
)

// A disk that is over half full has no disk space for Salvage's copy. A patch shares the sound files with the damaged
// store, through hard links, and writes anew only what the damaged files hold. The damaged store does not change.

const (
	// ampleForCopy covers all that the disk space for growth leaves free by default.
	ampleForCopy = 4 << 30
	// patchBatchBytes is how much a patch writes between flushes.
	patchBatchBytes = 8 * mebibyte
)

// ErrCopyFits means that Salvage has all the disk space that it needs.
var ErrCopyFits = errors.New("the disk has room for a copy")

// Patch does Salvage's job on a disk that may lack disk space for it, and condemns only the partitions that cannot be read.
// After any error the folder holds nothing of use, and Salvage is left.
func Patch(options Options, into string) (condemned []PartitionID, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
		}
	}()
	options = options.withDefaults()
	format, err := inspectDirectory(options.FS, options.Dir)
	if err != nil {
		return nil, err
	}
	source, err := inspect(&options, format)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, source.DB.Close()) }()
	if copyFits(&options, source.DB) {
		return nil, ErrCopyFits
	}
	if err := source.CheckFiles(true, storefiles.IsFaultOfFile); err != nil {
		return nil, err
	}
	found, catalog, err := readContents(source.DB, &options)
	if err != nil {
		return nil, err
	}
	options.Dir = into
	attempt := func(keepsTables bool) ([]PartitionID, error) {
		p, err := openPatch(options, source)
		if err != nil {
			return nil, err
		}
		p.keepsTables = keepsTables
		return p.apply(found, maps.Clone(catalog))
	}
	if condemned, err = attempt(false); errors.Is(err, diskspace.ErrNoSpace) {
		condemned, err = attempt(true)
	}
	if err != nil {
		return nil, err
	}
	// The inventory leaves out the damaged files, so this fails if Pebble still needs one.
	return condemned, (&disk{options: options, positions: positions{}}).vet(FormatVersion)
}

func copyFits(options *Options, source *pebble.DB) bool {
	free, _ := diskspace.New(diskspace.Options{FS: options.FS, Dir: options.Dir}).Usage()
	metrics := source.Metrics()
	return free > 2*(metrics.Total().TablesSize+int64(metrics.BlobFiles.LiveSize))+options.DiskReserve+ampleForCopy
}

// A patch is a store of links to a damaged one's files. Pebble does no work there unasked.
type patch struct {
	*disk
	source  pebble.Reader
	unsound map[string]bool // by file name
	pending *pebble.Batch
	// keepsTables leaves the sound parts of damaged tables in use, which takes no disk space.
	keepsTables bool
}

func openPatch(options Options, source *storefiles.Inspection) (*patch, error) {
	p := &patch{source: source.DB, disk: &disk{
		options: options, budget: options.budget(), inventory: storefiles.NewInventory(options.FS, options.Dir),
	}}
	p.space = p.newSpaceBudget()
	err := errors.Join(options.FS.RemoveAll(options.Dir), draftFormat(options.FS, options.Dir))
	if err == nil {
		p.unsound, err = p.inventory.LinkFrom(source.Inventory)
	}
	if err != nil {
		return nil, err
	}
	lifetime, fail := context.WithCancelCause(context.Background())
	p.lifetime, p.endLifetime = lifetime, func() { fail(ErrClosed) }

	o := p.newPebbleOptions()
	defer o.Cache.Unref()
	o.FS = p.inventory.Tolerant(p.space.Guard(options.FS))
	o.EventListener = &pebble.EventListener{BackgroundError: fail, DataCorruption: func(pebble.DataCorruptionInfo) {}}
	o.Logger = pebbleLogger{fail: func(err error) { panic(err) }}
	o.DisableAutomaticCompactions, o.DisableTableStats, o.DisableConsistencyCheck, o.ErrorIfNotExists = true, true, true, true
	o.L0StopWritesThreshold = math.MaxInt32
	// Values stay in their blob files, and no new one is made, since Pebble may panic if it cannot finish one.
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: math.MaxInt32, MaxBlobReferenceDepth: math.MaxInt32, TargetGarbageRatio: 1}
	}
	if p.db, err = pebble.Open(options.FS.PathJoin(options.Dir, storefiles.PebbleDir), o); err != nil {
		return nil, err
	}
	p.pebbleOptions, p.pending = o, p.db.NewBatch()
	return p, nil
}

// apply rids the patch of the damaged files, and closes it.
func (p *patch) apply(found lineage, catalog map[PartitionID]catalogEntry) (condemned []PartitionID, err error) {
	defer func() { err = errors.Join(err, p.close()) }()
	var kept, lost []Span
	for id, entry := range catalog {
		areas := entry.spans()
		switch err := readThrough(p.source, &entry); {
		case err == nil:
			kept = append(kept, areas...)
		case storefiles.IsFaultOfFile(err):
			lost, catalog[id] = append(lost, areas...), condemnedEntry(entry.state.Home, entry.state.Applied)
		default:
			return nil, err
		}
		if catalog[id].condemned {
			condemned = append(condemned, id)
		}
	}
	// Whatever lies within the bounds of a damaged table goes with it, and is copied back.
	holes := p.damagedTables()
	if p.keepsTables { // the damage may also lie among deleted records, where only a compaction would meet it
		holes, lost = nil, between(kept)
	}
	for _, keys := range slices.Concat(holes, lost) {
		if err := p.db.Excise(p.lifetime, pebble.KeyRange{Start: keys.From, End: keys.To}); err != nil {
			return nil, err
		}
	}
	for _, area := range kept {
		if err := p.refill(area, holes); err != nil {
			return nil, err
		}
	}
	for id, entry := range catalog {
		err = errors.Join(err, p.set(catalogKey(nil, id), entry.appendRecord(nil)))
	}
	if err = errors.Join(err, p.set(lineageKey(), found.record()), p.flush()); err != nil {
		return nil, err
	}
	// Every partition that is kept has been read through, so no live record has a lost value.
	mender := storefiles.Mender{DB: p.db, Options: p.pebbleOptions, Inventory: p.inventory, StandIn: emptyBucket, Reserve: p.reserve}
	return condemned, mender.Mend(p.unsound)
}

// between returns all keys outside some areas.
func between(areas []Span) (gaps []Span) {
	slices.SortFunc(areas, func(a, b Span) int { return bytes.Compare(a.From, b.From) })
	from := catalogArea.whole().From
	for _, area := range areas {
		gaps, from = append(gaps, Span{from, area.From}), area.To
	}
	return append(gaps, Span{from, justAfter(lastArea.whole().To)})
}

func visitStored(source pebble.Reader, keys Span, visit func(key, value []byte) error) error {
	records := scanner{source: source}
	err := records.scanStored(keys, func(key, value []byte) (bool, error) { return true, visit(key, value) })
	return errors.Join(err, records.close())
}

func justAfter(key []byte) []byte { return append(slices.Clone(key), 0) }

func (p *patch) damagedTables() (bounds []Span) {
	version := p.db.DebugCurrentVersion()
	for level := range version.Levels {
		for table := range version.Levels[level].All() {
			if p.unsound[table.TableBacking.DiskFileNum.String()+".sst"] {
				bounds = append(bounds, Span{table.Smallest().UserKey, justAfter(table.Largest().UserKey)})
			}
		}
	}
	return bounds
}

func (p *patch) refill(area Span, holes []Span) error {
	for _, hole := range holes {
		keys := Span{slices.MaxFunc([][]byte{area.From, hole.From}, bytes.Compare), slices.MinFunc([][]byte{area.To, hole.To}, bytes.Compare)}
		if bytes.Compare(keys.From, keys.To) >= 0 {
			continue
		}
		if err := visitStored(p.source, keys, p.set); err != nil {
			return err
		}
	}
	return nil
}

func (p *patch) set(key, value []byte) error {
	if err := p.pending.Set(key, value, nil); err != nil || p.pending.Len() < patchBatchBytes {
		return err
	}
	return p.flush()
}

func (p *patch) reserve(bytes int64) error {
	if p.space.AboveFloor() < bytes {
		return diskspace.ErrNoSpace
	}
	return nil
}

// flush does not wait for one that has failed, which Pebble would try for ever.
func (p *patch) flush() error {
	if err := p.reserve(2 * int64(p.pending.Len())); err != nil {
		return err
	}
	if err := context.Cause(p.lifetime); err != nil {
		return err
	}
	if err := p.pending.Commit(pebble.NoSync); err != nil {
		return err
	}
	p.pending = p.db.NewBatch()
	flushed, err := p.db.AsyncFlush()
	if err == nil && !p.Await(flushed) {
		err = context.Cause(p.lifetime)
	}
	return err
}

func (p *patch) close() error {
	err := errors.Join(context.Cause(p.lifetime), p.disk.close())
	return errors.Join(err, p.inventory.SaveWithout(p.unsound), completeDirectory(p.options.FS, p.options.Dir, true))
}
