package failover

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestInquestGivesUpALostTailUnlessOverAQuorumIsEmpty(t *testing.T) {
	common, tail := clustermap.Position{Epoch: 7, Seq: 139}, clustermap.Position{Epoch: 8, Seq: 140}
	for quorum := 1; quorum <= 2; quorum++ {
		for lost := 1; lost <= quorum+1; lost++ {
			m, p := &clustermap.Map{ExtraCopies: uint8(2 * (quorum - 1))}, &clustermap.Partition{ExtraQuorum: uint8(quorum - 1)}
			f := Failover{Floor: &common, Least: &Answer{From: clustermap.Member{Node: 1, Incarnation: 1}, End: tail}}
			for i := range 2*quorum + 1 {
				member := clustermap.Member{Node: clustermap.NodeID(i + 1), Incarnation: 1}
				answer := Answer{From: member, End: common}
				if i < lost {
					answer = Answer{From: clustermap.Member{Node: member.Node, Incarnation: 2}, IntactSince: 2}
				}
				p.InSync, p.Replicas = append(p.InSync, member), append(p.Replicas, clustermap.Replica{Node: member.Node})
				f.Latest = append(f.Latest, answer)
			}
			if floor := *f.withAnswers(m, p, nil).Floor; (floor == common) != (lost <= quorum) {
				t.Errorf("with %d of %d disks lost, the floor is %v", lost, 2*quorum+1, floor)
			}
		}
	}
}

// The spare is being moved to, and has the longest tail. After an inquest it loses its disk, and so does a.
// If they share a machine, that is one bad disk.
func TestInquestGivesUpATailThatWasLostWithOneMachine(t *testing.T) {
	for machine, leader := range map[string]clustermap.NodeID{"m1": b, "m4": 0} {
		s := newScript(t)
		s.apply(&Command{Level: clustermap.NewestLevel})
		startSpare := func(isWiped bool) {
			r := s.registration(spare)
			if r.Machine = machine; isWiped {
				r.Disk = r.Boot
			}
			s.register(r)
		}
		startSpare(false)
		s.mustOrder(Order{Retargets: []Retarget{{Goal: Goal{Target: placement.Target{spare, b, c}}}}})
		s.apply(&Command{Founding: &Founding{Era: 1}})
		s.state.Doubt(false)
		s.restart(a, b)
		for node, end := range map[clustermap.NodeID]clustermap.Seq{a: 7, b: 5, c: 5, spare: 9} {
			s.apply(&Command{Tallies: []Tally{{Epoch: s.partition().Epoch, Answers: []Answer{{From: s.member(node), End: clustermap.Position{Epoch: 1, Seq: end}}}}}})
		}
		s.apply(&Command{Inquests: []Inquest{{Epoch: s.partition().Epoch, At: s.now.Unix()}}})
		if least := s.state.Failovers[0].Least; least == nil || least.From.Node != spare {
			t.Fatalf("the inquest's highest answer is %+v", least)
		}

		s.wipe(a)
		startSpare(true)
		s.pass(0)
		for node, end := range []clustermap.Seq{0, 5, 4, 0} {
			s.answer(clustermap.NodeID(node+1), end)
		}
		if s.pass(time.Second); s.partition().Leader.Node != leader {
			t.Errorf("with the spare on %s, the candidate is %v", machine, s.partition().Leader)
		}
	}
}
