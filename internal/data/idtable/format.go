package idtable

import (
	"encoding/binary"
	"errors"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// A partition's side key space, version 1. Integers are big-endian. kept.go has two more kinds of key.
//
//	| 'h' |                                      -> | version 1 | horizon slice 8 | extent |
//	| 's' | ^slice 8 | 0 | first digest 16 |     -> | version 1 | entry | entry | ...    a page
//	| 's' | ^slice 8 | 1 | digest 16 |           -> the reply, when it is too long for a page
//	| 's' | ^slice 8 | 1 | digest 16 | part 1 |  -> more of it, if the record before has PartBytes
//
//	entry: | digest 16 | fingerprint 8 | slot 2 | uvarint owner | uvarint n | reply, n-1 bytes; apart if n = 0 |
//	slot: its top bit is set if the request is Private, and the next if an owner follows, as from clustermap.Level7
//	extent: | end slice | era | gaps | forgotten |, as varints; release 0.1 has none
//	gaps, forgotten: | count | first slice | end slice | ...
//
// Slices are inverted, so the newest comes first and opening a table needs only that one key.
// A digest is recorded once, so a page's first digest names it without any counter.
const (
	formatVersion = 1

	horizonSpace = 'h'
	sliceSpace   = 's'
	pageKind     = 0
	replyKind    = 1

	digestBytes      = len(Digest{})
	entryHeaderBytes = digestBytes + 8 + 2
	keyPrefixBytes   = 1 + 8 + 1

	// A retry reads one page, so a page ends at about a disk block.
	fullPageBytes  = 4000
	maxInlineReply = 512

	privateBit = 1 << 15
	ownerBit   = 1 << 14
)

// ErrCorrupt reports stored bytes that this version cannot read.
var ErrCorrupt = errors.New("request-ID records are damaged or of an unknown version")

// slice numbers a stretch of ID time, which is indexed and loaded as one. At 20,000 writes a
// second a slice holds 10,000 IDs, and 10 minutes hold 12 million in 1,172 slices.
type slice int64

const sliceMilliseconds = 512

func sliceOf(time int64) slice { return slice(time / sliceMilliseconds) }
func (s slice) start() int64   { return int64(s) * sliceMilliseconds }

var (
	horizonKey     = []byte{horizonSpace}
	sliceSpaceFrom = []byte{sliceSpace}
	sliceSpaceTo   = []byte{sliceSpace + 1}
)

// appendKey appends the key of a page or reply. Part of a name gives a prefix of such keys.
func appendKey(dst []byte, s slice, kind byte, name []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, sliceSpace), ^uint64(s))
	return append(append(dst, kind), name...)
}

func decodeKey(key []byte) (s slice, kind byte, name Digest, err error) {
	isPart := len(key) == keyPrefixBytes+digestBytes+1 && key[keyPrefixBytes-1] == replyKind
	if len(key) != keyPrefixBytes+digestBytes && !isPart {
		return 0, 0, name, ErrCorrupt
	}
	return slice(^binary.BigEndian.Uint64(key[1:])), key[keyPrefixBytes-1], Digest(key[keyPrefixBytes:]), nil
}

// prefixEnd is above every key of this format that starts with prefix, and below all later ones.
func prefixEnd(prefix []byte) []byte {
	end := append(make([]byte, 0, keyPrefixBytes+digestBytes+1), prefix...)
	for len(end) < cap(end) {
		end = append(end, 0xff)
	}
	return end
}

// entry is a record as a page holds it.
type entry struct {
	digest      Digest
	fingerprint uint64
	slot        uint16
	owner       requestid.Owner
	reply       []byte
	replyApart  bool // the reply has its own key
}

func appendEntry(dst []byte, e entry) []byte {
	dst = append(dst, e.digest[:]...)
	dst = binary.BigEndian.AppendUint64(dst, e.fingerprint)
	if e.owner == requestid.Unowned {
		dst = binary.BigEndian.AppendUint16(dst, e.slot)
	} else {
		dst = binary.AppendUvarint(binary.BigEndian.AppendUint16(dst, e.slot|ownerBit), uint64(e.owner))
	}
	if e.replyApart {
		return append(dst, 0)
	}
	return append(binary.AppendUvarint(dst, uint64(len(e.reply))+1), e.reply...)
}

// decode fills e from the start of data, which its reply then aliases, and returns the rest.
func (e *entry) decode(data []byte) ([]byte, error) {
	if len(data) <= entryHeaderBytes {
		return nil, ErrCorrupt
	}
	slot, rest := binary.BigEndian.Uint16(data[digestBytes+8:]), data[entryHeaderBytes:]
	if e.slot, e.owner = slot&^ownerBit, requestid.Unowned; slot&ownerBit != 0 {
		owner, width := binary.Uvarint(rest)
		if width <= 0 {
			return nil, ErrCorrupt
		}
		e.owner, rest = requestid.Owner(owner), rest[width:]
	}
	marker, width := binary.Uvarint(rest)
	if width <= 0 {
		return nil, ErrCorrupt
	}
	rest, length := rest[width:], max(marker, 1)-1
	if length > uint64(len(rest)) {
		return nil, ErrCorrupt
	}
	e.digest = Digest(data)
	e.fingerprint = binary.BigEndian.Uint64(data[digestBytes:])
	e.reply, e.replyApart = rest[:length], marker == 0
	return rest[length:], nil
}

// eachEntry visits a page's entries until visit returns false.
func eachEntry(page []byte, visit func(entry) bool) (err error) {
	if len(page) == 0 || page[0] != formatVersion {
		return ErrCorrupt
	}
	var e entry
	for rest := page[1:]; len(rest) > 0; {
		if rest, err = e.decode(rest); err != nil || !visit(e) {
			return err
		}
	}
	return nil
}

func encodeExtent(x *extent) []byte {
	value := binary.BigEndian.AppendUint64([]byte{formatVersion}, uint64(x.horizon))
	value = wire.AppendUint(value, uint64(x.end), uint64(x.era))
	for _, set := range [...]spans{x.gaps, x.forgotten} {
		value = wire.AppendUint(value, uint64(len(set)))
		for _, member := range set {
			value = wire.AppendUint(value, uint64(member.from), uint64(member.to))
		}
	}
	return value
}

func decodeExtent(value []byte) (extent, error) {
	const horizonBytes = 1 + 8
	if len(value) < horizonBytes || value[0] != formatVersion {
		return extent{}, ErrCorrupt
	}
	horizon := slice(binary.BigEndian.Uint64(value[1:]))
	x := extent{horizon: horizon, end: horizon}
	in := wire.NewReader(value[horizonBytes:])
	if in.Len() == 0 {
		return x, nil
	}
	x.end, x.era = slice(in.Uint()), int64(in.Uint())
	for _, set := range [...]*spans{&x.gaps, &x.forgotten} {
		for range in.Count() {
			*set = append(*set, span{slice(in.Uint()), slice(in.Uint())})
		}
	}
	if in.Err() != nil {
		return extent{}, ErrCorrupt
	}
	return x, nil
}
