package serve

import (
	"fmt"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// In a fencingPrimary's Machine, a script meets a limit, or else asks about a channel that is named after a counter.
type fencingPrimary struct {
	*testPrimary
	meetsLimit, stopped   bool
	stops, counter, plain int
	// asked has what the hubs have yet to answer.
	asked []func()
}

func newFencingPrimary() *fencingPrimary {
	p := &fencingPrimary{testPrimary: newTestPrimary()}
	p.r.host.Machine, p.r.host.Subscribers = p, p
	p.fixture.SetLevels(clustermap.Level5, clustermap.Level5)
	return p
}

func (*fencingPrimary) CountSubscribers([]command.Message, func([]int64)) {}

func (p *fencingPrimary) Answer(questions []command.Question, done func(command.Answers, error)) {
	var answers command.Answers
	for _, q := range questions {
		answers = answers.Append(q, nil)
	}
	p.asked = append(p.asked, func() { done(answers, nil) })
}

func (*fencingPrimary) LoadAhead(call.Upcoming) bool { return true }

func (p *fencingPrimary) hearHubs() {
	for ; len(p.asked) > 0; p.asked = p.asked[1:] {
		p.asked[0]()
	}
}

func (*fencingPrimary) Prepare(_ clustermap.PartitionID, c *call.Call, _ func()) bool {
	return c.Kind != call.Command || c.Decode() == nil
}

func (p *fencingPrimary) Admit(_ clustermap.PartitionID, c *call.Call, _ int64, _ *call.Reply) bool {
	if p.stopped {
		c.Grant = call.GrantPayload(clustermap.DiskGrant{StoppedAt: clustermap.Seq(p.stops)})
	}
	return true
}

func (p *fencingPrimary) Apply(_ clustermap.PartitionID, _ *call.Entry, c *call.Call, reply *call.Reply, _ *call.Slice) (call.Progress, error) {
	switch {
	case c.Kind == call.Grant:
		grant, _ := c.DiskGrant()
		p.stopped = p.stopped && int(grant.StoppedAt) != p.stops
	case p.stopped, c.Kind != call.Command:
	case firstScript(c) == nil:
		p.plain++
	default:
		if progress := p.runScript(c, reply); progress != call.Finished && !c.IsFenced() {
			p.stopped, p.stops = true, p.stops+1
			return progress, nil
		}
	}
	return call.Finished, nil
}

func (p *fencingPrimary) runScript(c *call.Call, reply *call.Reply) call.Progress {
	if reply.MetLimit = p.meetsLimit; p.meetsLimit {
		return call.Stopped
	}
	question := command.Question{Name: fmt.Sprint(p.counter)}
	for known := range c.Inputs.Extended(nil).Answers.All() {
		if known == question {
			p.counter++
			return call.Finished
		}
	}
	reply.Inquiry, reply.PutOff = &call.Inquiry{Questions: []command.Question{question}}, c.IsFenced()
	return call.OverGrant
}

// sendPairs has each of some clients pipeline the script and a plain write, and returns those writes.
func (p *fencingPrimary) sendPairs(clients int) (followers []*call.Request) {
	digest := command.DigestOf(nil)
	for conn := range uint64(clients) {
		turn := call.Turn{Refusals: new(call.Refusals), Number: 1, Since: 1}
		p.send(&call.Request{Conn: 1 + conn, Turn: turn}, "EVALSHA", string(digest[:]), "1", "k")
		turn.Number++
		followers = append(followers, p.send(&call.Request{Conn: 1 + conn, Turn: turn, Behind: true}, "INCR", "k"))
	}
	return followers
}

func (p *fencingPrimary) send(request *call.Request, words ...string) *call.Request {
	var args [][]byte
	for _, word := range words {
		args = append(args, []byte(word))
	}
	cmd, _ := command.Parse(args)
	request.Write, request.Payload = true, cmd.AppendPayload(nil)
	p.r.host.startPeriod(p.r.host.tuning.FlushTime)
	p.r.host.Submit(request)
	return request
}

func TestScriptThatKeepsMeetingALimitStopsTheLogOnce(t *testing.T) {
	p := newFencingPrimary()
	p.meetsLimit = true
	followers := p.sendPairs(50)
	p.run(200*stepTime, func() {})
	if passed := slices.ContainsFunc(followers, func(r *call.Request) bool { return r.Outcome != call.OutOfTurn }); passed || p.stops != 1 {
		t.Errorf("the log stopped %d times, and %d writes ran behind their scripts", p.stops, p.plain)
	}
}

func TestRivalsForACounterTakeTurnsAndStopTheLogOnce(t *testing.T) {
	const rivals = 2 * mostRuns
	p := newFencingPrimary()
	p.sendPairs(rivals)
	p.run(20*rivals*stepTime, func() {
		p.r.admission.reviewRerun()
		if p.hearHubs(); p.plain > p.counter {
			t.Fatal("a write has passed its script")
		}
	})
	if entries := p.r.End().Seq; p.counter != rivals || p.plain != rivals || p.stops != 1 || entries > 8*rivals {
		t.Errorf("%d scripts and %d writes ran, in %d entries with %d stops", p.counter, p.plain, entries, p.stops)
	}
}

// A gateway's clients share its connection.
func TestScriptThatAwaitsTheHubsHoldsUpOnlyItsRun(t *testing.T) {
	p, digest := newFencingPrimary(), command.DigestOf(nil)
	turn := call.Turn{Refusals: new(call.Refusals), Number: 1, Since: 1, Declared: true, InRuns: true}
	p.send(&call.Request{Turn: turn}, "EVALSHA", string(digest[:]), "1", "k")
	p.run(20*stepTime, func() {})
	turn.Number = 2
	follower := p.send(&call.Request{Turn: turn, Behind: true}, "INCR", "k")
	turn.Number, turn.Since = 3, 3
	other := p.send(&call.Request{Turn: turn, Behind: true}, "INCR", "k")
	if p.run(20*stepTime, func() {}); follower.Logged || other.Outcome != call.Done {
		t.Errorf("its follower was logged: %v, and another client's write ended as %v", follower.Logged, other.Outcome)
	}
}

func TestOpenBugManyRivalsForACounterAreRefused(t *testing.T) {
	p := newFencingPrimary()
	hold := p.r.host.tuning.Hold
	const rivals = 100
	p.sendPairs(rivals)
	for range 4 * rivals {
		p.run(hold/10, func() { // each trip to the hubs takes this long
			p.r.admission.reviewRerun()
			p.r.admission.tick()
		})
		p.hearHubs()
	}
	var symptom error
	if p.counter == 0 {
		t.Fatal("no script ran")
	} else if p.counter < rivals {
		symptom = fmt.Errorf("only %d of %d scripts got their turn in time", p.counter, rivals)
	}
	knownbug.Expect(t, "U34", symptom)
}
