package driver

import (
	"bytes"

	"lanternfall.example/tallow/internal/proto/resp"
)

// A gateway's client has no ID by which to ask for a pop again, and can't be kept waiting. If an outage catches the pop in a
// log, it commits later and what it removes reaches nobody. So it is sent only right after a reply from its partition, which
// takes a primary and a backup that work. If there is none at hand, a check goes first: a read, for which the pop waits.

// needsCheck reports whether a request may be sent only right after a reply. One in doubt has nothing more to lose.
func (r *request) needsCheck() bool { return r.taking.Takes && r.mayBeRepeatedBlindly() && !r.doubtful }

// insertCheck puts a check before the queue's next request. The two share their time, and end together.
func (q *partitionQueue) insertCheck() {
	r, check := q.unsent, newRequest()
	check.wire, check.commands = resp.AppendCommand(check.wire, []byte("EXISTS"), r.key), 1
	check.slot, check.stream, check.queue, check.ctx, check.done = r.slot, r.stream, q, r.ctx, Callback(ignoreReply)
	check.submitted, check.takesTurns, check.isCheck = r.submitted, true, true
	check.checkedBytes, check.bulk = r.size(), r.bulk
	check.id = append(check.id, r.id...)
	q.requests.insertBefore(check, r)
	q.unsent = check
}

// answerIfAbsent answers the pop behind a check that has found no key. So an empty poll reaches no log.
func (q *partitionQueue) answerIfAbsent(check *request, reply Reply) {
	pop := check.next
	if found, err := reply.Int(); err != nil || found > 0 || pop == nil {
		return
	}
	isChecked := pop == q.unsent && pop.needsCheck() && bytes.Equal(pop.id, check.id)
	if !isChecked || pop.ifAbsent == nil || pop.doom != nil {
		return
	}
	q.justServed = false // the next pop is likely to find nothing too
	q.remove(pop)
	q.client.finish(pop, resp.Render(pop.scratch[:0], pop.ifAbsent, q.client.options.protocol()), nil)
}
