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
	// Former, unless it is zero, is the request's fingerprint to release 0.5, whose gateways also serve at level 7. It is not stored.
	Former uint64
	Owner  requestid.Owner
	Slot   uint16 // the key's, so that a restore can find the record's new partition
	// Private says that the reply may hold stored data, and that only a running client knows the ID. Backups leave it out.
	Private bool
	Era     int64 // that the ID names, if any; it is not stored
}

// NewRequest describes a write. The command must be encoded the same way on every retry.
func NewRequest(id requestid.ID, key []byte, slot uint16, command []byte) (r Request) {
	r.Set(&id, new(DigestOf(id, key)), slot)
	r.Fingerprint = xxh3.Hash(command)
	return r
}

// Set is NewRequest in place and without a fingerprint, for a caller that has the DigestOf the ID and the key.
func (r *Request) Set(id *requestid.ID, digest *Digest, slot uint16) {
	*r = Request{}
	r.Time, r.Keep, r.Digest, r.Slot = id.Time, id.Keep, *digest, slot
	r.Era, _ = id.Era()
}

// repeats reports whether a request is a retry of the one that has a record under its digest, and may get its reply.
func (r *Request) repeats(fingerprint uint64, owner requestid.Owner) bool {
	return (fingerprint == r.Fingerprint || r.Former != 0 && fingerprint == r.Former) && owner.Answers(r.Owner)
}

// DigestOf names an ID within the scope of a key.
func DigestOf(id requestid.ID, key []byte) Digest {
	var buffer [2 * requestid.MaxLength]byte
	return xxh3.Hash128(append(id.AppendCanonical(buffer[:0]), key...)).Bytes()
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
	Reused                 // seen with another command, or as another user's
	Expired                // too old to be remembered
)

func (o Outcome) String() string {
	return [...]string{"new", "stored", "reused", "expired"}[o]
}
