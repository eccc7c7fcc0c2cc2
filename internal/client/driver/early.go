package driver

// Replies may pass each other, above all while a long one is gathered. If that is then lost, its read is sent again, and would
// see more than the later reads of its stream did. So their replies are kept until it has come, or else dropped.

// An earlyReply counts in Client.gathered. Its request is still in its queue, but not in flight.
type earlyReply struct {
	reply Reply
	err   error
}

// isEarly reports whether a read directly follows one that may yet be sent again.
func (r *request) isEarly() bool {
	before := r.prev
	followsRead := r.stream != noStream && !r.isWrite() && before != nil && !before.isWrite()
	return followsRead && (before.state == inFlight || before.state == answeredEarly)
}

// succeedInOrder is succeed, unless the reply must be kept. It also passes on the replies that have waited for this one.
func (q *partitionQueue) succeedInOrder(r *request, reply Reply, err error) {
	if r.isEarly() {
		r.state, r.early = answeredEarly, &earlyReply{reply.Clone(), err}
		q.client.gathered += len(reply)
		return
	}
	next := r.next
	q.succeed(r, reply, err)
	q.releaseEarlyFrom(next)
}

// releaseEarlyFrom follows the end of the request before first, which may be nil.
func (q *partitionQueue) releaseEarlyFrom(first *request) {
	for next := range (&requestList{head: first}).all {
		if next.state != answeredEarly || q.mustRunAgain(next) || next.isEarly() {
			return
		}
		early := q.takeEarlyReply(next)
		q.succeed(next, early.reply, early.err)
	}
}

// nextWithoutReply skips the requests whose replies wait for this one.
func (r *request) nextWithoutReply() *request {
	next := r.next
	for next != nil && next.state == answeredEarly {
		next = next.next
	}
	return next
}

func (q *partitionQueue) takeEarlyReply(r *request) (early *earlyReply) {
	early, r.state, r.early = r.early, queued, nil
	q.client.gathered -= len(early.reply)
	return early
}

func (q *partitionQueue) dropEarlyReply(r *request) {
	if r.state != answeredEarly {
		return
	}
	if long, inPieces := q.takeEarlyReply(r).err.(*LongReply); inPieces { //nolint:errorlint // A long reply is never wrapped.
		long.close()
	}
}
