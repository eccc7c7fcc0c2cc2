package survey

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"
)

// An Entry is one call in a slow log.
type Entry struct {
	// ID is the Unix microsecond at which the call ended, so that the nodes' entries fall in order.
	ID int64 `cbor:"1,keyasint"`
	// Took is how long it had its partition to itself.
	Took time.Duration `cbor:"2,keyasint"`
	// Args start with the command's name, and may have been cut short.
	Args   [][]byte `cbor:"3,keyasint"`
	Sender []byte   `cbor:"4,keyasint"`
	Node   string   `cbor:"5,keyasint"`
	// Keys are all that the call names. They are nil if they are many or long, or if it may use others.
	Keys [][]byte `cbor:"6,keyasint,omitempty"`
}

// Time returns when the call ended.
func (e *Entry) Time() time.Time { return time.UnixMicro(e.ID) }

// MaxSenderBytes is more than Sender returns.
const MaxSenderBytes = 1024

// Sender joins a client's address, name and user, none of which can hold a space.
func Sender(address, name, user string) string {
	return fmt.Sprintf("%s %.128s %.128s", address, name, user)
}

// Client takes the Sender apart.
func (e *Entry) Client() (address, name, user []byte) {
	address, name, _ = bytes.Cut(e.Sender, []byte(" "))
	name, user, _ = bytes.Cut(name, []byte(" "))
	return address, name, user
}

func newest(entries []Entry, count int) []Entry {
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(b.ID, a.ID) })
	return entries[:max(min(len(entries), count), 0)]
}

// Settings are those of the slow log. Each node keeps the latest that it has heard of.
type Settings struct {
	// SlowerThan is in microseconds. A negative one turns the log off.
	SlowerThan Setting `cbor:"1,keyasint"`
	MaxLen     Setting `cbor:"2,keyasint"`
}

// A Setting has the Unix microsecond of its change, which is zero for the value that a node has started with.
type Setting struct {
	Value   int64 `cbor:"1,keyasint"`
	Changed int64 `cbor:"2,keyasint"`
}

// Merge takes what other has changed later. Zero settings take everything.
func (s *Settings) Merge(other Settings) {
	if *s == (Settings{}) {
		*s = other
	}
	s.Adopt(other)
}

// Adopt takes what other has changed later.
func (s *Settings) Adopt(other Settings) {
	s.SlowerThan.adopt(other.SlowerThan)
	s.MaxLen.adopt(other.MaxLen)
}

func (s *Setting) adopt(other Setting) {
	if other.Changed > s.Changed {
		*s = other
	}
}
