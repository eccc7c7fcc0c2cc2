package clustermap

import (
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestSlotsMatchRedisCluster(t *testing.T) {
	for key, want := range map[string]Slot{
		"123456789": 0x31C3, "foo": 12182, "{foo}.bar": 12182, "x{foo}{bar}": 12182, "": 0,
	} {
		if got := SlotOf(key); got != want {
			t.Errorf("SlotOf(%q) = %d, want %d", key, got, want)
		}
	}
	for key, want := range map[string]string{"a{}{b}": "a{}{b}", "a{{b}}": "{b", "a{b": "a{b", "}a{b}": "b"} {
		if got := hashTag(key); got != want {
			t.Errorf("hashTag(%q) = %q, want %q", key, got, want)
		}
	}
}

func TestPartitionsCoverEverySlotOnce(t *testing.T) {
	for _, count := range []int{1, 3, 100, 4096, SlotCount} {
		next := Slot(0)
		for p := range PartitionID(count) {
			first, last := p.Slots(count)
			if first != next || first.Partition(count) != p || last.Partition(count) != p {
				t.Fatalf("partition %d of %d has slots %d to %d", p, count, first, last)
			}
			next = last + 1
		}
		if next != SlotCount {
			t.Fatalf("%d partitions end at slot %d", count, next)
		}
	}
}

func led(id PartitionID, changed Version, nodes ...NodeID) *Partition {
	p := &Partition{ID: id, Changed: changed}
	for _, node := range nodes {
		p.InSync = append(p.InSync, Member{node, 1})
	}
	p.Replicas = []Replica{{Node: 1}, {Node: 2}, {Node: 3}}
	return p
}

func twoMaps() (first, second *Map) {
	nodes := []*Node{{ID: 1, Changed: 1, ClientAddr: "a:1"}, {ID: 2, Changed: 1, ClientAddr: "b:1"}, {ID: 3, Changed: 1, ClientAddr: "c:1"}}
	first = &Map{Cluster: 9, Version: 1, Nodes: nodes, Partitions: []*Partition{led(0, 1, 1, 2, 3), led(1, 1, 1, 2, 3), led(2, 1, 3, 1, 2)}}
	second = &Map{Cluster: 9, Version: 3, Nodes: nodes, Partitions: []*Partition{first.Partitions[0], led(1, 3, 2, 3), first.Partitions[2]}}
	return first, second
}

func TestDeltasLeadToTheSameMap(t *testing.T) {
	first, second := twoMaps()
	got, err := first.Apply(second.Since(first.Version))
	if diff := cmp.Diff(second, got); err != nil || diff != "" {
		t.Fatal(err, diff)
	}
	for want, delta := range map[error]*Delta{
		ErrStaleMap: first.Since(0), ErrMapGap: second.Since(2), ErrForeignCluster: {Cluster: 8, To: 5},
	} {
		if _, err := first.Apply(delta); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestRoutesFollowTheMap(t *testing.T) {
	first, second := twoMaps()
	routes, err := new(Routes).Apply(first.AppendRoutes(nil, 0, 1))
	if err != nil {
		t.Fatal(err)
	}
	got, err := routes.Apply(second.AppendRoutes(nil, routes.Version, 1))
	want := &Routes{Cluster: 9, Version: 3, Addrs: []string{"a:1", "b:1", "c:1"}, Partitions: []Route{{1, 2, 3}, {2, 3, 1}, {3, 1, 2}}}
	if diff := cmp.Diff(want, got); err != nil || diff != "" {
		t.Fatal(err, diff)
	}
}
