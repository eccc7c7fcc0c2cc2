// Package resends recognises a pipeline that a stock client sends again.
//
// Such a client gives up on slow replies, hangs up, and sends the same bytes on another connection. A plain write
// among them would count twice. So a connection keeps a [Notice] of each slow pipeline in its process's [Registry],
// and gateways pass their notices on to each other. A pipeline that matches a notice is that one's twin. It is a resend
// if the first client has left without its replies, and runs as any other if that client stays.
package resends

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// MostComparedBytes bounds what is compared behind a pipeline's first plain write.
const MostComparedBytes = 256 << 10

// HeadBytes is how much of that shows a pipeline to be the beginning of another. It is less than any client's buffer.
const HeadBytes = 1 << 10

// A Fingerprint tells pipelines apart by their bytes and their origin.
type Fingerprint struct {
	// Lead hashes the origin, and the bytes up to the end of the first plain write. It is zero until there is one.
	Lead uint64
	// Rest hashes the RestBytes that follow, and Head the first HeadBytes of them, if there are so many.
	Rest, Head uint64
	RestBytes  uint32
	// IsJoined says that the lead is short and came in one piece with more, as it will in a resend.
	IsJoined bool
	// IsWhole says that nothing has come behind the rest, so a longer pipeline is another.
	IsWhole bool
	// IsPiece says that these bytes were all answered, so only a longer pipeline is a resend.
	IsPiece bool
	// OnlyHolds says that a match waits for the last word, and is no resend whatever that is.
	OnlyHolds bool
}

// LeadOf returns a Fingerprint's Lead, given a hash of its bytes.
func LeadOf(bytes uint64, origin string) uint64 { return bytes ^ xxhash.Sum64String(origin) }

// A State is what is known of a slow pipeline's client.
type State uint8

const (
	// Harmless says that it has its replies, or that none of its writes has run or ever will.
	Harmless State = iota
	// Waiting says that it is still connected.
	Waiting
	// Unsure says that it may have hung up, or that it has and its writes are being withdrawn.
	Unsure
	// Left says that it has hung up without its replies, and that a write may have run.
	Left
	// spent says that the resend has come. No later word counts.
	spent
)

// A Notice is the latest word on one slow pipeline. Gateways send its fields as they stand here, in little-endian order.
type Notice struct {
	ID uint64
	// Whole is zero unless the notice is for another form in which a pipeline may come again. It is void once that pipeline has come as it was.
	Whole uint64
	State State
	Fingerprint
	// Bytes is how much of the pipeline has been read. Nothing beyond that has run.
	Bytes uint64
	// Source hashes the client's address and name. A resend must have the same, unless the pipeline StoodStill at a gateway:
	// that is let wait only because its resend will be recognised.
	Source     uint64
	StoodStill bool
}

// A heading begins a gateway's message, and its notices follow.
type heading struct{ Sender, Number uint64 }

func encode(from heading, notices []Notice) []byte {
	wire, _ := binary.Append(nil, binary.LittleEndian, from) // both have a fixed size
	wire, _ = binary.Append(wire, binary.LittleEndian, notices)
	return wire
}

func decodeHeading(wire []byte) (from heading, notices []byte) {
	size, err := binary.Decode(wire, binary.LittleEndian, &from)
	if err != nil {
		return from, nil
	}
	return from, wire[size:]
}

func decode(wire []byte) []Notice {
	notices := make([]Notice, len(wire)/binary.Size(Notice{}))
	_, _ = binary.Decode(wire, binary.LittleEndian, notices) // wire is long enough
	return notices
}
