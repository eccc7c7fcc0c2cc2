package transfer

import (
	"slices"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/data/zset"
)

// Fill writes the batch's items to a partition.
func (b Batch) Fill(tx *values.Tx) error {
	f := filler{tx: tx}
	err := b.Walk(&f)
	// No client waits for a partition that is being restored, so a sorted set's tree is built only by the batch that completes it.
	if len(f.scores) > 0 && !f.key.SortedSet().AddUnranked(f.scores) {
		f.addScores()
	}
	return err
}

// FillKey writes the items of one key to the given one, whatever their name, and reports whether they complete it.
func (b Batch) FillKey(tx *values.Tx, key *values.Key) (complete bool, err error) {
	f := keyFiller{filler: filler{tx: tx, key: key}}
	err = b.Walk(&f)
	f.addScores()
	if !f.complete && f.kind == values.TypeHash {
		key.Hash().Put(UnfinishedField, nil)
	}
	return f.complete, err
}

// UnfinishedField keeps a hash's draft from one batch to the next, even if all its own fields so far expire.
var UnfinishedField = []byte("tallow-restore:\x00unfinished")

type keyFiller struct {
	filler
	complete bool
}

func (f *keyFiller) Key(_ []byte, kind values.Type) { f.kind = kind }

func (f *keyFiller) EndKey(expiresAt int64, frozen bool) {
	if f.kind == values.TypeHash {
		f.key.Hash().Remove(UnfinishedField)
	}
	f.filler.EndKey(expiresAt, frozen)
	f.complete = true
}

// filler is the Items that writes them to a partition.
type filler struct {
	tx   *values.Tx
	key  *values.Key
	kind values.Type
	// lead is how far the backup's clock was ahead of this partition's, in milliseconds.
	lead int64
	// scores are members of the key that wait to be added together. They point into the batch.
	scores []zset.Increment
}

// lostVersions is more versions than a partition gives out between a backup and its restore.
const lostVersions = 1 << 40

// Source keeps a backup whose clock was ahead from passing its error on. Its keys keep the
// time that they had left, and versions stay above those that the old partition went on to give out.
func (f *filler) Source(source Source) {
	f.addScores()
	age := f.tx.Time() - source.Time
	f.lead = max(-age, 0)
	switch {
	case age >= 0:
		f.tx.RaiseVersions(source.Versions + uint64(age)*1000)
	case f.tx.Settings().Level < sinceRestoresDiffer:
		f.tx.RaiseVersions(source.Versions + lostVersions)
	default: // with a part of the time, or two restores of the backup would give out the same
		f.tx.RaiseVersions(source.Versions + lostVersions + uint64(f.tx.Time())*1000%lostVersions)
	}
}

func (f *filler) Key(name []byte, kind values.Type) {
	f.addScores()
	f.key, f.kind = f.tx.Key(name), kind
}

func (f *filler) Element(element values.Element) {
	if element.ExpiresAt != 0 {
		element.ExpiresAt -= f.lead
	}
	if f.kind == values.TypeSortedSet {
		f.scores = append(f.scores, zset.Increment{Member: element.Member, Amount: element.Score})
	} else {
		f.key.Add(f.kind, element)
	}
}

func (f *filler) addScores() {
	const prefetchedMembers = 32
	for some := range slices.Chunk(f.scores, prefetchedMembers) {
		set := f.key.SortedSet()
		set.Prefetch(some)
		for _, s := range some {
			set.Put(s.Member, s.Amount)
		}
	}
	f.scores = f.scores[:0]
}

func (f *filler) Piece(piece []byte) { f.key.Patch(f.key.Len(), piece) }

func (f *filler) Unordered() { f.key.Hash().DropOrder() }

// EndKey comes last, so a key that expires between two batches is not begun again.
func (f *filler) EndKey(expiresAt int64, frozen bool) {
	f.addScores()
	f.key.FinishAdding()
	f.key.SetFrozen(frozen)
	if expiresAt != 0 {
		expiresAt -= f.lead
	}
	f.key.RestoreExpiry(expiresAt)
}

func (f *filler) Expiry(feedName, record []byte) { f.tx.AddForFeed(string(feedName), record) }

// requestIDs ends the batch's pauses, since no rollback undoes a change to the table.
func (f *filler) requestIDs() *idtable.Table {
	f.addScores()
	f.tx.RunOn(nil)
	return f.tx.RequestIDs()
}

func (f *filler) Request(record idtable.Record) error { return f.requestIDs().Import(record) }

func (f *filler) Horizon(horizon int64) { f.requestIDs().RaiseHorizon(horizon) }

func (f *filler) Forgotten(dates idtable.Span) { f.requestIDs().Forget(dates, f.tx.Time()) }
