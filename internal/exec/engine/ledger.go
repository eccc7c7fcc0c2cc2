package engine

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A primary sizes grants by the fullest disk among a partition's replicas. Each partition has a standing share
// of that, so small that all can use theirs at once. A write that needs more gets a raised grant to itself.

const (
	// The standing grants of all partitions together are half of the space. They are
	// sized for fewestPartitions at least, since a new node has yet to see the others.
	standingShare, fewestPartitions = 2, 64
	// A write is granted forecastFactor times its forecast, while such raises take a quarter of the space at most.
	forecastFactor, forecastShare = 4, 4
	// A draw shows in the space that every replica has told within drawDelay.
	drawDelay = 750 * time.Millisecond
)

// A ledger has the disk space that a node has granted, and that its peers' reports may not show yet.
type ledger struct {
	store    *values.Store
	pending  []pendingGrant
	renewals []renewal
	// paces has what an entry has lately been charged for rewrites, in each partition.
	paces map[*values.Partition]pace
	// drawn is what entries have been charged since drawnSince, and drawnBefore what in the drawDelay before.
	drawn, drawnBefore draws
	drawnSince         time.Time
	// longWrites has the bytes of those that have lately been admitted.
	longWrites tally
}

// draws are the charges of a period.
type draws struct {
	added, rewritten int64
	// writtenBefore is the store's WrittenBytes at its start.
	writtenBefore int64
}

// A pace is a charge for rewrites, spread over the entries since the one before.
type pace struct {
	at    clustermap.Seq
	bytes int64
}

// A renewal is a standing grant that was logged while the writes before it had yet to use up the last.
type renewal struct {
	partition *values.Partition
	at        clustermap.Position
	bytes     int64
}

// A pendingGrant is a partition's latest grant, until the write behind it has been applied.
type pendingGrant struct {
	partition *values.Partition
	until     clustermap.Position
	stoppedAt clustermap.Seq
	// reserved is the sum of the raises, of which the last ends at raisedUntil.
	reserved    int64
	raisedUntil clustermap.Seq
}

// noteDraw takes a charge, and the part of it that may never be written.
func (l *ledger) noteDraw(charge, rewritten int64) {
	l.forgetOldDraws()
	l.drawn.added += charge - rewritten
	l.drawn.rewritten += rewritten
}

func (l *ledger) notePace(p *values.Partition, at clustermap.Seq, rewritten int64) {
	if l.paces == nil {
		l.paces = map[*values.Partition]pace{}
	}
	l.paces[p] = pace{at, rewritten / max(int64(at-l.paces[p].at), 1)}
}

// expected is what so many of a partition's entries are likely to draw.
func (l *ledger) expected(p *values.Partition, entries clustermap.Seq) int64 {
	const remembered = 64
	if last := l.paces[p]; p.Applied().Seq-last.at < remembered {
		return last.bytes * int64(entries)
	}
	return 0
}

func hasPassed(p *values.Partition, position clustermap.Position) bool {
	applied := p.Applied()
	return applied.Epoch != position.Epoch || applied.Seq >= position.Seq
}

func (l *ledger) forgetOldDraws() {
	fresh := draws{writtenBefore: l.store.WrittenBytes()}
	switch age := time.Since(l.drawnSince); {
	case age >= 2*drawDelay:
		l.drawn, l.drawnBefore, l.drawnSince = fresh, fresh, time.Now()
	case age >= drawDelay:
		l.drawn, l.drawnBefore, l.drawnSince = fresh, l.drawn, l.drawnSince.Add(drawDelay)
	}
}

// outstanding first forgets the grants that have been used, or that a failover has ended.
func (l *ledger) outstanding() int64 {
	var total int64
	if now, before := &l.drawn, &l.drawnBefore; now.added+now.rewritten+before.added+before.rewritten > 0 {
		l.forgetOldDraws()
		// Busy keys are charged for each rewrite and written far less often. That must not use up a disk that has room.
		total = now.added + before.added + min(now.rewritten+before.rewritten, l.store.WrittenBytes()-before.writtenBefore)
	}
	l.renewals = slices.DeleteFunc(l.renewals, func(r renewal) bool { return hasPassed(r.partition, r.at) })
	for _, r := range l.renewals {
		total += r.bytes
	}
	l.pending = slices.DeleteFunc(l.pending, func(g pendingGrant) bool { return hasPassed(g.partition, g.until) })
	for i := range l.pending {
		g := &l.pending[i]
		if g.partition.Applied().Seq >= g.raisedUntil {
			g.reserved = 0
		}
		total += g.reserved
	}
	return total
}

func (l *ledger) pendingIn(p *values.Partition) *pendingGrant {
	for i := range l.pending {
		if l.pending[i].partition == p {
			return &l.pending[i]
		}
	}
	return nil
}

// noteGrant records a grant for the write that will be logged at seq.
func (l *ledger) noteGrant(p *values.Partition, seq clustermap.Seq, raise int64) {
	g := l.pendingIn(p)
	if g == nil {
		l.pending = append(l.pending, pendingGrant{partition: p})
		g = &l.pending[len(l.pending)-1]
	}
	g.until, g.stoppedAt = clustermap.Position{Epoch: p.Applied().Epoch, Seq: seq}, p.Settings().DiskGrant.StoppedAt
	if raise > 0 {
		g.reserved, g.raisedUntil = g.reserved+raise, seq
	}
}

// AwaitsDiskSpace reports whether a prepared write fits on the disks only once what has been granted to
// others shows there or proves to be unused, or once old copies have been freed. Ask again at each tick.
func (e *Engine) AwaitsDiskSpace(id clustermap.PartitionID, c *call.Call) (waits bool) {
	defer survivePanic(id, func() { waits = false })
	if c.Kind != call.Command || c.Decode() != nil {
		return false
	}
	if fits, fitsAlone := e.judgeLongWrite(c); !fits {
		return fitsAlone
	}
	p := e.store.Partition(id)
	if need, space := c.DiskNeed, e.diskSpace(c).forCall(c); need > 0 {
		return need <= space && need > space-e.ledger.outstanding()
	}
	return e.awaitsRewriteQuota(c, p)
}

// DiskClaimOf returns the raise that a write which has exceeded its grant would get, or nothing if it does not fit.
func (e *Engine) DiskClaimOf(c *call.Call) call.DiskClaim {
	free := e.diskSpace(c).less(e.ledger.outstanding()).forCall(c)
	if c.DiskNeed > free {
		return call.DiskClaim{}
	}
	return call.DiskClaim{Bytes: raiseAfterStop(c, free), Frees: onlyRemoves(c)}
}

// HasDiskSpace reports whether this node's disk has the space beside what is in its ledger.
func (e *Engine) HasDiskSpace(claim call.DiskClaim) bool {
	space, spare := e.store.DiskSpace()
	if claim.Frees {
		space = spare
	}
	return claim.Bytes <= space-e.ledger.outstanding()
}

// fitsOnDisk reports whether every replica has the space that a write is known to need.
func (e *Engine) fitsOnDisk(c *call.Call, p *values.Partition) bool {
	_, rewritten := handler.ForecastBytes(p, &c.Call)
	need, space := c.DiskNeed, e.diskSpace(c).forCall(c)
	return c.DiskPromised != call.DiskDenied && (rewritten == 0 || rewritten <= space) && (need == 0 || need <= space-e.ledger.outstanding())
}

// grantFor sets the grant that must precede a write that has been admitted, if it needs one.
func (e *Engine) grantFor(c *call.Call, p *values.Partition) {
	settings, outstanding := &p.State().Settings, e.ledger.outstanding()
	seq := p.Applied().Seq + c.Unapplied + 1
	free := e.diskSpace(c).less(outstanding)
	shares := int64(standingShare * max(e.store.MostPartitions(), fewestPartitions))
	grant := clustermap.DiskGrant{Growth: free.growth / shares, Spare: free.spare / shares, StoppedAt: settings.DiskGrant.StoppedAt}
	raise := raiseAfterStop(c, free.forCall(c))
	if c.DiskPromised > 0 {
		raise = min(raise, c.DiskPromised)
	}
	if written, _ := handler.ForecastBytes(p, &c.Call); raise == 0 && written > 0 {
		likely := forecastFactor * written
		if likely > free.forCall(c)/shares && outstanding+likely <= free.forCall(c)/forecastShare {
			raise = likely // which spares it a stop
		}
	}
	if raise == 0 && e.grantServes(p, grant) {
		standing := free.forCall(c) / shares
		if !e.grantRunsLow(c, p, standing) || outstanding+standing > free.forCall(c)/forecastShare {
			return
		}
		at := clustermap.Position{Epoch: p.Applied().Epoch, Seq: seq}
		e.ledger.renewals = append(e.ledger.renewals, renewal{p, at, standing})
	}
	grant.Growth, grant.Spare = max(grant.Growth, min(raise, free.growth)), max(grant.Spare, raise)
	c.Grant = call.GrantPayload(grant)
	e.ledger.noteGrant(p, seq+1, raise)
}

// grantRunsLow reports whether the writes in the log since the partition's latest grant are
// likely to draw half of a standing one. Renewing it then spares a pipeline of rewrites its stops.
func (e *Engine) grantRunsLow(c *call.Call, p *values.Partition, standing int64) bool {
	entries := c.Unapplied
	if pending := e.ledger.pendingIn(p); pending != nil {
		entries = min(entries, p.Applied().Seq+c.Unapplied+1-pending.until.Seq)
	}
	return entries > 0 && e.ledger.expected(p, 1) <= standing && e.ledger.expected(p, entries+1) > standing/2
}

// raiseAfterStop returns the grant for a write that has exceeded one, or 0. Its need is nearly always the whole, unless that
// write is stopped again, at a later job. The grant then grows fast. Others keep half of what the write may not need.
func raiseAfterStop(c *call.Call, free int64) int64 {
	need := min(c.DiskNeed, free)
	headroom := need / 4
	if c.Stops > 1 {
		headroom = 7 * need
	}
	return need + min(headroom, (free-need)/2)
}

// grantServes reports whether the partition's latest grant will do in place of a new standing one.
func (e *Engine) grantServes(p *values.Partition, wanted clustermap.DiskGrant) bool {
	if pending := e.ledger.pendingIn(p); pending != nil {
		isRaised := pending.raisedUntil == pending.until.Seq
		return !isRaised && (wanted.StoppedAt == 0 || wanted.StoppedAt == pending.stoppedAt)
	}
	isNear := func(left, wanted int64) bool { return wanted/2 <= left && left <= 2*wanted }
	left := &p.State().Settings.DiskGrant
	return left.Given && left.StoppedAt == 0 && isNear(left.Growth, wanted.Growth) && isNear(left.Spare, wanted.Spare)
}
