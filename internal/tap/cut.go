package tap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A Cut lists where every partition's log ended at one instant. No clock takes part:
//
//	C1  All nodes but the busiest hold their logs' ends. Once all have answered, the busiest gives its own. That is the instant.
//	C2  Only then are the others released.
//	C3  An end that a commit has passed is void. So a node may end its hold by itself.
//	C4  Each primary is then confirmed, as for a read, or its ends are void.
//	C5  The cut counts once the entry at each end has committed, in that epoch.
//
// This file has C1 and C2, replica.Ends has C3 and C4, and each [Sink] has C5.
type Cut []clustermap.Position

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
	surveyed Cut
	// delays holds the longest that each node has lately taken to answer.
	delays map[cutNode]time.Duration
}

// answer is what one node said.
type answer struct {
	node cutNode
	ends []clustermap.LogPosition
	err  error
	took time.Duration
}

func askAll(nodes []cutNode, ask func(cutNode) ([]clustermap.LogPosition, error)) []answer {
	answers := make([]answer, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			began := time.Now()
			ends, err := ask(node)
			answers[i] = answer{node, ends, err, time.Since(began)}
		})
	}
	asking.Wait()
	return answers
}

// survey returns the nodes that lead anything, the busiest since the last survey first. It holds
// nothing, and fails if a cut would, so that no write waits for a node that is down.
func (c *cutter) survey(ctx context.Context, nodes []cutNode) (primaries []cutNode, err error) {
	answers := askAll(nodes, func(node cutNode) ([]clustermap.LogPosition, error) { return node.ends(ctx, 0) })
	c.noteDelays(answers)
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
func (c *cutter) takeSparingly(ctx context.Context, primaries []cutNode) (Cut, error) {
	const holdShare = 10
	began, hold := time.Now(), c.hold
	ends, err := c.take(ctx, primaries)
	if err != nil {
		sleep.For(ctx, holdShare*min(hold, time.Since(began)))
	}
	return ends, err
}

// take makes one attempt. The first of the primaries is never held. The result has yet to pass C5.
func (c *cutter) take(ctx context.Context, primaries []cutNode) (Cut, error) {
	// Slow nodes are held first, so that the others' writes don't wait for their answers.
	slow, quick := c.splitByDelay(primaries[1:])
	held := askAll(slow, func(node cutNode) ([]clustermap.LogPosition, error) { return node.ends(ctx, transfer.LongestHold) })
	busiest, began := primaries[0], time.Now()
	held = append(held, askAll(quick, func(node cutNode) ([]clustermap.LogPosition, error) { return node.ends(ctx, c.hold) })...)
	ends, err := busiest.ends(ctx, 0)
	took := time.Since(began)

	// The ends of a node that failed to answer could be from after the instant, so it is not asked for them.
	var answered []cutNode
	var failed []answer
	for _, a := range append(held, answer{node: busiest, ends: ends, err: err}) {
		if a.err == nil {
			answered = append(answered, a.node)
		} else {
			failed = append(failed, a)
		}
	}
	released := askAll(answered, func(node cutNode) ([]clustermap.LogPosition, error) { return node.release(ctx) })
	result, err := c.merge(append(released, failed...))
	c.noteDelays(held)
	switch {
	case err != nil && len(failed) == 0 && took > c.hold/2:
		c.hold = min(2*c.hold, transfer.LongestHold)
	case err == nil && took < c.hold/4:
		c.hold = max(c.hold/2, usualHold)
	}
	return result, err
}

func (c *cutter) noteDelays(answers []answer) {
	if c.delays == nil {
		c.delays = map[cutNode]time.Duration{}
	}
	for _, a := range answers {
		c.delays[a.node] = max(min(a.took, transfer.LongestHold), c.delays[a.node]*9/10)
	}
}

// splitByDelay counts a node as slow if it would use up half the usual hold, and takes three times as long as most.
func (c *cutter) splitByDelay(nodes []cutNode) (slow, quick []cutNode) {
	if len(nodes) == 0 {
		return nil, nil
	}
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b cutNode) int { return cmp.Compare(c.delays[b], c.delays[a]) })
	limit := max(usualHold/2, 3*c.delays[nodes[len(nodes)/2]])
	at := slices.IndexFunc(nodes, func(node cutNode) bool { return c.delays[node] <= limit })
	return nodes[:at], nodes[at:]
}

// merge takes each partition's end from its newest primary, and fails if one has none.
func (c *cutter) merge(answers []answer) (Cut, error) {
	ends := make(Cut, c.partitions)
	var failure error
	for _, a := range answers {
		if a.err != nil && !IsFinal(failure) {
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
