package serve

import (
	"bytes"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A judgingPrimary counts the writes that its Machine is asked about, and knows no ID that ends in "late".
type judgingPrimary struct {
	*lockingPrimary
	isShort bool
	asked   int
}

func (p *judgingPrimary) Admit(_ clustermap.PartitionID, c *call.Call, _ int64, _ *call.Reply) bool {
	p.asked++
	c.HadRoom = !p.isShort
	return true
}

func (*judgingPrimary) AdmitsID(_ clustermap.PartitionID, id []byte, _ int64) bool {
	return !bytes.HasSuffix(id, []byte("late"))
}

func payloadOfLine(line string) []byte {
	cmd, _ := command.Parse(bytes.Fields([]byte(line)))
	return cmd.AppendPayload(nil)
}

func TestOnlyALikeWriteInTheSameStateFollowsAPrecedent(t *testing.T) {
	const first, like = "ONCE 1000-a ZINCRBY board 1 ann", "ONCE 1000-bb ZINCRBY board 25 bob"
	for _, c := range []struct {
		why, line     string
		before        func(p *judgingPrimary)
		asked, logged bool
	}{
		{"its like", like, nil, false, true},
		{"another key", "ONCE 1000-b ZINCRBY boards 1 ann", nil, true, true},
		{"another command", "ONCE 1000-b ZADD board 1 ann", nil, true, true},
		{"a guard", "ONCE 1000-b IFVERSION 3 ZINCRBY board 1 ann", nil, true, true},
		{"no ID", "ZINCRBY board 1 ann", nil, true, true},
		{"a doubtful ID", "ONCE 1000-late ZINCRBY board 1 ann", nil, true, true},
		{"the next period", like, func(p *judgingPrimary) { p.r.host.startPeriod(stepTime) }, true, true},
		{"behind another entry", like, func(p *judgingPrimary) { p.r.Propose(nil) }, true, true},
		{"behind a write that was short of room", like, func(p *judgingPrimary) {
			p.isShort = true
			p.r.host.startPeriod(stepTime)
			p.send(payloadOfLine(first), true, nil)
		}, true, true},
		{"a locked key", like, func(p *judgingPrimary) {
			pop := call.New(command.NamePop(payloadOfLine("ZPOPMIN board"), []byte("1000-pop"), nil))
			_ = pop.Decode()
			p.records = p.records.WithLock(twophase.NewLock(pop.Payload, &pop.Call, twophase.StepOfPop(&pop.Call), twophase.Terms{}))
		}, false, false},
	} {
		p := &judgingPrimary{lockingPrimary: newLockingPrimary()}
		p.r.host.Machine = p
		p.send(payloadOfLine(first), true, nil)
		p.send(payloadOfLine(first), true, nil)
		if c.before != nil {
			c.before(p)
		}
		before := p.asked
		request := p.send(payloadOfLine(c.line), true, nil)
		if asked := p.asked > before; asked != c.asked || request.Logged != c.logged {
			t.Errorf("%s: the Machine was asked: %t, and it was logged: %t", c.why, asked, request.Logged)
		}
	}
}

// It needs a larger grant, which only the Machine can give.
func TestWriteThatHasExceededAGrantFollowsNoPrecedent(t *testing.T) {
	p := &judgingPrimary{lockingPrimary: newLockingPrimary()}
	p.r.host.Machine = p
	payload := payloadOfLine("ZINCRBY board 1 ann")
	p.send(payload, true, nil)
	p.send(payload, true, nil)
	request := &call.Request{Write: true, Payload: payload}
	if !p.r.admission.followsPrecedent(&pending{Request: request}) {
		t.Fatal("a write that has not been stopped does not follow")
	}
	for _, stopped := range []pending{{Request: request, diskNeed: 1 << 20}, {Request: request, stops: 1}} {
		if p.r.admission.followsPrecedent(&stopped) {
			t.Errorf("a write follows that needs %d bytes, after %d stops", stopped.diskNeed, stopped.stops)
		}
	}
}

func (p *judgingPrimary) AdmitsMark(id clustermap.PartitionID, c *call.Call, now int64) bool {
	return p.AdmitsID(id, c.RequestID, now) && !c.MayMeetNewValue
}

func TestAMarkFollowsAPrecedentUnlessItsBoardMayBeReplaced(t *testing.T) {
	const update, mark = "ONCE 1000-a ZINCRBY board 1 ann", "ONCE 1000-m ZCHANGES board 5 1"
	for _, c := range []struct {
		earlier, line string
		asked         int
	}{
		{"SET other 1", mark, 0},
		{"DEL board", mark, 2},
		{"SET other 1", "ONCE 1000-late ZCHANGES board 5 1", 2},
		{"SET other 1", "ONCE 1000-m ZCHANGES other 5 1", 2},
		{"SET other 1", "ONCE 1000-m DEL board", 2},
	} {
		p := &judgingPrimary{lockingPrimary: newLockingPrimary()}
		p.r.host.Machine = p
		for _, line := range []string{c.earlier, update, update} {
			p.send(payloadOfLine(line), true, nil)
		}
		before := p.asked
		p.send(payloadOfLine(c.line), true, nil)
		if p.send(payloadOfLine(update), true, nil); p.asked-before != c.asked {
			t.Errorf("%s, behind %s: the Machine was asked about %d of it and the next update", c.line, c.earlier, p.asked-before)
		}
	}
}
