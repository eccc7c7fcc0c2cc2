package pipeline

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file decides what a failed command holds back. In each case that is only the commands which follow it,
// having arrived before its reply left.
//
//	this reply                                        holds back
//	MOVED, TRYAGAIN, CLUSTERDOWN, LOADING or UNKNOWN  commands to its partition, and those that span partitions
//	any of those but MOVED                            also pushes if it was a write, and messages
//	the same, for a command that spans partitions     everything
//	a limit that withholds data                       everything
//	a limit that stops any other write                pushes and messages
//	any other error                                   nothing

// A Refusal is why a command may not go on. The zero value lets it.
type Refusal struct {
	// Kind is Redirected, Overloaded, OutOfTurn, or Unavailable for a command whose client has left.
	Kind command.Refusal
	// A redirect says that Slot is at the node MovedTo.
	Slot    clustermap.Slot
	MovedTo clustermap.NodeID
}

// A record is the latest refusal that holds back some kind of command.
type record struct {
	Refusal
	number uint64
}

func (r *record) note(c *Command, refusal Refusal) {
	if c.Number >= r.number {
		*r = record{refusal, c.Number}
	}
}

// refusals has what later commands are checked against. A number is zero until there is such a command.
type refusals struct {
	// shared is the partitions' own record, by which they refuse the commands that are Running.
	shared call.Refusals

	byPartition map[clustermap.PartitionID]record
	// barrier holds back everything.
	barrier record
	// anywhere is the latest command that was refused, other than by a redirect, and inAny the latest of byPartition.
	anywhere, inAny uint64
	// failedWrites has the latest write of each stage that did not run, or may not have.
	failedWrites [command.LastStage + 1]uint64
	// redirect is that of the latest write to get one, and redirectElsewhere the latest write that was sent to a different node.
	redirect          record
	redirectElsewhere uint64
	// firstRefused is the latest first command of a pipeline whose refusal has been sent as it is. It holds back plain writes.
	firstRefused uint64
	// highest is the highest of all these numbers, which spares most commands the rest.
	highest uint64
	// refused counts the commands that have been refused for overload or for following another, since one was started that followed none.
	refused int
}

// A client whose backlog has been refused sends all of it again. If the first few were served and the rest refused each time, the
// refusals would be the overload, for good. So after longRun of them, its next commands are patient: at least longRun, and one for each refusalsForOne.
const longRun, refusalsForOne = 1024, 16

func (p *Pipeline) countRefusal() {
	if p.refused++; p.refused >= longRun {
		p.patience = max(longRun, p.refused/refusalsForOne)
	}
}

var outOfTurn = Refusal{Kind: command.OutOfTurn}

// TakeTurn returns the refusal of the latest command, if that follows one which holds back everything.
func (p *Pipeline) TakeTurn(c *Command) Refusal {
	if !c.Follows(p.barrier.number) {
		return Refusal{}
	}
	c.traits |= follower
	p.stopAll(c, p.barrier.Refusal)
	return p.barrier.Refusal
}

// Admit returns the refusal of the latest command, whose Partition has been set, if it may not be started.
func (p *Pipeline) Admit(c *Command) Refusal {
	c.traits |= routed
	if c.Follows(p.highest) {
		if refusal := p.refusalAhead(c); refusal.Kind != command.NotRefused {
			c.traits |= follower
			return refusal
		}
	}
	return p.refusalAfterHangUp(c)
}

// AdmitSpan is Admit for a command that concerns several partitions, or one that is not known. A write pauses the pipeline.
// One that waits for keys of a single partition may have been given to Admit first, and then follows only that one's redirects.
func (p *Pipeline) AdmitSpan(c *Command) Refusal {
	c.traits |= spanning
	refused := p.anywhere
	if !c.Is(routed) && !broken.Rule("C4 a redirect holds back no spanning command") {
		refused = max(refused, p.inAny)
	}
	if c.Write {
		p.blocker, c.Stage = c, max(c.Stage, command.DataStage)
	} else {
		p.spanningReads++
	}
	if !c.InRuns && c.Follows(refused) || p.followsFailure(c) {
		c.traits |= follower
		return outOfTurn
	}
	return p.refusalAfterHangUp(c)
}

func (p *Pipeline) refusalAhead(c *Command) Refusal {
	own := p.byPartition[c.Partition]
	switch {
	case c.Is(Message):
		return p.refusalOfMessage(c)
	case c.Follows(own.number):
		return own.Refusal
	case p.followsFailure(c):
		return outOfTurn
	}
	return Refusal{}
}

func (p *Pipeline) followsFailure(c *Command) bool {
	return c.Follows(slices.Max(p.failedWrites[:c.Awaits+1])) || c.Is(PlainWrite) && c.Follows(p.firstRefused)
}

// refusalOfMessage repeats the redirect of an earlier write. Any node can publish, so a cluster client takes the message along.
func (p *Pipeline) refusalOfMessage(c *Command) Refusal {
	switch {
	case c.Follows(max(p.anywhere, p.barrier.number, p.redirectElsewhere, slices.Max(p.failedWrites[:]))):
		return outOfTurn
	case c.Follows(p.redirect.number):
		return p.redirect.Refusal
	}
	return Refusal{}
}

// Redirect is Admit for a command that is only queued for a block. Target is the node to which it would be sent for its own sake, or zero.
// It returns that, or else the node to which an earlier command has been sent, if this one follows that.
func (p *Pipeline) Redirect(c *Command, partition clustermap.PartitionID, target clustermap.NodeID) clustermap.NodeID {
	if own := p.byPartition[partition]; target == 0 && c.Follows(own.number) && own.MovedTo != 0 {
		c.traits, target = c.traits|follower, own.MovedTo
	}
	if target != 0 {
		c.traits, c.Partition, c.MovedTo, c.Stage = c.traits|routed, partition, target, command.DataStage
	}
	return target
}

// noteOutcome is told of each command whose outcome has changed.
func (p *Pipeline) noteOutcome(c *Command) {
	refusal := outOfTurn
	switch c.outcome {
	case command.NotRefused:
		return
	case command.Redirected:
		refusal = Refusal{command.Redirected, c.Slot, c.MovedTo}
	case command.Overloaded:
		refusal.Kind, p.isDrainDue = command.Overloaded, p.isDrainDue || c.spread != nil
		p.countRefusal()
	case command.OutOfTurn:
		c.traits |= follower
		p.countRefusal()
	case command.InDoubt:
		c.shareDoubt()
	default:
	}
	switch {
	case c.InRuns:
		// The client gives up the rest of a run by itself, and the partition knows of all refusals but these.
		// A follower's is not noted, or runs that share the connection could keep each other refused for good.
		isLate := c.outcome == command.Unavailable && c.Is(routed) && c.Is(PlainWrite|WriteWithID)
		if (c.outcome == command.Overloaded || isLate) && c.state == Received && !c.Is(follower) {
			p.noteIn(c, c.Partition, refusal)
			p.anywhere = c.Number
		}
	case c.outcome == command.Withheld && c.Is(ReturnsData), (c.Is(spanning) || c.spread != nil) && c.outcome != command.Redirected && (c.outcome != command.Withheld || !c.Write || c.Takes):
		p.stopAll(c, refusal)
	case c.outcome == command.Withheld && !c.Takes && (c.Write || !c.Is(routed)):
		if c.Stage != command.NoStage {
			p.stopPushes(c, c.Stage)
		}
	case p.noteTimeout(c), p.blocksOtherPartitions(c) && c.outcome != command.Redirected:
		p.stopAll(c, refusal) // or those that have waited for it would wait as long again
	default:
		p.stopPartition(c, refusal)
	}
}

// blocksOtherPartitions reports whether it is a range for which a command to another partition is Waiting.
func (p *Pipeline) blocksOtherPartitions(c *Command) bool {
	for later := c.newer; c.classes&anyRange != 0 && p.open.waiting > 0 && later != nil; later = later.newer {
		if later.state == Waiting && later.Takes && later.Partition != c.Partition {
			return true
		}
	}
	return false
}

// StopAll refuses everything that follows a command. It is for one that will not run and whose partition is not known, or whose data was not delivered.
func (p *Pipeline) StopAll(c *Command) { p.stopAll(c, outOfTurn) }

// StopForOverload is StopAll for a command that is about to be refused for overload. Those that follow it are told the same.
func (p *Pipeline) StopForOverload(c *Command) { p.stopAll(c, Refusal{Kind: command.Overloaded}) }

func (p *Pipeline) stopAll(c *Command, refusal Refusal) {
	if c.InRuns && c.Is(follower) {
		return
	}
	p.barrier.note(c, refusal)
	p.noteHoldsBack(c)
	if c.Is(routed) && !c.InRuns {
		p.doomRunning(c, refusal)
	}
	p.refuseLater(c, func(*Command) bool { return true })
}

// JoinRun spares the next command all the steps from Add on, if they would end with a Merge into a run of refusals for overload.
// That command must read or have a request ID. JoinRun reports whether it has numbered it, and the owner then extends the run's reply.
func (p *Pipeline) JoinRun(run *Command, slot clustermap.Slot, stage command.Stage) bool {
	if p.mode != Ordered || p.replies.tail != run || p.since == 0 || p.since > p.count || p.IsPatient(0) {
		return false
	}
	refusal := Refusal{Kind: command.Overloaded}
	switch latest, next := (record{refusal, p.count}), (record{refusal, p.count + 1}); {
	case p.barrier == latest:
		p.barrier = next
	case run.Is(routed) && run.Slot == slot && p.byPartition[run.Partition] == latest:
		p.byPartition[run.Partition], p.inAny = next, next.number
	default:
		return false
	}
	p.count++
	p.countRefusal()
	if p.anywhere, p.highest = p.count, p.count; stage != command.NoStage {
		p.failedWrites[stage] = p.count
	}
	return true
}

// StopPushes is for a write that is too large to take. It refuses the pushes and messages that follow it.
func (p *Pipeline) StopPushes(c *Command) {
	if p.mode == Ordered {
		p.stopPushes(c, command.DataStage)
	}
}

func (p *Pipeline) stopPushes(c *Command, stage command.Stage) {
	if !broken.Rule("C5 a failed write stops no later push") {
		p.failedWrites[stage] = max(p.failedWrites[stage], c.Number)
	}
	p.noteHoldsBack(c)
	p.refuseLater(c, func(later *Command) bool { return later.Awaits >= stage || later.Is(Message) })
}

func (p *Pipeline) stopPartition(c *Command, refusal Refusal) {
	isRedirect := refusal.Kind == command.Redirected
	if c.Is(routed) && (!broken.Rule("C4 a follower's refusal holds nothing back") || !c.Is(follower)) {
		p.noteIn(c, c.Partition, refusal)
		if !broken.Rule("C4 commands that are bound to be refused are passed") {
			p.doomRunning(c, refusal)
		}
	}
	switch {
	case !isRedirect:
		p.anywhere = max(p.anywhere, c.Number)
		if c.Stage != command.NoStage {
			p.stopPushes(c, c.Stage)
		}
	case c.Stage != command.NoStage || c.Is(Message):
		p.noteRedirectedWrite(c, refusal)
	}
	if p.noteHoldsBack(c); !isRedirect { // behind a redirect they go on, to be redirected too
		p.refuseLater(c, func(later *Command) bool {
			reaches := later.spread.reaches(c.Partition) && !broken.Rule("C4 a refusal holds back no spread block")
			return c.Is(routed) && (later.Partition == c.Partition || reaches) || later.Is(Message)
		})
	}
}

func (p *Pipeline) noteIn(c *Command, partition clustermap.PartitionID, refusal Refusal) {
	if p.byPartition == nil {
		p.byPartition = map[clustermap.PartitionID]record{}
	}
	own := p.byPartition[partition]
	own.note(c, refusal)
	p.byPartition[partition], p.inAny, p.highest = own, max(p.inAny, c.Number), max(p.highest, c.Number)
}

// doomRunning records the refusals that the partition is bound to give the later commands, so that no new one passes those meanwhile.
func (p *Pipeline) doomRunning(c *Command, refusal Refusal) {
	for later := c.newer; later != nil; later = later.newer {
		if later.Is(routed) && later.Partition == c.Partition && later.state.isUnderWay() && later.Follows(c.Number) {
			if later.Is(follower) {
				return // an earlier search has been here
			}
			later.traits |= follower
			p.noteIn(later, c.Partition, refusal)
		}
	}
}

func (p *Pipeline) noteRedirectedWrite(c *Command, refusal Refusal) {
	if earlier := p.redirect; earlier.number != 0 && earlier.MovedTo != refusal.MovedTo {
		p.redirectElsewhere = max(p.redirectElsewhere, min(earlier.number, c.Number))
	}
	p.redirect.note(c, refusal)
	p.refuseLater(c, func(later *Command) bool {
		if later.Is(Message) && later.MovedTo == 0 {
			later.Slot, later.MovedTo = refusal.Slot, refusal.MovedTo
			p.redirect.number, p.highest = max(p.redirect.number, later.Number), max(p.highest, later.Number)
		}
		return later.Is(Message) && later.MovedTo != refusal.MovedTo
	})
}

// RefusalAfterWait returns that of a message which the owner has been told to Send, if a write that it waited for was
// redirected, or if it has been cancelled since.
func (c *Command) RefusalAfterWait() Refusal {
	switch {
	case c.Is(cancelled):
		return Refusal{Kind: command.Unavailable}
	case c.MovedTo != 0:
		c.traits |= follower
		return Refusal{command.Redirected, c.Slot, c.MovedTo}
	}
	return Refusal{}
}

// refuseLater refuses the later commands that are Waiting, follow c, and match.
func (p *Pipeline) refuseLater(c *Command, matches func(*Command) bool) {
	for later := c.newer; later != nil && p.open.waiting > 0; later = later.newer {
		if later.state == Waiting && later.Follows(c.Number) && matches(later) {
			later.traits |= follower
			p.refuseWaiting(later, command.ErrOutOfTurn)
		}
	}
}

func (p *Pipeline) noteHoldsBack(c *Command) {
	c.traits |= holdsBack
	p.highest = max(p.highest, c.Number)
	if !c.Is(follower) {
		p.causedAt = p.now
	}
}

// Renew says that the latest command would have been refused even if it had followed nothing.
func (p *Pipeline) Renew(now time.Duration) { p.causedAt = now }

// forgetRefusals frees the records, once no command can follow them any more.
func (p *Pipeline) forgetRefusals() {
	if p.highest != 0 && p.since > p.highest && !p.declared.has(p.count+1) {
		p.refusals = refusals{}
	}
}
