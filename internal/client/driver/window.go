package driver

import "time"

// Many callers share the connections to a node, and whatever is sent on one stands before all that follows. So a queue
// keeps what exceeds its share of a connection's window, where that delays nobody else and is not in doubt if its
// time ends.

const (
	// windowBytes is what a node takes on one connection before it pauses. Nobody may hold more of it than is
	// left free, so the requests to a partition that is held leave room for the others.
	windowBytes = 16 << 20
	// leastShare is what a queue may have in flight however full the window is.
	leastShare = 16 << 10
	// mostBulkBytes ends the allowance of one bulk request to each partition.
	mostBulkBytes = 4 * windowBytes
)

// A node serves one connection's requests to a partition in their order. Once it owes crowdedReplies, a stream
// that takes turns has only turnLength in flight, or a few deep pipelines would stand before every other client.
const crowdedReplies, turnLength = 1024, 16

// A script may take a thousand times as long as a command, so that count bounds no wait. A client that gets no reply for seconds
// can't be seen to be there, and has its writes refused (front/conn/presence.go). So a gateway's stream starts with firstScripts in flight.
// Each prompt reply adds one. Behind a longScriptWait it has only twice as many as are answered in a scriptBurst. Quick scripts
// that wait for a slow commit are all answered together, so their number still grows.
const (
	leastScripts, firstScripts  = 4, 16
	longScriptWait, scriptBurst = 100 * time.Millisecond, 10 * time.Millisecond
)

// A scriptWindow is one queue's.
type scriptWindow struct {
	// growth is beyond firstScripts.
	growth int
	// burst counts the replies since burstAt, and lastBurst those of the one before.
	burst, lastBurst int
	burstAt          instant
}

func (w *scriptWindow) size() int { return firstScripts + w.growth }

func (w *scriptWindow) noteReply(sentAt, now instant) {
	if now-w.burstAt > scriptBurst {
		w.burst, w.lastBurst, w.burstAt = 0, w.burst, now
	}
	if w.burst++; now-sentAt > longScriptWait {
		w.growth = max(2*w.burst, 2*w.lastBurst, leastScripts) - firstScripts
	} else {
		w.growth = min(w.growth+1, maxInFlight)
	}
}

// A room says how a queue with nothing in flight stands with its connection's window.
type room uint8

const (
	roomUnasked room = iota
	// roomAwaited: it is among the queues that wait for the window.
	roomAwaited
	// roomGranted: its next request may go at once.
	roomGranted
)

// A window counts the bytes of a connection's unanswered requests, even those that were given up.
type window struct {
	bytes int
	// byPartition is kept for a bulk connection only.
	byPartition map[int]int
	// waiting has the queues with a request to send and nothing in flight, in order of arrival.
	waiting   []queueKey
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

// admits reports whether a queue with nothing in flight may send to a partition.
func (c *conn) admits(partition int) bool {
	return !c.isBackedUp() && (!c.bulk || c.window.admits(partition))
}

// size is what a request counts for in a window. A preflight holds the place of its pop.
func (r *request) size() int { return max(len(r.wire), r.popBytes) }

// hasRoomFor reports whether a queue with requests in flight may add its next. If not, a reply has it look again.
func (q *partitionQueue) hasRoomFor(r *request) bool {
	c := q.conn
	switch {
	case q.inFlight >= q.window || q.isCanary || c.isBackedUp() || !q.mayFollowInRun(r):
		return false
	case q.atBackup && (!r.suitsBackup() || q.client.reads.share == 0):
		return false
	case r.mode == forwarded && !r.isForMany && q.inFlight >= turnLength && c.owed.count >= crowdedReplies:
		return false
	case r.taking.IsScript && r.mode == forwarded && !r.isForMany && q.scripts >= q.scriptWindow.size():
		return false
	case r.bulk:
		return c.bulk && len(c.window.waiting) == 0 && c.window.admits(q.partition)
	case c.bulk && q.bulky == 0 && r.weight == 0:
		return false // it goes back to the main connection
	}
	return q.bytes < max(windowBytes-c.window.bytes, leastShare)
}

// beginRun chooses the connection of a queue with nothing in flight. If it returns false, the queue waits for room there.
func (q *partitionQueue) beginRun(r *request, now instant) bool {
	client := q.client
	c := q.chooseConn(r)
	q.routedIn = client.router.edition
	if q.room == roomAwaited && q.conn == c {
		return false
	}
	q.conn = c
	q.noteProgress(now)
	w := &c.window
	if q.room == roomGranted || len(w.waiting) == 0 && c.admits(q.partition) {
		return true
	}
	q.room, w.waiting = roomAwaited, append(w.waiting, q.key)
	c.scheduleAdmission()
	return false
}

// scheduleAdmission has the waiting queues look for room, but not at once: the caller may be in the middle of a change to one.
func (c *conn) scheduleAdmission() { c.admitAfter(0) }

func (c *conn) admitAfter(delay time.Duration) {
	if w := &c.window; len(w.waiting) > 0 && !w.admitting {
		w.admitting = true
		c.client.after(delay, c.admitWaiting)
	}
}

// admitWaiting lets go the queues for which there is room, or all if the connection has failed.
func (c *conn) admitWaiting() {
	w, now := &c.window, now()
	w.admitting = false
	waiting := w.waiting
	w.waiting = nil
	backedUp := false
	for _, key := range waiting {
		switch q := c.client.queues[key]; {
		case q == nil || q.room != roomAwaited || q.conn != c: // it has ended or moved on
		case c.failed:
			q.room = roomUnasked
			q.advance(now)
		case c.admits(q.partition):
			q.room = roomGranted
			q.advance(now)
		default:
			w.waiting = append(w.waiting, key)
			backedUp = backedUp || !c.bulk || w.admits(q.partition)
		}
	}
	if backedUp { // other connections can end that, and do not tell this one
		c.admitAfter(unsentPause)
	}
}
