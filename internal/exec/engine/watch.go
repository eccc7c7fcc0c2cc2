package engine

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// departures lists the keys that lately left a partition: those that a command
// deleted, or gave an expiry by which they may leave without one.
//
// A watched key that exists is checked by its version. One that is absent both at
// WATCH and at EXEC has none, yet may have come and gone in between, and only this
// list can tell. It decides whether blocks run, so it is replicated state, kept in
// the partition's metadata. Numbers are big-endian, and the oldest departure is first:
//
//	| format (1) | highest version no longer listed (8) | ( version (8) | key hash (4) ) ... |
type departures []byte

const (
	departuresFormat      = 1
	departuresHeaderBytes = 1 + 8
	departureBytes        = 8 + 4
	// maxDepartures bounds the list. A watch of an absent key that outlasts so many
	// departures fails although its key may be untouched, which is safe: the caller retries.
	maxDepartures = 32
)

// departuresOf reads a partition's list. A restore leaves one that vouches for nothing before it.
func departuresOf(tx *values.Tx) departures {
	if version, _, restored := parseRestoreMark(tx.Metadata()); restored {
		return departures{}.forgetAll(version)
	}
	return tx.Metadata()
}

func hashKey(name []byte) uint32 { return uint32(xxh3.Hash(name)) }

// forgetAll returns, in d's memory, an empty list that vouches for nothing before version.
func (d departures) forgetAll(version uint64) departures {
	return binary.BigEndian.AppendUint64(append(d[:0], departuresFormat), version)
}

// with returns, in d's memory, the list with one more departure.
func (d departures) with(name []byte, version uint64) departures {
	if len(d) == 0 {
		d = d.forgetAll(0)
	}
	if listed := d[departuresHeaderBytes:]; len(listed) == maxDepartures*departureBytes {
		// A prepared share departs with the version of its Prepare, so the oldest need not be the lowest.
		d = append(d.forgetAll(max(binary.BigEndian.Uint64(listed), binary.BigEndian.Uint64(d[1:]))), listed[departureBytes:]...)
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(d, version), hashKey(name))
}

// mayInclude reports whether the key may have departed after a version.
func (d departures) mayInclude(name []byte, after uint64) bool {
	if len(d) == 0 {
		return false
	}
	keyHash := hashKey(name)
	for listed := d[departuresHeaderBytes:]; len(listed) > 0; listed = listed[departureBytes:] {
		if binary.BigEndian.Uint64(listed) > after && binary.BigEndian.Uint32(listed[8:]) == keyHash {
			return true
		}
	}
	return binary.BigEndian.Uint64(d[1:]) > after
}

// lifetime says how surely a key stays.
type lifetime uint8

const (
	absent lifetime = iota
	expiring
	lasting
)

func lifetimeOf(key *values.Key) lifetime {
	switch {
	case key.Type() == values.TypeNone:
		return absent
	case key.ExpiresAt() != 0 || key.ExpiringFields() > 0:
		return expiring
	default:
		return lasting
	}
}

// runWrite runs a command that may change keys, and notes their departures.
func (x *execution) runWrite(cmd *command.Command) {
	tx := x.scope.Tx
	x.lifetimes = values.Grow(tx, x.lifetimes[:0], cmd.KeyCount())
	var first *values.Key // which is most often the only one
	for i := range cmd.KeyCount() {
		key := tx.Key(cmd.KeyAt(i))
		if x.lifetimes = append(x.lifetimes, lifetimeOf(key)); i == 0 {
			first = key
		}
	}
	if cmd.Spec.Is(command.PerPartition) {
		x.noteFlush()
	}
	if events := x.partition.Events(); events != nil && events.TellsAny() && x.logged && x.call.Writes {
		x.runTelling(cmd, events)
	} else {
		x.runner.Run(&x.scope, cmd, &x.out)
	}
	for i, before := range x.lifetimes {
		key := first
		if i > 0 {
			key = tx.Key(cmd.KeyAt(i))
		}
		if now := lifetimeOf(key); now != before && now != lasting {
			x.noteDeparture(cmd.KeyAt(i))
		}
	}
}

func (x *execution) noteDeparture(name []byte) {
	x.departures = append(x.departures[:0], departuresOf(x.tx)...).with(name, x.tx.Version())
	x.tx.SetMetadata(x.departures)
}

// noteFlush precedes the deletion of every key. It lists them if the list has room, so that a watch of a key that stays absent holds.
func (x *execution) noteFlush() {
	var names [][]byte
	lists := x.scope.Level() >= sinceFlushesListKeys
	for cursor, more := values.Cursor(0), lists; more; more = lists && cursor != 0 {
		cursor = x.tx.Scan(cursor, maxDepartures+1, func(name []byte, _ values.Type) { names = append(names, bytes.Clone(name)) })
		lists = len(names) <= maxDepartures
	}
	if !lists {
		x.tx.SetMetadata(x.departures.forgetAll(x.tx.Version()))
		return
	}
	for _, name := range names {
		x.noteDeparture(name)
	}
}

// watchesHold reports whether every watched key of a call is unchanged.
func (x *execution) watchesHold(c *call.Call) bool {
	tx := x.scope.Tx
	for i := range x.watchesAhead(c) {
		watch := c.Watches[i]
		key := tx.Key(watch.Key)
		if version, existed := handler.OpenToken(watch.Token); existed {
			if handler.WatchedVersion(key) != version {
				return false
			}
		} else if lifetimeOf(key) != absent || departuresOf(tx).mayInclude(watch.Key, version) {
			return false
		}
	}
	return true
}
