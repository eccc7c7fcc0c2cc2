package failover

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

const usualWait = 5 * time.Millisecond

// A timedEvent has edges that report their waits. Each is the usual one, plus its own extra and its source's.
type timedEvent struct {
	*event
	edges []clustermap.NodeID
	extra map[clustermap.NodeID]time.Duration
}

func newTimedEvent(t *testing.T, edges, spares int) *timedEvent {
	e := &timedEvent{event: newEvent(t, 3+edges+spares), extra: map[clustermap.NodeID]time.Duration{}}
	e.apply(&Command{Level: clustermap.Level7})
	e.wait = func(edge clustermap.Edge) time.Duration { return usualWait + e.extra[edge.Node] + e.extra[edge.Source] }
	e.orderEdges(edges)
	e.expectEdges(edges, edges)
	e.edges = e.open()
	return e
}

func (e *event) isSlow(edge clustermap.Edge) bool {
	w := e.director.slots[eventSlot]
	return w != nil && w.edges[edge.Node] != nil && w.edges[edge.Node].isSlow
}

func (e *event) resting() (nodes []clustermap.NodeID) {
	for _, edge := range edgesIn(e.state.Map) {
		if isResting(edge) {
			nodes = append(nodes, edge.Node)
		}
	}
	return nodes
}

func (e *event) expectResting(nodes ...clustermap.NodeID) {
	e.Helper()
	if !slices.Equal(e.resting(), nodes) {
		e.Fatalf("the edges are %v, and those to rest %v", edgesIn(e.state.Map), nodes)
	}
}

// countRests passes time in heartbeats, before each of which it calls step. It returns how many rests have begun.
func (e *event) countRests(duration time.Duration, step func()) (rests int) {
	for range duration / control.HeartbeatInterval {
		before := e.resting()
		step()
		e.run(control.HeartbeatInterval)
		for _, node := range e.resting() {
			rests += demerit(!slices.Contains(before, node))
		}
	}
	return rests
}

func TestASlowEdgeRestsWithinTwoSecondsAndOpensOnceItHasBeenWell(t *testing.T) {
	for name, slow := range map[string]func(*timedEvent, clustermap.NodeID){
		"long waits":  func(e *timedEvent, node clustermap.NodeID) { e.extra[node] = 100 * time.Millisecond },
		"a lost copy": func(e *timedEvent, node clustermap.NodeID) { e.filling[node] = true },
	} {
		t.Run(name, func(t *testing.T) {
			e := newTimedEvent(t, 3, 0)
			slow(e, e.edges[1])
			e.run(1500 * time.Millisecond)
			e.expectResting(e.edges[1])
			e.run(10 * time.Minute)
			e.expectResting(e.edges[1])
			e.expectEdges(2, 3)
			clear(e.extra)
			clear(e.filling)
			e.run(shortestRest - time.Second)
			e.expectResting(e.edges[1])
			e.run(2 * time.Second)
			e.expectEdges(3, 3)
		})
	}
}

func TestNoEdgeRestsForWhatAnotherWouldNotCure(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, step := range map[string]func(e *timedEvent, beat int){
		"all are slow": func(e *timedEvent, _ int) {
			e.wait = func(clustermap.Edge) time.Duration { return time.Second }
		},
		"the primary stalls": func(e *timedEvent, beat int) {
			e.wait = func(edge clustermap.Edge) time.Duration {
				return usualWait + time.Second*time.Duration(demerit((beat+int(edge.Node)%2)%20 < 6))
			}
		},
		"all stall in turns": func(e *timedEvent, _ int) {
			e.wait = func(clustermap.Edge) time.Duration {
				return usualWait + 200*time.Millisecond*time.Duration(demerit(random.IntN(5) == 0))
			}
		},
		"all fill again": func(e *timedEvent, _ int) {
			for _, node := range e.edges {
				e.filling[node] = true
			}
		},
		"one pauses now and then": func(e *timedEvent, beat int) {
			e.extra[e.edges[0]] = 500 * time.Millisecond * time.Duration(demerit(beat%40 < 3))
		},
		"one is a little slower": func(e *timedEvent, _ int) { e.extra[e.edges[0]] = 3 * usualWait },
		"one is barred for its disk": func(e *timedEvent, _ int) {
			e.director.hearLimp(e.edges[0], clustermap.SlowDisk)
		},
	} {
		t.Run(name, func(t *testing.T) {
			e, beat := newTimedEvent(t, 16, 2), 0
			if rests := e.countRests(time.Minute, func() { step(e, beat); beat++ }); rests > 0 || !slices.Equal(e.open(), e.edges) {
				t.Errorf("%d rests have begun, and the edges are %v", rests, edgesIn(e.state.Map))
			}
		})
	}
}

func TestAnEighthOfTheEdgesRestAtMostAndThoseAreTheWorst(t *testing.T) {
	e := newTimedEvent(t, 16, 0)
	slow := e.edges[fedEdges:]
	for i, extra := range []int{100, 200, 120, 220, 110} {
		e.extra[slow[i]] = time.Duration(extra) * time.Millisecond
	}
	if rests := e.countRests(time.Minute, func() {}); rests != 2 {
		t.Errorf("%d rests have begun", rests)
	}
	e.expectResting(slow[1], slow[3])
	e.extra[slow[5]] = 3 * time.Second
	e.run(2500 * time.Millisecond)
	e.expectResting(slow[3], slow[5])

	e.orderEdges(8)
	if len(e.resting()) > 1 {
		t.Errorf("the edges are %v", edgesIn(e.state.Map))
	}
}

func TestAnEdgeThatIsSlowOnlyWithClientsRestsEverLonger(t *testing.T) {
	e := newTimedEvent(t, 4, 0)
	rests := e.countRests(10*time.Minute, func() {
		e.extra[e.edges[3]] = 300 * time.Millisecond * time.Duration(demerit(len(e.resting()) == 0))
	})
	if rests != 6 { // after 10 s, 40 s, and then each 160 s
		t.Errorf("it has rested %d times", rests)
	}
}

func TestARestEndsIfTheOthersFallFarBehind(t *testing.T) {
	e := newTimedEvent(t, 3, 0)
	e.extra[e.edges[0]] = 50 * time.Millisecond
	e.run(3 * time.Second)
	e.expectResting(e.edges[0])
	e.extra[e.edges[1]], e.extra[e.edges[2]] = time.Second, time.Second
	e.run(time.Second)
	e.expectEdges(3, 3)
}

func TestASlowSourceRestsAndNotThoseThatItFeeds(t *testing.T) {
	e := newTimedEvent(t, 12, 0)
	e.extra[e.edges[1]], e.extra[e.edges[0]] = 100*time.Millisecond, 0
	if rests := e.countRests(20*time.Second, func() {}); rests != 1 {
		t.Errorf("%d rests have begun", rests)
	}
	e.expectResting(e.edges[1])
	e.extra[e.edges[0]] = 100 * time.Millisecond // for which there is no room
	e.run(3 * time.Second)
	e.expectResting(e.edges[1])
	for _, edge := range edgesIn(e.state.Map) {
		if e.extra[edge.Source] > 0 {
			t.Errorf("node %d pulls from a slow edge in %v", edge.Node, edgesIn(e.state.Map))
		}
	}
}

func TestAnEdgeThatRestsForLongGivesWayToASpareNode(t *testing.T) {
	e := newTimedEvent(t, 4, 1)
	e.extra[e.edges[3]] = time.Second
	e.run(replaceRestedAfter - time.Second)
	e.expectResting(e.edges[3])
	e.run(5 * time.Second)
	if e.expectEdges(4, 4); slices.Contains(e.open(), e.edges[3]) {
		t.Errorf("the edges are %v", e.open())
	}
}

func TestAnEdgeThatKeepsFallingSilentRests(t *testing.T) {
	for _, silence := range []time.Duration{silentAfter + time.Second/2, downAfter + time.Second} {
		e, openings := newTimedEvent(t, 3, 0), 0
		for range 20 {
			e.quiet[e.edges[2]] = true
			e.run(silence)
			clear(e.quiet)
			e.run(time.Second)
			openings += demerit(slices.Contains(e.open(), e.edges[2]))
		}
		if e.expectResting(e.edges[2]); openings > 4 {
			t.Errorf("between silences of %v, it has opened %d times", silence, openings)
		}
	}
}

func TestNoEdgeRestsUntilTheOneThatItRelievesKnowsThatItIsOpen(t *testing.T) {
	e := newTimedEvent(t, 3, 0)
	e.extra[e.edges[0]] = 50 * time.Millisecond
	e.run(3 * time.Second)
	e.stale[e.edges[0]], e.extra[e.edges[1]] = true, 5*time.Second
	e.run(3 * time.Second)
	e.expectResting()
	clear(e.stale)
	e.run(time.Second)
	e.expectResting(e.edges[1])
}

func TestNoEdgeRestsBeforeLevelSeven(t *testing.T) {
	e := newEvent(t, 6)
	e.orderEdges(3)
	slow := e.open()[0]
	e.wait = func(edge clustermap.Edge) time.Duration {
		return usualWait + time.Second*time.Duration(demerit(edge.Node == slow))
	}
	e.run(10 * time.Second)
	e.expectEdges(3, 3)
}
