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
	// SetBack is how far Time, and every key's ExpiresAt, is ahead of Unix time.
	SetBack int64
	Blocks  *twophase.Records
	Scripts []byte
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
	// SectionParts counts the strings of the key's section, which holds what is not an element. A key with one may have no elements.
	SectionParts int
	// ElementSections says that some elements have a section, of one string. Replicas must agree on both, or their digests differ.
	ElementSections bool
}

// These flags are in snapshots only, above those of records.
const (
	keySectionFlag      = 1 << 9
	elementSectionsFlag = 1 << 10
)

// Flags returns the type and the marks as one number, as snapshots hold them.
func (k *KeyInfo) Flags() uint64 {
	h := k.header()
	flags := h.flags()
	if k.SectionParts > 0 {
		flags |= keySectionFlag
	}
	if k.ElementSections {
		flags |= elementSectionsFlag
	}
	return flags
}

// SetFlags is the inverse of Flags. It calls parts if the key has a section, and reports whether all agrees with the number of elements.
func (k *KeyInfo) SetFlags(flags uint64, parts func() int) (valid bool) {
	var h header
	valid = h.setFlags(flags &^ (keySectionFlag | elementSectionsFlag))
	k.Type, k.Frozen, k.Ordered, k.ElementSections = h.kind, h.frozen, h.ordered, flags&elementSectionsFlag != 0
	if flags&keySectionFlag != 0 {
		k.SectionParts = parts()
		valid = valid && k.SectionParts > 0
	}
	switch {
	case types[k.Type].Shape == Text:
		return valid && k.Elements == 1
	case k.Ordered && k.Elements > maxOrderedFields:
		return false
	}
	return valid && (k.Elements > 0 || k.SectionParts > 0)
}

func (k *KeyInfo) header() header {
	return header{kind: k.Type, frozen: k.Frozen, ordered: k.Ordered, version: k.Version, expiresAt: k.ExpiresAt, count: k.Elements}
}

func (h *header) info(name []byte) KeyInfo {
	return KeyInfo{Name: name, Type: h.kind, Frozen: h.frozen, Version: h.version, ExpiresAt: h.expiresAt, Elements: h.count, Ordered: h.ordered}
}

// Visitor receives a snapshot's content in the stream's order. Byte slices are valid
// only during a call, and an error ends the walk.
type Visitor interface {
	Begin(partition PartitionInfo) error
	// Key is followed by one call of Element for each of its elements.
	Key(key KeyInfo) error
	// Element has a string's value in Member.
	Element(element Element) error
	// RequestIDs passes one record of the request-ID table, as that package wrote it.
	RequestIDs(key, value []byte) error
}

// A SectionVisitor can also receive sections. Any other Visitor is refused a snapshot that has one, so none is lost unseen.
type SectionVisitor interface {
	Visitor
	// KeySection is called for each part, between Key and the first Element.
	KeySection(part []byte) error
	// ElementSection precedes an Element that has one. It is never empty.
	ElementSection(section []byte) error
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
