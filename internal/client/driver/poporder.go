package driver

import (
	"bytes"
	"sync"
	"time"

	turns "lanternfall.example/tallow/internal/proto/call"
)

// A node sends a gateway the replies of several stacked pops at once, as early replies. Each is true only if the pop under it
// is delivered, so the gateway passes them on one after the other. That takes no round trip. If one's client has left, the
// replies over it are never passed on: the node runs those pops again, and answers them anew.

// A popRun names one run of a provisional pop. The zero value is none.
type popRun struct {
	partition int64
	version   uint64
}

// popOrder is shared by a process's clients, since a stack has the pops of all of them.
// It may forget anything: the node repeats an early reply, with no condition, once it has heard that the pop under it was delivered.
type popOrder struct {
	mu sync.Mutex
	// Once recent has keptRuns entries, it replaces older.
	recent, older map[popRun]popState
}

const keptRuns = 1024

// A popState is that of a run which has been delivered, or for which others wait.
type popState struct {
	isDelivered bool
	next        []func(verdictUnder func()) bool
}

// An earlyPop is how a pop's caller came by an early reply.
type earlyPop struct {
	run popRun
	// verdictUnder, if set, sends the verdict on the pop under it. That is needed only if this one is withdrawn.
	verdictUnder func()
}

// whenDue calls pass once an early reply may be passed on, which may be at once. That reports whether anybody was left to take it.
// isLate says that the caller of whenDue is no longer on the stack.
func (o *popOrder) whenDue(reply turns.EarlyReply, pass func(body []byte, pop earlyPop, isLate bool) bool) {
	run, under := popRun{reply.Partition, reply.Version}, popRun{reply.Partition, reply.After}
	o.mu.Lock()
	state := o.state(under)
	isDue := reply.After == 0 || state.isDelivered
	if !isDue {
		body := bytes.Clone(reply.Body)
		state.next = append(state.next, func(verdictUnder func()) bool { return pass(body, earlyPop{run, verdictUnder}, true) })
		o.set(under, state)
	}
	o.mu.Unlock()
	if isDue {
		pass(reply.Body, earlyPop{run: run}, false)
	}
}

// noteDelivered passes on the replies that have waited for a run. A pop's delivery proves that of all under it, so if one
// takes its reply, the run's verdict is left to that one. The caller must not hold a client's mutex.
func (o *popOrder) noteDelivered(run popRun, sendVerdict func()) {
	o.mu.Lock()
	next := o.state(run).next
	o.set(run, popState{isDelivered: true})
	o.mu.Unlock()
	for _, pass := range next {
		if pass(sendVerdict) {
			sendVerdict = nil
		}
	}
	if sendVerdict != nil {
		sendVerdict()
	}
}

func (o *popOrder) state(run popRun) popState {
	if state, found := o.recent[run]; found {
		return state
	}
	return o.older[run]
}

func (o *popOrder) set(run popRun, state popState) {
	if o.recent == nil || len(o.recent) >= keptRuns {
		o.older, o.recent = o.recent, map[popRun]popState{}
	}
	o.recent[run] = state
}

// receiveEarly ends the request with a tag by an early reply once that is due, unless it has ended by then. Its later reply is dropped.
func (c *conn) receiveEarly(tag int, reply turns.EarlyReply) {
	const lately = 100 * time.Millisecond
	c.releasesUntil = c.heard + lately
	c.client.identity.pops.whenDue(reply, func(body []byte, pop earlyPop, isLate bool) bool {
		if isLate {
			c.client.mu.Lock()
			defer c.client.unlock()
		}
		if c.failed || !c.owed.isOpen(tag) || c.owed.at(tag).request == nil {
			return false
		}
		r := c.owed.at(tag).request
		isKept := r.pop.noteEarly(pop)
		c.forget(r)
		c.conclude(r, body, nil)
		return isKept
	})
}
