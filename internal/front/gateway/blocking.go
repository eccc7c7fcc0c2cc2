package gateway

import (
	"context"
	"errors"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

const errRoundExpired command.Error = "UNKNOWN no node answered before the client might resend its pipeline; entries may have become pending"

// runBlocking has a goroutine wait for a blocking command. That is no request under way, and so no sign of overload.
func (h *handler) runBlocking(op *conn.Call, parsed *command.Command) {
	if !h.admitBlocking(op, parsed) {
		return
	}
	kept, began, caller := parsed.Clone(), time.Now().Add(-h.conn.TimeInDoubt()), h.limitStart(h.client.InTurn(call.Turn{}), op).ForPop(h.popOf(op))
	ctx, end := context.WithCancelCause(context.Background())
	giveUp := func() {
		if h.conn.HasLeft() {
			end(driver.ErrHungUp)
		}
		end(nil)
	}
	waiting, timeOut := context.WithCancel(context.Background())
	if op.Takes = true; !op.Park(kept, calls.Parker{GiveUp: giveUp, TimeOut: timeOut}) {
		end(nil)
		return
	}
	if !parsed.Waits() && !parsed.Writes() { // a read of streams across slots times out as a walk does
		unpark := op.Then
		h.walk = walk{op, func() { end(nil) }}
		op.Then = func(*conn.Call) {
			h.walk = walk{}
			unpark(op)
		}
	}
	isSure, patience := h.conn.RoundGate(), h.client.Timeout()
	caller = caller.WaitingWhile(waiting).Gated(func() {
		timeout, _ := kept.Timeout() // a node reports a bad one
		patient, stop := context.WithTimeout(ctx, max(timeout-time.Since(began), patience))
		defer stop()
		defer context.AfterFunc(waiting, func() { time.AfterFunc(patience, stop) })() // a stop still lets it look at its keys
		if !isSure(patient) {
			end(nil)
		}
	})
	isAnswered := false
	answer := func(reply driver.Reply, err error) {
		if !isAnswered {
			isAnswered = true
			answerWith(op, reply, err)
		}
	}
	if !parsed.Waits() && parsed.Writes() && !op.Removes { // what an XREADGROUP has read stays pending
		op.GiveUp = func() {
			end(driver.ErrHungUp)
			answer(nil, errRoundExpired)
		}
	}
	go func() {
		defer end(nil)
		reply, err := caller.Block(ctx, kept, began)
		h.conn.Post(func() { answer(reply, err) })
	}()
}

// admitBlocking has a command with one slot follow that slot's redirect, so that a cluster client takes it along.
func (h *handler) admitBlocking(op *conn.Call, parsed *command.Command) bool {
	slot, count := clustermap.SlotOf(parsed.Key), h.client.PartitionCount()
	if count > 0 && !parsed.SpansSlots() && op.Admit(slot, slot.Partition(count)) != command.NotRefused {
		return false
	}
	return op.Span(true)
}

// readOvertaking answers "TALLOW PARK POP age 0 XREAD ...", and reports whether the arguments were that.
// An adapter that was slow to pin a $ asks so for the entries that a new primary has taken meanwhile.
func (h *handler) readOvertaking(op *conn.Call, args [][]byte) bool {
	if len(args) < 6 || !command.IsWord(args[1], "park") || string(args[2]) != string(call.WaitOneRound) || string(args[4]) != "0" || !command.IsWord(args[5], "xread") {
		return false
	}
	age, badAge := strconv.ParseUint(string(args[3]), 10, 52)
	read, err := command.Parse(args[5:])
	if badAge != nil || err != nil && !errors.Is(err, command.ErrCrossSlot) {
		return false
	}
	kept, began, caller := read.Clone(), time.Now().Add(-time.Duration(age)*time.Microsecond), h.client.InTurn(call.Turn{})
	ctx, end := context.WithCancel(context.Background())
	if !op.Span(false) || !op.Park(kept, calls.Parker{GiveUp: end, TimeOut: end}) {
		end()
		return true
	}
	go func() {
		defer end()
		reply, err := caller.ReadOvertaking(ctx, kept, began)
		h.conn.Post(func() { answerWith(op, reply, err) })
	}()
	return true
}

func answerWith(op *conn.Call, reply driver.Reply, err error) {
	if err != nil {
		op.Refuse(asReply(err).Error())
		return
	}
	op.AnswerRendered(reply)
}
