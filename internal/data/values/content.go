package values

import (
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file describes a partition's logical content, which is the same whatever its encoding.

// PartitionInfo opens a snapshot.
type PartitionInfo struct {
	Applied     records.Position
	Time        int64
	VersionBase uint64
	Metadata    []byte
	Settings    clustermap.Settings
	// SetBack is how far Time, and every ExpiresAt, is ahead of Unix time. It may be negative.
	SetBack int64
	Blocks  *twophase.Records
	Scripts []byte
	Feeds   records.Feeds
}

// KeyInfo describes a key in a snapshot.
type KeyInfo struct {
	Name      []byte
	Type      Type
	Frozen    bool
	Version   uint64
	ExpiresAt int64
	Elements  int
	// Ordered marks a small hash whose fields come in the order of insertion.
	Ordered bool
	// FieldsExpire marks a hash of which some elements have an ExpiresAt.
	FieldsExpire bool
	// FinalVersion, unless it is 0, is the version that clients see once no field is left to expire.
	FinalVersion uint64
}

// Flags returns the type and the marks as one number, as snapshots hold them.
func (k *KeyInfo) Flags() uint64 {
	h := k.header()
	flags := h.flags()
	if k.FieldsExpire {
		flags |= fieldsFlag
	}
	if k.FinalVersion != 0 {
		flags |= FinalVersionFlag
	}
	return flags
}

// SetFlags is the inverse of Flags. It reports whether they agree with each other, and with the number of elements.
func (k *KeyInfo) SetFlags(flags uint64) (valid bool) {
	var h header
	valid = h.setFlags(flags &^ (fieldsFlag | FinalVersionFlag))
	k.Type, k.Frozen, k.Ordered, k.FieldsExpire = h.kind, h.frozen, h.ordered, flags&fieldsFlag != 0
	switch {
	case k.FieldsExpire && k.Type != TypeHash:
		return false
	case types[k.Type].Shape == Text:
		return valid && k.Elements == 1
	case k.Ordered && k.Elements > maxOrderedFields:
		return false
	}
	return valid && k.Elements > 0
}

func (k *KeyInfo) header() header {
	return header{kind: k.Type, frozen: k.Frozen, ordered: k.Ordered, version: k.Version, finalVersion: k.FinalVersion, expiresAt: k.ExpiresAt, count: k.Elements}
}

func (h *header) info(name []byte) KeyInfo {
	return KeyInfo{
		Name: name, Type: h.kind, Frozen: h.frozen, Version: h.version, ExpiresAt: h.expiresAt,
		Elements: h.count, Ordered: h.ordered, FieldsExpire: h.ExpiringFields() > 0, FinalVersion: h.finalVersion,
	}
}

// Visitor receives a snapshot's content in the stream's order. Byte slices are valid
// only during a call, and an error ends the walk.
type Visitor interface {
	Begin(partition PartitionInfo) error
	// Key is followed by one call of Element for each of its elements.
	Key(key KeyInfo) error
	// Element has a string's value in Member.
	Element(element Element) error
	// Outbox passes its next piece.
	Outbox(piece []byte) error
	// RequestIDs passes one record of the request-ID table, as that package wrote it.
	RequestIDs(key, value []byte) error
}

// StoredElement decodes a member and the value that is stored with it.
func StoredElement(kind Type, member, value []byte) Element {
	if types[kind].Shape == Scores {
		return Element{Member: member, Score: records.ParseScore(value)}
	}
	return Element{Member: member, Value: value}
}

// StoredValue is the inverse of StoredElement.
func (e *Element) StoredValue(kind Type, buffer *[records.ScoreBytes]byte) []byte {
	if types[kind].Shape == Scores {
		return records.AppendScore(buffer[:0], e.Score)
	}
	return e.Value
}

// ToUnixTime converts one of the partition's own times. It keeps 0, which means never.
func (p *PartitionInfo) ToUnixTime(own int64) int64 { return records.UnixTime(own, p.SetBack) }
