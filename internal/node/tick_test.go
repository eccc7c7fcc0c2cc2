package node

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/replica"
	"lanternfall.example/tallow/internal/serve"
)

type emptyLog struct{ replica.Log }

func (emptyLog) Mark() control.Mark { return 0 }

func TestLongTurnDoesNotPutTheTimeAhead(t *testing.T) {
	for _, ticks := range []bool{true, false} {
		n := &Node{}
		n.host = serve.New(serve.Config{Tuning: serve.DefaultTuning(), Ports: serve.Ports{Log: emptyLog{}}})
		n.host.SetMap(&clustermap.Map{Version: 1, Clock: clustermap.Clock{Epoch: 1}})
		n.started = time.Now().Add(-300 * time.Millisecond) // and the turn that began then is still running
		if ticks {
			n.tickHost(false)
		}
		n.noteTime(control.ClusterTime{Epoch: 1, Now: time.Now().UnixMilli(), Keeper: 1, Echo: time.Since(n.started).Milliseconds()})

		n.host.SetTime(time.Since(n.started))
		if stamp, now := n.host.Now(), time.Now().UnixMilli(); stamp == 0 || stamp > now {
			t.Errorf("the Host's time is %d at %d", stamp, now)
		}
	}
}

// No word of the controllers corrects the node here, as while no majority of clocks agrees.
func TestSlewedMonotonicClockDoesNotMoveTheTime(t *testing.T) {
	for _, gain := range []time.Duration{time.Minute, -time.Minute} {
		n := &Node{}
		n.started = time.Now().Add(-time.Hour)
		n.host = serve.New(serve.Config{Tuning: serve.DefaultTuning(), Ports: serve.Ports{Log: emptyLog{}}})
		n.host.SetMap(&clustermap.Map{Version: 1, Clock: clustermap.Clock{Epoch: 1}})
		for n.host.Now() == 0 {
			n.noteTime(control.ClusterTime{Epoch: 1, Now: time.Now().UnixMilli(), Keeper: 1, Echo: time.Since(n.started).Milliseconds()})
		}

		n.started = n.started.Add(-gain)
		n.noteTime(control.ClusterTime{Epoch: 1, Keeper: 1})
		if off := time.Until(time.UnixMilli(n.host.Now())); off.Abs() > gain.Abs()/2 {
			t.Errorf("after a slew of %v the time is off by %v", gain, off)
		}
	}
}

func TestOnlyARateBeyondACrystalsErrorCountsAsSlew(t *testing.T) {
	for perMillion, want := range map[int]time.Duration{100: 0, -100: 0, 83_200: 83 * time.Second, -1200: -time.Second} {
		var m slewMeter
		for second := range 1001 {
			m.observe(time.Hour+time.Duration(second)*time.Second, time.Duration(second*(1e6+perMillion))*time.Microsecond)
		}
		if m.gained != want {
			t.Errorf("at %d parts per million it gained %v, want %v", perMillion, m.gained, want)
		}
	}
}
