package idtable

import (
	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/proto/requestid"
)

// Digest names an ID together with the key that scopes it.
type Digest [16]byte

// Request is all that a Table needs to know about one write.
type Request struct {
	Time        int64 // the ID's, in Unix milliseconds. For a kept ID it is when the write ran, which only Record needs.
	Keep        int64 // the seconds for which a kept ID is remembered, and zero for a dated one
	Digest      Digest
	Fingerprint uint64 // of the command, to tell a retry from a reuse
	Slot        uint16 // the key's, so that a restore can find the record's new partition
	// Private says that the reply may hold stored data, and that only a running client knows the ID. Backups leave it out.
	Private bool
	Era     int64 // that the ID names, if any; it is not stored
}

// NewRequest describes a write. The command must be encoded the same way on every retry.
func NewRequest(id requestid.ID, key []byte, slot uint16, command []byte) (r Request) {
	r.Set(&id, new(DigestOf(id, key)), slot, command)
	return r
}

// Set is NewRequest in place, for a caller that has the DigestOf the ID and the key.
func (r *Request) Set(id *requestid.ID, digest *Digest, slot uint16, command []byte) {
	r.Era, _ = id.Era()
	r.Time, r.Keep, r.Digest, r.Fingerprint, r.Slot, r.Private = id.Time, id.Keep, *digest, xxh3.Hash(command), slot, false
}

// DigestOf names an ID within the scope of a key.
func DigestOf(id requestid.ID, key []byte) Digest {
	var buffer [2 * requestid.MaxLength]byte
	return xxh3.Hash128(append(id.AppendCanonical(buffer[:0]), key...)).Bytes()
}

// WithinKeySet returns the same request in the scope of a set of keys, which are given sorted and distinct.
func (r Request) WithinKeySet(id requestid.ID, keys [][]byte) Request {
	r.Digest = id.WithinKeySet(keys)
	return r
}

// refusalTag sets the digest of a refusal apart, since it is no ID's length.
const refusalTag = 0xfe

// refusalSeconds is how long the refusal of a kept ID is remembered. Only a resend looks for it, within minutes.
const refusalSeconds = 3600

// OfRefusal returns the request under which a refusal of this one is recorded, so that its own ID stays unused.
func (r Request) OfRefusal() Request {
	r.Digest = xxh3.Hash128(append([]byte{refusalTag}, r.Digest[:]...)).Bytes()
	r.Keep = min(r.Keep, refusalSeconds)
	return r
}

// OfUnknownScript is OfRefusal for a call that named a script which was not known.
func (r Request) OfUnknownScript() Request { return r.OfRefusal().OfRefusal() }

// Outcome is what a Table knows about a Request.
type Outcome uint8

// The outcomes of a lookup. Only after New may the command run.
const (
	New     Outcome = iota // never seen: run the command, then Record its reply
	Stored                 // a retry: answer with the stored reply
	Reused                 // seen with another command
	Expired                // too old to be remembered
)

func (o Outcome) String() string {
	return [...]string{"new", "stored", "reused", "expired"}[o]
}
