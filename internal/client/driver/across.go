package driver

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// wordGrace is how long a block whose time is over still waits for its pivot's word, which ends all doubt.
const wordGrace = 350 * time.Millisecond

// A Transaction is a block across slots while that is under way. Package coordinator decides what it sends.
type Transaction struct {
	caller Caller
	done   Receiver
	// takes says that its reply may be the only copy of what it removes.
	takes bool
	// isPlain says that it is a gateway's, and that its client has given it no request ID.
	isPlain bool
	// isAwaited says that it takes data, and that its caller can wait out an outage for that.
	isAwaited bool
	// popGrace is how long it waits at least for its pivot's word, if it is stopped. It is zero unless the block may pop
	// for a caller without an ID of its own. A block that has committed can't be withdrawn, so doubt would lose the element.
	popGrace time.Duration
	// opens says that it is likely to have open shares.
	opens  bool
	place  streamPlace
	permit permit
	inLine slotPlace
	// decision is the latest Decide that could commit a plain block, and isUnwanted says that none may start any more.
	// In a convoy, another transaction sends that.
	decision   atomic.Pointer[sentStep]
	isUnwanted atomic.Bool

	// mu guards the rest, and comes before Client.mu.
	mu       sync.Mutex
	machine  *coordinator.Transaction
	outbox   []*request
	result   *coordinator.Result // until it is delivered
	timer    *time.Timer
	unwatch  func() bool
	eras     map[int]int64 // as of the last ID
	hasEnded bool
}

// InPipeline is for a gateway. Its block across slots then waits for [Transaction.TakeTurn], and calls onReady when that is worth another try.
func (c Caller) InPipeline(onReady func(), detours *coordinator.Detours) Caller {
	c.onReady, c.detours = onReady, detours
	return c
}

// ForUser is for a gateway. It sets [coordinator.Request.User] for its block across slots.
func (c Caller) ForUser(name string) Caller {
	c.user = name
	return c
}

// TakeTurn is [coordinator.Transaction.TakeTurn]. What the stream is given afterwards follows the block's Decide.
func (t *Transaction) TakeTurn(isClear, isAwaited bool) (turn coordinator.Turn) {
	t.handleNow(func() { turn = t.machine.TakeTurn(isClear, isAwaited) })
	return turn
}

// Stop ends the transaction with a cause, unless it has committed.
func (t *Transaction) Stop(cause error) { t.stop(cause, wordGrace) }

// Cancel is Stop for a gateway, whose client has left.
func (t *Transaction) Cancel(cause error) { t.cancel(cause, wordGrace) }

func (t *Transaction) cancel(cause error, grace time.Duration) {
	if t.isPlain && t.takes { // its client may still read, and a script may have popped
		grace = longestRun
	}
	t.stop(cause, grace)
	t.cancelDecision()
}

// ForwardAcross starts a call whose keys span slots, and keeps its memory. A gateway must itself keep it in order with the stream's other requests.
func (c Caller) ForwardAcross(ctx context.Context, done Receiver, call *command.Call, scripts coordinator.Interpreter) *Transaction {
	t := &Transaction{caller: c, done: done, isPlain: c.mode == forwarded && call.RequestID == nil}
	var taking command.Taking
	for i := range call.Commands {
		taking.Add(&call.Commands[i])
	}
	if call.RequestID != nil {
		call.Commands[0].RequestID = call.RequestID
	}
	t.takes, t.isAwaited = taking.Takes, taking.Takes && !t.isPlain
	switch {
	case t.isPlain && taking.Removes():
		t.isAwaited, t.popGrace = true, longestRun
	case c.mode != forwarded && call.RequestID == nil && taking.MayRemove():
		t.popGrace = c.client.options.Timeout
		c.client.pops.count.Add(1)
	}
	t.machine = coordinator.New((*host)(t), coordinator.Request{
		Watches: call.Watches, Commands: call.Commands, Bare: !call.IsBlock, HidesOwnID: c.mode == forwarded, User: c.user,
		Crossings: &c.client.identity.crossings, Boards: &c.client.identity.boards,
		Lines: &c.client.lines, Interpreter: scripts, PopsAgain: c.popsAgain, Referral: c.referral, OnReady: c.onReady, Detours: c.detours,
	})
	t.opens = t.machine.Opens()

	t.mu.Lock()
	t.timer = time.AfterFunc(c.client.options.Timeout, t.timeOut)
	t.unwatch = context.AfterFunc(ctx, func() { t.cancel(ctx.Err(), 0) })
	t.mu.Unlock()
	switch {
	case ctx.Err() != nil:
	case !t.needsPlace():
		t.start()
	default:
		t.takePlace(ctx, call)
	}
	return t
}

func (t *Transaction) timeOut() {
	if left := t.timeLeft(t.caller.client.options.Timeout); left > 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.timer.Reset(left)
		return
	}
	grace := wordGrace
	if t.isAwaited { // only this client can fetch the reply, and nobody is about to repeat the block blindly
		grace = longestRun
	}
	t.stop(ErrUnavailable+Error(" the block's partitions did not serve it, or other blocks kept its keys locked, for "+t.caller.client.options.Timeout.String()), grace)
}

// Expire is for a gateway, whose client has had no reply for some timeout. It reports false if the transaction has made progress meanwhile.
func (t *Transaction) Expire(timeout time.Duration) bool {
	if t.timeLeft(timeout) > 0 {
		return false
	}
	t.stop(errExpired, wordGrace)
	return true
}

func (t *Transaction) stop(cause error, grace time.Duration) {
	t.handle(func() {
		t.machine.Stop(cause)
		if !t.hasEnded {
			(*host)(t).After(max(grace, t.popGrace), t.machine.Abandon)
		}
	})
}

// handle has the coordinator take an event.
func (t *Transaction) handle(event func()) {
	if t.machine.IsProgram() {
		go t.handleNow(event)
		return
	}
	t.handleNow(event)
}

// handleNow sends the steps that unlock keys before it delivers the outcome, so that the caller's next request follows them.
func (t *Transaction) handleNow(event func()) {
	t.mu.Lock()
	event()
	outbox, result := t.outbox, t.result
	t.outbox, t.result = nil, nil
	t.mu.Unlock()
	if len(outbox) > 0 {
		t.caller.client.submitAll(context.Background(), outbox...)
	}
	if result != nil {
		t.deliver(result)
	}
}

func (t *Transaction) deliver(result *coordinator.Result) {
	t.timer.Stop()
	t.unwatch()
	t.caller.client.throttle.end(&t.permit, result.Err == nil)
	if result.InDoubt { // its client may leave now, or write something newer
		t.cancelDecision()
	}
	reply, err := t.outcomeOf(result)
	t.leavePlace(result.Err != nil || command.RefusalIn(result.Reply) != command.NotRefused)
	t.done.Receive(reply, err)
	if t.popGrace != 0 && !t.isPlain {
		t.caller.client.pops.count.Add(-1)
	}
	if isOwnID := result.ID != nil && t.machine.Commands[0].RequestID == nil; isOwnID && len(reply) > keptReplyBytes {
		drop := newRawRequest(clustermap.SlotOf(result.Key), "DROPREPLY", string(result.Key), string(result.ID))
		t.caller.client.submit(context.Background(), drop, Callback(ignoreReply))
	}
}

func (t *Transaction) outcomeOf(result *coordinator.Result) (Reply, error) {
	err := result.Err
	if refusal, isRefusal := err.(command.Error); isRefusal { //nolint:errorlint // The coordinator wraps nothing.
		err = Error(refusal)
	}
	if result.InDoubt {
		err = &UnknownError{RequestID: string(result.ID), Cause: err}
	}
	protocol := t.caller.client.options.protocol()
	reply := Reply(resp.Render(make([]byte, 0, 2*len(result.Reply)), result.Reply, protocol))
	if isConditional := len(t.caller.watches) > 0 || t.caller.popsAgain; isConditional && reply.IsNull() {
		err = errWatchFailed
	}
	if err := cmp.Or(err, reply.Err()); err != nil {
		return nil, err
	}
	return reply, nil
}

func (c *Caller) awaitAcross(ctx context.Context, commands []command.Command) (reply Reply, err error) {
	answered := make(chan struct{})
	c.sendAcross(ctx, Callback(func(whole Reply, failure error) {
		reply, err = whole, failure // outcomeOf gives it memory of its own
		close(answered)
	}), commands)
	<-answered
	return reply, err
}

const errDigestAcrossSlots Error = "ERR a block across slots needs the text of its scripts; use EVAL, or a gateway"

// sendAcross starts a parsed block whose keys span slots, and copies it.
func (c *Caller) sendAcross(ctx context.Context, done Receiver, commands []command.Command) {
	block := command.Block{MaySpanSlots: true}
	needsID := c.hasID && hasWrite(commands)
	for _, cmd := range commands {
		var err error
		if needsID && !isWatch(cmd.Spec) {
			needsID, err = false, wrapInOnce(&cmd, c.id)
		}
		if cmd.Spec.Is(command.NamesScript) {
			err = errDigestAcrossSlots
		} else if cmd.Spec.CallsFunction() {
			err = command.ErrUnresolvedFunction
		}
		if err := cmp.Or(err, block.Add(cmd)); errors.Is(err, errWrappedTwice) {
			done.Receive(nil, err)
			return
		} else if err != nil {
			done.Receive(nil, Error(err.Error()))
			return
		}
	}
	call := new(command.Call)
	if err := call.Decode(block.AppendPayload(nil)); err != nil {
		done.Receive(nil, err)
		return
	}
	c.ForwardAcross(ctx, done, call, nil)
}

func hasWrite(commands []command.Command) bool {
	for i := range commands {
		if commands[i].Writes() {
			return true
		}
	}
	return false
}

// wrapInOnce gives a block its ID by its first command, which may be any.
func wrapInOnce(cmd *command.Command, id string) error {
	if cmd.RequestID != nil {
		return errWrappedTwice
	}
	cmd.RequestID = []byte(id)
	_, err := command.Parse([][]byte{[]byte("ONCE"), cmd.RequestID, []byte("EXISTS"), nil}) // which checks the ID as a node would
	return err
}
