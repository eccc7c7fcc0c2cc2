package driver

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A Command is a name and its arguments, of the types that flatten takes.
type Command = []any

// A Receiver takes a request's outcome, exactly once. It is called on one of the client's
// goroutines, or inside Send, and must not block. The reply is valid only until it returns.
type Receiver interface{ Receive(Reply, error) }

// A Callback is a function as a Receiver.
type Callback func(Reply, error)

// Receive calls the function.
func (f Callback) Receive(reply Reply, err error) { f(reply, err) }

// A Caller issues commands through a Client. It is a small value: Once, IfVersion
// and Watch return a changed copy, meant for one call.
type Caller struct {
	client *Client
	origin
	home        clustermap.Slot // stands in for the key of a command that has none
	id          string
	hasID       bool
	version     uint64
	ifVersion   bool
	inPieces    bool
	gate        func()
	waiting     context.Context      // see WaitingWhile
	leaveStream func()               // see blockingPop
	popsAgain   bool                 // see coordinator.Request
	referral    command.Error        // likewise
	user        string               // likewise
	detours     *coordinator.Detours // likewise
	onReady     func()               // likewise
	watches     []Command            // an IFUNCHANGED for each watched key
}

// Once returns a Caller whose writes carry the given request ID instead of a fresh one.
func (c Caller) Once(id string) Caller {
	c.id, c.hasID = id, true
	return c
}

// IfVersion returns a Caller whose command is sent under IFVERSION.
func (c Caller) IfVersion(version uint64) Caller {
	c.version, c.ifVersion = version, true
	return c
}

// At returns a Caller whose commands without a key, such as INFO, go to the primary of the given key.
func (c Caller) At(key string) Caller {
	c.home = clustermap.SlotOf(key)
	return c
}

// Watch reads a token for each key, and returns a Caller whose blocks carry those too.
func (c Caller) Watch(ctx context.Context, keys ...string) (Caller, error) {
	all, err := new(encoder).parse(Command{"WATCHTOKEN", keys})
	if err != nil && !errors.Is(err, errCrossSlot) {
		return c, err
	}
	parts, _ := all.PartsBySlot() // it has nothing but keys
	watches, reader := make([]Command, len(keys)), Caller{client: c.client, origin: origin{stream: c.stream}}
	var reads errgroup.Group
	for _, part := range parts {
		reads.Go(func() error {
			tokens, err := reader.Do(ctx, all.ArgsFor(part.Keys...))
			if err != nil || tokens.Len() != len(part.Keys) {
				return cmp.Or(err, tokens.Mismatch("a token for each key"))
			}
			for i, token := range tokens.All() {
				watches[part.Keys[i]] = Command{"IFUNCHANGED", keys[part.Keys[i]], token.item().Int}
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return c, err
	}
	c.watches = slices.Concat(c.watches, watches)
	return c, nil
}

// Do runs one command. An error reply is returned as an Error, and a null as a Reply.
func (c Caller) Do(ctx context.Context, args ...any) (Reply, error) {
	r := newRequest()
	if err := c.encodeCommand(r, args); err != nil {
		return nil, err
	}
	if r.blocking != nil {
		return c.lineUp(ctx, r.blocking)()
	}
	return c.client.await(ctx, r)
}

// Send starts one command and returns without waiting. It has copied args by then.
func (c Caller) Send(ctx context.Context, done Receiver, args ...any) {
	r := newRequest()
	if err := c.encodeCommand(r, args); err != nil {
		done.Receive(nil, err)
		return
	}
	if r.blocking != nil {
		run := c.lineUp(ctx, r.blocking)
		go func() { done.Receive(run()) }()
		return
	}
	c.client.submit(ctx, r, done)
}

// Forward is Send for a gateway, which has parsed the command and found its slot already.
func (c Caller) Forward(ctx context.Context, done Receiver, parsed *command.Command, slot clustermap.Slot) {
	r := newRequest()
	if err := cmp.Or(checkLimits(parsed.Args), c.encodeParsed(r, *parsed, slot)); err != nil {
		done.Receive(nil, err)
		return
	}
	c.client.submit(ctx, r, done)
}

// Multi runs commands as one atomic block, under one request ID.
func (c Caller) Multi(ctx context.Context, commands ...Command) (Reply, error) {
	r := newRequest()
	switch acrossSlots, err := c.encodeBlock(r, commands); {
	case err != nil:
		return nil, err
	case acrossSlots != nil:
		defer r.release()
		return c.awaitAcross(ctx, acrossSlots)
	}
	return c.client.await(ctx, r)
}

// SendMulti is Multi without the wait.
func (c Caller) SendMulti(ctx context.Context, done Receiver, commands ...Command) {
	r := newRequest()
	switch acrossSlots, err := c.encodeBlock(r, commands); {
	case err != nil:
		done.Receive(nil, err)
	case acrossSlots != nil:
		c.sendAcross(ctx, done, acrossSlots)
		r.release()
	default:
		c.client.submit(ctx, r, done)
	}
}

// await submits a request and waits for its outcome or the end of ctx.
func (c *Client) await(ctx context.Context, r *request) (Reply, error) {
	if r.wake == nil {
		r.wake = make(chan struct{}, 1)
	}
	c.submit(ctx, r, nil)
	select {
	case <-r.wake:
	case <-ctx.Done():
		c.cancel(r)
		<-r.wake
	}
	defer r.release()
	return r.reply, r.err
}

func (c *Client) cancel(r *request) {
	c.mu.Lock()
	defer c.unlock()
	if queue := r.queue; queue != nil {
		queue.endCancelled(r, now())
		queue.advance(now())
	}
}
