package serve

import (
	"cmp"
	"fmt"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// The second run of a script has the answers for the first. If it asks something else, the third draws the same numbers, and
// the script's other calls wait. The fourth reads the same time too, which then lags that of its entry. After that all writes wait.
const runsUntilRepeat, runsUntilSameTime, runsUntilAlone, mostRuns = 2, 3, 4, 32

const errHubsSilent command.Error = "ERR too few nodes answered a script's PUBSUB in time, so nothing was changed"

var (
	errKeepsAsking    = command.Error(fmt.Sprintf("ERR a script asked about new channels in each of %d runs, so nothing was changed; ask about all of them at once", mostRuns))
	errAnswersTooLong = command.Error(fmt.Sprintf("ERR a script may learn %d bytes about channels at most, so nothing was changed", command.MaxAnswerBytes))
)

// awaitsCensus reports whether a call must wait for what it is known to ask about subscribers, which is logged with it.
func (a *admission) awaitsCensus(request *call.Request, c *call.Call) bool {
	r := a.replica
	switch {
	case request.Census != nil || r.LoggedLevel() < clustermap.Level5:
	case c.LacksCensus():
		census := &call.Census{Open: true}
		request.Census = census
		r.host.Subscribers.CountSubscribers(c.Channels(), func(counts []int64) {
			census.Counts, census.Open = counts, false
			a.retry()
		})
	case len(r.host.usualQuestions) > 0:
		if questions := r.host.usualQuestions.of(c); len(questions) > 0 {
			census, _ := brief(request, c)
			a.ask(census, questions)
		}
	}
	return request.Census.IsOpen()
}

// brief gives a request a briefing, unless it has one.
func brief(request *call.Request, c *call.Call) (*call.Census, *command.Briefing) {
	if request.Census == nil { // a block that was admitted before the level rose has no counts
		request.Census = &call.Census{Counts: make([]int64, len(c.Channels()))}
	}
	request.Census.Briefing = cmp.Or(request.Census.Briefing, new(command.Briefing))
	return request.Census, request.Census.Briefing
}

// ask adds answers to a briefing, or else the reason why there are none.
func (a *admission) ask(census *call.Census, questions []command.Question) {
	b := census.Briefing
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
func (a *admission) inquire(c *runningCall, progress call.Progress) {
	inquiry, isWrite := c.Reply.Inquiry, progress != call.Locked
	c.Reply.Inquiry, c.arrived = nil, a.replica.host.now
	census, b := brief(c.Request, c.call)
	a.ask(census, inquiry.Questions)
	if census.Runs++; isWrite {
		a.replica.host.usualQuestions.learn(c.call, inquiry.Questions)
		a.raiseFence(c.call)
		census.After = c.entry.Seq
	}
	if census.Runs >= runsUntilRepeat {
		b.Seed, b.SeedVersion, census.NeedsTurn = inquiry.Seed, inquiry.SeedVersion, isWrite
	}
	if census.Runs >= runsUntilSameTime && isWrite {
		b.Now = inquiry.Now
	}
	if census.Runs+1 >= mostRuns {
		b.Failure = errKeepsAsking
	}
}

// keepTimeInOrder precedes the logging of a request. Behind another write, a script must not read an earlier time than that did.
func (a *admission) keepTimeInOrder(request *call.Request) {
	if census := request.Census; census != nil && census.Briefing != nil && a.lastWrite > census.After {
		census.Briefing.Now = 0
	}
	if request.Write {
		a.lastWrite = a.replica.End().Seq + 1
	}
}

// countAhead starts the census of the requests behind one that waits for its own, so that a pipeline waits once.
func (a *admission) countAhead(requests []pending) {
	h := a.replica.host
	for _, p := range requests {
		if p.Write && p.Census == nil && a.replica.Serving() {
			c := h.calls.Open(p.Payload)
			if c.Kind == call.Command && c.DecodeShort() == nil {
				a.awaitsCensus(p.Request, c)
			}
			h.calls.Release(c)
		}
	}
}
