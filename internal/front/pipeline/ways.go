package pipeline

import (
	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A partition keeps the order of the commands that it is sent. But a gateway may answer a read from its own copy of a key,
// and the partition then never sees it. So each command goes one way, which keeps order within itself, and waits for
// the earlier commands of its partition that go another (F4 in package copies).

// A Way is where a command takes effect. The zero Way is its partition.
type Way uint32

// mostWaiting bounds a partition's queue before a read joins it for another way. A game server's connection
// reaches it only after a stall of 0.1 s or more, so a primary that is merely slow gets none of its reads.
const mostWaiting = 16

// TakeWay has the latest command, which is a read or an update of some partition, go some way. It reports false if it must go to its partition.
// That is so where it would make a deep pipeline change ways again and again, since each change takes a round trip.
// An update goes that way only if it need not wait for that.
func (p *Pipeline) TakeWay(c *Command, partition clustermap.PartitionID, way Way) bool {
	if p.mode != Ordered && c.Since != c.Number && !p.continuesRun(c, way) { // only its partition knows whether what it follows has been refused
		return false
	}
	isDeep := len(p.queues[partition].waiting) >= mostWaiting
	for earlier := p.open.newest; earlier != nil && p.mode == Ordered; earlier = earlier.older {
		if earlier.Is(spanning | part) {
			return false
		}
		if earlier.Partition != partition {
			continue
		}
		if earlier.way == way {
			break
		}
		if isDeep || c.Is(WriteWithID) {
			return false
		}
	}
	c.way, c.classes = way, c.classes|anyAside
	return true
}

// continuesRun reports whether a read comes right behind one of its own run that goes the same way. All of that run then does.
func (p *Pipeline) continuesRun(c *Command, way Way) bool {
	last := p.open.newest
	return c.InRuns && last != nil && last.way == way && last.Number+1 == c.Number && last.Since == c.Since && last.state == Running
}

// Way returns the one that the command goes.
func (c *Command) Way() Way { return c.way }

// NextAwaitedAside returns the first command that is under way, if the replies before it may wait for it, and otherwise nil.
// It must be among the next so many, and all up to it must go another way than to their partition, with no refusal.
func (p *Pipeline) NextAwaitedAside(among int) *Command {
	if p.mode != Ordered || p.HasUnsentRefusal() {
		return nil
	}
	for c := p.replies.head; c != nil && c.way != 0 && among > 0; c, among = c.nextReply, among-1 {
		if c.state.isUnderWay() {
			return c
		}
	}
	return nil
}

// findOtherWay returns the latest command that c must wait for on account of its way.
func (p *Pipeline) findOtherWay(c *Command) *Command {
	if broken.Rule("F4 commands pass those that go another way") {
		return nil
	}
	for earlier := c.older; earlier != nil; earlier = earlier.older {
		switch {
		case earlier.Partition != c.Partition || !earlier.Is(routed) || p.mode != Ordered && !c.Follows(earlier.whole):
		case earlier.way != c.way:
			return earlier
		case p.mode == Ordered && earlier.state == Running:
			return nil // it has done the rest of the waiting
		}
	}
	return nil
}

// followsAside reports whether a command of a run may have to wait. Otherwise its client has done all the waiting.
func (p *Pipeline) followsAside(c *Command) bool {
	return c.Since != c.Number && (p.open.waiting > 0 || p.open.has(anyAside))
}
