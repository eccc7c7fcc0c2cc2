package records

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// State is what a partition holds beside its records. It changes atomically with them.
type State struct {
	// Area has the keys and Home has the request IDs and the outbox. They are one area until Tx.ReplaceArea.
	Area, Home       Area
	Applied          Position
	OwnTime, SetBack int64 // see time.go
	// KeyCount is the number of records in Area.Headers, and BigKeys that in Area.BigKeys.
	KeyCount, BigKeys int64
	Bytes             int64
	// LastGeneration is no lower than that of any record in Area.
	LastGeneration Generation
	// NextExpiry is no later than the first entry of the list by expiry, on the partition's own time line.
	NextExpiry  int64
	VersionBase uint64 // added to every version since a restore
	Metadata    []byte // replaced, never changed in place, so that copies of the state may share it
	Settings    clustermap.Settings
	Blocks      *twophase.Records
	Scripts     []byte // the shelf of loaded ones, which is replaced as Metadata is
	Feeds       Feeds
}

// Feeds is a partition's part in them.
type Feeds struct {
	// Head and Tail are the offsets at which its outbox starts and ends.
	Head, Tail uint64
	// Era is that of the changes behind FormerEnd, and FormerEra that of the others. Package feed has the rules.
	Era, FormerEra, FormerEnd uint64
	Inboxes                   []byte // replaced as Metadata is
	// EarlierEras has the end and the era, as varints, of each before FormerEra that the outbox still held as Era began. It needs clustermap.Level7.
	EarlierEras []byte
}

// IsZero reports whether the partition has never had a part.
func (f *Feeds) IsZero() bool { return f.Tail == 0 && f.Era == 0 && len(f.Inboxes) == 0 }

// EraAt returns that of the change that ends at an offset.
func (f *Feeds) EraAt(end uint64) uint64 {
	for in := wire.NewReader(f.EarlierEras); in.Len() > 0; {
		if eraEnd, era := in.Uint(), in.Uint(); end <= eraEnd {
			return era
		}
	}
	if end <= f.FormerEnd {
		return f.FormerEra
	}
	return f.Era
}

func emptyState(a Area) State { return State{Area: a, Home: a} }

// NewGeneration returns a generation that has no records.
func (s *State) NewGeneration() Generation {
	s.LastGeneration++
	return s.LastGeneration
}

// A catalogEntry is a partition's record in the catalog. Its fields are varints, but for those in quotes, which are strings:
//
//	area, home, epoch, seq, time, keys, bytes, last generation, next expiry, version base, big keys, "metadata",
//	condemned, "settings", set back, origin, count, generation*count, ["locks and commit records", "scripts", [head, tail, eras, "inboxes", ["earlier eras"]]]
//
// The generations are those of the large sorted sets that were in memory, which the next start loads. Format 1 has none, so it loads all.
// What is in brackets needs clustermap.Level4, Level6 and Level7, and is left out if it is empty.
type catalogEntry struct {
	state     State
	condemned bool
	origin    clustermap.NodeID // see Partition.Origin
	warm      warmList
}

func (e *catalogEntry) appendRecord(dst []byte) []byte {
	s := &e.state
	dst = wire.AppendUint(dst, uint64(s.Area), uint64(s.Home), uint64(s.Applied.Epoch), uint64(s.Applied.Seq),
		uint64(s.OwnTime), uint64(s.KeyCount), uint64(s.Bytes), uint64(s.LastGeneration), uint64(s.NextExpiry), s.VersionBase,
		uint64(s.BigKeys))
	var condemned byte
	if e.condemned {
		condemned = 1
	}
	dst = append(wire.AppendBytes(dst, s.Metadata), condemned)
	var settings [112]byte
	dst = wire.AppendUint(wire.AppendBytes(dst, s.Settings.Append(settings[:0])), uint64(s.SetBack), uint64(e.origin))
	dst = e.warm.appendTo(dst)
	var blocks []byte
	if s.Blocks != nil {
		blocks = s.Blocks.Append(nil)
	}
	if len(blocks)+len(s.Scripts) > 0 || !s.Feeds.IsZero() {
		dst = wire.AppendBytes(wire.AppendBytes(dst, blocks), s.Scripts)
	}
	if f := &s.Feeds; !f.IsZero() {
		dst = wire.AppendBytes(wire.AppendUint(dst, f.Head, f.Tail, f.Era, f.FormerEra, f.FormerEnd), f.Inboxes)
	}
	if len(s.Feeds.EarlierEras) > 0 {
		dst = wire.AppendBytes(dst, s.Feeds.EarlierEras)
	}
	return dst
}

// parse also takes format 1, which ends before the settings and leaves out the byte if the copy is not condemned.
func (e *catalogEntry) parse(record []byte) error {
	s, r := &e.state, wire.NewReader(record)
	s.Area, s.Home = Area(r.Uint()), Area(r.Uint())
	s.Applied = Position{Epoch: clustermap.Epoch(r.Uint()), Seq: clustermap.Seq(r.Uint())}
	s.OwnTime, s.KeyCount, s.Bytes = int64(r.Uint()), int64(r.Uint()), int64(r.Uint())
	s.LastGeneration, s.NextExpiry, s.VersionBase = Generation(r.Uint()), int64(r.Uint()), r.Uint()
	s.BigKeys, s.Metadata = int64(r.Uint()), bytes.Clone(r.Bytes())
	e.condemned = r.Len() > 0 && r.Uint() == 1
	var err error
	if r.Len() > 0 {
		s.Settings, err = clustermap.ParseSettings(r.Bytes())
		s.SetBack, e.origin = int64(r.Uint()), clustermap.NodeID(r.Uint())
	}
	e.warm.parse(&r)
	if r.Len() > 0 && err == nil {
		if blocks := r.Bytes(); len(blocks) > 0 {
			s.Blocks, err = twophase.ParseRecords(blocks)
		}
		s.Scripts = bytes.Clone(r.Bytes())
	}
	if r.Len() > 0 && err == nil {
		s.Feeds = Feeds{r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), bytes.Clone(r.Bytes()), nil}
	}
	if r.Len() > 0 && err == nil {
		s.Feeds.EarlierEras = bytes.Clone(r.Bytes())
	}
	return errors.Join(err, r.Err())
}

func readCatalog(source pebble.Reader) (map[PartitionID]catalogEntry, error) {
	catalog := map[PartitionID]catalogEntry{}
	var malformed error
	err := scanDisk(source, catalogArea.space(spacePartitions), func(key, record []byte) bool {
		var entry catalogEntry
		malformed = entry.parse(record)
		catalog[PartitionID(binary.BigEndian.Uint16(key[spaceBytes:]))] = entry
		return malformed == nil
	})
	return catalog, errors.Join(err, malformed)
}

// VisitWrittenStates passes on what Pebble has been given of each partition's state. Call it off the core.
func (d *disk) VisitWrittenStates(visit func(PartitionID, State)) error {
	return d.WhileOpen(func() error {
		catalog, err := readCatalog(d.db)
		for id, entry := range catalog {
			visit(id, entry.state)
		}
		return err
	})
}

func (s *Store) recoverPartitions() error {
	catalog, err := readCatalog(s.db)
	if err != nil {
		return err
	}
	s.areas.taken = map[Area]bool{}
	var opening errgroup.Group // each table takes two seeks, which a cold disk makes slow
	opening.SetLimit(loaderCount)
	for id, entry := range catalog {
		p, state := s.addPartition(id), entry.state
		p.catalogEntry, p.durable, p.held = entry, state.Applied, true
		s.reclaimer.count(p)
		s.areas.taken[state.Area], s.areas.taken[state.Home] = true, true
		s.areas.last = max(s.areas.last, state.Area, state.Home)
		opening.Go(func() (err error) {
			p.requestIDs, err = s.openRequestIDs(state.Home)
			if err != nil {
				return fmt.Errorf("partition %d: %w", id, err)
			}
			return s.clearUnpublished(state)
		})
	}
	s.heldBytes.Store(s.reclaimer.heldBytes)
	err = opening.Wait()
	if err != nil {
		return err
	}
	return s.clearAbandonedAreas()
}

// clearAbandonedAreas deletes copies that were being staged when the last run ended.
func (s *Store) clearAbandonedAreas() error {
	records, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	for a := catalogArea; err == nil && records.SeekGE(a.whole().To); {
		a = AreaOf(records.Key())
		s.areas.last = max(s.areas.last, a)
		if keys := a.whole(); !s.areas.taken[a] {
			err = s.db.DeleteRange(keys.From, keys.To, pebble.NoSync)
		}
		for s.areas.taken[a+1] {
			a++ // saves a seek
		}
	}
	return errors.Join(err, records.Close())
}
