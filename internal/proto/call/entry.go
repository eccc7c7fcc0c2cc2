package call

import "lanternfall.example/tallow/internal/proto/clustermap"

// Entry is one step in a partition's history.
type Entry struct {
	clustermap.Position
	// Time is the primary's clock in Unix milliseconds, or zero if it does not know the time. It can fall from one
	// entry to the next; a partition's time is the highest that it has applied in its clock epoch.
	Time int64
	// Seed settles the entry's random choices.
	Seed uint32
	// Payload is an encoded call, and is never modified. An entry without one only
	// moves the partition's time on.
	Payload []byte
}

// Size is what an entry counts for in windows and memory bounds.
func (e *Entry) Size() int { return len(e.Payload) + 48 }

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
