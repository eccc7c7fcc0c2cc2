package replica

import (
	"errors"
	"testing"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// A surveyingPrimary's Machine surveys the writes whose payload is "long", for as long as the test likes.
type surveyingPrimary struct {
	*testPrimary
	holds, surveyEnds bool
	surveys           int
}

func newSurveyingPrimary() *surveyingPrimary {
	p := &surveyingPrimary{testPrimary: newTestPrimary()}
	p.r.host.Machine = p
	return p
}

func (*surveyingPrimary) Prepare(_ clustermap.PartitionID, c *call.Call, _ func()) bool {
	c.Streaming = nil
	if string(c.Payload) == "long" {
		c.Streaming = []int32{0}
	}
	return true
}

func (p *surveyingPrimary) Forecast(_ clustermap.PartitionID, c *call.Call, _ func()) bool {
	c.NeedsSurvey = true
	return !p.holds
}

func (p *surveyingPrimary) Survey(clustermap.PartitionID, *call.Call, *call.Slice) call.Progress {
	if !p.surveyEnds {
		return call.Paused
	}
	p.surveys++
	return call.Finished
}

func (*surveyingPrimary) Cancel(clustermap.PartitionID) {}

func (p *surveyingPrimary) send(request *call.Request) *call.Request {
	request.Write = true
	p.r.host.startPeriod(p.r.host.tuning.FlushTime)
	p.r.host.Submit(request)
	return request
}

func (p *surveyingPrimary) endSurveys() {
	p.holds, p.surveyEnds = false, true
	p.run(20*stepTime, func() {
		if p.r.running != nil {
			p.r.resumeRunning()
		}
	})
}

func TestWriteKeepsItsPlaceWhileItIsHeldOrSurveyed(t *testing.T) {
	for name, meanwhile := range map[string]func(*surveyingPrimary){
		"held":      func(*surveyingPrimary) {},
		"surveyed":  func(*surveyingPrimary) {},
		"cancelled": func(p *surveyingPrimary) { p.r.cancelRunningRead() },
	} {
		p, buffers := newSurveyingPrimary(), budget.New(1<<30)
		p.holds, p.replyBytes = name == "held", 1<<20
		long := p.send(&call.Request{Payload: []byte("long"), Allowance: &call.Allowance{Budget: buffers, Limit: 1 << 30}})
		short := p.send(&call.Request{Payload: []byte("short"), Behind: true})
		if p.r.end().Seq != 0 {
			t.Fatalf("%s: a write was logged too early", name)
		}
		meanwhile(p)
		p.endSurveys()
		if len(p.ended) != 2 || p.ended[0] != long || p.ended[1] != short || p.r.applied != 2 || p.surveys != 1 {
			t.Errorf("%s: %d requests ended, after %d surveys and %d entries", name, len(p.ended), p.surveys, p.r.applied)
		}
		long.RefundReply()
		if buffers.Free() != 1<<30 {
			t.Errorf("%s: %d bytes are still reserved", name, 1<<30-buffers.Free())
		}
	}
}

func TestRecalledWriteOutlastsItsSurveyOnAHealthyPrimary(t *testing.T) {
	p := newSurveyingPrimary()
	p.send(&call.Request{Payload: []byte("long")}).Abandoned.Store(true)
	p.r.tickRequests()
	p.surveyEnds = true
	if p.r.running != nil {
		p.r.resumeRunning()
	}
	if p.r.end().Seq != 1 || p.surveys != 1 {
		t.Errorf("%d were logged, after %d surveys", p.r.end().Seq, p.surveys)
	}
}

func TestWriteIsNotLoggedIfThatBecameWrongDuringItsSurvey(t *testing.T) {
	for name, meanwhile := range map[string]func(*surveyingPrimary, *call.Request){
		"an abandoned pop": func(_ *surveyingPrimary, request *call.Request) {
			request.Takes = true
			request.Abandoned.Store(true)
		},
		"abandoned in a handover": func(p *surveyingPrimary, request *call.Request) {
			p.r.lead.handover.draining = true
			request.Abandoned.Store(true)
		},
		"abandoned with no backup": func(p *surveyingPrimary, request *call.Request) {
			for _, f := range p.r.lead.followers {
				f.peer.silent = true
			}
			request.Abandoned.Store(true)
		},
		"handover": func(p *surveyingPrimary, _ *call.Request) { p.r.lead.handover.draining = true },
		"out of turn": func(_ *surveyingPrimary, request *call.Request) {
			(&call.Request{Turn: call.Turn{Refusals: request.Refusals, Number: 1}}).NoteRefusal()
		},
	} {
		p := newSurveyingPrimary()
		turn := call.Turn{Refusals: new(call.Refusals), Number: 2, Since: 1}
		meanwhile(p, p.send(&call.Request{Payload: []byte("long"), Behind: true, Turn: turn}))
		p.surveyEnds = true
		p.r.resumeRunning()
		if p.r.end().Seq != 0 || p.surveys != 1 || len(p.ended)+p.r.held.len() != 1 {
			t.Errorf("%s: %d were logged, %d ended and %d held", name, p.r.end().Seq, len(p.ended), p.r.held.len())
		}
	}
}

// A primary can't tell a gateway's recall, after which the reply is still wanted, from a hang-up.
func TestOpenBugRecalledPopNeverOutlastsItsSurvey(t *testing.T) {
	p := newSurveyingPrimary()
	p.send(&call.Request{Payload: []byte("long"), Takes: true}).Abandoned.Store(true)
	p.surveyEnds = true
	p.r.resumeRunning()
	var symptom error
	if p.r.end().Seq == 0 {
		symptom = errors.New("a healthy primary refused it")
	}
	knownbug.Expect(t, "D80", symptom)
}
