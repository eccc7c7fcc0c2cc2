package gateway

import (
	"context"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// runBlocking has a goroutine wait for a blocking command. That is no request under way, and so no sign of overload.
func (h *handler) runBlocking(op *conn.Call, parsed *command.Command) {
	if !op.Span(true) {
		return
	}
	kept, began, caller := parsed.Clone(), time.Now().Add(-h.conn.TimeInDoubt()), h.client.InTurn(call.Turn{}).Taking(h.takeOf(op))
	ctx, end := context.WithCancelCause(context.Background())
	giveUp := func() {
		if h.conn.IsDeserted() {
			end(driver.ErrHungUp)
		}
		end(nil)
	}
	waiting, timeOut := context.WithCancel(ctx)
	if op.Takes = true; !op.Park(kept, conn.Parker{GiveUp: giveUp, TimeOut: timeOut}) {
		end(nil)
		return
	}
	isSure, patience := h.conn.RoundGate(), h.client.Timeout()
	caller = caller.Gated(func() {
		timeout, _ := kept.Timeout() // a node reports a bad one
		patient, stop := context.WithTimeout(waiting, max(timeout-time.Since(began), patience))
		defer stop()
		if !isSure(patient) {
			end(nil)
		}
	})
	go func() {
		defer end(nil)
		reply, err := caller.Block(waiting, kept, began)
		timedOutEarly := waiting.Err() != nil && ctx.Err() == nil
		if timedOutEarly && err != nil && asReply(err).Refusal() == command.Unavailable {
			reply, err = caller.Poll(ctx, kept) // it may not have looked at its keys, or for a reply under its request ID
		}
		h.conn.Post(func() {
			if err != nil {
				op.Refuse(asReply(err).Error())
				return
			}
			op.AnswerRendered(reply)
		})
	}()
}
