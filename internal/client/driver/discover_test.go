package driver

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestNodeOfAnotherClusterGetsNoRequest(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{})
	unused := c.SiblingOn(nil, false)
	defer unused.Close()
	result := send(t, c.Caller, "INCR", "k")
	first := f.nodes[0].expect("INCR k")
	f.nodes[0].foreign.Store(true)
	first.hangUp()
	f.nextAtBackup().redirect(0)
	f.nextAtBackup().reply(":1")
	result.wantReply(t, ":1")

	f.nodes[1].foreign.Store(true) // most seeds are foreign now
	result = send(t, unused.Caller, "INCR", "k")
	f.nodes[2].expect("INCR k").reply(":2")
	result.wantReply(t, ":2")
	if strays := len(f.nodes[0].calls) + len(f.nodes[1].calls); strays > 0 {
		t.Errorf("the other cluster got %d requests", strays)
	}
}

func TestStaleSeedIsOutvoted(t *testing.T) {
	for range 10 {
		f := newFakeCluster(t)
		f.nodes[0].foreign.Store(true)
		result := send(t, f.client(Options{}).Caller, "GET", "k")
		f.nextAtBackup().reply(":1")
		result.wantReply(t, ":1")
	}
}

func TestSeedsOfTwoClustersAreAnError(t *testing.T) {
	f := newFakeCluster(t)
	f.nodes[0].foreign.Store(true)
	_ = f.nodes[1].listener.Close()
	c := f.client(Options{Timeout: time.Hour})
	c.router.failures = maxFetchDoublings // so that neither seed is too slow for its vote
	result := send(t, c.Caller, "GET", "k")
	testcluster.Eventually(t, func() error {
		c.mu.Lock()
		defer c.unlock()
		if err := c.router.lastError; !errors.Is(err, errSeedsDisagree) {
			return fmt.Errorf("the last error is %w", err)
		}
		c.queues[unrouted].expire(now() + 2*time.Hour)
		return nil
	})
	if err := result.wantError(t, "CLUSTERDOWN"); !strings.Contains(err.Error(), errSeedsDisagree.Error()) {
		t.Errorf("got %v", err)
	}
}

func TestOneNodeThatDeniesIsPassedOver(t *testing.T) {
	for range 10 {
		f := newFakeCluster(t)
		f.nodes[0].denies.Store(true)
		c := f.client(Options{Password: "right"})
		result := send(t, c.Caller, "GET", "k")
		f.nextAtBackup().reply(":1")
		result.wantReply(t, ":1")
	}
}

func TestRequestFailsAtOnceIfEveryReplicaDenies(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{Password: "right", Timeout: time.Hour})
	f.setHandler(func(c call) {
		for _, node := range f.nodes {
			node.denies.Store(true)
		}
		c.hangUp()
	})
	if err := receive(t, send(t, c.Caller, "GET", "k")).Err; !errors.Is(err, ErrWrongPassword) {
		t.Errorf("got %v", err)
	}
}

// The cluster has shrunk to the seeds while the client was idle, so its routes name only nodes that are gone.
func TestSeedIsAskedAfterOneFailedFetch(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{})
	stale := &clustermap.Routes{Partitions: []clustermap.Route{{1, 2, 3}}}
	for i := range 200 {
		stale.Addrs = append(stale.Addrs, fmt.Sprintf("gone-%d:1", i))
	}
	c.mu.Lock()
	defer c.unlock()
	c.router.routes, c.router.failures, c.router.nextSource = tallowRoutes{stale}, 1, len(f.nodes)
	if source := c.router.source(); !slices.Contains(c.options.Seeds, source) {
		t.Errorf("it asks %s", source)
	}
}

// A sibling may share its routes at any moment, even between a request's look for them and its own fetch.
func TestRequestIsRoutedByRoutesThatComeAsItIsQueued(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{})
	late := c.SiblingOn(nil, false)
	defer late.Close()
	send(t, c.Caller, "PING").wantReply(t, "+OK")
	r, result := newRawRequest(0, "GET", "k"), make(outcome, 1)
	r.ctx, r.done = t.Context(), result
	late.mu.Lock()
	late.enqueue(r, now())
	_, isStranded := late.queues[unrouted]
	late.unlock()
	if isStranded {
		t.Fatal("the request waits for routes that the client has")
	}
	f.nodes[0].expect("GET k").reply(":1")
	result.wantReply(t, ":1")
}
