package bench

import (
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/sys/wait"
	"lanternfall.example/tallow/internal/tools/bench/fleet"
)

// serveEvery is how long a lane may leave its sockets unserved, which adds to the latencies.
const serveEvery = 50 * time.Microsecond

// A loop is where one lane runs, and what drives the clients of its game servers.
type loop interface {
	newSender(source netip.Addr) (sender, error)
	// start runs a lane's work, which must call Serve often.
	start(work func())
	// Serve writes what has been sent and reads replies, for no longer than limit. It may return early.
	Serve(limit time.Duration, spin bool)
	// Spun is how long Serve has spun.
	Spun() time.Duration
	Close()
}

// fleetLoop plays stock clients.
type fleetLoop struct{ *fleet.Fleet }

func (l fleetLoop) newSender(source netip.Addr) (sender, error) {
	c := l.NewClient()
	c.Source = source
	return stockSender{c}, nil
}

func (l fleetLoop) start(work func()) { l.Post(work) }

// goLoop plays Go clients, which drive themselves unless it has an event loop.
type goLoop struct {
	options   client.Options
	impatient bool
	events    *wait.ClientLoop
	// number is its place among so many, by which it takes its share of the cores.
	number, count int
}

func (l *goLoop) newSender(netip.Addr) (sender, error) {
	own, err := client.New(l.options)
	if err == nil && l.events != nil {
		own = own.SiblingOn(l.events, l.options.RESP3) // the first has no connections to close
	}
	if l.impatient {
		return &resender{sender: newGoSender(own)}, err
	}
	return newGoSender(own), err
}

func (l *goLoop) start(work func()) {
	if l.events == nil {
		go work()
		return
	}
	l.events.Post(func() {
		defer pin(l.number, l.count)()
		work()
	})
}

// Serve sleeps in the kernel, because an idle Go runtime rounds its timers up to a millisecond.
func (l *goLoop) Serve(limit time.Duration, _ bool) {
	if l.events != nil {
		began := time.Now()
		l.events.Serve()
		limit = min(limit-time.Since(began), serveEvery)
	}
	if limit > 0 {
		timeout := unix.NsecToTimeval(int64(limit))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // an interruption only ends it early
	}
}

func (*goLoop) Spun() time.Duration { return 0 }

func (l *goLoop) Close() {
	if l.events != nil {
		l.events.Close()
	}
}
