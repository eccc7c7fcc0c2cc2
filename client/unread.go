package client

// A read that its caller fetches in pieces can break off until its end, and can't be repeated once some are gone.
// So the writes of its stream to that partition wait for the end, and fail if that never comes.

// awaitsUnread reports whether a request must wait for a read that has left the lane. One that was sent before is older than that.
func (l *lane) awaitsUnread(r *request) bool {
	return len(l.client.unread) > 0 && r.changesData() && !r.sentBefore && l.client.unread[l.key] > 0
}

// holdWrites is called as a lane's read is passed to its caller.
func (l *LongReply) holdWrites(of *lane) {
	l.holds = of.key
	of.client.unread[of.key]++
}

// notePiece gives the writes behind a read more time, or lets them go if it has ended.
func (l *LongReply) notePiece(more, lost bool) {
	if l.holds == 0 {
		return
	}
	c, key, now := l.conn.client, l.holds, now()
	waiting := c.lanes[key]
	if waiting != nil && lost {
		for r := range waiting.requests.all {
			if waiting.awaitsUnread(r) {
				waiting.doomFrom(r, errOutOfTurn, false)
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
