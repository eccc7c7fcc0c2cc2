package engine

import (
	"time"

	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/data/zset"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// CopyReadBatch is the most reads that a CopyReader previews at once.
const CopyReadBatch = stepReads

// longestCopyRead is no real bound, since a coroutine's Try also counts steps. So a stalled thread does not give up a short read.
const longestCopyRead = time.Second

// A CopyReader runs reads on a copy of one sorted set, for one goroutine. Like a Speculator it is an engine
// of its own over a mirror, so a read meets the same handler as at the primary.
type CopyReader struct{ speculator Speculator }

// NewCopyReader returns a reader that must be closed.
func NewCopyReader() *CopyReader {
	return &CopyReader{Speculator{mirror: values.NewCopyMirror(), execution: newLoneExecution(0)}}
}

// Close ends its coroutine.
func (r *CopyReader) Close() { r.speculator.execution.coroutine.Stop() }

// Show says what the next reads see. A nil set lets go of the last.
func (r *CopyReader) Show(key []byte, set *zset.SortedSet, state changes.State) {
	r.speculator.mirror.ShowCopy(key, set, state)
}

// Preview decodes a batch of requests for Read, and fetches what they will need into the processor's cache.
func (r *CopyReader) Preview(batch []*call.Request) {
	d := &r.speculator
	d.accesses = d.accesses[:0]
	for i, request := range batch {
		if d.calls[i].Reset(request.Payload); d.calls[i].Decode() == nil {
			d.addAccess(&d.calls[i].Commands[0])
		}
	}
	if len(d.accesses) > 1 {
		d.mirror.Preview(d.accesses)
	}
}

// Read runs one of that batch. It leaves the reply empty, and reports false, if the read is so long that it would hold up the others.
func (r *CopyReader) Read(index int, reply *call.Reply) (answered bool) {
	d := &r.speculator
	c, buffer := &d.calls[index], reply.Body
	if c.Decode() == nil && c.Level <= d.mirror.Settings().Level {
		reply.Whole = !c.Commands[0].Spec.Is(command.FeedsCopies) // nothing could stream the rest
		answered, _ = d.try(c, reply, 0, longestCopyRead)
	}
	reply.Whole = false
	if answered = answered && command.RefusalIn(reply.Body) == command.NotRefused; !answered {
		reply.Discard()
		reply.Body = buffer
	}
	return answered
}
