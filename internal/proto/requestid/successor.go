package requestid

import (
	"bytes"
	"fmt"
)

// Successor returns an ID under which a request can go on in another slot, given its valid ID and a fresh generated one
// for that slot. It has the request's date, and names an era only if the request's does, so the two are remembered alike.
func Successor(text, fresh []byte) []byte {
	id, _ := Parse(text)
	if _, isGenerated := id.Era(); isGenerated {
		_, fresh, _ = bytes.Cut(fresh, []byte("-"))
	}
	return id.Renamed(fresh)
}

// IsKeptSuccessor reports whether a valid ID has the form that Successor gives a kept one's.
func IsKeptSuccessor(text []byte) bool {
	if !IsKept(text) {
		return false
	}
	_, name := cutKept(text)
	id, err := Parse(name)
	_, isGenerated := id.Era()
	return err == nil && isGenerated
}

// KeptAsLong returns a successor with the seconds of the ID that has led to it. It may be stored with those of an earlier attempt.
func KeptAsLong(successor, text []byte) []byte {
	id, _ := Parse(text)
	if id.Keep == 0 || !IsKept(successor) {
		return successor
	}
	_, name := cutKept(successor)
	return Kept(name, id.Keep)
}

// MaxLeadMilliseconds is how far an ID may be dated ahead of the clock.
const MaxLeadMilliseconds = 60_000

// DatedNoEarlier returns a fresh generated ID that is remembered for as long as one which is dated ahead.
func DatedNoEarlier(fresh []byte, other ID) []byte {
	id, _ := Parse(fresh)
	if lead := other.Time - id.Time; lead <= 0 || lead > MaxLeadMilliseconds {
		return fresh
	}
	_, name, _ := bytes.Cut(fresh, []byte("-"))
	return other.Renamed(name)
}

// Renamed returns the text of another ID that is remembered for as long as this one.
func (id ID) Renamed(name []byte) []byte {
	if id.Keep > 0 {
		return Kept(name, id.Keep)
	}
	return fmt.Appendf(nil, "%d-%s", id.Time, name)
}
