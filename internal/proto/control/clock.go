package control

import "lanternfall.example/tallow/internal/proto/clustermap"

// ClockTolerance is how far apart clocks may be, in milliseconds, and still agree.
const ClockTolerance = 1000

// ClocksAgree reports whether two times in milliseconds are within the tolerance.
func ClocksAgree(a, b int64) bool { return max(a-b, b-a) <= ClockTolerance }

// Timely reports whether a message came quickly enough to say what time it is. A late one looks like a clock that is
// behind. echo is its receiver's monotonic clock as the sender knew it, so now less echo covers the way there and back.
func Timely(echo, now int64) bool { return ClocksAgree(echo, now) }

// KeeperID tells apart the monotonic clocks of successive leaders. Zero is none.
type KeeperID int64

// ClockReading is a node's vote on what time it is. Times are in Unix milliseconds, and zero if unknown.
type ClockReading struct {
	// Wall is its machine's clock.
	Wall int64 `cbor:"1,keyasint,omitempty"`
	// Kept is the cluster's time as the node keeps it, in Epoch.
	Kept  int64              `cbor:"2,keyasint,omitempty"`
	Epoch clustermap.Version `cbor:"3,keyasint,omitempty"`
	// Sent is the node's monotonic clock. Echo is that of Keeper, as last heard, plus the time since.
	Sent   int64    `cbor:"4,keyasint,omitempty"`
	Keeper KeeperID `cbor:"5,keyasint,omitempty"`
	Echo   int64    `cbor:"6,keyasint,omitempty"`
	// Memory is sent until the node has first been told the time.
	Memory TimeMemory `cbor:"7,keyasint,omitzero"`
}

// TimeMemory is what a node that has just started knows of the cluster's time in Epoch.
type TimeMemory struct {
	Epoch clustermap.Version `cbor:"1,keyasint,omitempty"`
	// Last is the time that its folder last noted.
	Last int64 `cbor:"2,keyasint,omitempty"`
	// Now adds what its kernel has counted since. It is zero after a reboot.
	Now int64 `cbor:"3,keyasint,omitempty"`
}

// ClusterTime answers a ClockReading with the time that most machines have confirmed.
type ClusterTime struct {
	Epoch clustermap.Version `cbor:"1,keyasint,omitempty"`
	// Now is in Unix milliseconds, and zero if the controllers know no better than the node.
	Now int64 `cbor:"2,keyasint,omitempty"`
	// Lead is how far most machines' clocks are ahead of Now, while the cluster waits to follow them.
	Lead int64 `cbor:"3,keyasint,omitempty"`
	// Sent is the monotonic clock of Keeper, and Echo is the Sent of the reading.
	Keeper KeeperID `cbor:"4,keyasint,omitempty"`
	Sent   int64    `cbor:"5,keyasint,omitempty"`
	Echo   int64    `cbor:"6,keyasint,omitempty"`
}
