package admin

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

var quiet = slog.New(slog.DiscardHandler)

// fixture runs real controllers, on loopback and real disks, with nodes that hold no data.
type fixture struct {
	testing.TB
	ctx       context.Context
	client    *Client
	addresses []string
	dirs      map[string]string
	stops     map[string]func() // by a controller's address or a node's name
	dead      sync.Map          // of clustermap.Member
	blind     atomic.Bool       // nodes notice no deaths
	slow      atomic.Bool       // members of a set hold an entry, and copying it never ends
	peerAddr  string            // of the nodes that start from now on
}

func newFixture(t testing.TB, nodes int) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	f := &fixture{TB: t, ctx: ctx, dirs: make(map[string]string), stops: make(map[string]func())}
	for range 3 {
		f.addresses = append(f.addresses, testcluster.Address(t))
	}
	for _, address := range f.addresses {
		f.dirs[address] = t.TempDir()
		f.startController(address)
	}
	for n := range nodes {
		f.startNode(fmt.Sprint("n", n+1))
	}
	f.client = NewClient(f.addresses, peer.Credentials{})
	t.Cleanup(f.client.Close)
	return f
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func (f *fixture) start(name string, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(f.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx); err != nil && ctx.Err() == nil {
			f.Errorf("%s: %v", name, err)
		}
	})
	f.stops[name] = func() { cancel(); running.Wait() }
	f.Cleanup(f.stops[name])
}

func (f *fixture) startController(address string) {
	config := controller.Config{Dir: f.dirs[address], Listen: address, Controllers: f.addresses, Logger: quiet}
	f.start(address, func(ctx context.Context) error { return controller.Serve(ctx, config) })
}

func (f *fixture) startNode(name string) {
	peerAddr := f.peerAddr
	f.start(name, func(ctx context.Context) error {
		session, welcome, err := controller.Register(ctx, controller.SessionConfig{
			Controllers: f.addresses, Logger: quiet,
			Registration: control.Registration{Level: clustermap.NewestLevel, Boot: rand.Uint64(), Disk: 1, Name: name, Machine: name, PeerAddr: peerAddr},
		})
		if err != nil {
			return err
		}
		defer f.dead.Store(welcome.Member, true)
		defer session.Close()
		return f.runNode(ctx, session, welcome)
	})
}

func (f *fixture) runNode(ctx context.Context, session *controller.Session, welcome *control.Welcome) error {
	deltas := make(chan *clustermap.Delta, 1024)
	deltas <- welcome.Map
	var told atomic.Pointer[control.ClusterTime]
	told.Store(new(control.ClusterTime))
	go func() {
		_ = session.Run(ctx, func(update control.Update) {
			if update.Time.Keeper != 0 {
				told.Store(&update.Time)
			}
			if update.Map != nil {
				deltas <- update.Map
			}
		})
	}()
	for m := (&clustermap.Map{}); ; session.Report(f.report(m, welcome.Member, told.Load())) {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(control.HeartbeatInterval):
		case delta := <-deltas:
			var err error
			if m, err = m.Apply(delta); err != nil {
				return err
			}
		}
	}
}

// report is that of a node whose logs are all empty, so that every live replica is level at once.
func (f *fixture) report(m *clustermap.Map, self clustermap.Member, told *control.ClusterTime) control.Report {
	clock := control.ClockReading{Wall: time.Now().UnixMilli(), Keeper: told.Keeper, Echo: told.Sent}
	if told.Epoch != 0 {
		clock.Kept, clock.Epoch = clock.Wall, told.Epoch
	}
	report := control.Report{From: self, Have: m.Version, Clock: clock}
	for _, p := range m.Partitions {
		if _, assigned := p.Replica(self.Node); !assigned {
			continue
		}
		set := []clustermap.Member{self}
		var leaving []clustermap.Member
		for _, replica := range p.Replicas {
			member := m.Node(replica.Node).Member()
			if _, dead := f.dead.Load(member); dead && !f.blind.Load() {
				report.Suspects = append(report.Suspects, member)
			} else if member != self && replica.Leaving {
				leaving = append(leaving, member)
			} else if member != self {
				set = append(set, member)
			}
		}
		if len(set) == 1 { // a real leader too keeps those that have no replacement yet
			set = append(set, leaving...)
		}
		switch {
		case p.Phase == clustermap.Sealing:
			answer := control.Answer{Partition: p.ID, Epoch: p.Epoch}
			if f.slow.Load() && slices.Contains(p.InSync, self) {
				answer.End = clustermap.Position{Epoch: 1, Seq: 1}
			}
			report.Answers = append(report.Answers, answer)
		case p.Leader != self || f.slow.Load():
		case p.Successor != 0:
			report.Resignations = append(report.Resignations, control.Resignation{Partition: p.ID, Epoch: p.Epoch, Successor: p.Successor})
		case len(set) > 1 && (p.Phase == clustermap.Levelling || !slices.Equal(set, p.InSync)):
			report.SetChanges = append(report.SetChanges, control.SetChange{Partition: p.ID, Basis: p.Changed, InSync: set})
		}
	}
	return report
}

func (f *fixture) log(line string) { f.Log(line) }

func (f *fixture) init(nodes, partitions int) *Cluster {
	f.Helper()
	return must(f.client.Init(f.ctx, InitOptions{Nodes: nodes, Partitions: partitions, Copies: 3, IDRetention: time.Minute}, f.log))(f)
}

func (f *fixture) await(what string, done func(*Status) bool) *Status {
	f.Helper()
	return must(f.client.Await(f.ctx, f.log, func(c *Cluster) (string, error) {
		if status := c.Status(); !done(status) {
			return fmt.Sprintf("waiting for %s: %s", what, status.Verdict()), nil
		}
		return "", nil
	}))(f).Status()
}

func (f *fixture) awaitHealthy() {
	f.Helper()
	f.await("health", func(s *Status) bool { return s.Healthy })
}

// options has the operator's word for every node, since these have no processes to look for.
func (f *fixture) options(confirmed bool) RecoverOptions {
	isController := func(name string) bool { return slices.Contains(f.addresses, name) }
	return RecoverOptions{Confirmed: confirmed, Stopped: slices.DeleteFunc(slices.Collect(maps.Keys(f.stops)), isController)}
}
