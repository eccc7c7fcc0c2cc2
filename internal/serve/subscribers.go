package serve

import (
	"cmp"
	"fmt"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// PUBLISH replies with a number of subscribers, and PUBSUB asks about them. In a transaction or a script every replica
// must get the same reply, but replicas don't know the subscribers. So the primary looks them up at the hubs first, and
// logs the answers with the call.
//
// A transaction's channels can be read from its commands. A script's are known only as it runs, so a run that lacks an
// answer is undone, and is started again once the primary has it. Three more files keep that cheap: predictions.go
// guesses the questions, fences.go spares other clients the restart, and reruns.go helps a script whose questions keep
// changing.

// Each further run of a script gets more help to ask the same questions as the last. The second run only has the
// answers. The third also draws the same random numbers, while other calls of that script wait. The fourth also reads
// the same time. From the fifth on, all other writes wait.
const runsUntilRepeat, runsUntilSameTime, runsUntilAlone, mostRuns = 2, 3, 4, 32

const errHubsSilent command.Error = "ERR too few nodes answered a script's PUBSUB in time, so nothing was changed"

var (
	errKeepsAsking    = command.Error(fmt.Sprintf("ERR a script asked about new channels in each of %d runs, so nothing was changed; ask about all of them at once", mostRuns))
	errAnswersTooLong = command.Error(fmt.Sprintf("ERR a script may learn %d bytes about channels at most, so nothing was changed", command.MaxAnswerBytes))
)

// awaitsLookup reports whether a call must wait for a lookup of subscribers. It starts one for the questions that the
// call is known or predicted to ask.
func (a *admission) awaitsLookup(request *call.Request, c *call.Call) bool {
	r := a.replica
	switch {
	case request.Lookup != nil:
	case c.LacksCounts():
		lookup := &call.SubscriberLookup{Open: true}
		request.Lookup = lookup
		r.host.Subscribers.CountSubscribers(c.Channels(), func(counts []int64) {
			lookup.Counts, lookup.Open = counts, false
			a.retry()
		})
	case len(r.host.predictions) > 0:
		if questions := r.host.predictions.of(c); len(questions) > 0 {
			lookup, _ := inputsOf(request, c)
			a.ask(lookup, questions)
		}
	}
	return request.Lookup.IsOpen()
}

// inputsOf returns a request's lookup, and the inputs in it for its scripts. It makes them if need be.
func inputsOf(request *call.Request, c *call.Call) (*call.SubscriberLookup, *command.ScriptInputs) {
	if request.Lookup == nil { // a block that was admitted before the level rose has no counts
		request.Lookup = &call.SubscriberLookup{Counts: make([]int64, len(c.Channels()))}
	}
	request.Lookup.Inputs = cmp.Or(request.Lookup.Inputs, new(command.ScriptInputs))
	return request.Lookup, request.Lookup.Inputs
}

// ask has the hubs asked, and adds their answers to a lookup's inputs, or else the reason why there are none.
func (a *admission) ask(lookup *call.SubscriberLookup, questions []command.Question) {
	b := lookup.Inputs
	const leastAnswerBytes = 8
	size := len(b.Answers)
	for _, q := range questions {
		size += leastAnswerBytes + len(q.Name)
	}
	if size > command.MaxAnswerBytes {
		b.Failure = errAnswersTooLong
		return
	}
	lookup.Open = true
	a.replica.host.Subscribers.Answer(questions, func(answers command.Answers, err error) {
		if err != nil {
			b.Failure = errHubsSilent
		}
		if len(b.Answers)+len(answers) > command.MaxAnswerBytes {
			b.Failure, answers = errAnswersTooLong, nil
		}
		b.Answers, lookup.Open = append(b.Answers, answers...), false
		a.retry()
	})
}

// inquire starts the lookup for a run that has lacked answers. Its request is about to be held again.
func (a *admission) inquire(c *runningCall, progress call.Progress) {
	inquiry, isWrite := c.Reply.Inquiry, progress != call.Locked
	c.Reply.Inquiry, c.arrived = nil, a.replica.host.now
	lookup, b := inputsOf(c.Request, c.call)
	a.ask(lookup, inquiry.Questions)
	if lookup.Runs++; isWrite {
		a.replica.host.predictions.learn(c.call, inquiry.Questions)
		a.raiseFence(c.call)
		lookup.After = c.entry.Seq
	}
	if lookup.Runs >= runsUntilRepeat {
		b.Seed, b.SeedVersion, lookup.NeedsTurn = inquiry.Seed, inquiry.SeedVersion, isWrite
	}
	if lookup.Runs >= runsUntilSameTime && isWrite {
		b.Now = inquiry.Now
	}
	if lookup.Runs+1 >= mostRuns {
		b.Failure = errKeepsAsking
	}
}

// keepTimeInOrder is called before a request is logged. A script may repeat the time of its last run only if no other
// write has been logged since, or it would see time go backwards.
func (a *admission) keepTimeInOrder(request *call.Request) {
	if lookup := request.Lookup; lookup != nil && lookup.Inputs != nil && a.lastWrite > lookup.After {
		lookup.Inputs.Now = 0
	}
	if request.Write {
		a.lastWrite = a.replica.End().Seq + 1
	}
}

// lookUpAhead starts the lookups of the requests behind one that waits for its own, so that a pipeline waits only once.
func (a *admission) lookUpAhead(requests []pending) {
	h := a.replica.host
	for _, p := range requests {
		if p.Write && p.Lookup == nil && a.replica.Serving() {
			c := h.calls.Open(p.Payload)
			if c.Kind == call.Command && c.DecodeShort() == nil {
				a.awaitsLookup(p.Request, c)
			}
			h.calls.Release(c)
		}
	}
}
