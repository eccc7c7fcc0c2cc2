package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// A segment is a row of records from offset 0. The format's version is in the file's name.
//
//	+------------+----------+--------+-------------+-------------+
//	| checksum:4 | length:4 | kind:1 | partition:2 | body:length |   little-endian
//	+------------+----------+--------+-------------+-------------+
//
// The checksum is the CRC-32C of all that follows it, started from the file's
// salt plus the record's offset. A file gets a new salt whenever it is recycled,
// so what it held before never passes, and neither does a record inside a payload.
const headerSize = 11

type recordKind uint8

// The kinds of record. Their bodies are made of varints.
const (
	// kindCheckpoint opens a segment: the map version, then (partition, number of
	// the last segment that changed it) for each partition that has entries.
	kindCheckpoint recordKind = 1 + iota
	// kindFence opens every later write, and has no body. It reaches the row only once
	// all before it is durable, so a bad record before a good fence is corruption,
	// and one with no fence after it is a torn write.
	kindFence
	// kindEnd closes a segment, and has no body.
	kindEnd
	// kindEntries: the epoch before, the epoch, the first sequence number and the
	// count; then each entry's time, seed and length-prefixed payload.
	kindEntries
	// kindReset forgets a partition's entries, and has no body.
	kindReset
	// kindMap: a map version.
	kindMap
	// kindStore: the two numbers of a [StoreStamp]. The latest is repeated after each checkpoint.
	kindStore
	// kindSeal starts a block, and says at what offset the records before it end. See seal.go.
	kindSeal
	// kindCopy: the offset of a block, then the segment's bytes from there. It lies apart from the row. See ring.go.
	kindCopy
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// record is one whole record, header included.
type record []byte

func (r record) kind() recordKind { return recordKind(r[8]) }

func (r record) partition() clustermap.PartitionID {
	return clustermap.PartitionID(binary.LittleEndian.Uint16(r[9:]))
}

func (r record) body() wire.Reader { return wire.NewReader(r[headerSize:]) }

func (r record) checksum(salt uint32, offset int) uint32 {
	return crc32.Update(salt+uint32(offset), castagnoli, r[4:])
}

func (r record) intact(salt uint32, offset int) bool {
	return binary.LittleEndian.Uint32(r) == r.checksum(salt, offset)
}

// appendHeader starts a record, whose length and checksum are set later.
func appendHeader(buffer []byte, kind recordKind, p clustermap.PartitionID) []byte {
	return append(buffer, 0, 0, 0, 0, 0, 0, 0, 0, byte(kind), byte(p), byte(p>>8))
}

func (r record) setLength() { binary.LittleEndian.PutUint32(r[4:], uint32(len(r)-headerSize)) }

// firstRecord returns the record that data starts with, unchecked, or nil if there is no whole one.
func firstRecord(data []byte) record {
	if len(data) < headerSize || record(data).kind() == 0 {
		return nil
	}
	size := headerSize + int64(binary.LittleEndian.Uint32(data[4:]))
	if size > int64(len(data)) {
		return nil
	}
	return data[:size:size]
}

// setChecksums finishes a row of records that will be written at offset.
func setChecksums(data []byte, salt uint32, offset int) {
	for len(data) > 0 {
		r := firstRecord(data)
		binary.LittleEndian.PutUint32(r, r.checksum(salt, offset))
		data, offset = data[len(r):], offset+len(r)
	}
}

// hasFence reports whether a segment's data holds an intact fence at any offset from the given one on.
func hasFence(data []byte, salt uint32, offset int) bool {
	const kindOffset = 8
	pattern := appendHeader(nil, kindFence, 0)[kindOffset:]
	for ; offset+headerSize <= len(data); offset++ {
		skip := bytes.Index(data[offset+kindOffset:], pattern)
		if skip < 0 {
			break
		}
		offset += skip
		if r := record(data[offset : offset+headerSize]); r.intact(salt, offset) {
			return true
		}
	}
	return false
}

// span describes consecutive entries of one epoch.
type span struct {
	prev, epoch clustermap.Epoch // prev is that of the entry before first
	first, last clustermap.Seq
}

// Upper bounds on the encoded size of a span, and of an entry less its payload.
const (
	maxSpanSize      = 4 * binary.MaxVarintLen64
	maxEntryOverhead = binary.MaxVarintLen64 + 2*binary.MaxVarintLen32
)

func appendEntries(buffer []byte, s span, entries []replog.Entry) []byte {
	buffer = wire.AppendUint(buffer, uint64(s.prev), uint64(s.epoch), uint64(s.first), uint64(len(entries)))
	for i := range entries {
		buffer = wire.AppendUint(buffer, uint64(entries[i].Time), uint64(entries[i].Seed))
		buffer = wire.AppendBytes(buffer, entries[i].Payload)
	}
	return buffer
}

func readSpan(body *wire.Reader) span {
	s := span{prev: clustermap.Epoch(body.Uint()), epoch: clustermap.Epoch(body.Uint()), first: clustermap.Seq(body.Uint())}
	count := clustermap.Seq(body.Count())
	if count == 0 || s.first == 0 || s.first > math.MaxUint64-count {
		body.Fail()
		return span{first: 1}
	}
	s.last = s.first + count - 1
	return s
}

// readEntry's payload shares the body's memory.
func readEntry(body *wire.Reader, position clustermap.Position) replog.Entry {
	return replog.Entry{Position: position, Time: int64(body.Uint()), Seed: uint32(body.Uint()), Payload: body.Bytes()}
}
