package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// Many primaries write to one disk, and its reports show each of them the same free space. So before a large write is
// logged, its primary claims the space from every replica, and each node promises its space only once.
//
// A claim that any node denies is withdrawn from all of them. It is made again after a random pause, so that two rivals
// don't keep blocking each other.

// A Claim is a primary's attempt to reserve disk space for one write. The zero value is ready for [Replica.Pursue].
type Claim struct {
	replog.DiskClaim
	// ticket names the latest round of questions. It is zero before the first, and after a denial.
	ticket           uint64
	askedAt, retryAt time.Duration
	unanswered       []*peer
}

// IsAsked reports whether the replicas have been asked, and none has denied it since. It is false for nil.
func (c *Claim) IsAsked() bool { return c != nil && c.ticket != 0 }

// A promise is disk space that this node has set aside for a claim.
type promise struct {
	replica *Replica
	epoch   clustermap.Epoch
	ticket  uint64
	bytes   int64
	madeAt  time.Duration
	// until is the write's entry, once that has been logged.
	until clustermap.Seq
	// own is set at the primary.
	own *Claim
}

// A claimNote is what the messages about a claim say. A note without bytes ends the claim, at once or with an entry.
type claimNote struct {
	replog.DiskClaim
	ticket   uint64
	until    clustermap.Seq
	promised bool
}

// Pursue moves a leader's claim on. size says what to ask for, and is called whenever a round of questions may begin.
// It returns the bytes that have been asked for and not denied, and whether the write must wait before it goes by that.
// A write that is late takes a denial for final. A follower that stays silent holds up no write, like one that is down.
func (r *Replica) Pursue(c *Claim, size func() replog.DiskClaim, late bool) (promised int64, wait bool) {
	h := r.host
	if r.promiseFor(c.ticket) == nil || h.now-c.askedAt > h.claimLife/2 { // so no write is logged on a promise that has lapsed
		r.EndClaim(c, 0)
		c.DiskClaim = size()
		if c.Bytes > 0 && h.now >= c.retryAt && (!late || c.retryAt == 0) {
			r.askFor(c)
		}
	}
	if c.ticket == 0 {
		return 0, c.Bytes > 0 && !late
	}
	return c.Bytes, h.now-c.askedAt < h.claimLife/4 && slices.ContainsFunc(c.unanswered, func(p *peer) bool { return !p.suspected })
}

// AwaitsFirstAnswers reports whether a claim, which may be nil, has lately been made and has never been denied.
func (r *Replica) AwaitsFirstAnswers(c *Claim) bool {
	return c.IsAsked() && c.retryAt == 0 && r.host.now-c.askedAt < r.host.claimLife/2
}

func (r *Replica) askFor(c *Claim) {
	h := r.host
	note := claimNote{DiskClaim: c.DiskClaim, ticket: h.NextTicket()}
	if !r.promise(note, c) {
		c.retryAt = h.now + h.tuning.Tick
		return
	}
	c.ticket, c.askedAt, c.unanswered = note.ticket, h.now, nil
	for _, f := range r.lead.followers {
		if f.limitsWrites() {
			c.unanswered = append(c.unanswered, f.peer)
		}
	}
	r.tellClaim(note)
}

func (r *Replica) tellClaim(note claimNote) {
	for _, f := range r.lead.followers {
		if f.limitsWrites() {
			r.host.sendWithin(0, f.peer, &message{kind: kindClaim, partition: r.id, epoch: r.config.Epoch, claim: note})
		}
	}
}

// EndClaim releases a claim, which may be nil. The followers keep the space until they have applied the entry until, or
// free it at once if that is zero. The primary always frees it at once, since its Machine counts what it has logged.
func (r *Replica) EndClaim(c *Claim, until clustermap.Seq) {
	if c == nil {
		return
	}
	if own := r.promiseFor(c.ticket); own != nil {
		own.bytes = 0
		r.tellClaim(claimNote{ticket: c.ticket, until: until})
	}
	c.ticket = 0
}

func (r *Replica) receiveClaim(note claimNote) {
	made := r.promiseFor(note.ticket)
	switch {
	case note.Bytes > 0:
		answer := claimNote{ticket: note.ticket, promised: made != nil || r.promise(note, nil)}
		r.host.sendWithin(0, r.host.peer(r.config.Leader.Node), &message{kind: kindPromise, partition: r.id, epoch: r.config.Epoch, since: r.since, claim: answer})
	case made == nil:
	case note.until == 0:
		made.bytes = 0
	default:
		made.until = note.until
	}
}

func (f *follower) receivePromise(note claimNote) {
	const mostTicksToRetry = 8
	r, h := f.replica, f.replica.host
	made := r.promiseFor(note.ticket)
	if made == nil {
		return
	}
	c := made.own
	c.unanswered = slices.DeleteFunc(c.unanswered, func(p *peer) bool { return p == f.peer })
	if !note.promised {
		r.EndClaim(c, 0)
		c.retryAt = h.now + time.Duration(h.random.Int64N(mostTicksToRetry*int64(h.tuning.Tick)))
	}
	r.noteChange()
}

// promise sets space aside, if the disk has it beside what has been promised.
func (r *Replica) promise(note claimNote, own *Claim) bool {
	h, all := r.host, note.DiskClaim
	h.promises = slices.DeleteFunc(h.promises, func(p promise) bool { return p.hasEnded() })
	for _, p := range h.promises {
		all.Bytes += p.bytes
	}
	if !h.machine.HasDiskSpace(all) {
		return false
	}
	h.promises = append(h.promises, promise{replica: r, epoch: r.config.Epoch, ticket: note.ticket, bytes: note.Bytes, madeAt: h.now, own: own})
	return true
}

func (r *Replica) promiseFor(ticket uint64) *promise {
	for i := range r.host.promises {
		if p := &r.host.promises[i]; p.replica == r && p.epoch == r.config.Epoch && p.ticket == ticket && !p.hasEnded() {
			return p
		}
	}
	return nil
}

// hasEnded reports whether the space is free again. A promise also lapses by time, since its write may have been
// dropped, or the message that ends it lost.
func (p *promise) hasEnded() bool {
	r, h := p.replica, p.replica.host
	if p.bytes == 0 || h.Replica(r.id) != r || r.config.Epoch != p.epoch || r.since == 0 || r.Unfit() {
		return true
	}
	if p.until != 0 {
		return r.applied >= p.until
	}
	return h.now-p.madeAt > h.claimLife
}
