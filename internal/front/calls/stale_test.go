package calls

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

type staleness bool

func (s staleness) IsStale(time.Duration) bool { return bool(s) }

// write starts one as a gateway does. It counts as under way only once it has been sent on.
func (c *testConn) write(isStale bool) {
	op := c.line.NewCall(command.Lookup([]byte("set")), resp.RESP2)
	c.line.pipe.Describe(&op.Command, pipeline.WriteWithID, command.Staging{}, nil)
	if op.Admit(0, 0) != command.NotRefused {
		return
	}
	op.Waiter, op.Resume = staleness(isStale), func(refusal error) {
		if refusal != nil {
			op.Finish(resp.AppendError(nil, refusal.Error()))
		} else {
			c.underWay = append(c.underWay, op)
		}
	}
	if op.Start(0, true); op.Pass(false) {
		op.Resume(nil)
	}
}

// Each refusal makes room, so the next write may well not count as stale.
func TestNoWritePassesOneThatIsRefusedAsStale(t *testing.T) {
	l := newTestLoop()
	c := l.connect()
	c.read(toPartition)
	c.underWay[0].Pass(false)
	c.write(false)
	c.write(true)
	c.write(false)
	c.answer()
	l.Post(func() { c.write(false) }) // this one comes when the refusal is decided, and has not yet returned
	for range 10 {
		for l.Turn(); len(c.underWay) > 0; {
			c.answer()
		}
	}
	outOfTurn := "-" + command.ErrOutOfTurn.Error()
	want := []string{":1", ":2", "-" + command.ErrOverloaded.Error(), outOfTurn, outOfTurn, ""}
	if got := strings.Split(strings.Join(c.packets, ""), "\r\n"); !slices.Equal(got, want) {
		t.Errorf("the replies are %q, want %q", got, want)
	}
}
