package conn

import (
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/front/resends"
)

// A client writes a long pipeline in pieces, and a piece may be all answered before the next comes. A resend then begins before
// the trace does. So the traces that may have been such pieces have notices too, which match only with the command that came next.
// The known libraries fill a buffer for each piece. Any other may write each command by itself, and so looks like one that awaits each reply.

// These bound them. A client that only sends long pipelines, or never pauses, would have no end of them.
const mostBeginnings, mostShortBeginnings = 16, 4

// A beginning is an earlier trace at which the client's pipeline may have begun.
type beginning struct {
	// Its Lead does not have the origin yet.
	resends.Fingerprint
	// id is zero until it has had a notice.
	id, firstByte uint64
	isShort       bool
}

// beginningsOfNext returns those of whatever follows the trace.
func (c *Conn) beginningsOfNext() []beginning {
	t := &c.trace
	isShort := t.consumed < clientBufferBytes
	if isShort && (c.session.ResendsWholePipelines() || c.worker.now-t.beganAt >= 3*c.noticePeriod()) || c.resendsSingly() {
		return nil
	}
	switch {
	case !t.hasPlainUpdate && isShort:
		return nil
	case !t.hasPlainUpdate:
		return t.beginnings
	case isShort && len(t.beginnings) >= mostShortBeginnings:
		t.beginnings = slices.Delete(t.beginnings, 1, len(t.beginnings)-mostShortBeginnings+2)
	case len(t.beginnings) == mostBeginnings: // the oldest followed a short trace or a pause, and so is sure to have begun a pipeline
		t.beginnings = slices.Delete(t.beginnings, 1, 2)
	}
	own := beginning{Fingerprint: t.fingerprint(), firstByte: t.firstByte, isShort: isShort}
	own.IsPiece = t.restBytes < resends.MostComparedBytes
	return append(t.beginnings, own)
}

// extendBeginning adds the first input of a trace to the piece before it, given the hash of that one's rest.
func (t *trace) extendBeginning(rest *xxhash.Digest, data []byte) {
	if len(t.beginnings) == 0 {
		return
	}
	if b := &t.beginnings[len(t.beginnings)-1]; b.IsPiece {
		data = data[:min(len(data), resends.MostComparedBytes-int(b.RestBytes))]
		_, _ = rest.Write(data) // it never fails
		b.Rest, b.RestBytes, b.IsPiece = rest.Sum64(), b.RestBytes+uint32(len(data)), false
	}
}

// postBeginnings is given the ID of the trace's own notice, if it has one. Short ones are so common that only a fault gives them notices.
func (c *Conn) postBeginnings(beginnings []beginning, state resends.State, whole uint64) {
	for i := range beginnings {
		b := &beginnings[i]
		if b.id == 0 && b.isShort && (!c.trace.stoodStill || !c.sawFault()) {
			continue
		}
		if b.id == 0 {
			b.id = rand.Uint64()
		}
		notice := resends.Notice{ID: b.id, Whole: whole, State: state, Fingerprint: c.withOrigin(b.Fingerprint), Bytes: c.received - b.firstByte}
		notice.IsJoined = notice.IsJoined || b.isShort && c.leftAt == 0 // a lone command does not wait to see what follows it
		c.post(notice, nil)
	}
}
