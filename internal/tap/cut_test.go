package tap

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A ring is nodes of one partition each, and a client that writes to them in turn, each time once
// the last write is acknowledged. The client gets as far as it can after every step of a cut.
type ring struct {
	mutex  sync.Mutex
	nodes  []*ringNode
	writes int // acknowledged
}

type ringNode struct {
	ring *ring
	id   clustermap.PartitionID
	// Its log has one entry, and then those of the client. Other clients add others for each step.
	end, reported, others clustermap.Seq
	held, wasHeld         bool
	holds                 int
	// impatient ends each hold at once, slow delays it, and mute loses its answer.
	impatient, slow, mute bool
}

func newRing(count int) (r *ring, nodes []cutNode, c *cutter) {
	r = new(ring)
	for id := range clustermap.PartitionID(count) {
		r.nodes = append(r.nodes, &ringNode{ring: r, id: id, end: 1})
		nodes = append(nodes, r.nodes[id])
	}
	return r, nodes, &cutter{partitions: count, hold: usualHold}
}

func (r *ring) step(event func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	event()
	for range 2 * len(r.nodes) {
		if next := r.nodes[r.writes%len(r.nodes)]; !next.held {
			next.end++
			r.writes++
		}
	}
	for _, n := range r.nodes {
		n.end += n.others
	}
}

func (n *ringNode) position() []clustermap.LogPosition {
	return []clustermap.LogPosition{{Partition: n.id, Position: clustermap.Position{Epoch: 1, Seq: n.reported}}}
}

func (n *ringNode) ends(_ context.Context, hold time.Duration) ([]clustermap.LogPosition, error) {
	if n.slow {
		time.Sleep(hold)
	}
	n.ring.step(func() {
		n.reported, n.wasHeld, n.held = n.end, hold > 0, hold > 0 && !n.impatient
		if hold > 0 {
			n.holds++
		}
	})
	if n.mute {
		return nil, errors.New("no answer")
	}
	return n.position(), nil
}

func (n *ringNode) release(context.Context) (ends []clustermap.LogPosition, err error) {
	n.ring.step(func() {
		if n.held = false; !n.wasHeld || n.end == n.reported {
			ends = n.position()
		}
	})
	return ends, nil
}

func TestCutHasEveryEarlierWriteAndNoEffectWithoutItsCause(t *testing.T) {
	const count = 4
	r, nodes, c := newRing(count)
	for first := range count {
		before := r.writes
		ends, err := c.take(t.Context(), append(nodes[first:len(nodes):len(nodes)], nodes[:first]...))
		if err != nil {
			t.Fatal(err)
		}
		writes := 0
		for _, end := range ends {
			writes += int(end.Seq) - 1
		}
		for p, end := range ends {
			if want := (writes + count - 1 - p) / count; int(end.Seq)-1 != want || writes < before {
				t.Fatalf("%v is no beginning of the client's writes, or lacks some of the first %d", ends, before)
			}
		}
	}
}

func TestCutFailsWithoutEveryPartitionsEnd(t *testing.T) {
	for name, spoil := range map[string]func(*ringNode){
		"a hold that ran out": func(n *ringNode) { n.impatient = true },
		"a lost answer":       func(n *ringNode) { n.mute = true },
	} {
		r, nodes, c := newRing(2)
		spoil(r.nodes[1])
		if ends, err := c.take(t.Context(), nodes); err == nil {
			t.Errorf("after %s, the cut is %v", name, ends)
		}
	}
}

func TestBusiestNodeIsNeverHeld(t *testing.T) {
	r, nodes, c := newRing(4)
	r.nodes[2].others = 100
	_, firstErr := c.survey(t.Context(), nodes)
	r.step(func() {})
	primaries, surveyErr := c.survey(t.Context(), nodes)
	_, err := c.take(t.Context(), primaries)
	if err := errors.Join(firstErr, surveyErr, err); err != nil || r.nodes[2].holds != 0 || r.nodes[0].holds != 1 {
		t.Errorf("the busiest node was held %d times, and another %d: %v", r.nodes[2].holds, r.nodes[0].holds, err)
	}
}

func TestNoNodeIsHeldWhileASlowOneIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, nodes, c := newRing(4)
		nodes[3] = &lateNode{r.nodes[3], func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if r.nodes[1].held || r.nodes[2].held {
				t.Error("a quick node is held")
			}
		}}
		_, surveyErr := c.survey(t.Context(), nodes)
		if _, err := c.take(t.Context(), nodes); errors.Join(surveyErr, err) != nil || r.nodes[3].holds != 1 {
			t.Errorf("the slow node was held %d times: %v, %v", r.nodes[3].holds, surveyErr, err)
		}
	})
}

// A lateNode calls arriving when a request reaches it at last.
type lateNode struct {
	*ringNode
	arriving func()
}

func (n *lateNode) ends(ctx context.Context, hold time.Duration) ([]clustermap.LogPosition, error) {
	time.Sleep(5 * usualHold)
	n.arriving()
	return n.ringNode.ends(ctx, hold)
}

func TestHoldGrowsToSuitASlowLink(t *testing.T) {
	t.Parallel()
	r, nodes, c := newRing(2)
	r.nodes[1].impatient, r.nodes[1].slow = true, true
	for _, want := range []int64{40, 80, 160, 320, 320} {
		if _, err := c.take(t.Context(), nodes); err == nil || c.hold.Milliseconds() != want {
			t.Fatalf("the hold is %s, want %d ms: %v", c.hold, want, err)
		}
	}
}
