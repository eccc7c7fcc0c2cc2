package values

import (
	"bytes"
	"cmp"
	"math"

	"lanternfall.example/tallow/internal/data/records"
)

// Cursor is a place in the canonical order of keys or members.
type Cursor = records.Cursor

// CompareNames orders keys, fields and members canonically.
func CompareNames(a, b []byte) int {
	return cmp.Or(cmp.Compare(records.CursorOf(a), records.CursorOf(b)), bytes.Compare(a, b))
}

// Scan visits about count keys from a cursor, where 0 starts, and returns the next
// cursor, where 0 ends.
func (tx *Tx) Scan(cursor Cursor, count int, visit func(name []byte, kind Type)) Cursor {
	tx.saveKeys()
	if tx.records.KeyCount == 0 {
		return 0
	}
	page := tx.newPage(count)
	tx.records.Scan(tx.records.Area.Headers().StartingAt(cursor), func(key, record []byte) bool {
		name := records.NameOfHeaderKey(key)
		if !page.admits(name, 0) {
			return false
		}
		if kind := tx.liveType(record); kind != TypeNone {
			visit(name, kind)
		}
		return true
	})
	return page.next
}

// liveType returns the type in a key's record, or TypeNone if it has expired.
func (tx *Tx) liveType(record []byte) Type {
	h, _ := tx.partition.store.parseRecord(record)
	now := tx.records.OwnTime
	if h.expiredAt(now) {
		return TypeNone
	}
	if h.spread() && h.mayHaveEmptied(now) {
		later := h.fields.timeSpan(tx.records.Area, timePlace{moment: now + 1}, never)
		if len(scanner(tx.records.Scan).copies(later, 1)) == 0 {
			return TypeNone
		}
	}
	return h.kind
}

// These are not options, because results must not depend on the encoding.
const (
	// fewMembers is the size up to which a scan of a collection takes one step, if they fit in a page.
	fewMembers = 256
	// pageBytes ends a page early, so that no reply is too long to be sent.
	pageBytes = mebibyte
)

// newPage has no bound on its bytes in an entry of release 0.1, whose reply may have been stored.
func (tx *Tx) newPage(count int) page {
	if tx.Logged() && tx.records.Settings.Level < sinceBoundedPages {
		return page{left: count, room: math.MaxInt64}
	}
	return page{left: count, room: pageBytes}
}

func (k *Key) memberPage(count int) page {
	p := k.tx.newPage(count)
	if k.count <= fewMembers && k.size <= p.room {
		p.left, p.room = k.count, math.MaxInt64
	}
	return p
}

func (k *Key) scanMembers(cursor Cursor, count int, visit func(member, value []byte)) Cursor {
	page := k.memberPage(count)
	k.walkMembers(cursor, func(member, value []byte) bool {
		admitted := page.admits(member, len(value))
		if admitted {
			visit(member, value)
		}
		return admitted
	})
	return page.next
}

// A page ends a step of a scan. It never splits names that share a cursor, so the
// next cursor is above the last one, and is not 0.
type page struct {
	left       int
	room       int64
	started    bool
	last, next Cursor
}

func (p *page) admits(name []byte, valueBytes int) bool {
	cursor := records.CursorOf(name)
	if p.started && (p.left <= 0 || p.room <= 0) && cursor != p.last {
		p.next = cursor
		return false
	}
	p.started, p.last = true, cursor
	p.left--
	p.room -= int64(len(name) + valueBytes)
	return true
}
