package rdb

import (
	"encoding/binary"
	"errors"
	"strconv"
)

const idBytes = 16

// Each version of a stream adds to the one before.
const (
	plainStream = iota
	withActiveTimes
	withProducers
	withReleased
)

type entryID struct{ time, sequence uint64 }

func (id entryID) String() string {
	return strconv.FormatUint(id.time, 10) + "-" + strconv.FormatUint(id.sequence, 10)
}

func decodeID(raw []byte) entryID {
	return entryID{binary.BigEndian.Uint64(raw), binary.BigEndian.Uint64(raw[idBytes/2:])}
}

func (r *Reader) id() string { return entryID{r.number(), r.number()}.String() }

// counter reads a number that may be -1.
func (r *Reader) counter() string { return decimal(int64(r.number())) }

func (r *Reader) stream(version int) {
	r.repeat(r.streamNode)
	r.number() // the length
	last, _, lastDeleted := r.id(), r.id(), r.id()
	added := r.counter()
	r.repeat(func() { r.group(version) })
	if version >= withProducers {
		r.skipProducers()
	}
	r.emit("STATE", last, lastDeleted, added)
}

// skipProducers passes what Redis keeps for a while to recognize a repeated XADD.
func (r *Reader) skipProducers() {
	_, _ = r.number(), r.number() // its settings
	r.repeat(func() {
		r.text()
		r.repeat(func() { _, _ = r.text(), r.id() })
	})
	_, _ = r.number(), r.number() // its counters
}

// streamNode reads entries whose IDs are distances from the node's, and which may share its fields' names.
func (r *Reader) streamNode() {
	const deleted, sameFields = 1, 2
	rawID, pack := r.text(), r.listpack()
	if len(rawID) != idBytes {
		r.fail(errDamaged)
		return
	}
	base := decodeID([]byte(rawID))
	_, _ = pack.next(), pack.next() // how many entries are live, and how many deleted
	fields := pack.items(pack.number())
	pack.next() // ends the header
	for pack.more() {
		flags := pack.number()
		id := entryID{base.time + uint64(pack.number()), base.sequence + uint64(pack.number())}
		var pairs []string
		if flags&sameFields == 0 {
			pairs = pack.items(2 * pack.number())
		} else {
			for _, field := range fields {
				pairs = append(pairs, field, pack.next())
			}
		}
		pack.next() // counts the entry's items
		if flags&deleted == 0 {
			r.emit(append([]string{"ENTRY", id.String(), strconv.Itoa(len(pairs) / 2)}, pairs...)...)
		}
	}
}

// group keeps the pending entries in memory, since their owners come after all of them.
func (r *Reader) group(version int) {
	type delivery struct{ time, count int64 }
	name, pending := r.text(), map[entryID]delivery{}
	r.emit("GROUP", name, r.id(), r.counter())
	r.repeat(func() {
		id := decodeID(r.read(idBytes))
		pending[id] = delivery{r.time(), int64(r.number())}
	})
	r.repeat(func() {
		consumer, seen := r.text(), r.time()
		active := seen
		if version >= withActiveTimes {
			active = r.time()
		}
		r.emit("CONSUMER", name, consumer, decimal(seen), decimal(active))
		r.repeat(func() {
			id := decodeID(r.read(idBytes))
			r.emit("PENDING", name, consumer, id.String(), decimal(pending[id].time), decimal(pending[id].count))
		})
	})
	if version >= withReleased && r.number() > 0 {
		r.fail(errors.New("it has entries released by XNACK, which Tallow lacks"))
	}
}
