package calls

import (
	"context"
	"errors"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const errNoAnswer command.Error = "CLUSTERDOWN the cluster did not answer in time"

// Go answers the call with the neutral reply or the error reply of work, which runs on a goroutine
// of its own and may block. The connection's later commands wait for it.
func (op *Call) Go(write bool, work func(context.Context) ([]byte, error)) {
	ctx := op.line.Waiting()
	op.HoldBackLaterCommands()
	op.Start(0, write)
	go func() {
		reply, err := work(ctx)
		if more := len(reply) - op.asideBytes; err == nil && more > 0 {
			if op.mayRefuseReply(more) && op.worker.host.Budget.Overrun() {
				err = command.ErrNoMemoryForReply
			} else {
				op.chargeAside(more)
			}
		}
		if err != nil {
			reply = resp.AppendError(nil, err.Error())
		}
		op.Finish(reply)
	}()
}

// GoUntilTimeout is Go for work that writes nothing. Its context also ends if the call's pipeline times out.
func (op *Call) GoUntilTimeout(work func(context.Context) ([]byte, error)) {
	ctx, giveUp := context.WithCancel(op.line.Waiting())
	op.GiveUp = giveUp
	op.Go(false, func(context.Context) ([]byte, error) {
		defer giveUp()
		reply, err := work(ctx)
		if errors.Is(err, context.Canceled) {
			err = errNoAnswer
		}
		return reply, err
	})
}

// AnswerAside is GoUntilTimeout, except that on a connection which many callers share it holds up none of the others.
func (op *Call) AnswerAside(work func(context.Context) ([]byte, error)) {
	ln := op.line
	if op.GoUntilTimeout(work); ln.Tagged() {
		ln.pipe.SetBlocker(nil)
	}
}

// ReserveAside is for the work of Go, before it builds a reply whose size it knows.
func (op *Call) ReserveAside(size int) error {
	if op.mayRefuseReply(size) && !op.worker.host.Budget.Fits(size) {
		return command.ErrNoMemoryForReply
	}
	op.chargeAside(size)
	return nil
}

// chargeAside counts a reply until its connection does, when the call has returned.
func (op *Call) chargeAside(size int) {
	op.asideBytes += size
	op.worker.host.Budget.Add(int64(size))
}
