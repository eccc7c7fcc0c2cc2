package records

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/storefiles"
)

// Salvage copies the damaged store that options describes to a new folder. A partition that cannot be read
// whole keeps only its position and is condemned, so that its log still counts. So is a dispensable one that does not fit.
// It returns those partitions, or diskspace.ErrNoSpace if another does not fit, or ErrCorrupt if the store's positions are lost too.
func Salvage(options Options, into string, dispensable map[PartitionID]bool) (condemned []PartitionID, err error) {
	options = options.withDefaults()
	condemned, err = salvageData(options, into, dispensable)
	if err == nil || errors.Is(err, diskspace.ErrNoSpace) || !storefiles.IsFaultOfFile(err) {
		return condemned, err
	}
	listed := storefiles.NewInventory(options.FS, options.Dir)
	if _, err := listed.Load(); err != nil {
		return nil, blameContents(err)
	}
	found, catalog, err := condemnedCatalog(listed.Positions())
	if err == nil {
		err = found.vouch(&options)
	}
	if err != nil {
		return nil, blameContents(err)
	}
	return writeSalvage(options, into, nil, found, catalog, nil)
}

func salvageData(options Options, into string, dispensable map[PartitionID]bool) (condemned []PartitionID, err error) {
	defer func() {
		if cause := recover(); cause != nil { // Pebble's way with a blob file that no inventory has listed
			err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
		}
	}()
	format, _ := inspectDirectory(options.FS, options.Dir) // that file may be the damaged one
	source, err := inspect(&options, format)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, source.DB.Close()) }()
	if err := source.CheckFiles(true, storefiles.IsFaultOfFile); err != nil {
		return nil, err
	}
	found, catalog, err := readContents(source.DB, &options)
	if err != nil {
		return nil, err
	}
	return writeSalvage(options, into, source.DB, found, catalog, dispensable)
}

// writeSalvage needs no source if every partition is condemned.
func writeSalvage(options Options, into string, source pebble.Reader, found lineage, catalog map[PartitionID]catalogEntry, dispensable map[PartitionID]bool) (condemned []PartitionID, err error) {
	if err := options.FS.RemoveAll(into); err != nil {
		return nil, err
	}
	options.Dir, options.Reached = into, Stamp{}
	target, err := openDisk(options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, target.close()) }()
	var first, last []PartitionID
	for id := range catalog { // in random order, so that nodes that lack disk space keep different partitions
		if dispensable[id] {
			last = append(last, id)
		} else {
			first = append(first, id)
		}
	}
	for _, id := range slices.Concat(first, last) {
		entry := catalog[id]
		if source != nil {
			if err := target.salvagePartition(source, &entry, dispensable[id]); err != nil {
				return nil, err
			}
		}
		if entry.condemned {
			condemned = append(condemned, id)
		}
		target.Check(target.db.Set(catalogKey(nil, id), entry.appendRecord(nil), pebble.NoSync))
	}
	return condemned, errors.Join(target.db.Set(lineageKey(), found.record(), pebble.NoSync), target.db.Flush())
}

func (d *disk) salvagePartition(source pebble.Reader, entry *catalogEntry, dispensable bool) error {
	areas := slices.Compact([]Area{entry.state.Area, entry.state.Home})
	_, err := idtable.Open(idtable.NewIndex(0), requestIDReader{source, entry.state.Home})
	if growth, _ := d.DiskSpace(); err == nil && growth < entry.state.Bytes {
		err = diskspace.ErrNoSpace
	}
	for _, area := range areas {
		if err == nil {
			err = d.copyArea(source, area)
		}
	}
	if errors.Is(err, diskspace.ErrNoSpace) && !dispensable && !entry.condemned {
		if err = readThrough(source, entry); err == nil {
			return diskspace.ErrNoSpace
		}
	}
	if err != nil && !storefiles.IsFaultOfFile(err) {
		return err
	}
	if err != nil {
		for _, area := range areas {
			d.Check(d.db.DeleteRange(area.whole().From, area.whole().To, pebble.NoSync))
		}
		*entry = condemnedEntry(entry.state.Home, entry.state.Applied)
	}
	d.space.Measure(d.db)
	return nil
}

// spans returns where a partition's records are.
func (e *catalogEntry) spans() []Span {
	if e.state.Home == e.state.Area {
		return []Span{e.state.Area.whole()}
	}
	return []Span{e.state.Area.whole(), e.state.Home.whole()}
}

// readThrough fails unless a partition can be read whole.
func readThrough(source pebble.Reader, entry *catalogEntry) error {
	_, err := idtable.Open(idtable.NewIndex(0), requestIDReader{source, entry.state.Home})
	for _, keys := range entry.spans() {
		if err == nil {
			err = visitStored(source, keys, func(_, _ []byte) error { return nil })
		}
	}
	return err
}

func (d *disk) copyArea(source pebble.Reader, area Area) error {
	sink := newSink(d.lifetime, d, func() error {
		d.space.Measure(d.db)
		return d.space.RefuseCopy()
	})
	records := scanner{source: source}
	err := records.scanStored(area.whole(), func(key, value []byte) (bool, error) {
		if sink.spaces[spaceOf(key)] == nil {
			return true, sink.Put(key, value)
		}
		return true, sink.putStored(key, value)
	})
	if err = errors.Join(err, records.close()); err != nil {
		return errors.Join(err, sink.abandon())
	}
	return sink.finish()
}
