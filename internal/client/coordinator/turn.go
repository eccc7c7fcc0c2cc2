package coordinator

import (
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A block in a pipeline opens its shares at once, and does nothing else until its turn has come in its first key's partition.
// Its Decide then goes in the connection's own stream, so the commands and blocks behind it need not wait for its reply.
// Anything else, such as a referral, a vote or a peek, waits until the block has that partition to itself (G8).

// A Turn is how a block goes on, once the commands before it have been sent.
type Turn uint8

const (
	// NotReady says that it can't yet, and NeedsClear that it can't before those commands have returned.
	NotReady Turn = iota
	NeedsClear
	// InStream says that it has sent its Decide behind them. Later commands may follow at once.
	InStream
	// Alone says that later commands must wait for its reply.
	Alone
)

// turns is a transaction's place in a pipeline.
type turns struct {
	awaitsTurn bool
	// isDetour says that it is among its pipeline's Detours.
	isDetour bool
	// ready is the attempt that waits for the turn, if any, and goOn what it does then.
	ready *attempt
	goOn  func()
}

// Detours counts the unanswered blocks of one pipeline whose pivots have left their first slots. Such a block needs its keys when its
// turn comes, and can't share them with the open shares of another pivot. So while there is one, no block opens before its turn.
type Detours struct{ count atomic.Int32 }

func (t *Transaction) noteDetour(isDetour bool) {
	if isDetour = isDetour && !t.answered; isDetour && !t.isDetour {
		t.Detours.count.Add(1)
	} else if t.isDetour && !isDetour {
		t.Detours.count.Add(-1)
	}
	t.isDetour = isDetour
}

// advanceInTurn has an attempt that is to open do so at once if it may, and any other wait for its turn.
func (a *attempt) advanceInTurn() {
	opens := a.isOpen
	goOn := func() {
		a.isOpen = opens
		a.advance()
	}
	if a.isOpen = opens && a.Detours.count.Load() == 0; a.isOpen || !a.waitsForTurn(goOn) {
		goOn()
	}
}

// FitsPipeline reports whether a block can wait for a turn, and whether it is likely to have open shares.
// It must be short, and all its commands fit for such shares, but for their guards.
func FitsPipeline(c *command.Call) (fits, opens bool) {
	const mostBytes = 256 << 10
	if !c.IsBlock || len(c.Watches) > 0 || len(c.Identity) > mostBytes {
		return false, false
	}
	isGuarded := false
	for _, cmd := range c.Commands {
		isGuarded = isGuarded || cmd.Strict || cmd.HasVersion
		if cmd.Strict, cmd.HasVersion = false, false; !twophase.MayOpen(&cmd) || cmd.SpansSlots() {
			return false, false
		}
	}
	t := &Transaction{Request: Request{Commands: c.Commands}, pivotKey: c.Commands[0].Key}
	opens = t.Opens()
	// Nothing may stop a Decide that others follow at once. And a share that is alone could shut out the blocks before its own.
	return !opens || !isGuarded && !t.holdsKeysAlone(), opens
}

// waitsForTurn reports whether the attempt must, and then has it go on later.
func (a *attempt) waitsForTurn(goOn func()) bool {
	if !a.awaitsTurn {
		return false
	}
	a.ready, a.goOn, a.phase = a, goOn, queued
	a.OnReady()
	if a.isOpen { // an earlier block may be waiting for somebody who waits for these shares
		a.giveWayAfterPatience(func() bool { return a.phase == queued })
	}
	return true
}

// giveWayAfterPatience drops the attempt's locks if it is still stuck then, since it may be part of a cycle.
func (a *attempt) giveWayAfterPatience(isStuck func() bool) {
	a.host.After(a.patience(), func() {
		if isStuck() {
			a.abortAlone()
			a.retry(a.nextPause())
		}
	})
}

func (a *attempt) patience() time.Duration {
	return min(leastPatience+patienceInVotes*a.host.Now().Sub(a.began), mostPatience)
}

// TakeTurn is called when the commands before the block have been sent. isClear says that all have returned, and isAwaited that others wait behind it.
func (t *Transaction) TakeTurn(isClear, isAwaited bool) (turn Turn) {
	a := t.ready
	if a == nil || a.phase != queued || t.answered {
		return NotReady
	}
	a.isInStream = a.isOpen && a.pivot().slot == clustermap.SlotOf(t.firstKey) && (isAwaited || !isClear)
	switch {
	case a.isInStream:
		turn = InStream
		t.misdated = mostMisdated // a step that is refused says nothing of those before it
	case isClear:
		turn = Alone
	default:
		return NeedsClear
	}
	t.awaitsTurn, t.ready, a.phase = false, nil, preparing
	t.goOn()
	return turn
}
