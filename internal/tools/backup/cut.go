package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A cut lists where every partition's log ended at one instant. No clock takes part:
//
//	C1  All nodes but the busiest hold their logs' ends. Once all have answered, the busiest gives its own. That is the instant.
//	C2  Only then are the others released.
//	C3  An end that a commit has passed is void. So a node may end its hold by itself.
//	C4  Each primary is then confirmed, as for a read, or its ends are void.
//	C5  The cut counts once the entry at each end has committed, in that epoch.
//
// This file has C1 and C2, replica.Ends has C3 and C4, and tail.reach has C5.
type cut []clustermap.Position

// usualHold is how long a node waits for its release, until that has proved too short.
const usualHold = 20 * time.Millisecond

// A cutNode is one node's part in a cut.
type cutNode interface {
	// ends says where the logs end that the node leads, and holds them there for the given time at most.
	ends(ctx context.Context, hold time.Duration) ([]clustermap.LogPosition, error)
	// release ends the hold, and returns those of the last ends that are not void.
	release(ctx context.Context) ([]clustermap.LogPosition, error)
}

// A cutter takes the cuts of one cluster.
type cutter struct {
	partitions int
	hold       time.Duration
	// surveyed is the latest survey, by which the next one tells how busy each node is.
	surveyed cut
}

// answer is what one node said.
type answer struct {
	node cutNode
	ends []clustermap.LogPosition
	err  error
}

func askAll(nodes []cutNode, ask func(cutNode) ([]clustermap.LogPosition, error)) []answer {
	answers := make([]answer, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			ends, err := ask(node)
			answers[i] = answer{node, ends, err}
		})
	}
	asking.Wait()
	return answers
}

// survey returns the nodes that lead anything, the busiest since the last survey first. It holds
// nothing, and fails if a cut would, so that no write waits for a node that is down.
func (c *cutter) survey(ctx context.Context, nodes []cutNode) (primaries []cutNode, err error) {
	answers := askAll(nodes, func(node cutNode) ([]clustermap.LogPosition, error) { return node.ends(ctx, 0) })
	now, err := c.merge(answers)
	if err != nil {
		return nil, err
	}
	before := c.surveyed
	if c.surveyed = now; before == nil {
		before = now
	}
	logged := map[cutNode]int64{}
	for _, a := range answers {
		for _, end := range a.ends {
			logged[a.node] += int64(end.Seq) - int64(before[end.Partition].Seq)
		}
		if len(a.ends) > 0 {
			primaries = append(primaries, a.node)
		}
	}
	slices.SortStableFunc(primaries, func(a, b cutNode) int { return int(logged[b] - logged[a]) })
	return primaries, nil
}

// takeSparingly is take, but after a failure it waits, so that cuts which fail hold writes for only a small part of the time.
func (c *cutter) takeSparingly(ctx context.Context, primaries []cutNode) (cut, error) {
	const holdShare = 10
	began, hold := time.Now(), c.hold
	ends, err := c.take(ctx, primaries)
	if err != nil {
		sleep(ctx, holdShare*min(hold, time.Since(began)))
	}
	return ends, err
}

// take makes one attempt. The first of the primaries is never held. The result has yet to pass C5.
func (c *cutter) take(ctx context.Context, primaries []cutNode) (cut, error) {
	busiest, began := primaries[0], time.Now()
	held := askAll(primaries[1:], func(node cutNode) ([]clustermap.LogPosition, error) { return node.ends(ctx, c.hold) })
	ends, err := busiest.ends(ctx, 0)
	tookTooLong := time.Since(began) > c.hold/2

	// The ends of a node that failed to answer could be from after the instant, so it is not asked for them.
	var answered []cutNode
	var failed []answer
	for _, a := range append(held, answer{busiest, ends, err}) {
		if a.err == nil {
			answered = append(answered, a.node)
		} else {
			failed = append(failed, a)
		}
	}
	released := askAll(answered, func(node cutNode) ([]clustermap.LogPosition, error) { return node.release(ctx) })
	result, err := c.merge(append(released, failed...))
	if err != nil && len(failed) == 0 && tookTooLong {
		c.hold = min(2*c.hold, transfer.LongestHold)
	}
	return result, err
}

// merge takes each partition's end from its newest primary, and fails if one has none.
func (c *cutter) merge(answers []answer) (cut, error) {
	ends := make(cut, c.partitions)
	var failure error
	for _, a := range answers {
		if a.err != nil && !isFinal(failure) {
			failure = a.err
		}
		for _, end := range a.ends {
			if int(end.Partition) >= len(ends) {
				return nil, finalError{fmt.Errorf("a node leads partition %d, of %d", end.Partition, len(ends))}
			}
			if ends[end.Partition].Less(end.Position) {
				ends[end.Partition] = end.Position
			}
		}
	}
	missing := slices.Index(ends, clustermap.Position{})
	if missing < 0 {
		return ends, nil
	}
	if failure == nil {
		failure = errors.New("it has no working primary, or its hold ran out")
	}
	return nil, fmt.Errorf("partition %d is missing from the cut: %w", missing, failure)
}
