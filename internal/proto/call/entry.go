package call

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// Replication knows these types without knowing of calls.
type (
	Entry     = replog.Entry
	Capacity  = replog.Capacity
	DiskClaim = replog.DiskClaim
)

// Committed is an entry that is about to be applied. Its Reply is nil if nobody waits for it.
type Committed struct {
	Entry *Entry
	Call  *Call
	Reply *Reply
}

// Previewed is a call that the engine is about to be asked to prepare, read or apply.
type Previewed struct {
	Partition clustermap.PartitionID
	*Call
}

// Upcoming is a call that waits behind one whose data is being loaded.
type Upcoming struct {
	Partition clustermap.PartitionID
	Payload   []byte
	// Committed tells an entry from a request that has just arrived.
	Committed bool
}
