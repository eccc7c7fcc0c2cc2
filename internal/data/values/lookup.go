package values

import (
	"bytes"

	"lanternfall.example/tallow/internal/data/records"
)

// A lookup is a key's committed record, parsed. The store keeps the last one, since a command's key is
// looked up several times in a row: to load it, to admit the command, and to run it.
type lookup struct {
	recordKey []byte
	header
	packed []byte
	// cacheVersion is the cache's when the record was found. Every commit of a header changes it.
	cacheVersion uint64
}

// peekKey returns a key's record if that takes no disk read. Otherwise the result has only the recordKey.
// It is valid until the next call.
func (p *Partition) peekKey(name []byte) (l *lookup, known bool) {
	s, area := p.store, p.State().Area
	l = &s.lookup
	if l.cacheVersion == s.CacheVersion() && records.AreaOf(l.recordKey) == area && bytes.Equal(records.NameOfHeaderKey(l.recordKey), name) {
		return l, true
	}
	l.recordKey, l.cacheVersion = area.HeaderKey(reusable(l.recordKey), name), 0
	r, known := p.Peek(l.recordKey, p.KeyCount())
	if known {
		s.setLookup(r)
	}
	return l, known
}

// getKey is peekKey that waits for the disk if it must.
func (tx *Tx) getKey(name []byte) *lookup {
	p := tx.partition
	l, known := p.peekKey(name)
	if !known {
		// Other partitions use the store's lookup while this Tx waits.
		recordKey := bytes.Clone(l.recordKey)
		r := tx.records.Get(recordKey, p.KeyCount())
		l.recordKey = recordKey
		p.store.setLookup(r)
	}
	return l
}

// ExpiryOf is no later than the next expiry of a key or of its fields, or 0. It is for a Tx that has changed nothing.
// It keeps no handle, and is not charged.
func (tx *Tx) ExpiryOf(name []byte) int64 {
	tx.Step(1)
	l := tx.getKey(name)
	if l.expiredAt(tx.records.OwnTime) {
		return 0
	}
	if l.ExpiringFields() > 0 {
		return tx.records.ToUnixTime(earlier(l.expiresAt, l.fields.nextAfter(tx.records.OwnTime)))
	}
	return tx.records.ToUnixTime(l.expiresAt)
}

func (s *Store) setLookup(r records.Record) {
	l := &s.lookup
	if r.Found {
		l.header, l.packed = s.parseRecord(r.Value)
	} else {
		l.header, l.packed = header{}, nil
	}
	l.cacheVersion = s.CacheVersion()
}

// rememberSaved spares the next look-up of a spread value, whose header has just been committed.
func (s *Store) rememberSaved(k *Key) {
	l := &s.lookup
	l.recordKey, l.header, l.packed = append(reusable(l.recordKey), k.recordKey...), k.header, nil
	l.cacheVersion = s.CacheVersion()
}
