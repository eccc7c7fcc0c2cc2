package serve

import "lanternfall.example/tallow/internal/proto/call"

// A primary loads the data of many writes side by side, before it logs them. A replica that loaded
// each entry's only when its turn came would fall ever further behind, and make a failover long.

// Data is loaded for at most this many entries beyond the applied one. One step looks at this many bytes of them.
const (
	loadAheadEntries = 256
	loadAheadBytes   = 256 << 10
)

// loadAhead starts the loads of the committed entries that follow one which waits for the disk.
func (r *partition) loadAhead() {
	next, entries := r.Applied()+1, r.Unapplied()
	if r.loadedAhead < next || r.loadedAhead > r.Commit() {
		r.loadedAhead = next
	}
	last, bytes := min(r.Commit(), r.Applied()+loadAheadEntries), 0
	for _, e := range entries[min(len(entries), int(r.loadedAhead-r.Applied())):] {
		if e.Seq > last || bytes >= loadAheadBytes {
			return
		}
		started := r.host.Machine.LoadAhead(call.Upcoming{Partition: r.id, Payload: e.Payload, Committed: true})
		if !started {
			return
		}
		r.loadedAhead = e.Seq
		bytes += len(e.Payload)
	}
}
