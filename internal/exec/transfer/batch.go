// Package transfer defines what `tallow backup` and `tallow restore` exchange with
// nodes: the messages on the peer port, the stream that a backup file holds, and
// the log entries that fill a partition. Package backup describes the files.
package transfer

import (
	"math"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// A transfer's payload travels through a partition as a command's does. Its first
// byte is one that no command payload starts with. Numbers are varints, and
// strings follow their length.
//
//	probe   | 0x81 |
//	batch   | 0x81 | attempt | number | item ... |
//	item    | 1 | name | type |          the key that the next items belong to
//	        | 2 | member | value |       an element; for a sorted set, the score's bits stand for the value
//	        | 3 | expiry | frozen |      the key is complete
//	        | 4 | record |               a remembered request
//	        | 5 | horizon |              request IDs before it are refused; only release 0.1 sends this
//	        | 6 | from | to |            request IDs of these dates are refused
//	        | 7 | time | versions |      the Source of the items that follow in the batch
//	        | 8 | bytes |                more of the string
//	        | 9 |                        the hash has outgrown the order of insertion
//	        | 10 | expiry | field | value |  an element of a hash that expires
//	        | 11 | feed | record |       an expiry that the feed of that name had yet to get
const payloadFormat = call.RestoreTag

const (
	itemKey = iota + 1
	itemElement
	itemEndOfKey
	itemRequest
	itemHorizon
	itemForgotten
	itemSource
	itemPiece
	itemUnordered
	itemExpiringField
	itemExpiry
)

// Probe is the payload of a read that returns a partition's key count, and the number of its next batch, as varints.
// It is answered during a restore too.
func Probe() []byte { return []byte{payloadFormat} }

// IsProbe reports whether payload is a probe.
func IsProbe(payload []byte) bool { return len(payload) == 1 && payload[0] == payloadFormat }

// Place says which batch of which restore this is. A partition takes an attempt's
// batches in order, each once, and deletes its keys and request IDs before number 0.
//
// From clustermap.Level4 on, the upper half of a number is a round. The first batch of a higher round empties the
// partition again, so that another run of the command can take it over, unless a last batch has marked it as Filled.
type Place struct{ Attempt, Number uint64 }

const (
	lastOfRound = 1<<32 - 1
	// Filled is the next number of a partition that takes no more batches of its attempt.
	Filled uint64 = math.MaxUint64
)

// NextRound returns the start of a later round. That has 20 random bits, so that two runs don't share one.
func (p Place) NextRound(random uint64) Place {
	const countShift = 52
	return Place{p.Attempt, (p.Number>>countShift+1)<<countShift | random%(1<<countShift)&^lastOfRound}
}

// Last returns the place of the empty batch that ends p's round. Send it only once the others are acknowledged.
func (p Place) Last() Place { return Place{p.Attempt, p.Number | lastOfRound} }

// IsFirst reports whether p starts a round.
func (p Place) IsFirst() bool { return p.Number&lastOfRound == 0 }

// IsDue reports whether a partition that awaits next takes the batch at p.
func (p Place) IsDue(next Place) bool {
	return p == next || p.Number > next.Number && (p.IsFirst() || p == next.Last())
}

// Next returns what a partition awaits after the batch at p.
func (p Place) Next() Place {
	if p == p.Last() {
		return Place{p.Attempt, Filled}
	}
	return Place{p.Attempt, p.Number + 1}
}

// Source describes an old partition at the instant of its backup.
type Source struct {
	// Time is in Unix milliseconds, by a clock that may have been wrong.
	Time int64
	// Versions is the highest version that it had given out.
	Versions uint64
}

// Items receives a batch's content. Walk's byte slices point into the batch.
type Items interface {
	// Key opens a key, which an earlier batch may have begun.
	Key(name []byte, kind values.Type)
	Element(element values.Element)
	// Piece lengthens a string, and Unordered marks a hash, that has had an Element.
	Piece(piece []byte)
	Unordered()
	EndKey(expiresAt int64, frozen bool)
	// Expiry has a packed feed.Record.
	Expiry(feedName, record []byte)
	Request(record idtable.Record) error
	Horizon(horizon int64)
	Forgotten(dates idtable.Span)
	Source(source Source)
}

// Builder is the Items that encodes them.
type Builder struct {
	payload []byte
	kind    values.Type
	// source is the last one given, and sourceDue says that this batch lacks it.
	source    Source
	sourceDue bool
}

// keptBytes is the most room that a new batch is given because the last one needed it.
const keptBytes = 256 << 10

// Start begins a new batch.
func (b *Builder) Start(place Place) {
	b.payload = wire.AppendUint(append(make([]byte, 0, min(len(b.payload), keptBytes)), payloadFormat), place.Attempt, place.Number)
	b.sourceDue = b.source != Source{}
}

// Payload returns the batch so far.
func (b *Builder) Payload() []byte { return b.payload }

// Key implements Items.
func (b *Builder) Key(name []byte, kind values.Type) {
	b.kind = kind
	b.payload = wire.AppendUint(wire.AppendBytes(append(b.payload, itemKey), name), uint64(kind))
}

// Element implements Items.
func (b *Builder) Element(element values.Element) {
	if element.ExpiresAt == 0 {
		b.payload = append(b.payload, itemElement)
	} else {
		b.repeatSource()
		b.payload = wire.AppendUint(b.payload, itemExpiringField, uint64(element.ExpiresAt))
	}
	b.payload = wire.AppendBytes(b.payload, element.Member)
	if b.kind.Traits().Shape == values.Scores {
		b.payload = wire.AppendUint(b.payload, math.Float64bits(element.Score))
	} else {
		b.payload = wire.AppendBytes(b.payload, element.Value)
	}
}

// Piece implements Items.
func (b *Builder) Piece(piece []byte) {
	b.payload = wire.AppendBytes(append(b.payload, itemPiece), piece)
}

// Unordered implements Items.
func (b *Builder) Unordered() { b.payload = append(b.payload, itemUnordered) }

// EndKey implements Items.
func (b *Builder) EndKey(expiresAt int64, frozen bool) {
	if expiresAt != 0 {
		b.repeatSource()
	}
	var mark uint64
	if frozen {
		mark = 1
	}
	b.payload = wire.AppendUint(b.payload, itemEndOfKey, uint64(expiresAt), mark)
}

// Expiry implements Items.
func (b *Builder) Expiry(feedName, record []byte) {
	b.payload = wire.AppendBytes(wire.AppendBytes(append(b.payload, itemExpiry), feedName), record)
}

// Request implements Items.
func (b *Builder) Request(record idtable.Record) error {
	var buffer [128]byte
	b.payload = wire.AppendBytes(append(b.payload, itemRequest), idtable.AppendRecord(buffer[:0], record))
	return nil
}

// Horizon implements Items.
func (b *Builder) Horizon(horizon int64) {
	b.payload = wire.AppendUint(b.payload, itemHorizon, uint64(horizon))
}

// Forgotten implements Items.
func (b *Builder) Forgotten(dates idtable.Span) {
	b.payload = wire.AppendUint(b.payload, itemForgotten, uint64(dates.From), uint64(dates.To))
}

// Source implements Items. The Builder repeats it in each later batch that needs it.
func (b *Builder) Source(source Source) {
	b.source, b.sourceDue = source, false
	b.payload = wire.AppendUint(b.payload, itemSource, uint64(source.Time), source.Versions)
}

// repeatSource precedes an expiry.
func (b *Builder) repeatSource() {
	if b.sourceDue {
		b.Source(b.source)
	}
}

// Batch is a payload being read.
type Batch struct {
	Place
	in wire.Reader
}

// OpenBatch reads the place of a payload that the package Owns. Walk reports any fault.
func OpenBatch(payload []byte) Batch {
	in := wire.NewReader(payload[1:])
	place := Place{in.Uint(), in.Uint()}
	return Batch{place, in}
}

// FirstKey returns the key that the batch starts with, the only one that an earlier
// batch can have begun. It is nil if the batch starts with something else.
func (b Batch) FirstKey() (name []byte, kind values.Type) {
	if b.in.Uint() == itemKey {
		name = b.in.Bytes()
		kind, _ = values.ParseType(b.in.Uint())
	}
	return name, kind
}

// Empty reports whether the batch has no items.
func (b Batch) Empty() bool { return b.in.Len() == 0 }

// Check returns the error that Walk would find in the batch itself, and the level that its types need.
func (b Batch) Check() (clustermap.Level, error) {
	var level clustermap.Level
	err := b.Walk(ignored{&level})
	return level, err
}

type ignored struct{ level *clustermap.Level }

func (i ignored) Key(_ []byte, kind values.Type) { *i.level = max(*i.level, kind.Traits().Level) }

func (i ignored) Element(element values.Element) {
	if element.ExpiresAt != 0 {
		*i.level = max(*i.level, clustermap.Level4)
	}
}

func (i ignored) Request(record idtable.Record) error {
	if record.Keep > 0 {
		*i.level = max(*i.level, clustermap.Level6)
	}
	if record.Owner != requestid.Unowned {
		*i.level = max(*i.level, clustermap.Level7)
	}
	return nil
}

func (i ignored) Expiry(_, _ []byte) { *i.level = max(*i.level, clustermap.Level7) }

func (ignored) Piece([]byte)           {}
func (ignored) Unordered()             {}
func (ignored) EndKey(int64, bool)     {}
func (ignored) Horizon(int64)          {}
func (ignored) Forgotten(idtable.Span) {}
func (ignored) Source(Source)          {}

// Walk passes on the batch's items, up to the first that is malformed.
func (b Batch) Walk(items Items) error {
	kind := values.TypeNone // of the open key
	for in := &b.in; in.Len() > 0; {
		switch item := in.Uint(); {
		case item == itemKey:
			name, number := in.Bytes(), in.Uint()
			var known bool
			if kind, known = values.ParseType(number); !known {
				return wire.ErrMalformed
			}
			items.Key(name, kind)
		case item == itemElement && kind != values.TypeNone:
			if element := readElement(in, kind); in.Err() == nil {
				items.Element(element)
			}
		case item == itemExpiringField && kind == values.TypeHash:
			if field := (values.Element{ExpiresAt: int64(in.Uint()), Member: in.Bytes(), Value: in.Bytes()}); in.Err() == nil {
				items.Element(field)
			}
		case item == itemPiece && kind.Traits().Shape == values.Text:
			items.Piece(in.Bytes())
		case item == itemUnordered && kind.Traits().KeepsOrder:
			items.Unordered()
		case item == itemEndOfKey && kind != values.TypeNone:
			kind = values.TypeNone
			items.EndKey(int64(in.Uint()), in.Uint() != 0)
		case item == itemExpiry:
			name, record := in.Bytes(), in.Bytes()
			if !feed.IsExpiry(record) {
				return wire.ErrMalformed
			}
			items.Expiry(name, record)
		case item == itemRequest:
			if err := eachRecord(in.Bytes(), items.Request); err != nil {
				return err
			}
		case item == itemHorizon:
			items.Horizon(int64(in.Uint()))
		case item == itemForgotten:
			items.Forgotten(idtable.Span{From: int64(in.Uint()), To: int64(in.Uint())})
		case item == itemSource:
			items.Source(Source{Time: int64(in.Uint()), Versions: in.Uint()})
		default:
			in.Fail()
		}
	}
	return b.in.Err()
}

func readElement(in *wire.Reader, kind values.Type) values.Element {
	element := values.Element{Member: in.Bytes()}
	if kind.Traits().Shape != values.Scores {
		element.Value = in.Bytes()
		return element
	}
	switch score := math.Float64frombits(in.Uint()); {
	case math.IsNaN(score):
		in.Fail()
	case score != 0: // -0 becomes 0, the only zero that a sorted set may hold
		element.Score = score
	}
	return element
}

func eachRecord(records []byte, visit func(idtable.Record) error) (err error) {
	for len(records) > 0 && err == nil {
		var record idtable.Record
		if record, records, err = idtable.DecodeRecord(records); err == nil {
			err = visit(record)
		}
	}
	return err
}
