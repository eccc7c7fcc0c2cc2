package conn

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A parked call is a blocking command, which waits for as long as its client has asked. No deadline ends it.
// On a plain connection it starts when the earlier commands have returned, and the later ones wait for it.

const (
	// mostAwaitedKeys bounds the lines in which one call stands, and awaitedKeyBytes is the memory that each takes.
	mostAwaitedKeys, awaitedKeyBytes = 1024, 192
	// goroutineBytes is what a gateway needs for each slot in which a call waits.
	goroutineBytes = 4 << 10
	// linkSilence is three of the pings that Tallow's own client sends while it has a call parked.
	linkSilence = 1500 * time.Millisecond

	errTooManyAwaitedKeys command.Error = "ERR a blocking command may wait for 1024 keys at most"
	errTooManyParked      command.Error = "OOM there is no memory for another blocking command; this one was not run"
)

// A Parker does for a parked call what depends on the service.
type Parker struct {
	// GiveUp ends the wait soon, without taking anything if that can still be helped.
	GiveUp func()
	// TimeOut ends the wait as its timeout would, with a null only if there is nothing to take. It may be called again.
	TimeOut func()
}

type parkedCall struct {
	command *command.Command
	giveUp  func()
	timeOut func()
	// denied is the reply, if the wait has been given up because its user may no longer run the command.
	denied error
	// isEnding says that a change of users waits for the call to return.
	isEnding bool
}

// MayPark reports whether the command being dispatched is one that waits. Those of Tallow's own client wait only under TALLOW PARK.
func (c *Conn) MayPark(parsed *command.Command) bool {
	return parsed.Waits() && !c.Tagged() && !c.session.Transaction.Open()
}

// Park notes that the call waits until it is answered, and keeps the command. If it returns false, it has refused the call.
func (op *Call) Park(kept *command.Command, parker Parker) bool {
	parks := op.park(kept, parker)
	if parks {
		op.conn.pipe.Start(&op.Command)
	}
	return parks
}

func (op *Call) park(kept *command.Command, parker Parker) bool {
	c := op.conn
	bytes := kept.DecodedBytes() + kept.KeyCount()*awaitedKeyBytes
	for _, arg := range kept.Args {
		bytes += 2 * len(arg)
	}
	if kept.SpansSlots() {
		bytes += kept.KeyCount() * goroutineBytes
	}
	switch {
	case kept.KeyCount() > mostAwaitedKeys:
		op.Refuse(errTooManyAwaitedKeys.Error())
		return false
	case kept.CannotWait():
		op.Refuse(command.ErrWaitUnderID.Error())
		return false
	case !c.hasRoomToPark(bytes):
		op.Refuse(errTooManyParked.Error())
		return false
	}
	op.hold(bytes)
	if !c.Tagged() {
		op.HoldBackLaterCommands()
	}
	if c.parked == nil {
		c.parked = map[*Call]*parkedCall{}
	}
	c.parked[op], c.hasWritten = &parkedCall{command: kept, giveUp: parker.GiveUp, timeOut: parker.TimeOut}, true
	c.worker.server.parked.Add(1)
	op.Then = (*Call).unpark
	return true
}

// hasRoomToPark keeps a link from being paused, which only its client could end.
func (c *Conn) hasRoomToPark(bytes int) bool {
	if !c.Tagged() {
		return bytes <= maxPooledBytes || c.hasMemory(bytes)
	}
	const spareCalls = 1024
	return !c.isFullWithout(load{calls: -spareCalls, bytes: -2 * bytes}) && c.hasMemory(bytes)
}

// ParkAtCore is Park for a call that will be submitted.
func (op *Call) ParkAtCore(parsed *command.Command, wait *call.Wait, timeout time.Duration) bool {
	c := op.conn
	timeOut := func() { c.endWait(wait) }
	giveUp := func() {
		op.Abandoned.Store(true)
		timeOut()
	}
	if !op.park(parsed.Clone(), Parker{giveUp, timeOut}) {
		return false
	}
	if c.Tagged() {
		c.heardAt.Store(int64(c.worker.now))
		wait.IsSilent = c.isSilent
	}
	timer, unpark := time.AfterFunc(timeout, timeOut), op.Then
	op.Wait, op.Takes, op.AtBackup = wait, parsed.Takes(), false
	op.Then = func(*Call) {
		timer.Stop()
		unpark(op)
	}
	return true
}

func (c *Conn) isSilent() bool {
	return time.Since(c.worker.server.started)-time.Duration(c.heardAt.Load()) > linkSilence
}

func (c *Conn) endWait(wait *call.Wait) {
	if !wait.Ended.Swap(true) {
		c.worker.server.service.Post(wait.Review)
	}
}

// reviewParked ends the waits of a server that is stopping.
func (c *Conn) reviewParked() {
	if !c.Tagged() && c.worker.server.draining.Load() {
		for _, wait := range c.parked {
			wait.timeOut()
		}
	}
}

// unpark takes the answer of a parked call.
func (op *Call) unpark() {
	c := op.conn
	denied, isEnding := c.parked[op].denied, c.parked[op].isEnding
	delete(c.parked, op)
	c.worker.server.parked.Add(-1)
	if isEnding {
		c.worker.server.deniedWaits.Add(-1)
	}
	if denied != nil && (op.refusal() == command.Unavailable || op.isNull()) {
		op.Refuse(denied.Error())
		return
	}
	if c.Tagged() {
		op.conclude()
		return
	}
	c.receivedAt = c.worker.now // the commands behind it have not been waiting for the server
	if foundNothing := op.Abandoned.Load() && c.HasLeft() && op.refusal() == command.Unavailable; foundNothing || op.isNull() {
		op.Answer(resp.AppendNullArray(op.Reply.Body[:0]))
		return
	}
	op.conclude()
}

// isNull also spots the reply of a move, which has another form of null within a block than when its time is over.
func (op *Call) isNull() bool {
	if op.rendered {
		return slices.Contains([]string{"$-1\r\n", "*-1\r\n", "_\r\n"}, string(op.Reply.Body[:min(len(op.Reply.Body), 8)]))
	}
	return resp.IsNull(op.Reply.Body)
}
