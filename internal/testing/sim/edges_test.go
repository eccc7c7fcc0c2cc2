package sim

import (
	"os"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestSeedsWithEdges(t *testing.T) {
	if *oneSeed != 0 {
		report(t, Run(*oneSeed, Coverage{}, os.Stdout))
		return
	}
	violations, coverage := Search(FirstEdgeSeed+*firstSeed, *seedCount/10, *enough, counts)
	for _, violation := range violations {
		report(t, violation)
	}
	if coverage[edgeOpened] == 0 {
		t.Error("no edge ever opened")
	}
}

func (s script) edgeAt(inst *instance) clustermap.Edge {
	edge, _ := s.maps.latest.HotSlot(clustermap.SlotOf(hotKey)).Edge(inst.node.self.Node)
	return edge
}

func (s script) openEdges(count int) {
	s.await(func() string {
		s.order(failover.Order{Hot: &failover.HotOrder{Key: []byte(hotKey), Edges: count}})
		return firstOf(func() string { return unless(len(s.maps.latest.Hot) > 0, "the order is not taken") }, s.lacksEdges)
	})
	s.pass(time.Second)
}

var edgeScenarios = []scenario{
	{"slow_edge_rests_soon_and_opens_when_it_has_been_well", func(s script) {
		s.openEdges(3)
		mend := s.slowDown(s.d, slowness{sync: limpBy})
		s.pass(3 * time.Second)
		s.expect(isResting(s.edgeAt(s.d)), "d rests")
		mend()
		s.pass(5 * time.Second)
		s.expect(isResting(s.edgeAt(s.d)), "d still rests")
		s.await(s.lacksEdges)
	}},
	{"edges_that_are_equally_slow_stay_open", func(s script) {
		s.openEdges(3)
		before := s.maps.latest.Hot[0]
		for _, inst := range s.instances {
			s.lasting(s.slowDown(inst, slowness{sync: limpBy}))
		}
		s.pass(20 * time.Second)
		s.expect(slices.Equal(s.maps.latest.Hot[0].Edges, before.Edges), "the edges are as they were")
	}},
	{"edges_take_each_others_place_at_rest_while_their_maps_are_late", func(s script) {
		s.openEdges(3)
		for range 12 {
			worst := pick(s.random, s.b, s.c, s.d)
			mend := s.slowDown(worst, slowness{sync: pick(s.random, limpBy/2, 10*limpBy)})
			s.pass(s.upTo(2 * time.Second))
			release := s.clog(s.controllerEndpoints(), at(pick(s.random, s.b, s.c, s.d)))
			s.pass(s.upTo(2 * time.Second))
			release()
			mend()
		}
	}},
}
