package values

import (
	"encoding/binary"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/feed"
)

// A partition's outbox has the changes that its feeds have yet to get. Package feed has the rules.
//
// Logically it is the strings between two offsets. A record has several of them, and is named by the offset at which it ends.
// Replicas cut records differently, since each joins entries in its own way, and the first record may start before the head.

const (
	// A record is written when it reaches outboxRecordBytes, or else with its Tx.
	outboxRecordBytes = 32 * kibibyte
	// longestOutboxRecord is more than that and the longest change.
	longestOutboxRecord = 768 * kibibyte
)

// Feeds returns the partition's committed state of them.
func (p *Partition) Feeds() *records.Feeds { return &p.State().Feeds }

// Inboxes returns what SetInboxes last stored.
func (tx *Tx) Inboxes() []byte { return tx.records.Feeds.Inboxes }

// SetInboxes keeps the slice. Like the outbox, it outlasts DeleteAll.
func (tx *Tx) SetInboxes(inboxes []byte) {
	tx.mustBeWritable()
	tx.records.Feeds.Inboxes = inboxes
}

// Generation is that of the entry being applied.
func (tx *Tx) Generation() uint32 { return tx.records.Applied.Epoch.Generation() }

// OutboxBytes is how much the outbox holds.
func (tx *Tx) OutboxBytes() int64 { return int64(tx.records.Feeds.Tail - tx.records.Feeds.Head) }

// AddToOutbox appends a string. See ReserveInOutbox.
func (tx *Tx) AddToOutbox(change []byte) {
	tx.mustBeWritable()
	before := len(tx.outbox)
	tx.outbox = wire.AppendBytes(tx.outbox, change)
	if tx.records.Feeds.Tail += uint64(len(tx.outbox) - before); len(tx.outbox) >= outboxRecordBytes {
		tx.writeOutbox()
	}
}

// AddForFeed appends a packed record from a backup, if the partition has a feed of that name.
func (tx *Tx) AddForFeed(name string, record []byte) {
	if events := tx.partition.Events(); events != nil && events.FeedNamed(name) != nil {
		tx.AddToOutbox(append(feed.StartChange(nil, tx.Time(), binary.AppendUvarint(nil, events.FeedNamed(name).ID)), record...))
	}
}

func (tx *Tx) writeOutbox() {
	if len(tx.outbox) > 0 {
		tx.records.PutListed(tx.keep(tx.records.Home.OutboxKey(tx.keyBuffer[:0], tx.records.Feeds.Tail)), records.Present(tx.outbox))
		tx.outbox = reusable(tx.outbox)
	}
}

// TrimOutbox forgets what precedes an offset at which a string ends.
func (tx *Tx) TrimOutbox(offset uint64) {
	state := &tx.records.Feeds
	if state.Head < offset && offset <= state.Tail {
		tx.writeOutbox()
		tx.records.Clear(tx.records.Home.Outbox(state.Head, offset))
		state.Head = offset
	}
}

// EmptyOutbox forgets all of it.
func (tx *Tx) EmptyOutbox() { tx.TrimOutbox(tx.records.Feeds.Tail) }

// StartEra puts later changes above any that lost entries have made (F3). What the outbox holds keeps its era.
// It takes the time too, since a generation can be used again once the controllers have been rolled back.
func (tx *Tx) StartEra() {
	const timeBits = 44
	state := &tx.records.Feeds
	switch earlier := state.EarlierEras; {
	case tx.records.Settings.Level < sinceOutboxesOutlastEras:
		tx.TrimOutbox(state.FormerEnd)
	case state.Head < state.FormerEnd:
		state.EarlierEras = wire.AppendUint(slices.Clip(earlier), state.FormerEnd, state.FormerEra)
	default:
		state.EarlierEras = nil
	}
	state.FormerEra, state.FormerEnd = state.Era, state.Tail
	state.Era = max(state.Era+1, uint64(tx.Generation())<<timeBits|uint64(tx.Time()))
}

// An OutboxView is a part of an outbox at one instant.
type OutboxView struct {
	store   *Store
	records *records.RangeSnapshot
	// From is the offset at which it starts.
	From  uint64
	State records.Feeds
	most  int
}

// ViewOutbox captures about so many bytes from an offset, or from the head if that is later. The caller must Read the result.
func (p *Partition) ViewOutbox(from uint64, most int) OutboxView {
	state := p.State()
	from = max(from, state.Feeds.Head)
	return OutboxView{p.store, p.Capture(state.Home.Outbox(from, from+uint64(max(most, longestOutboxRecord)))), from, state.Feeds, most}
}

// Read returns whole strings, each behind its length, and closes the view. Call it off the core.
func (v OutboxView) Read() (part []byte) {
	_ = v.store.WhileOpen(func() error { // a store that is closing has nothing to send
		defer v.records.Close()
		v.records.Read(func(key, record []byte) bool {
			part = append(part, outboxFrom(v.From, key, record)...)
			return len(part) < v.most
		})
		return nil
	})
	return part
}

// outboxFrom leaves out what a record has before an offset.
func outboxFrom(offset uint64, key, record []byte) []byte {
	end := binary.BigEndian.Uint64(records.NameOfListedKey(key))
	return record[uint64(len(record))-min(uint64(len(record)), end-offset):]
}

// walkOutbox cuts it into pieces in the same way at every replica.
func (s *Snapshot) walkOutbox(scan records.ScanFunc, visitor Visitor) error {
	state := &s.State.Feeds
	if state.Head == state.Tail {
		return nil
	}
	var piece []byte
	reached := state.Head
	err := scan(s.State.Home.Outbox(state.Head, state.Tail), func(key, record []byte) error {
		for in := wire.NewReader(outboxFrom(state.Head, key, record)); in.Len() > 0; {
			piece = wire.AppendBytes(piece, in.Bytes())
			if end := reached + uint64(len(piece)); len(piece) >= outboxRecordBytes || end == state.Tail {
				if err := visitor.Outbox(piece); err != nil {
					return err
				}
				piece, reached = piece[:0], end
			}
		}
		return nil
	})
	if err == nil && reached != state.Tail {
		return records.ErrMissingElements
	}
	return err
}

func (s *stager) Outbox(piece []byte) error {
	s.outboxEnd += uint64(len(piece))
	s.key = s.state.Home.OutboxKey(s.key[:0], s.outboxEnd)
	return s.sink.PutInOrder(s.key, piece)
}
