package pipeline

import (
	"math/bits"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A State says how far a command has come.
type State uint8

// The package's comment has a diagram.
const (
	// Received: it has its number, and has not been started.
	Received State = iota
	// Waiting: it is in the queue of its partition, behind an earlier command of this connection.
	Waiting
	// Running: it has been passed on.
	Running
	// Refusing: it was refused while Waiting. It keeps its place in the queue until it has returned.
	Refusing
	// Returned: it has an outcome, from which the owner is making its reply.
	Returned
	// Streaming: its reply is sent in pieces and may yet break off, so it still holds up later writes.
	Streaming
	// Answered: its reply waits for its turn.
	Answered
	// Finished: its reply has been sent or thrown away.
	Finished
)

func (s State) isUnderWay() bool { return Waiting <= s && s <= Refusing }

// isOpen reports whether later commands may have to wait for one in this state.
func (s State) isOpen() bool { return Waiting <= s && s <= Streaming }

// Traits are the facts about a command that decide what waits for it, and what becomes of it if its client leaves.
type Traits uint32

// The owner gives these to [Pipeline.Describe].
const (
	// PlainWrite is a write or PUBLISH without a request ID.
	PlainWrite Traits = 1 << iota
	// PlainUpdate is a PlainWrite that does more than take data.
	PlainUpdate
	// WriteWithID has a request ID.
	WriteWithID
	// ReturnsData says that a limit may withhold its reply even after it has run. Pass adds this to a read that is not brief.
	ReturnsData
	// Script is one script that may write.
	Script
	// Increment adds to a score.
	Increment
	// Trim only shortens its one key, or sets when that expires.
	Trim
	// Range says that its reply may be streamed.
	Range
	// Message is a PUBLISH.
	Message
	// Publisher is a Message, or a block or script that may send one.
	Publisher
	// Blocking waits for data for as long as its client has asked.
	Blocking

	// The rest are the pipeline's own notes.

	// part has no reply of its own.
	part
	// routed has its Partition set.
	routed
	// spanning concerns several partitions, or one that is not known.
	spanning
	// holdsWrites is counted in its partition's queue, so that later writes wait for it.
	holdsWrites
	// unawaited is a Range that is too deep in its pipeline for pops to wait for it.
	unawaited
	// follower is refused, or is bound to be, only because an earlier command was.
	follower
	// holdsBack has a reply that refuses later commands until it has left.
	holdsBack
	// barsQueue is a spread block for whose end all later commands of its partition wait.
	barsQueue
	// awaitsWrites has been given to AwaitWrites.
	awaitsWrites
	// behindDoubt has run, or may yet, behind a spread block that has ended in doubt.
	behindDoubt
	// cancelled has been given to Owner.Cancel.
	cancelled
	// unseen has been cancelled for a client that was hidden.
	unseen
)

// Untagged is the Tag of a command whose reply keeps its order.
const Untagged = -1

// A Command is one command on its way from request to reply, or one part of a command that spans partitions.
type Command struct {
	call.Request
	Slot clustermap.Slot
	// Provisional says that the command takes data, which is put back unless its reply is delivered.
	Provisional bool
	// Alike is the same for pops that may pass each other, and zero for any other command.
	Alike        uint64
	Tag          int64
	DispatchedAt time.Duration

	state   State
	outcome command.Refusal
	traits  Traits
	// whole is the Number of the command that it is, or is a part of. A MULTI whose reply is withheld has that of its EXEC.
	whole uint64
	arrival
	runningSince time.Duration

	// It waits for the earlier commands whose classes it needs. Of those it has found blocker, whose dependents name its partition.
	classes, needs class
	blocker        *Command
	dependents     []clustermap.PartitionID
	key            uint64 // a hash of its first key
	way            Way

	// spread is nil unless it is a block across slots that does not pause its connection.
	spread *Spread

	older, newer *Command // in the openList
	nextReply    *Command
}

// Is reports whether the command has any of some traits.
func (c *Command) Is(traits Traits) bool { return c.traits&traits != 0 }

// State returns how far the command has come.
func (c *Command) State() State { return c.state }

// IsPart reports whether it was added by [Pipeline.AddPart].
func (c *Command) IsPart() bool { return c.Is(part) }

// IsRouted reports whether it has been admitted to a partition.
func (c *Command) IsRouted() bool { return c.Is(routed) }

// HasReply reports whether its reply, or the first piece of that, is at hand.
func (c *Command) HasReply() bool { return c.state == Answered || c.state == Streaming }

// An openList has the commands whose State is open, in the order in which they were started.
type openList struct {
	newest *Command
	// underWay counts those that have not returned, waiting those that are Waiting, and byClass all of each class.
	underWay, waiting int
	byClass           [classCount]int32
	// byTag is built when a command is first looked up, and lasts until the list is empty.
	byTag map[int64]*Command
}

func (l *openList) add(c *Command) {
	if c.older = l.newest; c.older != nil {
		c.older.newer = c
	}
	l.newest = c
	l.underWay++
	c.classes |= anyCommand
	if c.Write {
		c.classes |= anyWrite
	}
	l.count(c.classes, 1)
	if l.byTag != nil {
		l.byTag[c.Tag] = c
	}
}

func (l *openList) noteReturn(c *Command) {
	l.underWay--
	if l.byTag != nil {
		delete(l.byTag, c.Tag)
	}
}

func (l *openList) remove(c *Command) {
	l.count(c.classes, -1)
	if c.older != nil {
		c.older.newer = c.newer
	}
	if c.newer != nil {
		c.newer.older = c.older
	} else if l.newest = c.older; l.newest == nil {
		l.byTag = nil
	}
	c.older, c.newer = nil, nil
}

func (l *openList) count(classes class, change int32) {
	for ; classes != 0; classes &= classes - 1 {
		l.byClass[bits.TrailingZeros16(uint16(classes))] += change
	}
}

// has reports whether any command is in one of some classes.
func (l *openList) has(classes class) bool {
	for ; classes != 0; classes &= classes - 1 {
		if l.byClass[bits.TrailingZeros16(uint16(classes))] > 0 {
			return true
		}
	}
	return false
}

// reclassify changes the classes of a command in the list.
func (l *openList) reclassify(c *Command, classes class) {
	l.count(c.classes, -1)
	c.classes = classes
	l.count(c.classes, 1)
}

func (l *openList) find(tag int64) *Command {
	if l.byTag == nil && l.newest != nil {
		l.byTag = map[int64]*Command{}
		for c := l.newest; c != nil; c = c.older {
			if c.state.isUnderWay() {
				l.byTag[c.Tag] = c
			}
		}
	}
	return l.byTag[tag]
}
