package call

import "lanternfall.example/tallow/internal/proto/clustermap"

// MaxDraftBytes bounds a drafted reply, which is built before anything has found memory for it.
const MaxDraftBytes = minChargedReply - 1

// A Draft says that a read has run outside the core, after it arrived, and that its Reply is set.
// The core either accepts that reply, and has it confirmed like any other, or runs the read itself.
type Draft struct {
	// At is the last entry that had been applied, and zero if there is no draft.
	At clustermap.Position
	// Until is a time before which nothing that the read saw expires.
	Until int64
}

// HasDraft reports whether the request's Reply is a draft.
func (request *Request) HasDraft() bool { return request.Draft.At.Seq != 0 }

// A ReadIndex is a backup's word that it has applied all that some reads must see. The zero value says nothing.
type ReadIndex struct {
	// Ticket is the core's number for a moment by which those reads had arrived.
	Ticket uint64
	Epoch  clustermap.Epoch
	Seq    clustermap.Seq
	// Now is the primary's time, at which they run.
	Now int64
}
