package conn

import (
	"math/rand/v2"
	"slices"

	"lanternfall.example/tallow/internal/front/resends"
)

// A client writes a long pipeline in pieces, each of at least a buffer, and a piece may be all answered before the next comes.
// A resend then begins before the trace does. So the traces that may have been such pieces have notices too.

// mostBeginnings bounds those. A client that only sends long pipelines would have no end of them.
const mostBeginnings = 16

// A beginning is an earlier trace at which the client's pipeline may have begun.
type beginning struct {
	resends.Fingerprint
	id, firstByte uint64
}

// beginningsOfNext returns those of whatever follows the trace.
func (c *Conn) beginningsOfNext() []beginning {
	t := &c.trace
	if t.consumed < clientBufferBytes || c.resendsSingly() {
		return nil
	}
	if !t.hasPlainUpdate || t.restBytes == resends.MostComparedBytes { // nothing could show that a resend is longer
		return t.beginnings
	}
	if len(t.beginnings) == mostBeginnings { // the oldest followed a short trace, and so is sure to have begun a pipeline
		t.beginnings = slices.Delete(t.beginnings, 1, 2)
	}
	own := beginning{c.fingerprint(), rand.Uint64(), t.firstByte}
	own.IsPiece = true
	return append(t.beginnings, own)
}

func (c *Conn) postBeginnings(beginnings []beginning, state resends.State) {
	for _, b := range beginnings {
		c.post(resends.Notice{ID: b.id, State: state, Fingerprint: b.Fingerprint, Bytes: c.received - b.firstByte}, nil)
	}
}
