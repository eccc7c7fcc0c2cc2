package driver

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A stream's write waits for the reads before it, since a read that is sent again must not see it. A pinned read
// is under a request ID: another attempt gets the first one's reply, so the write need not wait. Only a brief
// read is pinned, such as a rank or a length. Every replica stores its reply, which is lost if the write ends in doubt.

// shouldPin reports whether to pin the queue's next request: a write follows soon, or is likely to.
func (q *partitionQueue) shouldPin(r *request) bool {
	const lookahead = 8
	if q.pinned > 0 && r.prev != nil && r.prev.changesData() {
		return r.mayPin()
	}
	for i := 0; i < lookahead && r != nil && r.mayPin(); i++ {
		if r = r.next; r != nil && r.write {
			return true
		}
	}
	return false
}

func (r *request) mayPin() bool { return r.brief && !r.write }

func (r *request) changesData() bool { return r.write && !r.pinned }

// passPinned tells the pinned reads before a write that it is being sent.
func (r *request) passPinned() {
	for read := r.prev; read != nil && read.pinned; read = read.prev {
		read.passed = true
	}
}

// pin puts a read under a request ID. From then on it is sent and retried as a write.
func (r *request) pin(ids *requestid.Generator, dating dating) {
	r.write, r.pinned = true, true
	r.makeID(ids, dating)
	header, _ := resp.ParseItem(r.wire)
	wrapper := resp.AppendCommandHeader(r.scratch[:0], header.Children+2)
	r.scratch = resp.AppendArgument(resp.AppendArgument(wrapper, "ONCE"), r.id)
	r.wire = slices.Replace(r.wire, 0, header.Size, r.scratch...)
}
