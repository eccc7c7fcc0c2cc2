package driver

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A ProvisionalPop follows a gateway's command or block that removes data for a client without a request ID.
type ProvisionalPop struct {
	// Provisional says that the gateway will call [Client.Conclude].
	Provisional bool
	// MayPop says that only its run will tell. It is cancelled as any other plain write is.
	MayPop bool
	// IsAccepted is set once a node has offered its reply, so that it waits for a verdict.
	IsAccepted bool
	// IsEarly, unless it is nil, reports whether the reply would have to wait at the gateway for earlier ones.
	IsEarly func() bool
	// Impatient is set once that client can't be kept waiting. Until then, a provisional pop in doubt is asked for beyond its timeout.
	Impatient *atomic.Bool

	// key and id are those of the latest attempt. An ID is replaced only when it is known to have taken nothing.
	key, id []byte
}

// ForPop returns a Caller for the command or block of a ProvisionalPop.
func (c Caller) ForPop(t *ProvisionalPop) Caller {
	c.pop = t
	return c
}

// name takes an ID that the client has just made for the pop, which may be nil, and returns the one to send.
func (t *ProvisionalPop) name(key, id []byte) []byte {
	if t == nil || !t.Provisional {
		return id
	}
	id = requestid.MarkProvisional(id)
	t.key, t.id = append(t.key[:0], key...), append(t.id[:0], id...)
	return id
}

func (t *ProvisionalPop) noteAccepted() {
	if t != nil {
		t.IsAccepted = true
	}
}

func (t *ProvisionalPop) isEarly() bool { return t != nil && t.IsEarly != nil && t.IsEarly() }

func (t *ProvisionalPop) isProvisional() bool { return t != nil && t.Provisional }

// isSure reports whether there is a pop, whatever its run does.
func (t *ProvisionalPop) isSure() bool { return t != nil && !t.MayPop }

// isPatient reports whether the pop is asked for beyond its timeout. A final one is, since UNKNOWN could not withdraw it.
func (t *ProvisionalPop) isPatient() bool { return t != nil && (!t.Provisional || !t.Impatient.Load()) }

// accept answers a node's offer of a pop's reply, unless that request has been given up. From then on a primary that hears
// no verdict may run the pop, so it can't be given up: however long this process is frozen or cut off, it fetches the reply.
func (c *conn) accept(tag int) {
	const lately = 100 * time.Millisecond
	c.releasesUntil = c.heard + lately
	word := "CANCEL"
	if r := c.owed.at(tag).request; r != nil {
		word, r.replyOffered = "ACCEPT", true
		if r.pop.noteAccepted(); r.pop.isEarly() { // a node of release 0.5 refuses this, and goes on
			c.ask(resp.AppendCommand(nil, "TALLOW", "DEFER", strconv.Itoa(tag)), ignoreReply)
		}
	}
	c.ask(resp.AppendCommand(nil, "TALLOW", word, strconv.Itoa(tag)), ignoreReply)
}

// Conclude tells the partition of a provisional pop whether its reply has a receiver. Only the first call counts.
func (c *Client) Conclude(t *ProvisionalPop, delivered bool) {
	if t == nil || t.id == nil {
		return
	}
	verdict := twophase.FinishOfPop(t.id, clustermap.SlotOf(t.key), delivered)
	c.sendVerdict(verdict.Slot, t.key, verdict.AppendPayload(nil, nil))
	t.key, t.id = nil, nil
}

// sendVerdict outlasts any outage, since the partition's patience does too.
func (c *Client) sendVerdict(slot clustermap.Slot, key, payload []byte) {
	c.finishing.Add(1)
	c.submit(context.Background(), newStep(slot, key, payload), Callback(func(_ Reply, err error) {
		c.finishing.Add(-1)
		if mayPass(err) {
			time.AfterFunc(jitter(roundPause), func() { c.sendVerdict(slot, key, payload) })
		}
	}))
}
