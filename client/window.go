package client

// Many callers share the connections to a node, and whatever is sent on one stands before all that follows. So a lane
// keeps what exceeds its share of a connection's window, where that delays nobody else and is not in doubt if its
// time ends.

const (
	// windowBytes is what a node takes on one connection before it pauses. Nobody may hold more of it than is
	// left free, so the requests to a partition that is held leave room for the others.
	windowBytes = 16 << 20
	// leastShare is what a lane may have in flight however full the window is.
	leastShare = 16 << 10
	// mostBulkBytes ends the allowance of one bulk request to each partition.
	mostBulkBytes = 4 * windowBytes
)

// A node serves one connection's requests to a partition in their order. Once it owes crowdedDebts, a stream
// that takes turns has only turnLength in flight, or a few deep pipelines would stand before every other client.
const crowdedDebts, turnLength = 1024, 16

// A window counts the bytes of a connection's unanswered requests, even those that were given up.
type window struct {
	bytes int
	// The rest is kept for a bulk connection only.
	byPartition map[int]int
	// waiting has the lanes with a bulk request to send and nothing in flight, in order of arrival.
	waiting   []laneKey
	admitting bool // admitWaiting is about to run
}

func (w *window) add(partition, bytes int) {
	w.bytes += bytes
	if w.byPartition == nil {
		return
	}
	if w.byPartition[partition] += bytes; w.byPartition[partition] == 0 {
		delete(w.byPartition, partition)
	}
}

// admits reports whether a partition may have another bulk request in flight.
func (w *window) admits(partition int) bool {
	if held := w.byPartition[partition]; held > 0 {
		return held < windowBytes-w.bytes
	}
	return w.bytes < mostBulkBytes
}

// size is what a request counts for in a window. A check holds the place of its pop.
func (r *request) size() int { return max(len(r.wire), r.checkedBytes) }

// hasRoomFor reports whether a lane with requests in flight may add its next. If not, a reply has it look again.
func (l *lane) hasRoomFor(r *request) bool {
	c := l.conn
	switch {
	case l.inFlight >= l.window:
		return false
	case r.takesTurns && l.inFlight >= turnLength && c.owed.count >= crowdedDebts:
		return false
	case r.bulk:
		return c.bulk && len(c.window.waiting) == 0 && c.window.admits(l.partition)
	case c.bulk && l.bulky == 0 && r.weight == 0:
		return false // it goes back to the main connection
	}
	return l.bytes < max(windowBytes-c.window.bytes, leastShare)
}

// beginRun chooses the connection of a lane with nothing in flight. If it returns false, the lane waits for room there.
func (l *lane) beginRun(r *request, now instant) bool {
	client := l.client
	c := client.connFor(client.router.primary(l.partition), r.bulk)
	l.routedIn = client.router.edition
	if l.awaitsRoom && l.conn == c && !l.admitted {
		return false
	}
	l.conn = c
	l.noteProgress(now)
	w := &c.window
	l.awaitsRoom = r.bulk && !l.admitted && (len(w.waiting) > 0 || !w.admits(l.partition))
	if l.awaitsRoom {
		w.waiting = append(w.waiting, l.key)
		c.scheduleAdmission()
	}
	return !l.awaitsRoom
}

// scheduleAdmission has the waiting lanes look for room, but not at once: the caller may be in the middle of a change to one.
func (c *conn) scheduleAdmission() {
	if w := &c.window; len(w.waiting) > 0 && !w.admitting {
		w.admitting = true
		c.client.after(0, c.admitWaiting)
	}
}

// admitWaiting lets go the lanes for which there is room, or all if the connection has failed.
func (c *conn) admitWaiting() {
	w, now := &c.window, now()
	w.admitting = false
	waiting := w.waiting
	w.waiting = nil
	for _, key := range waiting {
		switch l := c.client.lanes[key]; {
		case l == nil || !l.awaitsRoom || l.conn != c: // it has ended or moved on
		case c.failed || w.admits(l.partition):
			l.awaitsRoom, l.admitted = false, !c.failed
			l.advance(now)
		default:
			w.waiting = append(w.waiting, key)
		}
	}
}
