package rdb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
)

// An encoding is one way in which a snapshot stores a type.
type encoding struct {
	typeName string
	read     func(*Reader)
}

const moduleValue, valkeyHashWithExpiry = 7, 22

var encodings = map[byte]encoding{
	0:  {"string", func(r *Reader) { r.emit(r.text()) }},
	2:  {"set", func(r *Reader) { r.repeat(func() { r.emit(r.text()) }) }},
	4:  {"hash", func(r *Reader) { r.repeat(func() { r.emit(r.text(), r.text()) }) }},
	5:  {"zset", func(r *Reader) { r.repeat(func() { r.emit(r.text(), r.score()) }) }},
	11: {"set", (*Reader).intset},
	16: {"hash", (*Reader).packedPairs},
	17: {"zset", (*Reader).packedPairs},
	18: {"list", (*Reader).quicklist},
	19: {"stream", func(r *Reader) { r.stream(plainStream) }},
	20: {"set", (*Reader).packedItems},
	21: {"stream", func(r *Reader) { r.stream(withActiveTimes) }},
	22: {"hash", func(r *Reader) { r.repeat(func() { r.emitField(r.text(), r.text(), r.time()) }) }},
	24: {"hash", (*Reader).redisHashWithExpiry},
	25: {"hash", (*Reader).redisPackedHashWithExpiry},
	26: {"stream", func(r *Reader) { r.stream(withProducers) }},
	27: {"stream", func(r *Reader) { r.stream(withReleased) }},
}

func (r *Reader) chooseEncoding(code byte) {
	switch r.value = encodings[code]; {
	case code == moduleValue:
		r.fail(errors.New("it has a module's type, which Tallow lacks"))
	case r.value.read == nil, code == valkeyHashWithExpiry && r.isRedis:
		r.fail(fmt.Errorf("it has the RDB encoding %d, which Tallow cannot read", code))
	}
}

func (r *Reader) score() string {
	return strconv.FormatFloat(math.Float64frombits(binary.LittleEndian.Uint64(r.read(8))), 'g', -1, 64)
}

func (r *Reader) intset() {
	set := listpack{r, r.text()}
	width, count := int(littleEndian(set.take(4))), int(littleEndian(set.take(4)))
	if width < 2 || width > 8 || width*count != len(set.rest) {
		r.fail(errDamaged)
	}
	for set.rest != "" && r.err == nil {
		r.emit(decimal(littleEndian(set.take(width))))
	}
}

func (r *Reader) packedItems() {
	for pack := r.listpack(); pack.more(); {
		r.emit(pack.next())
	}
}

func (r *Reader) packedPairs() {
	for pack := r.listpack(); pack.more(); {
		r.emit(pack.next(), pack.next())
	}
}

func (r *Reader) quicklist() {
	const plainNode = 1
	r.repeat(func() {
		if r.number() == plainNode {
			r.emit(r.text())
		} else {
			r.packedItems()
		}
	})
}

func (r *Reader) emitField(field, value string, expiresAt int64) {
	if expiresAt > 0 {
		r.emit(field, value, decimal(expiresAt))
	} else {
		r.emit(field, value)
	}
}

// redisHashWithExpiry has each expiry as a distance from just before the earliest.
func (r *Reader) redisHashWithExpiry() {
	earliest := r.time()
	r.repeat(func() {
		expiresAt := int64(r.number())
		if expiresAt != 0 {
			expiresAt += earliest - 1
		}
		r.emitField(r.text(), r.text(), expiresAt)
	})
}

func (r *Reader) redisPackedHashWithExpiry() {
	r.time() // the earliest expiry
	for pack := r.listpack(); pack.more(); {
		r.emitField(pack.next(), pack.next(), pack.number())
	}
}
