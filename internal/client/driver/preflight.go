package driver

import (
	"bytes"

	"lanternfall.example/tallow/internal/proto/resp"
)

// A gateway's client has no ID by which to ask for a pop again, and can't be kept waiting. If an outage catches the pop in a log, it
// commits later and what it removes reaches nobody. So it is sent only right after a reply from its partition, which proves that a
// primary and a backup work. If there is none at hand, a preflight goes first: an EXISTS of its key, for which the pop waits.

// needsPreflight reports whether a request may be sent only right after a reply. One in doubt has nothing more to lose.
func (r *request) needsPreflight() bool {
	return r.taking.Takes && r.mayBeRepeatedBlindly() && !r.isInDoubt()
}

// sparesPreflight reports whether a provisional pop may go without one, since its primary has lately released another.
// On a busy list the read would have to wait for the whole stack. The pop is safe either way: in an outage it waits instead of being refused.
func (q *partitionQueue) sparesPreflight(r *request, now instant) bool {
	primary := q.client.conns[q.client.router.primary(q.partition)]
	return r.pop.isProvisional() && primary != nil && now < primary.releasesUntil
}

// insertPreflight puts a preflight before the queue's next request. The two share their time, and end together.
func (q *partitionQueue) insertPreflight() {
	r, check := q.unsent, newRequest()
	check.wire, check.commands = resp.AppendCommand(check.wire, []byte("EXISTS"), r.key), 1
	check.kind, check.slot, check.origin = preflight, r.slot, origin{mode: forwarded, stream: r.stream}
	check.queue, check.ctx, check.done, check.submitted = q, r.ctx, Callback(ignoreReply), r.submitted
	check.popBytes, check.bulk = r.size(), r.bulk
	check.turn.Patient = r.turn.Patient // or an overload would refuse the pop with it
	check.id = append(check.id, r.id...)
	q.requests.insertBefore(check, r)
	q.unsent = check
}

// answerIfAbsent answers the pop behind a preflight that has found no key. So an empty poll reaches no log.
func (q *partitionQueue) answerIfAbsent(check *request, reply Reply) {
	pop := check.next
	if found, err := reply.Int(); err != nil || found > 0 || pop == nil {
		return
	}
	isChecked := pop == q.unsent && pop.needsPreflight() && bytes.Equal(pop.id, check.id)
	if !isChecked || pop.ifAbsent == nil || pop.abortCause != nil {
		return
	}
	q.justServed = false // the next pop is likely to find nothing too
	q.remove(pop)
	q.client.finish(pop, resp.Render(pop.scratch[:0], pop.ifAbsent, q.client.options.protocol()), nil)
}
