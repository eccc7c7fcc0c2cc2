package values

import "lanternfall.example/tallow/internal/data/records"

// Settling a hash after a mass expiry means counting all those fields, and a call that did so would hold its partition.
// So a request first waits while they are counted off the core. Settling then takes that count, and finds what it would have found.

// mostCountsAhead bounds the hashes of one partition whose counts are kept.
const mostCountsAhead = 1024

// A countAhead is what a scan has found of the expiries of a hash that has very many.
type countAhead struct {
	area records.Area
	// of is the header that was counted, and due what settling it at the time through would find.
	of      header
	through int64
	due     overdue
	// Before calmUntil no more than slowLapsed other fields expire, besides the added ones.
	calmUntil int64
	added     int
	// waiting is empty once the scan has ended.
	waiting []func()
}

// countOf returns the count, perhaps unfinished, of a hash that has expiries.
func (p *Partition) countOf(h *header) *countAhead {
	if c := p.sweep.counts[h.fields.byTime]; c != nil && c.area == p.State().Area {
		return c
	}
	return nil
}

// settles reports whether the count has ended, and nothing has written or settled the hash since it began.
func (c *countAhead) settles(h *header) bool {
	return c != nil && len(c.waiting) == 0 && c.of.version == h.version && c.of.fields.next == h.fields.next && c.of.fields.count == h.fields.count
}

// mayHaveMassExpiry returns the header of a key in memory, if over slowLapsed of its fields may be overdue at a time.
func (p *Partition) mayHaveMassExpiry(name []byte, ownTime int64) *header {
	l, known := p.peekKey(name)
	if known && l.ExpiringFields() > slowLapsed && l.isUnsettledAt(ownTime) && !l.expiredAt(ownTime) && p.Blocks().LockOn(name) == nil {
		return &l.header
	}
	return nil
}

// NeedsCountAhead reports whether opening a key at some time might take long without CountAhead.
func (p *Partition) NeedsCountAhead(name []byte, unixMilli int64) bool {
	now := max(p.State().ToOwnTime(unixMilli), p.State().OwnTime)
	h := p.mayHaveMassExpiry(name, now)
	if h == nil || p.Busy() || p.store.Closing() || !p.isWritten(new(records.Needs), h) {
		return false
	}
	c := p.countOf(h)
	if c == nil || len(c.waiting) > 0 || now >= c.calmUntil || c.added > slowLapsed {
		return true
	}
	return c.due.Elements > slowLapsed && h.isUnsettledAt(c.through) && !c.settles(h)
}

// HasMassExpiry reports whether CountAhead has found that a hash will be IsSlowToWalk once it is settled.
func (p *Partition) HasMassExpiry(name []byte) bool {
	l, known := p.peekKey(name)
	if !known || l.fields == nil {
		return false
	}
	c := p.countOf(&l.header)
	return c.settles(&l.header) && c.due.Elements > slowLapsed
}

// CountAhead follows a NeedsCountAhead that was true. It calls done on the core, later.
func (p *Partition) CountAhead(name []byte, unixMilli int64, done func()) {
	s, now := p.store, max(p.State().ToOwnTime(unixMilli), p.State().OwnTime)
	h := p.mayHaveMassExpiry(name, now)
	if c := p.countOf(h); c != nil && len(c.waiting) > 0 {
		c.waiting = append(c.waiting, done)
		return
	}
	if p.sweep.counts == nil || len(p.sweep.counts) >= mostCountsAhead {
		p.sweep.counts = map[records.Generation]*countAhead{}
	}
	f, c := h.fields, &countAhead{area: p.State().Area, of: *h, through: now, waiting: []func(){done}}
	p.sweep.counts[f.byTime] = c
	source := p.Capture(f.timeSpan(c.area, timePlace{moment: f.next}, never))
	s.AddSlowLoad(func() {
		due := f.findOverdue(source.Scan, c.area, now, never)
		calmUntil := endOfCalm(source.Scan, f.timeSpan(c.area, timePlace{moment: now + 1}, never))
		source.Close()
		s.OnCore(func() {
			waiting := c.waiting
			c.due, c.calmUntil, c.waiting = due, calmUntil, nil
			for _, ready := range waiting {
				ready()
			}
		})
	})
}

// endOfCalm returns the expiry that follows the first slowLapsed of a span, or never.
func endOfCalm(scan scanner, keys records.Span) (moment int64) {
	moment, left := never, slowLapsed
	scan.fields(keys, func(field listedField) bool {
		if left--; left < 0 {
			moment = field.moment
		}
		return left >= 0
	})
	return moment
}

// findOverdue is for a spread hash that has just been opened. It scans only what has not been counted ahead.
func (k *Key) findOverdue(ownTime int64) overdue {
	c := k.tx.partition.countOf(&k.header)
	if !c.settles(&k.header) || c.due.last > ownTime {
		return k.fields.findOverdue(k.records.Scan, k.records.Area, ownTime, never)
	}
	if c.due.next > ownTime {
		return c.due
	}
	rest := *k.fields
	rest.next = c.due.next
	due := rest.findOverdue(k.records.Scan, k.records.Area, ownTime, never)
	due.Size = due.Plus(c.due.Size)
	return due
}
