package driver

// A read that its caller fetches in pieces can break off until its end, and can't be repeated once some are gone.
// So the writes of its stream to that partition wait for the end, and fail if that never comes.

// awaitsUnread reports whether a request must wait for a read that has left the queue. One that was sent before is older than that.
func (q *partitionQueue) awaitsUnread(r *request) bool {
	return len(q.client.unread) > 0 && r.isCallersWrite() && r.history == neverSent && q.client.unread[q.key] > 0
}

// holdWrites is called as a queue's read is passed to its caller.
func (l *LongReply) holdWrites(of *partitionQueue) {
	l.holds = of.key
	of.client.unread[of.key]++
}

// notePiece gives the writes behind a read more time, or lets them go if it has ended.
func (l *LongReply) notePiece(more, lost bool) {
	if l.holds == 0 {
		return
	}
	c, key, now := l.conn.client, l.holds, now()
	waiting := c.queues[key]
	if waiting != nil && lost {
		for r := range waiting.requests.all {
			if waiting.awaitsUnread(r) {
				waiting.abortFrom(r, errOutOfTurn, false)
				break
			}
		}
	}
	if !more {
		l.holds = 0
		if c.unread[key]--; c.unread[key] == 0 {
			delete(c.unread, key)
		}
	}
	if waiting != nil {
		waiting.sparedUntil = now + c.options.Timeout
		waiting.advance(now)
	}
}
