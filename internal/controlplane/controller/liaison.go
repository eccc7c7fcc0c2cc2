package controller

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/peer"
)

// This file is the leader's dealings with the other cluster of a pair. A standby's watches its source's map,
// and asks for cuts (S1). A promoted cluster's tells its old sources that they have been replaced.

const (
	cutInterval, fenceInterval = time.Second, time.Second
	// peerPollInterval is how often the other controllers are asked, and how soon a cut that failed is tried again.
	peerPollInterval = 250 * time.Millisecond
	// hurriedCutInterval is for a source that has stopped its writes for a switch.
	hurriedCutInterval = 50 * time.Millisecond
	cutTimeout         = 5 * time.Second
)

// A Peer is a client of another cluster's controllers.
type Peer interface {
	// Visit has them carry out the order, if there is one, and returns their map.
	Visit(ctx context.Context, order *failover.Order) (*clustermap.Map, error)
	Close()
}

// Director returns the leader's, or nil if this controller does not lead.
func (c *Core) Director() *failover.Director {
	if c.leader == nil {
		return nil
	}
	return c.leader.director
}

// Time returns the cluster's in Unix milliseconds, or zero if this controller does not lead or know it.
func (c *Core) Time() int64 {
	if c.leader == nil {
		return 0
	}
	return c.leader.keeper.Anchor().TimeAt(c.now)
}

// A liaison is the goroutines that work for one director, role and list of addresses.
type liaison struct {
	director *failover.Director
	began    clustermap.Version
	seeds    []string
	untold   int
	stop     context.CancelFunc
}

// keepLiaison starts and stops it. It runs on the Core's goroutine.
func (s *server) keepLiaison(ctx context.Context, group *sync.WaitGroup) {
	m, director, old := s.core.state.Map, s.core.Director(), s.liaison
	if old.director == director && old.began == m.Standby.Began && slices.Equal(old.seeds, m.Standby.Seeds) && old.untold == len(m.Standby.Untold) {
		return
	}
	if old.stop != nil {
		old.stop()
	}
	s.liaison = liaison{director: director, began: m.Standby.Began, seeds: m.Standby.Seeds, untold: len(m.Standby.Untold)}
	if director == nil || s.config.OpenPeer == nil {
		return
	}
	ctx, s.liaison.stop = context.WithCancel(ctx)
	tell := func(news func(*failover.Director)) {
		s.post(func(time.Time) {
			if ctx.Err() == nil {
				news(director)
			}
		})
	}
	if m.Standby.Role == clustermap.Follows {
		watch := &sourceWatch{server: s, tell: tell, began: m.Standby, yields: make(chan struct{}, 1)}
		group.Go(func() { watch.watchMap(ctx, m.Standby.Seeds) })
		group.Go(func() { watch.takeCuts(ctx) })
	}
	for _, source := range failover.OwedNotices(m) {
		group.Go(func() {
			s.visitPeer(ctx, source.Seeds, failover.Notice(m, source), func(_ *clustermap.Map, err error) {
				tell(func(d *failover.Director) { d.HearNotice(source.Cluster, err) })
			})
		})
		for _, address := range source.PeerAddrs {
			group.Go(func() { s.keepFencing(ctx, address, control.Fence{Source: source.Cluster, Term: m.Standby.Term}) })
		}
	}
}

// keepFencing tells one node of an old source again and again, since it may have been out of reach or have restarted.
func (s *server) keepFencing(ctx context.Context, address string, fence control.Fence) {
	frame, _ := cbor.Marshal(fence) // this type always encodes
	hello := peer.Hello{Purpose: control.FencePurpose, Cluster: fmt.Sprintf("%016x", uint64(fence.Source)), Sender: "a successor"}
	for ; ctx.Err() == nil; sleepFor(ctx, fenceInterval, nil) {
		dialing, cancel := context.WithTimeout(ctx, dialTimeout)
		if link, err := peer.Dial(dialing, address, s.config.Credentials, hello); err == nil {
			_ = link.WriteFrame(frame)
			_ = link.Close()
		}
		cancel()
	}
}

// visitPeer asks the other controllers again and again, until ctx ends.
func (s *server) visitPeer(ctx context.Context, seeds []string, order *failover.Order, hear func(*clustermap.Map, error)) {
	for ctx.Err() == nil {
		client := s.config.OpenPeer(seeds) // anew after an error, since a client keeps to one history
		for err := error(nil); err == nil && ctx.Err() == nil; sleepFor(ctx, peerPollInterval, nil) {
			var m *clustermap.Map
			m, err = client.Visit(ctx, order)
			hear(m, err)
		}
		client.Close()
	}
}

func sleepFor(ctx context.Context, length time.Duration, wake <-chan struct{}) {
	select {
	case <-ctx.Done():
	case <-wake:
	case <-time.After(length):
	}
}

// A sourceWatch takes cuts apart from its visits to the source's controllers, so that they go on while those are down.
type sourceWatch struct {
	server *server
	tell   func(func(*failover.Director))
	// began has where the source's nodes were when the watch began.
	began  clustermap.Standby
	yields chan struct{}

	mutex sync.Mutex
	// latest is the source's newest map, whether its controllers or a node sent that, and summary is made from it.
	latest  *clustermap.Map
	summary *failover.SourceMap
}

// note takes a map of the source's, if there is one, and returns the newest.
func (w *sourceWatch) note(m *clustermap.Map) (*clustermap.Map, *failover.SourceMap) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if before := w.latest; m != nil && (before == nil || !before.History().Contains(m.Stamp())) {
		if w.latest, w.summary = m, failover.SourceMapOf(m); before == nil || before.Standby.Changed != m.Standby.Changed {
			select {
			case w.yields <- struct{}{}:
			default:
			}
		}
	}
	return w.latest, w.summary
}

func (w *sourceWatch) watchMap(ctx context.Context, seeds []string) {
	w.server.visitPeer(ctx, seeds, nil, func(m *clustermap.Map, err error) {
		if err == nil {
			w.note(m)
		}
		w.tell(func(d *failover.Director) {
			_, source := w.note(nil) // only now, or it could follow a newer one that has come with a cut
			d.HearSource(source, err)
		})
	})
}

// takeCuts keeps to one node for as long as its link works, since that node learns how long the others must be held.
func (w *sourceWatch) takeCuts(ctx context.Context) {
	var link *peer.Conn
	defer func() {
		if link != nil {
			_ = link.Close()
		}
	}()
	for ctx.Err() == nil {
		began := time.Now()
		cut, err := w.askForCut(ctx, &link)
		w.tell(func(d *failover.Director) {
			_, source := w.note(nil)
			now := w.server.core.Time()
			d.HearCut(cut, source, control.Period{From: now - time.Since(began).Milliseconds(), To: now}, err)
		})
		switch m, _ := w.note(nil); {
		case m != nil && m.Standby.Role == clustermap.Yielding && (err != nil || cut.Yield != m.Standby.Changed):
			sleepFor(ctx, hurriedCutInterval, w.yields)
		case err != nil:
			sleepFor(ctx, peerPollInterval, w.yields)
		default:
			sleepFor(ctx, cutInterval-time.Since(began), w.yields)
		}
	}
}

func (w *sourceWatch) askForCut(ctx context.Context, link **peer.Conn) (*clustermap.Cut, error) {
	ctx, cancel := context.WithTimeout(ctx, cutTimeout)
	defer cancel()
	request, addresses := control.CutRequest{WantsMap: true}, []string(nil)
	if m, _ := w.note(nil); m != nil {
		request.Map, request.Has = m.Version, m.Stamp()
		for _, node := range m.Nodes {
			if !node.Down && !node.Removed && !node.Stopping {
				addresses = append(addresses, node.PeerAddr)
			}
		}
	} else if known := w.began.Source; known != nil { // its controllers are down, or have moved
		request.Map, addresses = known.Layout.Version, known.PeerAddrs
	}
	var err error
	if *link == nil {
		if *link, err = w.dialAny(ctx, addresses, request.Has); err != nil {
			return nil, err
		}
	}
	reply, err := exchangeCut(ctx, *link, request)
	switch {
	case err != nil:
		_ = (*link).Close()
		*link = nil
		return nil, fmt.Errorf("ask a node of the source for a cut: %w", err)
	case reply.Cut == nil:
		return nil, errors.New("the source has no cut: " + reply.Error)
	case reply.Map != nil:
		m, err := new(clustermap.Map).Apply(reply.Map)
		if err != nil {
			return nil, fmt.Errorf("the source's map: %w", err)
		}
		w.note(m)
	}
	return reply.Cut, nil
}

func (w *sourceWatch) dialAny(ctx context.Context, addresses []string, stamp clustermap.Stamp) (*peer.Conn, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no node of the source is known to be up")
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return peer.Dial(ctx, addresses[rand.N(len(addresses))], w.server.config.Credentials, peer.Hello{
		Purpose: control.CutPurpose, Cluster: fmt.Sprintf("%016x", uint64(w.began.Peer)), Sender: "a standby", Era: uint64(stamp.Era), Version: uint64(stamp.Version),
	})
}

func exchangeCut(ctx context.Context, link *peer.Conn, request control.CutRequest) (reply control.CutReply, err error) {
	defer context.AfterFunc(ctx, func() { _ = link.Close() })()
	frame, _ := cbor.Marshal(request) // this type always encodes
	if err := link.WriteFrame(frame); err != nil {
		return reply, err
	}
	if frame, err = link.ReadFrame(); err != nil {
		return reply, err
	}
	return reply, cbor.Unmarshal(frame, &reply)
}
