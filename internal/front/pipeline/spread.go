package pipeline

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A spread block across slots does not pause its connection. It is Waiting in the queue of its first key's partition, its home,
// until it is ready to commit there. That queue keeps the order of all that has the same first slot (G8 in package twophase).
// It has no place in the queues of its other partitions. So where it shares one of those with a command, the later of the two waits for the earlier's end.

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
	// Slot is that of its first key, and Others are the rest. The cluster has PartitionCount partitions.
	Slot           clustermap.Slot
	Others         []clustermap.Slot
	PartitionCount int
	// Opens says that it holds its other slots' keys before its turn, as the other such blocks of its Slot may.
	Opens bool
	// HomeReturnsData and OthersReturnData say where it reads what a limit may withhold.
	HomeReturnsData, OthersReturnData bool
}

// reaches reports whether one of its other slots is in a partition. A nil Spread has none.
func (s *Spread) reaches(partition clustermap.PartitionID) bool {
	return s != nil && slices.ContainsFunc(s.Others, func(slot clustermap.Slot) bool { return slot.Partition(s.PartitionCount) == partition })
}

// reachesAnyOf is reaches for all the partitions of a command.
func (s *Spread) reachesAnyOf(c *Command) bool {
	return s != nil && slices.ContainsFunc(s.Others, func(slot clustermap.Slot) bool {
		partition := slot.Partition(s.PartitionCount)
		return partition == c.Partition || c.spread.reaches(partition)
	})
}

// HasSpreads reports whether a spread block is open.
func (p *Pipeline) HasSpreads() bool { return len(p.spreads) > 0 }

// findOverlap returns the latest command that c must wait for because one of the two is spread.
func (p *Pipeline) findOverlap(c *Command) *Command {
	for earlier := c.older; earlier != nil; earlier = earlier.older {
		if earlier.Is(routed) && c.overlaps(earlier) {
			return earlier
		}
	}
	return nil
}

func (c *Command) overlaps(earlier *Command) bool {
	if c.Takes && earlier.spread != nil && earlier.Partition == c.Partition { // its reply could not be given up: see shareDoubt
		return true
	}
	if c.Slot != earlier.Slot {
		return earlier.spread.reachesAnyOf(c) && !broken.Rule("C4 a command passes a spread block") ||
			c.spread.reaches(earlier.Partition) && !broken.Rule("C4 a spread block passes a command")
	}
	mayDestroy := c.Write && earlier.spread != nil && earlier.spread.OthersReturnData && !broken.Rule("C5 a write waits for no spread read")
	return mayDestroy && earlier.spread.reachesAnyOf(c)
}

// AwaitOverlap reports whether the next command, which is a spread block, must not begin yet. The pipeline is then paused.
// One that opens would otherwise hold keys for which an earlier command, and so its own turn, would have to wait.
func (p *Pipeline) AwaitOverlap(next *Spread) bool {
	isHeld := func(slot clustermap.Slot) bool { return next.Opens && slices.Contains(next.Others, slot) }
	for c := range p.Started() {
		overlaps := !c.Is(routed) || c.Is(spanning|part|Message) || isHeld(c.Slot)
		if c.spread != nil && (c.Slot != next.Slot || !c.spread.Opens) {
			overlaps = overlaps || slices.ContainsFunc(c.spread.Others, isHeld)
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

// shareDoubt is for a command that ends in doubt. A spread block may do so after it has committed, if a fault keeps back the reply
// of another slot, and the commands behind it in its home have run by then. They get UNKNOWN too, as they would behind a write
// in the log. A client that sends the block again under its ID then sends those again as well.
func (c *Command) shareDoubt() {
	for later := c.nextReply; c.spread != nil && later != nil; later = later.nextReply {
		if later.Is(routed) && later.Partition == c.Partition && later.Follows(c.Number) && !later.Takes {
			later.traits |= behindDoubt
		}
	}
}

// IsBehindDoubt reports whether the command has a result that must be replaced by [ErrBehindDoubt].
func (c *Command) IsBehindDoubt() bool { return c.Is(behindDoubt) && c.outcome == command.NotRefused }

// ErrBehindDoubt is the reply of such a command.
const ErrBehindDoubt command.Error = "UNKNOWN this command was sent behind a block whose outcome is not known, and may have run"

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
