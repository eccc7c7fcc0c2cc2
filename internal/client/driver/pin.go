package driver

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A stream's write waits for the reads before it, since a read that is sent again must not see it. A pinned read
// is under a request ID: another attempt gets the first one's reply, so the write need not wait. Only a brief
// read is pinned, such as a rank or a length. Every replica stores its reply, which is lost if the write ends in doubt.

// A pinning says how far a read has come in that.
type pinning uint8

const (
	unpinnable pinning = iota
	pinnable
	pinned
	// pinnedAndPassed says that a write has been sent behind it.
	pinnedAndPassed
)

// shouldPin reports whether to pin the queue's next request: a write follows soon, or is likely to.
func (q *partitionQueue) shouldPin(r *request) bool {
	const lookahead = 8
	if q.pinned > 0 && r.prev != nil && r.prev.isCallersWrite() {
		return r.mayPin()
	}
	for i := 0; i < lookahead && r != nil && r.mayPin(); i++ {
		if r = r.next; r != nil && r.isWrite() {
			return true
		}
	}
	return false
}

func (r *request) mayPin() bool { return r.pinning == pinnable }

func (r *request) isPinned() bool { return r.pinning >= pinned }

// passPinned tells the pinned reads before a write that it is being sent.
func (r *request) passPinned() {
	for read := r.prev; read != nil && read.isPinned(); read = read.prev {
		read.pinning = pinnedAndPassed
	}
}

// pin puts a read under a request ID. From then on it is sent and retried as a write.
func (r *request) pin(ids *requestid.Generator, dating dating) {
	r.access, r.pinning = logged, pinned
	r.makeID(ids, dating)
	header, _ := resp.ParseItem(r.wire)
	wrapper := resp.AppendCommandHeader(r.scratch[:0], header.Children+2)
	r.scratch = resp.AppendArgument(resp.AppendArgument(wrapper, "ONCE"), r.id)
	r.wire = slices.Replace(r.wire, 0, header.Size, r.scratch...)
}
