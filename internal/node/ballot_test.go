package node

import (
	"log/slog"
	"maps"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

func TestTwoNodesOfOneMachineHaveOneVoteInAnAudit(t *testing.T) {
	const good, bad = 7, 13
	m := &clustermap.Map{Nodes: []*clustermap.Node{{Machine: "m1"}, {Machine: "m2"}, {Machine: "m3"}, {Machine: "m1"}}}
	b := ballot{digests: map[clustermap.NodeID]uint64{1: bad, 4: bad, 2: good}}
	if machines, _ := b.count(m); machines != 2 {
		t.Errorf("three nodes on two machines count as %d machines", machines)
	}
	b.digests[3] = good
	if machines, support := b.count(m); machines != 3 || !maps.Equal(support, map[uint64]int{good: 2, bad: 1}) {
		t.Errorf("%d machines voted, as %v; want m1 outvoted by two", machines, support)
	}
}

func TestACopyAndItsOriginHaveOneVoteInAnAudit(t *testing.T) {
	const good, bad = 7, 13
	m := &clustermap.Map{Nodes: []*clustermap.Node{{Machine: "m1"}, {Machine: "m2"}, {Machine: "m3"}, {Machine: "m4"}}}
	for name, test := range map[string]struct {
		origins map[clustermap.NodeID]clustermap.NodeID
		want    int
	}{
		"independent":                {map[clustermap.NodeID]clustermap.NodeID{2: 2, 3: 3}, 2},
		"a copy and its origin":      {map[clustermap.NodeID]clustermap.NodeID{2: 2, 3: 2}, 1},
		"copies of a node that left": {map[clustermap.NodeID]clustermap.NodeID{2: 4, 3: 4}, 1},
	} {
		b := ballot{digests: map[clustermap.NodeID]uint64{1: good, 2: bad, 3: bad}, origins: test.origins}
		if _, support := b.count(m); !maps.Equal(support, map[uint64]int{good: 1, bad: test.want}) {
			t.Errorf("%s: the votes are %v", name, support)
		}
	}
}

func TestCopiesThatContradictThemselvesOutvoteNobody(t *testing.T) {
	const good = 7
	m := &clustermap.Map{Nodes: []*clustermap.Node{{Machine: "m1"}, {Machine: "m2"}, {Machine: "m3"}}}
	b := ballot{digests: map[clustermap.NodeID]uint64{1: good, 2: inconsistentDigest, 3: inconsistentDigest}}
	if _, support := b.count(m); support[inconsistentDigest] > support[good] {
		t.Errorf("the votes are %v", support)
	}
}

func TestAnAuditWaitsOnlyForReplicasThatAreUp(t *testing.T) {
	m := &clustermap.Map{Nodes: []*clustermap.Node{{Machine: "m1"}, {Machine: "m2"}, {Machine: "m3"}}}
	p := &clustermap.Partition{Replicas: []clustermap.Replica{{Node: 1}, {Node: 2}, {Node: 3}}}
	b := ballot{digests: map[clustermap.NodeID]uint64{1: 7, 2: 13}}
	if b.complete(m, p) {
		t.Error("it did not wait for the third")
	}
	if m.Nodes[2].Down = true; !b.complete(m, p) {
		t.Error("it waits for a node that is down")
	}
}

func TestOnlyOneBackupYieldsAfterATieAndOnlyOverHashes(t *testing.T) {
	for name, test := range map[string]struct {
		change func(ballot, *clustermap.Partition)
		yields clustermap.NodeID
	}{
		"all differ":                {func(ballot, *clustermap.Partition) {}, 2},
		"one is the primary's copy": {func(b ballot, _ *clustermap.Partition) { b.digests[2], b.origins[2] = 1, 1 }, 3},
		"the primary is outvoted":   {func(b ballot, _ *clustermap.Partition) { b.digests[2] = 3 }, 0},
		"it contradicts itself":     {func(b ballot, _ *clustermap.Partition) { b.digests[1] = inconsistentDigest }, 0},
		"other keys differ":         {func(b ballot, _ *clustermap.Partition) { b.hashes[3] = snapshot.HashFindings{OtherKeys: 1} }, 0},
		"no hash is in doubt":       {func(b ballot, _ *clustermap.Partition) { clear(b.hashes) }, 0},
		"a replica is not in sync":  {func(_ ballot, p *clustermap.Partition) { p.InSync = p.InSync[:2] }, 0},
		"another primary has begun": {func(_ ballot, p *clustermap.Partition) { p.Epoch++ }, 0},
	} {
		m := &clustermap.Map{Nodes: []*clustermap.Node{{Machine: "m1"}, {Machine: "m2"}, {Machine: "m3"}}}
		b, p := ballotBox{}.open(0, auditID{}), &clustermap.Partition{Leader: clustermap.Member{Node: 1}}
		for node := clustermap.NodeID(1); node <= 3; node++ {
			p.Replicas, p.InSync = append(p.Replicas, clustermap.Replica{Node: node}), append(p.InSync, clustermap.Member{Node: node})
			b.digests[node], b.hashes[node] = uint64(node), snapshot.HashFindings{}
		}
		test.change(b, p)
		for node := range b.digests {
			if got := b.yieldsHashes(m, p, node); got != (node == test.yields) {
				t.Errorf("%s: that node %d yields is %v", name, node, got)
			}
		}
	}
}

// One backup has then given up its copy, so to empty another node would leave one.
func TestStatusAsksToEmptyNoNodeWhileATieMendsItself(t *testing.T) {
	for otherKeys, advice := range []string{"and wait", "empty the node that is wrong"} {
		a := newAuditorOfThree()
		a.vote(0, auditID{}, 1, 1, 11, &snapshot.HashFindings{})
		a.vote(0, auditID{}, 2, 2, 12, &snapshot.HashFindings{})
		a.vote(0, auditID{}, 3, 3, 13, &snapshot.HashFindings{OtherKeys: uint64(otherKeys)})
		var found control.Findings
		if a.findDisputes(&found); len(found.Problems) != 1 || !strings.HasSuffix(found.Problems[0], advice) {
			t.Errorf("status says %q, want %q", found.Problems, advice)
		}
	}
}

// newAuditorOfThree returns that of node 1, which leads the one partition.
func newAuditorOfThree() *auditor {
	n := &Node{self: clustermap.Member{Node: 1}, logger: slog.New(slog.DiscardHandler)}
	p := &clustermap.Partition{Leader: n.self}
	for node := clustermap.NodeID(1); node <= 3; node++ {
		p.Replicas, p.InSync = append(p.Replicas, clustermap.Replica{Node: node}), append(p.InSync, clustermap.Member{Node: node})
	}
	n.clusterMap.Store(&clustermap.Map{Nodes: []*clustermap.Node{{Machine: "m1"}, {Machine: "m2"}, {Machine: "m3"}}, Partitions: []*clustermap.Partition{p}})
	return newAuditor(n)
}

func TestAStandbysOwnAuditIsNotCountedWithItsSourcesAtThatPosition(t *testing.T) {
	a, position := newAuditorOfThree(), clustermap.Position{Epoch: 1, Seq: 3}
	own := auditIDOf(&call.Entry{Position: position, Time: 1000}, clustermap.NewestLevel)
	pulled := auditIDOf(&call.Entry{Position: position, Time: 1001}, clustermap.NewestLevel)
	a.vote(0, own, 3, 3, 7, nil)
	a.vote(0, pulled, 2, 2, 13, nil)
	if a.vote(0, pulled, 1, 1, 13, nil); a.disputed != 0 {
		t.Error("the replicas are found to differ")
	}
}
