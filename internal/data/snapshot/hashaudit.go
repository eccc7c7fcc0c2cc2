package snapshot

import (
	"errors"

	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/data/values"
)

// HashFindings is what an audit adds to its digest while a partition's hashes are in doubt.
type HashFindings struct {
	// Miscounts is how many hashes need a recount. Unless it is 0, the digest means nothing.
	Miscounts uint64
	// OtherKeys is a digest of the keys that are not hashes. It leaves out their versions, which writes to a damaged hash shift.
	OtherKeys uint64
}

// AuditHashes is Digest that goes on past miscounted hashes, and so reports them all.
func (s *Snapshot) AuditHashes() (digest uint64, found HashFindings, err error) {
	miscounts, others := s.PassMiscounts(), xxhash.New()
	digest, err = s.digest(func(all values.Visitor) error {
		split := &hashSplitter{Visitor: all, others: NewWriter(others)}
		return errors.Join(s.WalkState(split), split.others.Close())
	})
	return digest, HashFindings{miscounts.Load(), others.Sum64()}, err
}

// A hashSplitter passes everything on, and gives a second visitor the keys that are not hashes.
type hashSplitter struct {
	values.Visitor
	others *Writer
	inHash bool
}

func (h *hashSplitter) Key(key values.KeyInfo) error {
	err := h.Visitor.Key(key)
	if h.inHash = key.Type == values.TypeHash; h.inHash || err != nil {
		return err
	}
	key.Version, key.FinalVersion = 0, 0
	return h.others.Key(key)
}

func (h *hashSplitter) Element(element values.Element) error {
	if err := h.Visitor.Element(element); h.inHash || err != nil {
		return err
	}
	return h.others.Element(element)
}
