package pipeline

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file decides what may still start once a client has left, or may have. A pop or a wait may not. A plain write may
// until it is [call.LateWrite] old, and after that only while there are signs that its client is there.

// ErrClientLeft is read only by a client that has closed its side, and still waits for replies.
const ErrClientLeft command.Error = "TRYAGAIN the client had hung up, so this command was not run"

// ErrClientHidden is for a client that may well have stayed.
const ErrClientHidden command.Error = "TRYAGAIN too much input is waiting to tell whether the client has hung up, so this command was not run"

// A presence says whether the client can still get replies.
type presence uint8

const (
	present presence = iota
	// hidden: a hang-up may lie behind input for which there is no room, and there has long been no other sign of it.
	hidden
	// hungUp: it has closed its side. It may have left, or may still be reading.
	hungUp
	// disconnected: the socket is closed, and no reply is queued any more.
	disconnected
)

// A sighting has the signs that a client is there.
type sighting struct {
	// seenAt is when the owner last knew so.
	seenAt time.Duration
	// readsUntil is how long one that has hung up counts as reading. Had it closed both sides, a reply would have drawn a reset.
	readsUntil time.Duration
}

// NoteSeen says that the client had not hung up at some time.
func (p *Pipeline) NoteSeen(now, at time.Duration) {
	if p.now, p.seenAt = now, max(p.seenAt, at); p.client == hidden && p.IsSeen(now) {
		p.client = present
	}
}

// IsSeen reports whether that has been so lately.
func (p *Pipeline) IsSeen(now time.Duration) bool { return now+poll <= p.seenAt+call.LateWrite }

// IsHidden reports whether LoseSight is in force.
func (p *Pipeline) IsHidden() bool { return p.client == hidden }

// Earliest returns a time before which no input had come that is yet to be dispatched.
func (p *Pipeline) Earliest() time.Duration { return p.arrival.earliest }

// NeedsLook reports whether the next command, if it is a plain write, must wait for NoteSeen, HangUp or LoseSight.
func (p *Pipeline) NeedsLook(now time.Duration) bool {
	return now+poll > p.arrival.earliest+call.LateWrite && !p.IsSeen(now) && !p.HasLeft() && p.mode == Ordered
}

// LoseSight says that the owner can't find out whether the client has hung up. Until NoteSeen it is treated as if it had.
func (p *Pipeline) LoseSight(now time.Duration) {
	p.now, p.client, p.readsUntil = now, max(p.client, hidden), 0
	p.dropUnwanted()
}

// HangUp says that the client has closed its side of the connection.
func (p *Pipeline) HangUp(now time.Duration) {
	p.now, p.client = now, max(p.client, hungUp)
	p.dropUnwanted()
}

// noteReading is told when output leaves, or waits for the client, for a command that is late at some time.
// What has left before a hang-up counts only for long enough that a pipeline which moves gets to its next reply.
func (p *Pipeline) noteReading(now, lateAt time.Duration) {
	switch {
	case p.client == present:
		p.readsUntil = now + call.LeaseTime
	case p.client == hungUp && now <= max(p.readsUntil, lateAt) && !broken.Rule("C2 a client that still reads has left"):
		p.readsUntil = now + call.LateWrite
	}
}

// LateAt returns the time after which a plain write must not start, if its client has left.
func (c *Command) LateAt() time.Duration { return c.earliest + call.LateWrite }

// HasLeft reports whether the client has hung up, or its socket has been closed.
func (p *Pipeline) HasLeft() bool { return p.client >= hungUp }

// DropReason returns the reply of a command that is unwanted.
func (p *Pipeline) DropReason() command.Error {
	if p.client == hidden {
		return ErrClientHidden
	}
	return ErrClientLeft
}

// isUnwanted reports whether a command must not start, now that its client has left. Nobody might receive what a pop takes.
// Tallow's own client closes a connection only when it wants nothing more of it.
func (p *Pipeline) isUnwanted(c *Command) bool {
	if broken.Rule("C2 a hang-up drops everything") {
		return true
	}
	return p.mode != Ordered || c.Removes && !broken.Rule("C2 pops start without their client") || c.Is(Blocking) || c.Is(PlainWrite) && p.now+poll > max(c.LateAt(), p.readsUntil) && !broken.Rule("C2 old writes start")
}

func (p *Pipeline) refusalAfterHangUp(c *Command) Refusal {
	if p.client == present || !p.isUnwanted(c) {
		return Refusal{}
	}
	if c.Is(Blocking) {
		p.StopAll(c)
	}
	return Refusal{Kind: command.Unavailable}
}

func (p *Pipeline) dropUnwanted() {
	for c := range p.Started() {
		if p.isUnwanted(c) {
			p.drop(c)
		}
	}
}

// DropAll keeps every command that has not begun to take effect from doing so. The owner must dispatch no more.
func (p *Pipeline) DropAll() {
	for c := range p.Started() {
		p.drop(c)
	}
}

func (p *Pipeline) drop(c *Command) {
	switch {
	case c.state == Waiting:
		p.refuseWaiting(c, p.DropReason())
	case c.state == Running && !c.Is(cancelled):
		if p.client == hidden {
			c.traits |= unseen
		}
		if c.traits |= cancelled; c.Is(Blocking) { // what was sent behind it counts on its reply
			p.StopAll(c)
		}
		p.owner.Cancel(c)
	}
}

// IsDroppedUnseen reports whether its refusal must be replaced by [ErrClientHidden]. Its partition does not know why it was cancelled,
// and would blame an outage or an earlier refusal.
func (c *Command) IsDroppedUnseen() bool {
	return c.Is(unseen) && (c.outcome == command.Unavailable || c.outcome == command.OutOfTurn)
}

// IsAlone reports whether it is a write, or a part of one, that spans partitions. No other command is under way beside it.
func (c *Command) IsAlone() bool { return c.Write && c.Is(spanning|part) }
