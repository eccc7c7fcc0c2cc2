package replica

import (
	"cmp"
	"fmt"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// The second run of a script has the answers for the first. If it asks something else, the third finds the same data and
// draws the same numbers. The fourth reads the same time too, which then lags that of its entry.
const runsUntilRepeat, runsUntilSameTime, mostRuns = 2, 3, 32

const errHubsSilent command.Error = "ERR too few nodes answered a script's PUBSUB in time, so nothing was changed"

var (
	errKeepsAsking    = command.Error(fmt.Sprintf("ERR a script asked about new channels in each of %d runs, so nothing was changed; ask about all of them at once", mostRuns))
	errAnswersTooLong = command.Error(fmt.Sprintf("ERR a script may learn %d bytes about channels at most, so nothing was changed", command.MaxAnswerBytes))
)

// awaitsCensus reports whether a call must wait for what it is known to ask about subscribers, which is logged with it.
func (a *admission) awaitsCensus(request *call.Request, c *call.Call) bool {
	r := a.replica
	switch {
	case request.Census != nil || r.lead.settings.Level < clustermap.Level5:
	case c.LacksCensus():
		census := &call.Census{Open: true}
		request.Census = census
		r.host.Subscribers.CountSubscribers(c.Channels(), func(counts []int64) {
			census.Counts, census.Open = counts, false
			a.retry()
		})
	case len(r.host.usualQuestions) > 0:
		if questions := r.host.usualQuestions.of(c); len(questions) > 0 {
			a.ask(request, questions)
		}
	}
	return request.Census.IsOpen()
}

// ask adds answers to a request's briefing, or else the reason why there are none.
func (a *admission) ask(request *call.Request, questions []command.Question) {
	census := cmp.Or(request.Census, new(call.Census))
	b := cmp.Or(census.Briefing, new(command.Briefing))
	request.Census, census.Briefing = census, b
	const leastAnswerBytes = 8
	size := len(b.Answers)
	for _, q := range questions {
		size += leastAnswerBytes + len(q.Name)
	}
	if size > command.MaxAnswerBytes {
		b.Failure = errAnswersTooLong
		return
	}
	census.Open = true
	a.replica.host.Subscribers.Answer(questions, func(answers command.Answers, err error) {
		if err != nil {
			b.Failure = errHubsSilent
		}
		if len(b.Answers)+len(answers) > command.MaxAnswerBytes {
			b.Failure, answers = errAnswersTooLong, nil
		}
		b.Answers, census.Open = append(b.Answers, answers...), false
		a.retry()
	})
}

// inquire follows a run that has lacked answers. Its request is about to be held again.
func (a *admission) inquire(c *runningCall, stopsLog bool) {
	inquiry := c.Reply.Inquiry
	c.Reply.Inquiry, c.arrived = nil, a.replica.host.now
	a.ask(c.Request, inquiry.Questions)
	census, b := c.Census, c.Census.Briefing
	if census.Counts == nil { // a block that was admitted before the level rose has none
		census.Counts = make([]int64, len(c.call.Channels()))
	}
	if census.Runs++; stopsLog {
		a.replica.host.usualQuestions.learn(c.call, inquiry.Questions)
	}
	census.After = a.replica.end().Seq
	if census.Runs >= runsUntilRepeat {
		b.Seed, b.SeedVersion = inquiry.Seed, inquiry.SeedVersion
	}
	if census.Runs >= runsUntilRepeat && stopsLog {
		a.rerun = census
	}
	if census.Runs >= runsUntilSameTime && stopsLog {
		b.Now = inquiry.Now
	}
	if census.Runs+1 >= mostRuns {
		b.Failure = errKeepsAsking
	}
}

// yieldsToRerun reports whether a write must wait, so that a script finds the data that its questions came from.
func (a *admission) yieldsToRerun(p *pending) bool {
	return a.rerun != nil && p.Write && p.Census != a.rerun && !settles(p.Request)
}

// keepTimeInOrder precedes the logging of a request. Behind another write, a script must not read an earlier time than that did.
func (a *admission) keepTimeInOrder(request *call.Request) {
	if census := request.Census; census != nil && census.Briefing != nil && a.lastWrite > census.After {
		census.Briefing.Now = 0
	}
	if request.Write {
		a.lastWrite = a.replica.end().Seq + 1
	}
}

// countAhead starts the census of the requests behind one that waits for its own, so that a pipeline waits once.
func (a *admission) countAhead(requests []pending) {
	h := a.replica.host
	for _, p := range requests {
		if p.Write && p.Census == nil && a.replica.serving() {
			c := h.calls.Open(p.Payload)
			if c.Kind == call.Command && c.DecodeShort() == nil {
				a.awaitsCensus(p.Request, c)
			}
			h.calls.Release(c)
		}
	}
}
