package pipeline

import (
	"slices"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file decides which commands wait for earlier ones. While one waits, so do the later ones to its partition.
//
//	this command      waits for earlier                           because otherwise
//	a write           commands of its partition that return data  it could destroy what a limit then withholds
//	a write           provisional pops of its partition           it could build on a pop that is withdrawn
//	a push            writes of a lower Stage, elsewhere          a worker could pop a job that lacks its data
//	a message         writes                                      a subscriber could miss what it announces
//	one that takes    ranges                                      a range that breaks off would lose all later replies
//	a provisional pop commands, except for repeats of itself      its reply could be kept until its client has left
//	a hot key's read  writes of its partition, on a busy core     it would go through the log, and slow that core further
//	any               commands of its partition on another way    see ways.go
//	any               commands with which a spread block overlaps see spread.go
//
// The first two are counted in the partition's queue. For the others, the command looks back through the open commands.
// A command that spans partitions is in no queue, so the whole connection waits instead: see Hold.

// A class is a set of kinds of command that others wait for. Its lowest bits stand for each [command.Stage].
type class uint16

const (
	anyCommand class = 1 << (iota + command.LastStage)
	anyWrite
	anyRange
	anyPublisher
	anyAside // see ways.go

	classCount = command.LastStage + 5
)

// stagesUpTo returns the class of the writes of some stage, and of all lower ones.
func stagesUpTo(stage command.Stage) class { return 1<<stage - 1 }

func classOf(stage command.Stage) class { return 1 << stage >> 1 }

const (
	// mostChainedRanges bounds the ranges that are waited for although they are Waiting themselves, until the connection is idle.
	// Each may cost a commit, so a deep pipeline would outlast its client's timeout and lose all its replies. See SecureRange.
	mostChainedRanges = 256
	// mostSearched bounds the earlier commands that an increment looks at.
	mostSearched = 64
	// mostIdleQueues is the most queues for which an idle connection keeps memory.
	mostIdleQueues = 8
)

type order struct {
	queues     map[clustermap.PartitionID]queue
	mostQueues int // since the map was made
	// The connection dispatches nothing while it has a blocker, or until what hold names has ended.
	blocker *Command
	hold    Hold
	// streams counts the commands that are Streaming, and spanningReads the open reads of several partitions.
	streams, spanningReads int
	chainedRanges          int
	// spreads are the open blocks that are spread.
	spreads []*Command
	// isOneServer says that the client has no other connection for its other partitions.
	isOneServer bool
	turns       turns
}

// A queue is where a connection's commands to one partition wait.
type queue struct {
	// holders counts the commands that later writes wait for. The next three count those that some writes may pass.
	holders int
	scripts int // which another script may pass
	assured int // which an increment may pass
	pops    int // which a pop may pass that is Alike
	alike   uint64
	// barriers counts those of them that reads wait for too.
	barriers int
	waiting  []*Command
}

// ServeAsOneServer makes pushes with a request ID wait across partitions too. At a node that would gain nothing,
// since their client sends the writes of most partitions elsewhere.
func (p *Pipeline) ServeAsOneServer() { p.isOneServer = true }

func (p *Pipeline) classify(c *Command, staging command.Staging, key []byte) {
	if staging != (command.Staging{}) {
		c.Stage, c.Awaits, c.key = staging.Stage(), staging.Awaits(), xxh3.Hash(key)
		c.classes = classOf(c.Stage)
		if (p.isOneServer || c.Is(PlainWrite)) && !broken.Rule("C5 a push waits for nothing") {
			c.needs = stagesUpTo(c.Awaits)
		}
	}
	if c.Is(Publisher) {
		c.classes |= anyPublisher
	}
	switch {
	case !c.Is(Range):
	case p.chainedRanges < mostChainedRanges || c.Stage != command.NoStage: // a write's reply can't be refused instead
		c.classes |= anyRange
	default:
		c.traits |= unawaited
	}
}

// Pass reports whether a started command may go on to its Partition now. If not, it is Waiting, until [Owner.Send] or [Owner.Refuse].
// A brief read holds up nothing: its reply needs no memory, and it is given up only together with the write behind it.
func (p *Pipeline) Pass(c *Command, brief bool) bool {
	c.traits |= routed
	if !c.Write && !brief {
		c.traits |= ReturnsData
	} else if brief && c.way != 0 { // so is a short page at a copy
		c.traits &^= ReturnsData
	}
	switch {
	case c.Is(Message) && c.Since != c.Number:
		c.needs |= anyWrite
	case c.InRuns && !p.followsAside(c), c.Is(Message):
		return true
	case c.InRuns:
	case c.Provisional:
		c.needs |= anyRange | anyCommand
	case c.Takes:
		c.needs |= anyRange
	}
	if len(p.queues) == 0 && c.spread == nil && !c.mustHoldWrites() && !p.isBlocked(c) {
		return true
	}
	q := p.queues[c.Partition]
	switch {
	case len(q.waiting) > 0 || c.spread != nil || p.mustWait(c, &q):
		p.enqueue(c, &q)
	case c.mustHoldWrites():
		q.hold(c)
	case q.holders == 0:
		return true
	}
	p.keepQueue(c.Partition, q)
	return c.state == Running
}

func (c *Command) mustHoldWrites() bool {
	return c.Is(barsQueue) || c.Provisional || c.Is(ReturnsData) && (c.spread == nil || c.spread.HomeReturnsData)
}

func (q *queue) hold(c *Command) {
	c.traits |= holdsWrites
	q.count(c, 1)
	if c.Alike != 0 {
		q.alike = c.Alike
	}
}

func (q *queue) count(c *Command, change int) {
	q.holders += change
	if c.Is(barsQueue) {
		q.barriers += change
	}
	if c.Is(Script) {
		q.scripts += change
	}
	if c.Alike != 0 {
		q.pops += change
	}
}

// enqueue gives a Trim that waits behind a push to its key that one's stage, since it is no job's data. Otherwise
// a pipeline that pushes to a thousand lists, and caps each, would take a thousand commits.
func (p *Pipeline) enqueue(c *Command, q *queue) {
	if count := len(q.waiting); count > 0 && c.Is(Trim) {
		if last := q.waiting[count-1]; last.key == c.key && last.Stage > c.Stage {
			p.open.reclassify(c, c.classes&^classOf(c.Stage)|classOf(last.Stage))
			c.Stage = last.Stage
		}
	}
	if c.classes&anyRange != 0 {
		p.chainedRanges++
	}
	c.state, q.waiting = Waiting, append(q.waiting, c)
	p.open.waiting++
}

// mustWait is for a command that has none Waiting before it in its queue.
func (p *Pipeline) mustWait(c *Command, q *queue) bool {
	passable := 0
	switch {
	case c.Is(Script):
		passable = q.scripts
	case c.Alike == q.alike:
		passable = q.pops
	}
	if c.Write && q.holders > passable && !broken.Rule("C5 a write waits for no read") && c.Since != c.Number && (!c.Is(Increment) || !p.assureReads(c, q)) {
		return true
	}
	return q.barriers > 0 || p.isBlocked(c) || c.spread != nil && !p.claims(c, q)
}

// assureReads reports whether all the reads that an increment would wait for are now assured of their memory.
// A game server sends score updates and reads pages on one connection. Were each update to wait for the page before it,
// which waits for the update before that, a burst would take one commit after another. Other writes may remove what a page shows.
func (p *Pipeline) assureReads(c *Command, q *queue) bool {
	earlier := c.older
	for left := mostSearched; q.assured < q.holders && earlier != nil && left > 0; left-- {
		if earlier.Is(holdsWrites) && earlier.Partition == c.Partition && !earlier.IsAssured() {
			if p.mode != Ordered || earlier.state != Running || !p.owner.Assure(earlier) {
				return false
			}
			q.assured++
		}
		earlier = earlier.older
	}
	return q.assured == q.holders
}

// isBlocked reports whether there is an earlier command that it needs. The end of that will then advance its queue.
func (p *Pipeline) isBlocked(c *Command) bool {
	if c.blocker != nil {
		return true
	}
	if c.needs != 0 && p.open.has(c.needs) {
		c.blocker = p.findBlocker(c)
	}
	if c.blocker == nil && c.Is(awaitsWrites) && p.open.has(anyWrite) {
		c.blocker = findOwnWrite(c)
	}
	if c.blocker == nil && p.open.has(anyAside) {
		c.blocker = p.findOtherWay(c)
	}
	if c.blocker == nil && p.HasSpreads() {
		c.blocker = p.findOverlap(c)
	}
	if c.blocker != nil {
		c.blocker.dependents = append(c.blocker.dependents, c.Partition)
	}
	return c.blocker != nil
}

// AwaitWrites may precede the Pass of a read, which then leaves only once the writes before it have returned.
// That only spares the core, and each such read costs the commands behind it a commit. So a deep pipeline is left as it is.
func (p *Pipeline) AwaitWrites(c *Command) {
	if p.mode == Ordered && p.open.has(anyWrite) && len(p.queues[c.Partition].waiting) < mostWaiting {
		c.traits |= awaitsWrites
	}
}

func findOwnWrite(c *Command) *Command {
	for earlier, left := c.older, mostSearched; earlier != nil && left > 0; earlier, left = earlier.older, left-1 {
		if earlier.Write && earlier.Is(routed) && earlier.Partition == c.Partition {
			return earlier
		}
	}
	return nil
}

// findBlocker returns the latest such command, which is likely to be the last to end.
func (p *Pipeline) findBlocker(c *Command) *Command {
	for earlier := c.older; earlier != nil; earlier = earlier.older {
		needs, isOrdered := c.needs, c.isOrderedBehind(earlier)
		if isOrdered {
			needs &= anyRange
		}
		switch {
		case p.mode != Ordered && (earlier.Slot != c.Slot || !c.Follows(earlier.whole)): // it is another caller's
		case earlier.classes&needs != 0:
			return earlier
		case isOrdered && p.mode == Ordered && earlier.needs&c.needs == c.needs:
			return nil // it has done the rest of the waiting
		}
	}
	return nil
}

// isOrderedBehind reports whether the order that its partition keeps is all that a command needs of an earlier one.
// That is never so for a spread block, which acts elsewhere too. And a pop needs the earlier reply itself, which a message
// or a keyspace event can keep back for seconds. Only those of its own stack come in order.
func (c *Command) isOrderedBehind(earlier *Command) bool {
	switch {
	case !earlier.Is(routed), earlier.Partition != c.Partition, c.spread != nil, earlier.spread != nil:
		return false
	case c.Provisional && !broken.Rule("C3 a pop passes the replies of its partition"):
		return c.Alike != 0 && c.Alike == earlier.Alike
	}
	return true
}

// close takes a command out of the open list, and lets go those that have waited for it.
func (p *Pipeline) close(c *Command) {
	if c.Is(spanning) && !c.Write {
		c.traits &^= spanning
		p.spanningReads--
	}
	if !c.state.isOpen() {
		return
	}
	if c.state == Streaming {
		p.streams--
	}
	p.turns.noteClosing(c)
	if p.open.remove(c); c.spread != nil {
		p.spreads = slices.DeleteFunc(p.spreads, func(other *Command) bool { return other == c })
	}
	if len(p.queues) == 0 {
		return
	}
	p.leaveQueue(c)
	for _, partition := range c.dependents {
		if q := p.queues[partition]; len(q.waiting) > 0 && q.waiting[0].blocker == c {
			q.waiting[0].blocker = nil
			p.advance(partition, q)
		}
	}
}

func (p *Pipeline) leaveQueue(c *Command) {
	if !c.Is(holdsWrites) && c.runningSince != neverRan {
		return
	}
	q := p.queues[c.Partition]
	switch {
	case c.Is(holdsWrites):
		if q.count(c, -1); c.IsAssured() {
			q.assured--
		}
	case q.waiting[0] == c:
		q.waiting[0], q.waiting = nil, q.waiting[1:]
	default:
		q.waiting = slices.DeleteFunc(q.waiting, func(other *Command) bool { return other == c })
	}
	p.advance(c.Partition, q)
}

// neverRan is the runningSince of a command that has been Refusing.
const neverRan = -1

// refuseWaiting refuses a command that is Waiting.
func (p *Pipeline) refuseWaiting(c *Command, reason command.Error) {
	c.state, c.runningSince = Refusing, neverRan
	p.open.waiting--
	p.owner.Refuse(c, reason)
}

// advance sends on the commands at the front of a queue that have nothing left to wait for, and stores the queue.
func (p *Pipeline) advance(partition clustermap.PartitionID, q queue) {
	for len(q.waiting) > 0 && q.waiting[0].state == Waiting && !p.mustWait(q.waiting[0], &q) {
		c := q.waiting[0]
		if p.mode == Ordered && !c.Patient && p.owner.IsStale(c) { // nothing would stop the rest of a run
			p.refuseWaiting(c, command.ErrOverloaded) // it stays in front until it has returned, so that none passes it
			break
		}
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		c.state, c.runningSince, c.Trailing = Running, p.now, len(q.waiting)
		p.open.waiting--
		if c.mustHoldWrites() {
			q.hold(c)
		}
		p.owner.Send(c)
	}
	p.keepQueue(partition, q)
}

// keepQueue stores a queue, or drops it if it is idle.
func (p *Pipeline) keepQueue(partition clustermap.PartitionID, q queue) {
	if q.holders == 0 && len(q.waiting) == 0 {
		if delete(p.queues, partition); len(p.queues) == 0 && p.mostQueues > mostIdleQueues {
			p.queues, p.mostQueues = nil, 0
		}
		return
	}
	if p.queues == nil {
		p.queues = map[clustermap.PartitionID]queue{}
	}
	p.queues[partition] = q
	p.mostQueues = max(p.mostQueues, len(p.queues))
}

// SecureRange is called before the first piece of the next reply is sent. It reports false if that reply must not break off,
// because a later command has taken data without waiting for it. The owner must then gather all of it first, or refuse it.
func (p *Pipeline) SecureRange(c *Command) bool {
	if !c.Is(unawaited) || c.state != Streaming {
		return true
	}
	c.traits &^= unawaited
	for later := c.nextReply; later != nil; later = later.nextReply {
		if later.Takes && later.state != Waiting && later.state != Refusing {
			return false
		}
	}
	p.open.reclassify(c, c.classes|anyRange)
	return true
}

// A Hold is what the next command waits for before it is dispatched, and all later ones with it.
type Hold uint8

// The zero Hold waits for nothing.
const (
	// ForReturns waits until all commands have returned.
	ForReturns Hold = 1 << iota
	// ForStreams waits until no reply is Streaming.
	ForStreams
)

// Await reports whether the next command must wait for what hold names. The pipeline is then paused until that has ended.
func (p *Pipeline) Await(hold Hold) bool {
	if p.hold = hold; !p.isHeld() {
		p.hold = 0
	}
	return p.hold != 0
}

func (p *Pipeline) isHeld() bool {
	return p.hold&ForReturns != 0 && p.open.underWay > 0 || p.hold&ForStreams != 0 && p.streams > 0
}

// HoldFor returns what a command must wait for on account of those that span partitions, which are in no queue.
// One that is exclusive visits every partition, or takes locks in several.
func (p *Pipeline) HoldFor(writes, spans, exclusive bool) Hold {
	switch {
	case writes && (spans || exclusive || p.spanningReads > 0):
		return ForReturns | ForStreams
	case exclusive, spans && p.open.has(anyWrite|anyAside):
		return ForReturns
	}
	return 0
}

// AwaitPublishers reports whether a block or script for a slot must wait, since its messages could pass earlier ones.
// The pipeline is then paused. Messages from one slot's log keep their order by themselves.
func (p *Pipeline) AwaitPublishers(slot clustermap.Slot) bool {
	for c := p.open.newest; c != nil && p.open.has(anyPublisher); c = c.older {
		if c.Is(Publisher) && c.state.isUnderWay() && (c.Is(Message) || c.Slot != slot) {
			p.blocker = c
			return true
		}
	}
	return false
}

// HasPublishers reports whether AwaitPublishers could be true.
func (p *Pipeline) HasPublishers() bool { return p.open.has(anyPublisher) }

// SetBlocker pauses the pipeline until a command is settled. Nil ends such a pause.
func (p *Pipeline) SetBlocker(c *Command) { p.blocker = c }

// Blocker returns that command, or nil.
func (p *Pipeline) Blocker() *Command { return p.blocker }

// IsPaused reports whether the next command must not be dispatched yet.
func (p *Pipeline) IsPaused() bool { return p.blocker != nil || p.hold != 0 && p.isHeld() }

// HasStreams reports whether any reply is Streaming.
func (p *Pipeline) HasStreams() bool { return p.streams > 0 }
