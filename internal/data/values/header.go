package values

import (
	"fmt"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/records"
)

// A header starts a key's record. Its fields are varints, and the packed value
// fills the rest of the record if there is no generation. A spread list has its exceptions there.
//
//	type | frozen<<3 | ordered<<4 | shift<<5 | loose<<8 | fields<<9 | final<<10, version, expiry, count, size, generation, head, [final version,] [fields,] packed value
//
// The zero header is an absent key.
type header struct {
	kind         Type
	frozen       bool
	ordered      bool   // a hash whose fields are in the order of insertion
	version      uint64 // of the entry that last wrote the key
	finalVersion uint64 // what Key.Version will be once every expiring field has gone, or 0 if it is version throughout
	expiresAt    int64
	count        int   // elements; 1 for a string
	size         int64 // bytes of names and values
	generation   records.Generation
	head         int64          // a spread list's first slot
	exceptions   string         // and its holes and extras; see places.go
	bundling                    // and its bundles; see bundles.go
	fields       *fieldExpiries // nil unless it is a hash with some
}

const (
	frozenFlag  = 1 << 3
	orderedFlag = 1 << 4
	// The bits from shiftBit on describe the encoding, so records have them and snapshots do not.
	shiftBit  = 5
	shiftMask = 7
	looseFlag = 1 << 8
	// fieldsFlag says that some of a hash's fields have an expiry. Snapshots have it too.
	fieldsFlag = 1 << 9
	// FinalVersionFlag says that the key has a finalVersion. Snapshots have it too.
	FinalVersionFlag = 1 << 10
	// bigKeyBytes is the size from which a key is indexed, to be reported and warmed.
	bigKeyBytes = 256 * kibibyte
	// sortedMemberOverhead is the memory that a sorted set spends on a member beside its name and score.
	sortedMemberOverhead = 46
)

func (h *header) exists() bool { return h.kind != TypeNone }

// spread reports whether the value has records beside its key's.
func (h *header) spread() bool { return h.generation != 0 }

// big reports whether the key is in the list of big ones, whatever its encoding.
func (h *header) big() bool { return h.size >= bigKeyBytes }

// expiredAt may miss that a spread hash has lost all its fields, which only settling it tells.
func (h *header) expiredAt(ownTime int64) bool {
	return h.expiresAt != 0 && h.expiresAt <= ownTime || h.mayHaveEmptied(ownTime) && h.fields.last <= ownTime
}

func (h *header) sortedSetMemory() int64 { return h.size + int64(h.count)*sortedMemberOverhead }

func (h *header) flags() uint64 {
	flags := uint64(h.kind)
	if h.frozen {
		flags |= frozenFlag
	}
	if h.ordered {
		flags |= orderedFlag
	}
	return flags
}

func (h *header) setFlags(flags uint64) (valid bool) {
	h.kind, valid = ParseType(flags &^ (frozenFlag | orderedFlag))
	h.frozen, h.ordered = flags&frozenFlag != 0, flags&orderedFlag != 0
	return valid && (!h.ordered || types[h.kind].KeepsOrder)
}

func (h *header) appendRecord(dst, packed []byte) []byte {
	head := uint64(h.head<<1 ^ h.head>>63) // zigzag, so that small negative places stay short
	flags := h.flags() | uint64(h.shift)<<shiftBit
	if h.loose {
		flags |= looseFlag
	}
	if h.fields != nil {
		flags |= fieldsFlag
	}
	if h.finalVersion != 0 {
		flags |= FinalVersionFlag
	}
	dst = wire.AppendUint(dst, flags, h.version, uint64(h.expiresAt), uint64(h.count), uint64(h.size),
		uint64(h.generation), head)
	if h.finalVersion != 0 {
		dst = wire.AppendUint(dst, h.finalVersion)
	}
	if h.fields != nil {
		dst = h.fields.appendTo(dst)
	}
	return append(append(dst, h.exceptions...), packed...)
}

// parseRecord splits a key's record. Any goroutine may call it.
func (s *Store) parseRecord(record []byte) (h header, packed []byte) {
	var fields [7]uint64
	packed, ok := wire.CutUints(record, fields[:])
	valid := h.setFlags(fields[0] &^ (shiftMask<<shiftBit | looseFlag | fieldsFlag | FinalVersionFlag))
	if ok && fields[0]&FinalVersionFlag != 0 {
		var final [1]uint64
		packed, ok = wire.CutUints(packed, final[:])
		h.finalVersion = final[0]
	}
	if ok && fields[0]&fieldsFlag != 0 {
		h.fields, packed, ok = cutFieldExpiries(packed)
	}
	h.bundling = bundling{shift: uint8(fields[0] >> shiftBit & shiftMask), loose: fields[0]&looseFlag != 0}
	if !ok || !valid {
		s.Fail(fmt.Errorf("key header: %w", wire.ErrMalformed))
	}
	h.version, h.expiresAt = fields[1], int64(fields[2])
	h.count, h.size, h.generation = int(fields[3]), int64(fields[4]), records.Generation(fields[5])
	h.head = int64(fields[6]>>1) ^ -int64(fields[6]&1)
	if h.spread() {
		h.exceptions, packed = string(packed), nil
	}
	return h, packed
}

// storedSize includes the fields that have lapsed.
func (h *header) storedSize() Size { return h.logicalSize().Plus(h.lapsedFields()) }

func (h *header) storedCount() int { return h.storedSize().Elements }

func (h *header) extent() records.Extent {
	size := h.storedSize()
	return records.Extent{Count: size.Elements, Bytes: size.Bytes}
}

// generationSpan covers the elements of a spread value.
func (h *header) generationSpan(a records.Area) records.Span {
	return types[h.kind].span(a, h.generation)
}

// clearRecords deletes all records of a spread value.
func (h *header) clearRecords(tx *records.Tx) {
	tx.Clear(h.generationSpan(tx.Area))
	if h.fields != nil {
		tx.Clear(tx.Area.Members(h.fields.byName))
		tx.Clear(tx.Area.Members(h.fields.byTime))
	}
}

// memberSpan is generationSpan without a list's trimmed places, which may not have been cleared yet.
func (h *header) memberSpan(a records.Area) records.Span {
	if h.kind == TypeList {
		return h.elementSpan(a, 0, h.count)
	}
	return h.generationSpan(a)
}

// account adds a key to a partition's totals, or with a sign of -1 takes it out.
func (h *header) account(totals *records.State, name []byte, sign int64) {
	if h.exists() {
		totals.KeyCount += sign
		totals.Bytes += sign * (int64(len(name)) + h.size)
	}
	if h.big() {
		totals.BigKeys += sign
	}
}

// earlier returns the earlier of two expiry times, where 0 means never.
func earlier(a, b int64) int64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}
