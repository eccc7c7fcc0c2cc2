package requestid

import (
	"crypto/sha256"
	"encoding/binary"
)

// An Owner says whose request an ID's record is, and so who may get its reply.
//
// Most requests need none: their commands have been checked against their user's rules, and only the same commands get the reply.
// That fails for a restricted user's script, whose commands are checked as it runs, and for such a user's step of a block across
// slots, whose fingerprint and reply no node can check. Those requests are personal. They neither get another user's reply, nor give theirs to one.
//
//	| hash of the user's name: 62 bits | 1 | is personal |
type Owner uint64

const (
	// Unowned is for the records of feature levels below 7, which answer any user.
	Unowned Owner = 0
	// Anybody is for a checked request whose user may do anything, or is not known.
	Anybody Owner = 2

	personal Owner = 1
	userBits       = ^Owner(3)
)

// Of returns the personal owner for a restricted user. If that is a gateway's, o is the owner that the gateway has named.
// The hash must withstand a user who chooses o.
func (o Owner) Of(user string) Owner {
	hash := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(o&userBits)), user...))
	return Owner(binary.BigEndian.Uint64(hash[:]))&userBits | Anybody | personal
}

// Checked returns the owner for a request of the same user that is not personal.
func (o Owner) Checked() Owner { return o &^ personal }

// Answers reports whether a request of the asker may get the reply of a record that has this owner.
// Only the engine itself asks without one.
func (o Owner) Answers(asker Owner) bool {
	return o == Unowned || asker == Unowned || o&userBits == asker&userBits || (o|asker)&personal == 0
}
