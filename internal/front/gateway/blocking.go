package gateway

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// putBackPatience is how long an element whose client has hung up is offered to a partition that refuses it.
const putBackPatience = 5 * time.Minute

// runBlocking has a goroutine wait for a blocking command. That is no request under way, and so no sign of overload.
func (h *handler) runBlocking(op *conn.Call, parsed *command.Command) {
	if !op.Span(true) {
		return
	}
	kept, began, client := parsed.Clone(), time.Now(), h.client
	ctx, end := context.WithCancelCause(context.Background())
	giveUp := func() {
		if h.conn.IsDeserted() {
			end(driver.ErrHungUp)
		}
		end(nil)
	}
	waiting, timeOut := context.WithCancel(ctx)
	putBack := func(undo *command.Command) { go putBack(client, undo) }
	if op.Takes = true; !op.Park(kept, conn.Parker{GiveUp: giveUp, TimeOut: timeOut, PutBack: putBack}) {
		end(nil)
		return
	}
	go func() {
		defer end(nil)
		caller := client.InTurn(call.Turn{})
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

func putBack(client *driver.Client, undo *command.Command) {
	caller := client.Caller
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		_, err := caller.Do(context.Background(), undo.Args)
		if err == nil {
			return
		}
		var unknown *driver.UnknownError
		if errors.As(err, &unknown) {
			caller = caller.Once(unknown.RequestID)
		}
		if asReply(err).Refusal() == command.NotRefused || errors.Is(err, driver.ErrClosed) || time.Since(began) > putBackPatience {
			slog.Warn("cannot put back what was popped for a client that has hung up", "error", err)
			return
		}
	}
}
