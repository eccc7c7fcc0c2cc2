package pubsub

import (
	"context"
	"errors"
	"net"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/duplex"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// lateAfter is how long a hub is waited for once a majority has answered. It is then passed over until it has caught up.
	lateAfter = 500 * time.Millisecond
	// beatInterval is how often a link with subscriptions reads its hub's clock, and so proves that it has missed nothing.
	beatInterval = 500 * time.Millisecond
)

// An uplink is a relay's end of its connection to a hub. The relay's mutex guards it.
type uplink struct {
	*duplex.Link
	relay   *Relay
	address string
	groups  map[*group]bool // those that are subscribed here
	offset  offset
	// owed has when each unanswered request was made. A hub answers in order, and answered counts the rest.
	owed     []instant
	answered int
	// isMute says that a census has given up on the hub since it last answered.
	isMute bool
	// Whatever the hub took before provenAt has arrived.
	provenAt instant
	// probes counts those that are unanswered, and wantsProbe asks for one more after them.
	probes     int
	wantsProbe bool
	limit      sendLimit
	postbag
}

// uplinkTo may return a link that has just ended, so that a hub which is down is not dialled for each request.
func (r *Relay) uplinkTo(address string) *uplink {
	if l := r.uplinks[address]; l != nil {
		return l
	}
	l := &uplink{relay: r, address: address, groups: map[*group]bool{}}
	l.Link = duplex.Open(r.life, duplex.Options{
		Address: address, Patience: patience, AwaitsPushes: l.isSubscribed, Push: l.receive,
		Dial: func(ctx context.Context) (net.Conn, error) { return r.cluster.Dial(ctx, address) },
	})
	r.uplinks[address] = l
	l.probe(nil)
	go l.watch()
	return l
}

func (l *uplink) isSubscribed() bool {
	l.relay.mu.Lock()
	defer l.relay.mu.Unlock()
	return len(l.groups) > 0
}

func (l *uplink) isLive() bool { return l.Life().Err() == nil }

// isPrompt reports whether the hub is worth waiting for.
func (l *uplink) isPrompt() bool {
	since := l.relay.now() - lateAfter
	return l.isLive() && (len(l.owed) == 0 || l.owed[0] > since) && (len(l.queue) == 0 || l.queue[0].queuedAt > since)
}

// asked counts the requests so far.
func (l *uplink) asked() int { return l.answered + len(l.owed) }

// ask sends a request. Done is called with the relay's mutex, and must not keep the answer's bytes.
func (l *uplink) ask(wire []byte, done func(asked instant, answer resp.Value, err error)) {
	asked := l.relay.now()
	l.owed = append(l.owed, asked)
	l.Send(wire, func(reply []byte, lost error) {
		answer, err := valueOf(reply, lost)
		l.relay.mu.Lock()
		defer l.relay.mu.Unlock()
		if lost == nil {
			l.owed, l.answered, l.provenAt, l.isMute = l.owed[1:], l.answered+1, asked, false
		}
		done(asked, answer, err)
	})
}

// probe reads the hub's clock. Done, unless it is nil, is told when the hub has seen to all earlier requests, or the link has ended.
func (l *uplink) probe(done func(lost error)) {
	l.probes, l.wantsProbe = l.probes+1, false
	l.ask(resp.AppendCommand(nil, askClock), func(asked instant, answer resp.Value, err error) {
		if err == nil {
			l.offset.note(asked, instant(answer.Int), l.relay.now())
		}
		if l.probes--; l.wantsProbe {
			l.probeSoon()
		}
		if l.sendQueued(); done != nil {
			done(err)
		}
	})
}

// probeSoon lets many callers share a probe.
func (l *uplink) probeSoon() {
	if l.wantsProbe = true; l.probes == 0 {
		l.probe(nil)
	}
}

func (l *uplink) watch() {
	r, beats := l.relay, time.NewTicker(beatInterval)
	defer beats.Stop()
	for l.isLive() {
		select {
		case <-l.Life().Done():
		case <-beats.C:
			if l.isSubscribed() {
				r.locked(func() { l.probe(nil) })
			}
		}
	}
	r.locked(func() {
		l.failQueued()
		for g := range l.groups {
			r.vacate(g, g.seats[l.address])
		}
	})
	r.after(retryPause, func() {
		delete(r.uplinks, l.address)
		for g := range l.groups {
			r.detach(g, l)
			r.connect(g)
		}
	})
}

func request(name string, topic Topic, argument []byte, more ...[]byte) []byte {
	const framingBytes = 64 + stampBytes
	wire := resp.AppendCommandHeader(make([]byte, 0, framingBytes+len(topic.Name)+len(argument)), 4+len(more))
	wire = resp.AppendArgument(resp.AppendArgument(resp.AppendArgument(wire, name), string(topic.Kind)), topic.Name)
	wire = resp.AppendArgument(wire, argument)
	for _, next := range more {
		wire = resp.AppendArgument(wire, next)
	}
	return wire
}

// valueOf decodes the outcome of a request.
func valueOf(reply []byte, err error) (resp.Value, error) {
	if err != nil {
		return resp.Value{}, err
	}
	value, err := resp.ParseValue(reply)
	if value.Kind == resp.Error {
		return value, command.Error(value.Bytes)
	}
	return value, err
}

// lastingRefusal returns the refusal in an error, if another attempt would meet it too.
func lastingRefusal(err error) error {
	if refusal, isRefusal := errors.AsType[command.Error](err); isRefusal && (!refusal.Refusal().InvitesRetry() || clustermap.IsForAnotherCluster(string(refusal))) {
		return refusal
	}
	return nil
}

func texts(values []resp.Value) (all []string) {
	for _, value := range values {
		all = append(all, value.Text())
	}
	return all
}
