package snapshot

import (
	"bytes"
	"io"
	"math"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// The payload of a snapshot stream is a partition's logical content, whatever its
// encoding. Numbers are varints, and strings follow their length.
//
//	epoch seq time versionBase metadata settings setBack   version 1 has neither of the last two
//	3 blocks                                               if there are locks or commit records
//	4 scripts                                              if any are loaded
//	5 head tail inboxes                                    if it has had a part in a feed
//	7 eras                                                 if its outbox has outlasted more than one
//	1 name flags version expiry count [final] ([expiry] element)*count   for each key
//	6 piece                                                for each piece of the outbox
//	2 key value                                            for each request-ID record
//	0
//
// An element is one string, or for a hash or a sorted set two: the second is the
// value, or the score's eight big-endian bytes. A string value is one element.
// The flags say whether each element has an expiry, which may be 0.
// Keys, fields and members are in canonical order, but for an ordered hash's, and request-ID records in key order.
const (
	itemEnd = iota
	itemKey
	itemRequestIDs
	itemBlocks
	itemScripts
	itemFeeds
	itemOutbox
	itemEarlierEras
)

// Writer is a Visitor that writes a stream.
type Writer struct {
	frames       *frameWriter
	kind         values.Type
	fieldsExpire bool
}

// NewWriter starts a stream, which Close completes.
func NewWriter(destination io.Writer) *Writer {
	return &Writer{frames: newFrameWriter(destination)}
}

func (w *Writer) putUints(numbers ...uint64) {
	w.frames.payload = wire.AppendUint(w.frames.payload, numbers...)
}

func (w *Writer) putString(text []byte) {
	w.putUints(uint64(len(text)))
	w.frames.put(text)
}

// Begin implements Visitor.
func (w *Writer) Begin(partition values.PartitionInfo) error {
	w.putUints(uint64(partition.Applied.Epoch), uint64(partition.Applied.Seq), uint64(partition.Time), partition.VersionBase)
	w.putString(partition.Metadata)
	w.putString(partition.Settings.Append(nil))
	w.putUints(uint64(partition.SetBack))
	if partition.Blocks != nil && !broken.Rule("T1 a snapshot has no records") {
		w.putUints(itemBlocks)
		w.putString(partition.Blocks.Append(nil))
	}
	if len(partition.Scripts) > 0 {
		w.putUints(itemScripts)
		w.putString(partition.Scripts)
	}
	if feeds := &partition.Feeds; !feeds.IsZero() {
		w.putUints(itemFeeds, feeds.Head, feeds.Tail, feeds.Era, feeds.FormerEra, feeds.FormerEnd)
		w.putString(feeds.Inboxes)
	}
	if eras := partition.Feeds.EarlierEras; len(eras) > 0 {
		w.putUints(itemEarlierEras)
		w.putString(eras)
	}
	return w.frames.sendFullFrames()
}

// Key implements Visitor.
func (w *Writer) Key(key values.KeyInfo) error {
	w.kind, w.fieldsExpire = key.Type, key.FieldsExpire
	w.putUints(itemKey)
	w.putString(key.Name)
	w.putUints(key.Flags(), key.Version, uint64(key.ExpiresAt), uint64(key.Elements))
	if key.FinalVersion != 0 {
		w.putUints(key.FinalVersion)
	}
	return w.frames.sendFullFrames()
}

// Element implements Visitor.
func (w *Writer) Element(element values.Element) error {
	if w.fieldsExpire {
		w.putUints(uint64(element.ExpiresAt))
	}
	w.putString(element.Member)
	if w.kind.Traits().Shape.Paired() {
		var score [records.ScoreBytes]byte
		w.putString(element.StoredValue(w.kind, &score))
	}
	return w.frames.sendFullFrames()
}

// Outbox implements Visitor.
func (w *Writer) Outbox(piece []byte) error {
	w.putUints(itemOutbox)
	w.putString(piece)
	return w.frames.sendFullFrames()
}

// RequestIDs implements Visitor.
func (w *Writer) RequestIDs(key, value []byte) error {
	w.putUints(itemRequestIDs)
	w.putString(key)
	w.putString(value)
	return w.frames.sendFullFrames()
}

// Close ends the stream, and leaves the destination open.
func (w *Writer) Close() error {
	w.putUints(itemEnd)
	return w.frames.finish()
}

// Read passes a stream's content to a visitor, and reads nothing beyond its
// end. The content is whole only if the result is nil.
func Read(source io.Reader, visitor values.Visitor) error {
	r := reader{frameReader: newFrameReader(source), visitor: visitor, fields: map[string]bool{}}
	partition := r.readPartition()
	item := r.Uint()
	if item == itemBlocks {
		partition.Blocks, item = r.readBlocks(), r.Uint()
	}
	if item == itemScripts {
		partition.Scripts, item = r.readString(nil), r.Uint()
	}
	if item == itemFeeds {
		partition.Feeds = records.Feeds{Head: r.Uint(), Tail: r.Uint(), Era: r.Uint(), FormerEra: r.Uint(), FormerEnd: r.Uint(), Inboxes: r.readString(nil)}
		item = r.Uint()
	}
	if item == itemEarlierEras {
		partition.Feeds.EarlierEras, item = r.readString(nil), r.Uint()
	}
	if r.err == nil {
		r.stopOn(visitor.Begin(partition))
	}
	for ; item == itemKey; item = r.Uint() {
		r.readKey()
	}
	left := partition.Feeds.Tail - partition.Feeds.Head
	for ; item == itemOutbox; item = r.Uint() {
		if r.value = r.readString(r.value); r.err == nil {
			left -= uint64(len(r.value))
			r.stopOn(visitor.Outbox(r.value))
		}
	}
	if left != 0 && r.err == nil {
		r.fail("the outbox has the wrong length")
	}
	for r.names.started = false; item == itemRequestIDs; item = r.Uint() {
		key := r.readInOrder(&r.names, byteOrder)
		r.value = r.readString(r.value)
		if r.err == nil {
			r.stopOn(visitor.RequestIDs(key, r.value))
		}
	}
	if item != itemEnd {
		r.fail("an item is unknown or out of place")
	}
	return r.finish()
}

type reader struct {
	*frameReader
	visitor        values.Visitor
	names, members ascending
	fields         map[string]bool // of an ordered hash, so far
	value          []byte
}

func (r *reader) readPartition() values.PartitionInfo {
	applied := clustermap.Position{Epoch: clustermap.Epoch(r.Uint()), Seq: clustermap.Seq(r.Uint())}
	partition := values.PartitionInfo{Applied: applied, Time: r.readInt(), VersionBase: r.Uint(), Metadata: r.readString(nil)}
	if r.version == oldestVersion {
		return partition
	}
	var err error
	partition.Settings, err = clustermap.ParseSettings(r.readString(nil))
	if err != nil {
		r.fail("the settings are malformed")
	}
	partition.SetBack = int64(r.Uint())
	return partition
}

func (r *reader) readBlocks() *twophase.Records {
	blocks, err := twophase.ParseRecords(r.readString(nil))
	if err != nil {
		r.fail("the locks or commit records are malformed")
	}
	return blocks
}

// ascending remembers the last string of a series that must rise.
type ascending struct {
	started       bool
	last, earlier []byte
	cursor        records.Cursor // of the last, in canonical order
}

type order int

const (
	anyOrder order = iota
	byteOrder
	canonicalOrder // by cursor, and then by bytes
)

func (r *reader) stopOn(err error) {
	if err != nil {
		r.err, r.unread = err, nil
	}
}

func (r *reader) readInt() int64 {
	value := r.Uint()
	if value > math.MaxInt64 {
		r.fail("a number is too large")
	}
	return int64(value)
}

// readInOrder reads the next string of a series.
func (r *reader) readInOrder(series *ascending, order order) []byte {
	series.last, series.earlier = r.readString(series.earlier), series.last
	var cursor records.Cursor
	if order == canonicalOrder {
		cursor = records.CursorOf(series.last)
	}
	rises := series.cursor < cursor || series.cursor == cursor && bytes.Compare(series.earlier, series.last) < 0
	if series.started && order != anyOrder && !rises {
		r.fail("names are repeated or out of order")
	}
	series.started, series.cursor = true, cursor
	return series.last
}

func (r *reader) readKey() {
	key := values.KeyInfo{Name: r.readInOrder(&r.names, canonicalOrder)}
	flags := r.Uint()
	key.Version, key.ExpiresAt, key.Elements = r.Uint(), r.readInt(), int(r.readInt())
	if flags&values.FinalVersionFlag != 0 {
		key.FinalVersion = r.Uint()
	}
	valid := key.SetFlags(flags)
	if !valid {
		r.fail("a key has an impossible type or length")
	}
	if r.err == nil {
		r.stopOn(r.visitor.Key(key))
	}
	r.members.started = false
	clear(r.fields)
	for i := 0; i < key.Elements && r.err == nil; i++ {
		r.readElement(key.Type, key.Ordered, key.FieldsExpire)
	}
}

func (r *reader) readElement(kind values.Type, ordered, fieldsExpire bool) {
	var expiresAt int64
	if fieldsExpire {
		expiresAt = r.readInt()
	}
	order, shape := canonicalOrder, kind.Traits().Shape
	if shape.Positional() || ordered {
		order = anyOrder
	}
	member := r.readInOrder(&r.members, order)
	if ordered {
		if r.fields[string(member)] {
			r.fail("a field is repeated")
		}
		r.fields[string(member)] = true
	}
	r.value = r.value[:0]
	if shape.Paired() {
		r.value = r.readString(r.value)
	}
	if shape == values.Scores && (len(r.value) != records.ScoreBytes || math.IsNaN(records.ParseScore(r.value))) {
		r.fail("a score is not a number")
	}
	if r.err == nil {
		element := values.StoredElement(kind, member, r.value)
		element.ExpiresAt = expiresAt
		r.stopOn(r.visitor.Element(element))
	}
}
