package node

import (
	"context"
	"time"

	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/sys/wait"
)

// keepTime runs the Host's timers.
func (n *Node) keepTime(ctx context.Context) {
	heartbeats := n.newHeartbeatTimer(n.diskIsHung)
	defer heartbeats.stop()
	tick := func() {
		n.Post(func() {
			began := time.Now()
			n.tick()
			busy := len(n.taken.posted) > 1 || len(n.taken.requests) > 0
			n.afterTurn(func() {
				heartbeats.postpone() // only now have the tick's heartbeats left
				observe := func() { n.meters.observeTurn(time.Since(began)) }
				if busy { // frames also wait while the loop serves its clients' sockets, which it does between turns
					n.Post(observe)
				} else {
					observe()
				}
			})
		})
	}
	if err := n.loop.Every(ctx, n.config.Tuning.Tick, tick); err != nil {
		n.fail(err)
	}
}

// correctClock keeps the Host's time right while it has no word from the controllers.
func (n *Node) correctClock(ctx context.Context) {
	n.every(ctx, time.Second, func() { n.OnCore(n.noteClockErrors) })
}

// noteClockErrors tells the Host how long the machine has been suspended, and how far its clocks have been slewed.
func (n *Node) noteClockErrors() {
	n.host.NoteSleep(n.timeAsleep())
	n.host.NoteSlew(n.timeGained())
}

// timeAsleep can only come out too small, since the clock with sleep is read first.
func (n *Node) timeAsleep() time.Duration {
	now, err := readUptime()
	if err != nil {
		n.fail(err)
	}
	return now.WithSleep - now.Awake
}

func (n *Node) every(ctx context.Context, interval time.Duration, tick func()) {
	if err := wait.Every(ctx, interval, tick); err != nil {
		n.fail(err)
	}
}

func (n *Node) tick() {
	n.checkLinks()
	n.log.Tick(time.Now())
	n.host.SetUnreached(n.server.Unreached())
	n.tickHost(n.diskIsHung())
	n.host.SetCramped(n.diskIsCramped())
	n.noteUnstored()
	n.store.NoteLogged(n.log.Stats().AppendedBytes)
	n.host.TellCapacity(n.engine.Capacity())
	n.engine.SetClockLead(n.host.ClockLead())
	n.knowsTime.Store(n.host.Now() != 0)
	n.sweepBlocks()
}

// tickHost takes both clocks from one reading. A pause between two would put the Host's time ahead by its length.
func (n *Node) tickHost(diskStalled bool) {
	now := time.Now()
	n.host.SetTime(now.Sub(n.started))
	n.host.Tick(now.UnixMilli(), diskStalled)
	n.timeAtStart.Store(n.host.Now() - now.Sub(n.started).Milliseconds())
}

// noteTime passes on the controllers' word, which may have come since the turn began and would then look ahead.
func (n *Node) noteTime(told control.ClusterTime) {
	n.noteClockErrors()
	n.host.SetTime(time.Since(n.started))
	knew := n.host.Now() != 0
	if n.host.NoteTime(told); !knew && n.host.Now() != 0 {
		select {
		case n.timeSet <- struct{}{}:
		default:
		}
	}
}

// clockSkew returns how many seconds the machine's clock is ahead of the cluster's time.
func (n *Node) clockSkew() int64 {
	now := n.host.Now()
	if now == 0 {
		return 0
	}
	return (time.Now().UnixMilli() - now) / 1000
}

// Time implements server.Backend. It is right even just after a pause, before the core has ticked.
func (n *Node) Time() int64 {
	if !n.knowsTime.Load() {
		return 0
	}
	return n.timeAtStart.Load() + time.Since(n.started).Milliseconds()
}
