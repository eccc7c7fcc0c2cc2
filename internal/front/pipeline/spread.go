package pipeline

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Most blocks across slots pause their connection. A spread one does not: it begins at once, and is Waiting in the queue of its
// first key's partition until it is ready to commit there. It has no place in the queues of its other partitions, so a command that shares
// one of those with it pauses the connection instead. Spread blocks with the same first slot keep their order in all of them (G8 in package twophase).

// A Claim is a spread block's answer when its turn has come.
type Claim uint8

const (
	// NotReady keeps it Waiting until [Pipeline.Retry], and NeedsClear until the earlier commands of its partition have ended.
	NotReady Claim = iota
	NeedsClear
	// InOrder says that it has been sent, like any write.
	InOrder
	// Alone says that it has been sent by another way, so that the later commands of its partition must wait for its end.
	Alone
)

// A Spread is where a block across slots acts.
type Spread struct {
	// Slot is that of its first key, and Others are the partitions of its other slots, of PartitionCount in all.
	Slot           clustermap.Slot
	Others         []clustermap.PartitionID
	PartitionCount int
}

func (s *Spread) has(partition clustermap.PartitionID) bool {
	return slices.Contains(s.Others, partition) || s.Slot.Partition(s.PartitionCount) == partition
}

// HasSpreads reports whether a spread block is open.
func (p *Pipeline) HasSpreads() bool { return len(p.spreads) > 0 }

// AwaitSpreads reports whether the next command, which is for one slot, must wait for a spread block. The pipeline is then paused.
func (p *Pipeline) AwaitSpreads(slot clustermap.Slot) bool {
	for _, c := range slices.Backward(p.spreads) {
		if c.state.isUnderWay() && slices.Contains(c.spread.Others, slot.Partition(c.spread.PartitionCount)) {
			p.blocker = c
			return true
		}
	}
	return false
}

// AwaitOverlap is AwaitSpreads for a spread block, which may have to wait for any command.
func (p *Pipeline) AwaitOverlap(next *Spread) bool {
	for c := range p.Started() {
		overlaps := !c.Is(routed) || c.Is(spanning|part|Message) || slices.Contains(next.Others, c.Partition)
		if c.spread != nil {
			overlaps = c.Slot != next.Slot && (next.has(c.Partition) || slices.ContainsFunc(c.spread.Others, next.has))
		}
		if overlaps {
			p.blocker = c
			return true
		}
	}
	return false
}

// AdmitSpread is Admit for a spread block. If it is not refused, it must be started and given to Pass, which has it wait.
func (p *Pipeline) AdmitSpread(c *Command, spread *Spread) Refusal {
	if c.spread = spread; c.Follows(p.anywhere) {
		c.traits |= routed | follower
		return outOfTurn
	}
	return p.Admit(c)
}

// Retry follows a change in a spread block that was NotReady.
func (p *Pipeline) Retry(partition clustermap.PartitionID) {
	if q, isQueued := p.queues[partition]; isQueued {
		p.advance(partition, q)
	}
}

// claims reports whether a spread block at the front of its queue has gone on.
func (p *Pipeline) claims(c *Command, q *queue) bool {
	earlier := c.older
	for earlier != nil && earlier.Partition != c.Partition {
		earlier = earlier.older
	}
	switch p.owner.Claim(c, earlier == nil, len(q.waiting) > 1) {
	case InOrder:
		return true
	case Alone:
		c.traits |= barsQueue
		return true
	case NeedsClear:
		c.blocker, earlier.dependents = earlier, append(earlier.dependents, c.Partition)
	case NotReady:
	}
	return false
}
