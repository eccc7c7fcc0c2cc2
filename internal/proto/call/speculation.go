package call

import "lanternfall.example/tallow/internal/proto/clustermap"

// MaxSpeculativeBytes bounds a speculative reply, which is built before anything has found memory for it.
const MaxSpeculativeBytes = minChargedReply - 1

// A Speculation says that a read has already run, on a socket thread and after it arrived, and that its Reply is set.
// That spares the core the reads of a hot key. The core either accepts the reply and has it confirmed like any other, or
// runs the read itself.
type Speculation struct {
	// At is the last entry that had been applied, and zero if there is no speculation.
	At clustermap.Position
	// Until is a time before which nothing that the read saw expires.
	Until int64
}

// IsSpeculative reports whether the request's Reply comes from a speculative read.
func (request *Request) IsSpeculative() bool { return request.Speculation.At.Seq != 0 }

// A ReadIndex is a backup's word that it has applied all that some reads must see. The zero value says nothing.
type ReadIndex struct {
	// Ticket is the core's number for a moment by which those reads had arrived.
	Ticket uint64
	Epoch  clustermap.Epoch
	Seq    clustermap.Seq
	// Now is the primary's time, at which they run.
	Now int64
}
