package control

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// An EdgeReport is what a node says of its work as an edge of one slot.
type EdgeReport struct {
	Slot clustermap.Slot `cbor:"1,keyasint,omitempty"`
	// AsOf is the version of the map that gave it the slot's keys.
	AsOf clustermap.Version `cbor:"2,keyasint,omitempty"`
	// CutOff says that its requests do not reach the primary.
	CutOff bool `cbor:"3,keyasint,omitempty"`
	// Filling says that it relays the reads of some key until its copy is whole.
	Filling bool `cbor:"4,keyasint,omitempty"`
	// NoCopy, if set, is why it can't keep a copy of some sorted set.
	NoCopy string `cbor:"5,keyasint,omitempty"`
	// Wait is how long a client's read has lately taken there. It is zero if that is not known, as before level 7.
	Wait time.Duration `cbor:"6,keyasint,omitempty"`
}

// SlotUsage is the requests a second that a node gets for a slot from clients that an edge could serve, which gateways are not.
type SlotUsage struct {
	Slot         clustermap.Slot `cbor:"1,keyasint,omitempty"`
	OpsPerSecond int64           `cbor:"2,keyasint,omitempty"`
	// Reads are those of them that only read, and Exchanges those that were the first of their packet.
	Reads     int64 `cbor:"4,keyasint,omitempty"`
	Exchanges int64 `cbor:"5,keyasint,omitempty"`
	// Key is that of most of them, if any is.
	Key []byte `cbor:"3,keyasint,omitempty"`
}
