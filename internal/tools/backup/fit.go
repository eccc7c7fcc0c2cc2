package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/tools/admin"
)

// sortedSetSize is the memory that one sorted set needs.
type sortedSetSize struct {
	name  string
	slot  clustermap.Slot
	bytes int64
}

// largestSets holds the largest sorted set of each slot.
type largestSets []sortedSetSize

func (l largestSets) note(set sortedSetSize) {
	if set.bytes > l[set.slot].bytes {
		l[set.slot] = set
	}
}

func compareSizes(a, b sortedSetSize) int { return cmp.Compare(a.bytes, b.bytes) }

// smallestMemory returns the least --memory of any node that a partition may move to.
func smallestMemory(m *clustermap.Map) int64 {
	smallest := int64(math.MaxInt64)
	for _, node := range m.Nodes {
		if !node.Removed && !node.Draining {
			smallest = min(smallest, node.Memory)
		}
	}
	return smallest
}

// roomiestPartition returns the highest --memory that all of some partition's nodes have.
func roomiestPartition(m *clustermap.Map) (memory int64) {
	for _, p := range m.Partitions {
		memory = max(memory, m.LeastMemory(p))
	}
	return memory
}

// fits reports whether a node with some --memory can take the set.
//
// The nodes' own limit is no guide here. It only stops growth, and the writes in flight take a
// set past it, so a cluster can hold more than it would admit.
func (s sortedSetSize) fits(manifest *Manifest, memory int64) bool {
	if manifest.NodeMemory == 0 { // the backup's nodes may have been just as small
		return s.bytes <= memory
	}
	return manifest.NodeMemory <= memory || s.bytes <= memory/2
}

// findHomes says where the partitions must be whose sorted sets are too large for some node.
// It refuses a backup with a set that no three machines can hold.
func findHomes(largest largestSets, manifest *Manifest, m *clustermap.Map) (found []failover.Retarget, err error) {
	load, smallest := map[clustermap.NodeID]int{}, smallestMemory(m)
	for _, p := range m.Partitions {
		first, last := p.ID.Slots(len(m.Partitions))
		set := slices.MaxFunc(largest[first:last+1], compareSizes)
		if set.fits(manifest, smallest) {
			continue
		}
		var home placement.Target
		for _, replica := range p.Replicas {
			if !replica.Leaving {
				home = append(home, replica.Node)
			}
		}
		roomy := slices.DeleteFunc(slices.Clone(m.Nodes), func(node *clustermap.Node) bool {
			return !placement.Usable(node) || !set.fits(manifest, node.Memory)
		})
		isRoomy := func(id clustermap.NodeID) bool { return slices.Contains(roomy, m.Node(id)) }
		for {
			unsuited := slices.DeleteFunc(slices.Clone(home), isRoomy)
			if len(unsuited) == 0 {
				break
			}
			if home, err = home.Replace(m, unsuited, roomy, load); err != nil {
				return nil, fmt.Errorf("OOM: sorted set %.80q takes %s, which is too much for a node with --memory %s; "+
					"nothing was changed, so run nodes with more memory on three machines, and try again",
					set.name, humanize.IBytes(uint64(set.bytes)), humanize.IBytes(uint64(smallest)))
			}
		}
		found = append(found, failover.Retarget{Partition: p.ID, Goal: failover.Goal{Target: home, Prompt: true, Cause: placement.Operator}})
	}
	return found, nil
}

// awaitHomes waits until the partitions have left the nodes that are too small for them.
func (c *cluster) awaitHomes(ctx context.Context, homes []failover.Retarget, attempt uint64) error {
	ctx, cancel := context.WithTimeout(ctx, c.Patience)
	defer cancel()
	return c.adopt(c.controllers.Await(ctx, c.Progress, func(view *admin.Cluster) (string, error) {
		if view.Restore.Attempt != attempt {
			return "", failover.ErrSuperseded
		}
		for _, home := range homes {
			astray := func(r clustermap.Replica) bool { return !slices.Contains(home.Goal.Target, r.Node) }
			if slices.ContainsFunc(view.Partitions[home.Partition].Replicas, astray) {
				return fmt.Sprintf("moving partition %d to nodes with room for its sorted set", home.Partition), nil
			}
		}
		return "", nil
	}))
}
