// Package replog has the values that replication shares with the layers above it: log entries, and the disk space for them.
// It knows nothing of commands.
package replog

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
