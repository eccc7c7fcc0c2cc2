package values

import (
	"slices"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/feed"
)

// Each replica sweeps when it likes, so no sweep can tell of an expiry. A key whose expiry is to be told therefore stays in the
// store, and in snapshots, until a logged write names it. Every replica reaps it there, so once. The primary sees to it that one does.

// longestToldValue bounds the strings that are told with their expiry. Every replica has those in one record.
const longestToldValue = longestWhole

// mayAwaitReaping reports whether anybody follows a key's expiry, if that is at some time on the partition's own line.
func mayAwaitReaping(events *clustermap.Events, name []byte, moment int64) bool {
	if events == nil || feed.IsOwnKey(name) {
		return false
	}
	return events.Notify.Tells(clustermap.NotifyExpired) && events.NotifySince < moment ||
		slices.ContainsFunc(events.Feeds, func(f clustermap.Feed) bool { return f.Since < moment && f.Matches(name) })
}

func (h *header) awaitsReaping(events *clustermap.Events, name []byte, ownTime int64) bool {
	return h.expiresAt != 0 && h.expiresAt <= ownTime && mayAwaitReaping(events, name, h.expiresAt)
}

func (h *header) isToldWithValue() bool { return h.kind == TypeString && h.size <= longestToldValue }

// lastsToExpiry is false for a hash whose fields all expire first. Some replica may have swept that one.
func (h *header) lastsToExpiry(scan scanner, area records.Area) bool {
	switch {
	case h.fields == nil || h.fields.count < h.count:
		return true
	case h.spread():
		return len(scan.copies(h.fields.timeSpan(area, timePlace{moment: h.expiresAt}, never), 1)) > 0
	}
	return h.fields.last >= h.expiresAt
}

// An Expiry is a key's end.
type Expiry struct {
	// At is on the partition's own line.
	At int64
	// Value is valid until the next look at a key.
	Value    []byte
	HasValue bool
}

// IsAfter takes an expiry with no time for one that a command has just caused.
func (e Expiry) IsAfter(ownTime int64) bool { return e.At == 0 || ownTime < e.At }

// Reap removes the key if it awaits that, and reports whether there is an expiry to tell of. It must precede any change.
func (k *Key) Reap() (_ Expiry, isTold bool) {
	h := &k.stored
	if k.reaped || !h.awaitsReaping(k.tx.partition.Events(), k.name(), k.records.OwnTime) {
		return Expiry{}, false
	}
	k.reaped, k.changed = true, true // it is absent already, so saving it removes it
	if h.isToldWithValue() {
		return Expiry{h.expiresAt, k.tx.getKey(k.name()).packed, true}, true
	}
	return Expiry{At: h.expiresAt}, h.lastsToExpiry(k.records.Scan, k.records.Area)
}

// RestoreExpiry is SetExpiresAt for a key from a backup. One that has fallen due since stays until it is reaped, if anybody follows it.
func (k *Key) RestoreExpiry(unixMilli int64) {
	isDue, now := k.exists() && unixMilli != 0 && unixMilli <= k.tx.Time(), k.records.OwnTime
	if isDue && k.records.Settings.Level >= sinceRestoresTellExpiries && mayAwaitReaping(k.tx.partition.Events(), k.name(), now) {
		k.touch()
		k.expiresAt = now // the feed may be younger than its own moment
	} else {
		k.SetExpiresAt(unixMilli)
	}
}

// awaitsReaping is false if only the disk could tell.
func (p *Partition) awaitsReaping(name []byte) bool {
	l, known := p.peekKey(name)
	return known && l.awaitsReaping(p.Events(), name, p.State().OwnTime)
}

// walkUnreaped passes on no more of an expired key than will be told. An empty member of a set stands for any other value.
func (s *Snapshot) walkUnreaped(scan records.ScanFunc, name []byte, h *header, packed []byte, visitor Visitor) (err error) {
	if s.events == nil || !h.awaitsReaping(s.events, name, timeOf(&s.State, name)) || !h.lastsToExpiry(scannerOf(scan, &err), s.State.Area) {
		return err
	}
	key := KeyInfo{Name: name, Type: TypeString, Version: h.version, ExpiresAt: h.expiresAt, Elements: 1}
	if !h.isToldWithValue() {
		key.Type, packed = TypeSet, nil
	}
	if err := visitor.Key(key); err != nil {
		return err
	}
	return visitor.Element(Element{Member: packed})
}

const (
	// One search finds about so many bytes of names at most. A reap of more might pass a call's limits for ever.
	reapBytes = 256 * kibibyte
	// A search looks so far ahead, for the time of the next.
	reapLookAheadMillis = 1000
)

// reapBound says that, under some events, no key that may await reaping is listed in an area before a time.
type reapBound struct {
	area   records.Area
	events *clustermap.Events
	from   int64
}

// SearchOverdue returns nil if no key can await reaping at now. Otherwise the caller must run the search, off the core, and
// start no other until done has been called on the core. That gets those of the first most keys that are not locked, and whether more may be due.
func (p *Partition) SearchOverdue(now int64, most int, done func(names [][]byte, isCut bool)) (search func()) {
	state, events, bound := p.State(), p.Events(), &p.reapBound
	if events == nil || !events.TellsExpiries() || state.NextExpiry == 0 || p.Busy() { // an open Tx may have set an expiry that the list lacks
		return nil
	}
	if bound.area != state.Area || bound.events != events {
		*bound = reapBound{area: state.Area, events: events}
	}
	now, from := max(state.ToOwnTime(now), state.OwnTime), max(bound.from, state.NextExpiry)
	if from > now {
		return nil
	}
	bound.from = never // until an expiry is set
	list := p.Capture(state.Area.ExpiriesFrom(from))
	return func() {
		_ = p.store.WhileOpen(func() error { // or else nothing waits for done
			names, first, isCut := readOverdue(list, events, now, most)
			p.store.OnCore(func() {
				bound.from = min(bound.from, first)
				p.LoadHeaders(names, records.Usual, func() {
					done(slices.DeleteFunc(names, func(name []byte) bool {
						l, known := p.peekKey(name)
						return known && !l.awaitsReaping(events, name, now) || p.Blocks().LockOn(name) != nil
					}), isCut)
				})
			})
			return nil
		})
	}
}

// readOverdue consumes a snapshot of the list by expiry. That also lists a hash at its fields' expiries.
func readOverdue(list *records.RangeSnapshot, events *clustermap.Events, now int64, most int) (names [][]byte, first int64, isCut bool) {
	defer list.Close()
	first = now + reapLookAheadMillis
	size := 0
	list.Read(func(key, _ []byte) bool {
		moment, name := records.ParseExpiryKey(key)
		if mayAwaitReaping(events, name, never) {
			if first = min(first, moment); moment <= now {
				names, size = append(names, slices.Clone(name)), size+len(name)
			}
		}
		isCut = len(names) >= most || size >= reapBytes
		return !isCut && (moment <= now || moment < first)
	})
	return names, first, isCut
}
