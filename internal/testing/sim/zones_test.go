package sim

import (
	"slices"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// In these scenarios a, b and c are in three zones, and the spare, d, is on another machine of a's.
var zoneScenarios = []scenario{
	{"zone_dies_while_its_primary_moves_within_it", func(s script) {
		s.nameZones()
		s.loseZoneDuring(placement.Target{4, 2, 3})
	}},
	{"zone_dies_while_its_backup_moves_within_it", func(s script) {
		s.nameZones()
		s.leadFromB()
		s.loseZoneDuring(placement.Target{2, 4, 3})
	}},
	{"zone_dies_while_its_primary_becomes_a_backup_within_it", func(s script) {
		s.nameZones()
		s.loseZoneDuring(placement.Target{2, 4, 3})
	}},
	{"zone_dies_while_its_backup_becomes_the_primary_within_it", func(s script) {
		s.nameZones()
		s.leadFromB()
		s.loseZoneDuring(placement.Target{4, 2, 3})
	}},
	{"one_cut_link_moves_a_replica_once", func(s script) {
		s.nameZones()
		s.order(failover.Order{Rebalance: &failover.Rebalance{}})
		grace := s.plan.policy.RepairAfter
		mend := pick(s.random, s.sever, s.cut)(s.eitherWay(slices.Concat(at(s.a), at(s.d)), at(s.b)))
		s.pass(4 * grace)
		_, assigned := s.config().Replica(s.b.node.self.Node)
		s.expect(!assigned, "b has been emptied")
		changed := s.config().Changed
		s.pass(5 * grace)
		s.expect(s.config().Changed == changed, "the partition is left alone")
		mend()
		s.pass(grace)
		s.until("b's zone has a replica again", func() bool { return slices.Contains(s.config().InSync, s.b.node.self) })
	}},
	{"move_within_a_zone_serves_when_the_other_zones_are_lost", func(s script) {
		s.nameZones()
		s.move(0, placement.Target{4, 2, 3})
		s.until("the move starts", func() bool { return len(s.config().Replicas) == 4 })
		s.b.node.crash()
		s.c.node.crash()
		s.write(3)
	}},
}

func (s script) nameZones() { s.nameZonesAs(placement.Target{1, 2, 3}, "a", "b", "c", "a") }

// nameZonesAs leaves a as the primary, and the controllers with nothing to balance.
func (s script) nameZonesAs(target placement.Target, zones ...string) {
	s.order(failover.Order{Rebalance: &failover.Rebalance{Cancel: true}})
	for i, zone := range zones {
		s.instances[i].machine.zone = zone
	}
	s.restart(s.instances...)
	s.awaitWhole()
	s.move(0, target)
	s.awaitLeader(s.a, clustermap.Active)
	s.awaitWhole()
}

// loseZoneDuring requires that the partition serves, though the zone of a and d is lost after some step of a move.
func (s script) loseZoneDuring(target placement.Target) {
	s.keepLoad()
	s.move(0, target)
	s.until("the move starts", func() bool { return len(s.config().Replicas) > len(target) })
	s.loseZoneAfterSomeStep(func() bool { return len(s.config().Replicas) == len(target) })
}

func (s script) loseZoneAfterSomeStep(isOver func() bool) {
	for range s.random.IntN(6) {
		step := s.config().Changed
		s.until("the move goes on", func() bool { return s.config().Changed != step || isOver() })
	}
	s.lasting(s.strikeAll(s.inZone(s.a), pick(s.random, (*world).crashNode, (*world).pauseNode)))
	s.requireService()
}
