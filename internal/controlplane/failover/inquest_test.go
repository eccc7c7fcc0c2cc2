package failover

import (
	"testing"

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
