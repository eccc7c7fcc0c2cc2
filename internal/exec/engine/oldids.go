package engine

import (
	"time"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// warmIDMilliseconds is the age up to which an ID's record, if it has one, is surely in memory.
	warmIDMilliseconds = 5000
	// Loaded pages are forgotten all at once, when there are this many or the first is this old.
	maxWarmPages = 16 << 10
	warmPageLife = 5 * time.Second
)

// idPage names the records of a partition that the look-up of one request ID scans.
type idPage struct {
	partition clustermap.PartitionID
	from      string
}

// warmPages has the pages that were loaded lately. They lie in Pebble's block cache, which
// cannot be asked what it holds, so without this a call would never stop loading its page.
type warmPages struct {
	pages map[idPage]bool
	until time.Time
}

func (w *warmPages) has(page idPage) bool { return w.pages[page] && time.Now().Before(w.until) }

func (w *warmPages) add(page idPage) {
	if now := time.Now(); len(w.pages) == maxWarmPages || !now.Before(w.until) {
		w.pages, w.until = map[idPage]bool{}, now.Add(warmPageLife)
	}
	w.pages[page] = true
}

// mayReadOldID reports whether the look-up of a call's request ID could need the disk.
func mayReadOldID(p *values.Partition, c *call.Call) bool {
	return c.RequestID != nil && isOldDate(p, c.ID.Time)
}

func isOldDate(p *values.Partition, date int64) bool {
	return date <= p.Time()-warmIDMilliseconds || p.RequestIDs().Predates(date)
}

// readsOldID is mayReadOldID that asks the index, for a call with one key.
func (e *Engine) readsOldID(p *values.Partition, c *call.Call) (reads bool) {
	if isKept(c) {
		return true
	}
	if mayReadOldID(p, c) {
		_, _, reads = p.RequestIDs().WouldRead(e.requestsOf(c, p.Settings().Level)[0])
	}
	return reads
}

// loadRequestIDs has a call wait for the records that the look-up of its request ID would read from the disk.
func (e *Engine) loadRequestIDs(p *values.Partition, c *call.Call, ready func()) {
	if !mayReadOldID(p, c) {
		return
	}
	for _, request := range e.requestsOf(c, p.Settings().Level) {
		load := func(from, to []byte) {
			page := idPage{p.ID(), string(from)}
			if e.warmPages.has(page) {
				return
			}
			if done := e.await(c, ready); isKept(c) || !e.reindex(p, request, page, done) {
				p.LoadRequestIDs(from, to, func() {
					e.warmPages.add(page)
					done()
				})
			}
		}
		if isKept(c) {
			for from, to := range p.RequestIDs().KeptSpans(request) {
				load(from, to)
			}
		} else if from, to, reads := p.RequestIDs().WouldRead(request); reads {
			load(from, to)
		}
	}
}

// reindex calls done once the index covers a request's date again. It returns false if that does already.
func (e *Engine) reindex(p *values.Partition, request idtable.Request, pages idPage, done func()) (started bool) {
	if e.reindexing[pages] == nil {
		reindexing := p.RequestIDs().Reindex(request)
		if reindexing == nil {
			return false
		}
		e.store.LoadThen(reindexing.Read, func() {
			reindexing.Finish()
			waiting := e.reindexing[pages]
			delete(e.reindexing, pages)
			for _, done := range waiting {
				done()
			}
		})
	}
	e.reindexing[pages] = append(e.reindexing[pages], done)
	return true
}

// youngestRetryMilliseconds spares fresh IDs a second look-up. Clients wait longer than this before they retry.
const youngestRetryMilliseconds = 250

// Recall answers a retry from its stored reply, so that it costs the log and the backups nothing.
// It leaves a reply that is long, or must be read from the disk, to an entry, which can pause.
func (e *Engine) Recall(id clustermap.PartitionID, c *call.Call, now int64, reply *call.Reply) (recalled bool) {
	defer survivePanic(id, func() { recalled = false })
	if c.Kind != call.Command || c.Decode() != nil || c.RequestID == nil || c.Step != nil || c.ID.Time > now-youngestRetryMilliseconds {
		return false
	}
	if isKept(c) { // its age is unknown, and most are fresh
		return false
	}
	p := e.store.Partition(id)
	outcome, stored, err := e.lookUpID(p, &e.requestsOf(c, p.Settings().Level)[0], now)
	if err != nil || outcome != idtable.Stored || !stored.AtHand() {
		return false
	}
	body, _ := stored.Bytes() // only the disk can fail
	if records.IsLong(body) {
		return false
	}
	e.stats.Retries++
	reply.Body = append(reply.Body, body...)
	return true
}
