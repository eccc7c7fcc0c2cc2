package calls

import (
	"iter"
	"maps"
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

// A Wait is a call that is parked.
type Wait struct {
	Parker
	Command *command.Command
	host    *Host
	// atCore is nil at a gateway.
	atCore *call.Wait
	// denied is the reply, if the wait has been given up because its user may no longer run the command.
	denied error
	// isEnding says that it counts in its host's Ending.
	isEnding bool
}

// Waits yields the line's parked calls.
func (ln *Line) Waits() iter.Seq[*Wait] { return maps.Values(ln.parked) }

// HasWaits reports whether there are any.
func (ln *Line) HasWaits() bool { return len(ln.parked) > 0 }

// Deny gives up a wait whose user may no longer run its command. It gets reason, unless it has taken something.
func (w *Wait) Deny(reason func() error) {
	if w.denied == nil {
		w.denied = reason()
		w.noteEnding()
		w.GiveUp()
	}
}

// Recall ends a wait as its timeout would, for a change of users. A round keeps its place.
func (w *Wait) Recall() {
	if w.atCore != nil {
		w.atCore.IsCutShort.Store(true)
	}
	w.noteEnding()
	w.TimeOut()
}

func (w *Wait) noteEnding() {
	if !w.isEnding {
		w.isEnding = true
		w.host.Ending.Add(1)
	}
}

// Park notes that the call waits until it is answered, and keeps the command. If it returns false, it has refused the call.
func (op *Call) Park(kept *command.Command, parker Parker) bool {
	parks := op.park(kept, parker)
	if parks {
		op.line.pipe.Start(&op.Command)
	}
	return parks
}

func (op *Call) park(kept *command.Command, parker Parker) bool {
	ln := op.line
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
	case !ln.hasRoomToPark(bytes):
		op.Refuse(errTooManyParked.Error())
		return false
	}
	op.Hold(bytes)
	if !ln.Tagged() {
		op.HoldBackLaterCommands()
	}
	if ln.parked == nil {
		ln.parked = map[*Call]*Wait{}
	}
	ln.parked[op], ln.hasWritten = &Wait{Parker: parker, Command: kept, host: ln.worker.host}, true
	ln.worker.host.Parked.Add(1)
	op.Then = (*Call).unpark
	return true
}

// hasRoomToPark keeps a link from being paused, which only its client could end.
func (ln *Line) hasRoomToPark(bytes int) bool {
	if !ln.Tagged() {
		return bytes <= maxPooledBytes || ln.HasMemory(bytes)
	}
	const spareCalls = 1024
	return !ln.isFullWithout(load{calls: -spareCalls, bytes: -2 * bytes}) && ln.HasMemory(bytes)
}

// ParkAtCore is Park for a call that will be submitted.
func (op *Call) ParkAtCore(parsed *command.Command, wait *call.Wait, timeout time.Duration) bool {
	ln := op.line
	timeOut := func() { ln.endWait(wait) }
	giveUp := func() {
		op.Abandoned.Store(true)
		timeOut()
	}
	if !op.park(parsed.Clone(), Parker{giveUp, timeOut}) {
		return false
	}
	if ln.Tagged() {
		ln.heardAt.Store(int64(ln.worker.now))
		wait.IsSilent = ln.isSilent
	}
	ln.parked[op].atCore = wait
	timer, unpark := time.AfterFunc(timeout, func() {
		wait.IsCutShort.CompareAndSwap(false, wait.Limit > timeout)
		timeOut()
	}), op.Then
	op.Wait, op.Takes, op.AtBackup = wait, parsed.Takes(), false
	op.Then = func(*Call) {
		timer.Stop()
		unpark(op)
	}
	return true
}

func (ln *Line) isSilent() bool {
	return ln.worker.host.Clock()-time.Duration(ln.heardAt.Load()) > linkSilence
}

func (ln *Line) endWait(wait *call.Wait) {
	if !wait.Ended.Swap(true) {
		ln.worker.host.Post(wait.Review)
	}
}

// ReviewParked ends the waits of a server that is stopping.
func (ln *Line) ReviewParked() {
	if !ln.Tagged() && ln.worker.host.Draining.Load() {
		for _, wait := range ln.parked {
			wait.TimeOut()
		}
	}
}

// unpark takes the answer of a parked call.
func (op *Call) unpark() {
	ln := op.line
	denied, isEnding := ln.parked[op].denied, ln.parked[op].isEnding
	delete(ln.parked, op)
	ln.worker.host.Parked.Add(-1)
	if isEnding {
		ln.worker.host.Ending.Add(-1)
	}
	if denied != nil && (op.refusal() == command.Unavailable || op.isNull()) {
		op.Refuse(denied.Error())
		return
	}
	if ln.Tagged() {
		op.conclude()
		return
	}
	ln.receivedAt = ln.worker.now // the commands behind it have not been waiting for the server
	if foundNothing := op.Abandoned.Load() && ln.HasLeft() && op.refusal() == command.Unavailable; foundNothing || op.isNull() {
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
