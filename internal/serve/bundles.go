package serve

import (
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Committed entries are taken a few dozen at a time. Their calls are opened together, so that each is
// decoded once for the Machine's preview and for its applying, and the Machine may apply them as a bundle.

// A batch has openedCalls at most. openedBytes ends one of long calls, such as blocks, early enough for all that they need to
// stay in the processor's cache.
const openedCalls, openedBytes = 64, 5 << 10

// An openCall is that of a committed entry, until the entry has been applied.
type openCall struct {
	at clustermap.Position
	*call.Call
}

// hasOpened reports whether e, the next entry to apply, has its call. That is the same one for as long as it waits for data.
func (r *partition) hasOpened(e *call.Entry) bool {
	return r.opened.Len() > 0 && r.opened.Front().at == e.Position
}

// openCalls opens those of the first of the next entries, and adds them to what the Machine is shown next.
func (r *partition) openCalls(entries []call.Entry) {
	h := r.host
	r.dropCalls()
	count := 0
	for bytes := 0; count < min(len(entries), openedCalls) && bytes < openedBytes; count++ {
		bytes += len(entries[count].Payload)
		prefetchPayload(entries[count].Payload)
	}
	writes := r.inflight.writes.Items()
	for i := range count {
		e := &entries[i]
		c := h.calls.Open(e.Payload)
		c.Committed = true
		r.opened.Push(openCall{e.Position, c})
		h.upcoming = append(h.upcoming, call.Previewed{Partition: r.id, Call: c})
		if i < len(writes) {
			writes[i].Prefetch()
		}
	}
}

func (r *partition) dropCalls() {
	for r.opened.Len() > 0 {
		r.dropNextCall()
	}
}

func (r *partition) dropNextCall() {
	if r.opened.Len() > 0 {
		r.host.calls.Release(r.opened.Pop().Call)
	}
}

// applyBundle offers the Machine the open entries, of which the first has been prepared. It reports whether any has ended.
func (r *partition) applyBundle(entries []call.Entry) bool {
	h := r.host
	if r.opened.Len() < 2 || r.admission.feedsReaders(r.opened.Front().Call) {
		return false
	}
	r.inflight.settleEarlier(&entries[0])
	bundle := r.appendBundle(h.bundle[:0], entries)
	applied, err := h.Machine.ApplyBundle(r.id, bundle, r.share.slice())
	clear(bundle)
	ended := runningCall{ran: r.share.spend() / time.Duration(max(applied, 1))}
	for i := range applied {
		r.takeEntry(&ended, &entries[i])
		r.noteRan(&ended)
		r.endEntry(&ended)
	}
	if err != nil {
		r.takeEntry(&ended, &entries[applied])
		r.failEntry(&ended, err)
	}
	return applied > 0 || err != nil
}

// appendBundle appends the open entries, each with the reply to fill. It stops at the end of an epoch, since the first
// entry of the next may restart requests.
func (r *partition) appendBundle(bundle []call.Committed, entries []call.Entry) []call.Committed {
	opened, writes := r.opened.Items(), r.inflight.writes.Items()
	for i := range min(len(opened), len(entries)) {
		next := call.Committed{Entry: &entries[i], Call: opened[i].Call}
		if at := next.Entry.Position; at != opened[i].at || at.Epoch != entries[0].Epoch {
			break
		}
		if len(writes) > 0 && writes[0].at == next.Entry.Position {
			writes[0].PrefetchRoom()
			next.Reply, writes = writes[0].BeginReply(), writes[1:]
		}
		bundle = append(bundle, next)
	}
	return bundle
}
