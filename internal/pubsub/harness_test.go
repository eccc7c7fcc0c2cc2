package pubsub

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A world has the hubs "a" to "e", of which the first three begin with the only partition. Its time is synctest's.
type world struct {
	*testing.T
	hubs map[string]*Hub
	maps map[string]*atomic.Pointer[clustermap.Map]
	// recorded is the partition as the controllers have it.
	recorded clustermap.Partition

	mu      sync.Mutex
	changed *sync.Cond
	routes  []string
	// faults are by hub, or by a relay's name and the hub.
	faults map[string]fault
	wires  map[net.Conn]string
}

type fault int

const (
	none fault = iota
	slow       // it carries 64 KiB a second
	dead
	silent
)

var news = Topic{Channel, "news"}

func inWorld(t *testing.T, name string, test func(w *world)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			w := &world{
				T: t, hubs: map[string]*Hub{}, maps: map[string]*atomic.Pointer[clustermap.Map]{},
				routes: []string{"a", "b", "c"}, faults: map[string]fault{}, wires: map[net.Conn]string{},
			}
			w.changed = sync.NewCond(&w.mu)
			context.AfterFunc(t.Context(), func() { w.fail(none) })
			for _, name := range parseSet("a b c d e") {
				time.Sleep(time.Hour) // so that no two clocks agree
				w.maps[name] = new(atomic.Pointer[clustermap.Map])
				w.hubs[name] = NewHub(idOf(name), w.maps[name].Load, w.relay(name), 64<<20)
			}
			w.assign("a b c", "a b c", "a b c d e")
			test(w)
		})
	})
}

func idOf(name string) clustermap.NodeID { return clustermap.NodeID(name[0]-'a') + 1 }

func membersOf(names string) (members []clustermap.Member) {
	for _, name := range parseSet(names) {
		members = append(members, clustermap.Member{Node: idOf(name)})
	}
	return members
}

// assign gives some hubs a map in which the partition has these replicas and this in-sync set, whose first member leads.
func (w *world) assign(replicas, inSync, told string) {
	w.tell(w.record(replicas, inSync), told)
	synctest.Wait()
}

func (w *world) record(replicas, inSync string) *clustermap.Map {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := new(clustermap.Partition)
	m := &clustermap.Map{Level: clustermap.NewestLevel, Partitions: []*clustermap.Partition{p}}
	for _, name := range parseSet("a b c d e") {
		m.Nodes = append(m.Nodes, &clustermap.Node{ID: idOf(name), ClientAddr: name})
	}
	for _, name := range parseSet(replicas) {
		p.Replicas = append(p.Replicas, clustermap.Replica{Node: idOf(name)})
	}
	p.InSync = membersOf(inSync)
	p.Leader, p.Epoch, p.Changed = p.InSync[0], w.recorded.Epoch, w.recorded.Changed+1
	if p.Leader != w.recorded.Leader {
		p.Epoch++
	}
	w.recorded = *p
	return m
}

func (w *world) tell(m *clustermap.Map, told string) {
	for _, name := range parseSet(told) {
		w.maps[name].Store(m)
		w.hubs[name].NoteMap()
	}
}

func (w *world) fail(how fault, victims ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, victim := range victims {
		w.faults[victim] = how
	}
	for wire, link := range w.wires {
		if w.faultOf(link) == dead {
			_ = wire.Close()
		}
	}
	w.changed.Broadcast()
}

func (w *world) setRoutes(hubs string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.routes = parseSet(hubs)
}

func (w *world) faultOf(link string) fault { return max(w.faults[link], w.faults[link[len(link)-1:]]) }

// A site is the Cluster of one relay.
type site struct {
	*world
	name string
}

func (w *world) relay(name string) *Relay { return NewRelay(w.Context(), site{w, name}) }

func (s site) Locate(context.Context, string) {}

func (s site) Hubs(slot clustermap.Slot) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.routes
}

func (s site) Dial(_ context.Context, hub string) (net.Conn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	link := s.name + ">" + hub
	if s.faultOf(link) == dead {
		return nil, net.ErrClosed
	}
	ours, near := net.Pipe()
	far, theirs := net.Pipe()
	s.wires[near] = link
	go s.carry(link, near, far)
	go s.carry(link, far, near)
	go s.hubs[hub].Serve(s.Context(), theirs)
	return ours, nil
}

func (w *world) carry(link string, from, to net.Conn) {
	defer func() { _ = to.Close() }()
	for buffer := make([]byte, 64<<10); ; {
		size, err := from.Read(buffer)
		w.mu.Lock()
		for w.faultOf(link) == silent && w.Context().Err() == nil {
			w.changed.Wait()
		}
		how := w.faultOf(link)
		if w.mu.Unlock(); err != nil || how == dead {
			return
		}
		if how == slow {
			select {
			case <-time.After(time.Duration(size) * time.Second / (64 << 10)):
			case <-w.Context().Done():
			}
		}
		if _, err := to.Write(buffer[:size]); err != nil {
			return
		}
	}
}

// A listener is one subscriber.
type listener struct {
	*world
	inbox *Inbox
	ended chan error
}

func (w *world) newListener() listener {
	l := listener{world: w, ended: make(chan error, 1)}
	l.inbox = NewInbox(func() {}, func(cause error) { l.ended <- cause })
	return l
}

func (w *world) listen(r *Relay, topics ...Topic) listener {
	w.Helper()
	l := w.newListener()
	if err := r.Subscribe(w.Context(), l.inbox, topics); err != nil {
		w.Fatal(err)
	}
	return l
}

func (l listener) heard() (payloads []string) {
	for _, frame := range l.inbox.TakeAll() {
		_, _, payload, _ := ParseMessage(slices.Concat(frame.Head, frame.Body))
		payloads = append(payloads, string(bytes.TrimRight(payload, "\x00")))
	}
	return payloads
}

// expect waits until all is quiet, and checks what has come since the last call, and why the listener was ended.
func (l listener) expect(cause error, payloads ...string) {
	l.Helper()
	time.Sleep(3 * patience)
	var ended error
	if len(l.ended) > 0 {
		ended = <-l.ended
	}
	if got := l.heard(); !slices.Equal(got, payloads) || !errors.Is(ended, cause) {
		l.Errorf("the subscriber got %q and the error %v, want %q and %v", got, ended, payloads, cause)
	}
}

func (w *world) publish(r *Relay, channel, payload string) (subscribers int64, err error) {
	answered := make(chan struct{})
	r.Publish(command.Message{Channel: channel, Payload: []byte(payload)}, call.LateWrite, func(count int64, failure error) {
		subscribers, err = count, failure
		close(answered)
	})
	<-answered
	return subscribers, err
}

func (w *world) mustPublish(r *Relay, payload string, subscribers int64) {
	w.Helper()
	if got, err := w.publish(r, news.Name, payload); got != subscribers || err != nil {
		w.Errorf("message %s counted %d subscribers, want %d: %v", payload, got, subscribers, err)
	}
}

func logged(number int) command.Message {
	return command.Message{Channel: news.Name, Payload: []byte(strconv.Itoa(number)), ID: loggedID(0, number)}
}

func loggedID(partition clustermap.PartitionID, number int) command.MessageID {
	return command.LoggedMessageID(partition, clustermap.Position{Epoch: 1, Seq: clustermap.Seq(number)}, 0)
}
