package driver

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/duplex"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A blocking pop waits at its primary in rounds, each under a request ID. A round that finds nothing leaves its ID unused.
// If a round's outcome is lost, its ID is kept until a reply is stored under it: by a later round that pops, by the same
// command as an ordinary write, which never waits, or by a fence. So no copy that is still on its way can take anything.

// ErrHungUp is the cause with which a gateway ends the context of a blocking command whose reply nobody can receive.
var ErrHungUp = errors.New("the client has hung up")

const (
	// A round that fails is followed by the next at once, unless two in a row have ended within heldRound. That adds
	// little traffic to an outage, and the waiter is at its node when that ends, so that no later one passes it.
	heldRound = 500 * time.Millisecond
	// roundPause is the least time between two rounds that fail.
	roundPause = 20 * time.Millisecond
)

// A blockingPop is one blocking command, on its caller's goroutine.
type blockingPop struct {
	client *Client
	*command.Command
	began, deadline instant
	// waiting ends if its time is over before that.
	waiting context.Context
	// grace is how long it may go on finding out what it has taken, once its context has ended.
	grace time.Duration

	pop   *ProvisionalPop // may be nil
	gate  func()          // may be nil
	place *linePlace      // may be nil
	id    []byte
	// leaveStream, if set, lets the later requests of its stream go on. It is called only once the keys have been found empty.
	leaveStream  func()
	isLooking    bool // its rounds don't wait yet
	isFirstRound bool
	doubtful     bool // a round under id may have popped
	needsLease   bool // it is a gateway's plain write, and can't be withdrawn (startby.go)
}

// Block runs a blocking command, whose keys may span slots, and keeps it. If ctx ends while the
// command is taking an element, Block returns that. A gateway must itself keep it in order with the stream's other requests.
func (c Caller) Block(ctx context.Context, cmd *command.Command, began time.Time) (Reply, error) {
	ctx = WithoutAwaitingPromotion(ctx) // as its rounds don't, see mayPass
	timeout, _ := cmd.Timeout()         // a node reports a bad one
	b := &blockingPop{client: c.client, Command: cmd, began: began.Sub(processStart), grace: c.client.options.Timeout, id: cmd.RequestID}
	b.deadline, b.pop, b.gate, b.waiting = b.began+timeout, c.pop, c.gate, cmp.Or(c.waiting, context.Background())
	b.leaveStream = c.leaveStream
	b.needsLease = c.lateAt != 0 && !c.pop.isProvisional()
	if c.mode == forwarded { // nobody waits for the outcome
		b.grace = longestRun
	}
	if _, err := c.client.topology(ctx); err != nil {
		return nil, err
	}
	switch {
	case cmd.CannotWait():
		return nil, Error(command.ErrWaitUnderID)
	case !cmd.Writes():
		return b.readStreams(ctx)
	}
	run := b.run
	if cmd.SpansSlots() {
		run = b.runAcrossSlots
	}
	if c.mode == forwarded {
		return run(ctx)
	}
	return c.client.pops.whileOpen(ctx, run)
}

func (c *Caller) waitsFor(cmd *command.Command) bool {
	return cmd.GoesInRounds() && !c.neverWaits && !c.client.options.RedisCluster
}

// blockingCommand returns a copy of a command, with the Caller's wrappers.
func (c *Caller) blockingCommand(parsed command.Command) (*command.Command, error) {
	switch {
	case len(c.watches) > 0:
		return nil, errWatchWithoutBlock
	case c.ifVersion && parsed.HasVersion:
		return nil, errWrappedTwice
	}
	cmd := parsed.Clone()
	if c.ifVersion {
		cmd.Version, cmd.HasVersion = c.version, true
	}
	if c.hasID {
		return cmd, wrapInOnce(cmd, c.id)
	}
	return cmd, nil
}

func (b *blockingPop) hasCallersID() bool { return b.RequestID != nil }

func (b *blockingPop) isOver() bool { return now() >= b.deadline || b.waiting.Err() != nil }

func (b *blockingPop) run(ctx context.Context) (Reply, error) {
	own := b.client
	b.place, b.client = own.identity.waitLines.join(own, clustermap.SlotOf(b.Key))
	leave := sync.OnceFunc(b.place.leave)
	defer leave()
	quickRounds := 0
	b.isLooking = b.leaveStream != nil
	for b.isFirstRound = true; ; b.isFirstRound = false {
		if b.awaitTurn(ctx); !b.goesOn(ctx) {
			break
		}
		if !b.doubtful && !b.hasCallersID() {
			b.id = b.pop.name(b.Key, b.client.newID(b.Key))
			b.pop.noteAccepted() // the link of blocking commands accepts every offer
		}
		sentAt := now()
		reply, err := b.round(ctx, turns.WaitOneRound, b.Key, b.wrapped(b.id, b.Args))
		if quickRounds++; now()-sentAt >= heldRound {
			quickRounds = 0
		}
		b.doubtful, b.isLooking = b.doubtful || leavesDoubt(err), b.isLooking && err != nil
		if b.waiting.Err() != nil { // if the round has failed, it still returns to its place
			b.deadline = min(b.deadline, now()+b.client.options.Timeout)
		}
		isStored := err == nil && reply.item().Kind != resp.Status
		switch {
		case isStored:
			b.doubtful = false
		case b.client.learnDate(b.Key, err) && !b.doubtful && !b.hasCallersID():
			continue
		case errors.Is(err, ErrClosed) && b.client != own:
			b.client = own
			continue
		case err != nil && !mayPass(err):
			return nil, b.failure(err)
		case !b.goesOn(ctx):
			continue
		case err != nil && now() < b.deadline && quickRounds < 2:
			b.client.Send(ctx, Callback(ignoreReply), "EXISTS", b.Key) // if that changes the routes, the next round follows
			continue
		case err != nil && now() < b.deadline && !b.place.isFirst():
			time.Sleep(jitter(roundPause))
			continue
		case err != nil && now() < b.deadline:
			b.client.findPrimary(ctx, b.Key, err)
			continue
		case err == nil && b.doubtful && !b.hasCallersID(): // an ordinary pop could pass the waiters ahead of it
			reply, err = b.withdraw(ctx)
		case err != nil, b.hasCallersID() && b.isOver():
			isStored = true
			if reply, err = b.storeReply(ctx); err != nil && ctx.Err() != nil {
				continue
			}
		default:
			reply = b.nullReply()
		}
		isFinal := b.isOver()
		if b.hasCallersID() {
			isFinal = isStored
		}
		if err != nil || !reply.IsNull() || isFinal {
			return reply, err
		}
	}
	if leave(); b.doubtful && !b.hasCallersID() {
		if reply, err := b.withdraw(ctx); err != nil || !reply.IsNull() {
			return reply, err
		}
	}
	return nil, b.failure(ctx.Err())
}

// wrapped returns some arguments under a request ID, which may be nil, and the command's IFVERSION.
func (b *blockingPop) wrapped(id []byte, args [][]byte) (whole [][]byte) {
	if id != nil {
		whole = append(whole, []byte("ONCE"), id)
	}
	if b.HasVersion {
		whole = append(whole, []byte("IFVERSION"), strconv.AppendUint(nil, b.Version, 10))
	}
	return append(whole, args...)
}

// round has a command wait at the primary of its key.
func (b *blockingPop) round(ctx context.Context, mode turns.WaitMode, key []byte, args [][]byte) (Reply, error) {
	microseconds := func(d time.Duration) string { return strconv.FormatInt(max(d.Microseconds(), 0), 10) }
	limit := min(b.deadline-now()+time.Microsecond, turns.LongestRound)
	if b.isLooking {
		limit = 0
	} else if b.leaveStream != nil && !b.isOver() {
		b.leaveStream()
	}
	age := now() - b.began
	if b.isFirstRound {
		age = 0 // so that a primary can tell the waiters that are coming back
	} else if mode == turns.WaitOneRound && b.Writes() {
		age = turns.FarFuture - b.client.sharedOffset() - b.began // a round may lie for seconds in a paused node's socket
	}
	header := []string{"TALLOW", "PARK", string(mode), microseconds(age), microseconds(limit)}
	wire := resp.AppendCommandHeader(nil, len(header)+len(args))
	for _, word := range header {
		wire = resp.AppendArgument(wire, word)
	}
	for _, arg := range args {
		wire = resp.AppendArgument(wire, arg)
	}
	return b.client.park(ctx, b, key, wire)
}

// withdraw keeps the rounds in doubt from ever running, and then returns a null. If one has run, it returns
// that one's reply. It must not send the command before it knows, or that would take what has been pushed since.
func (b *blockingPop) withdraw(ctx context.Context) (Reply, error) {
	if errors.Is(context.Cause(ctx), ErrHungUp) { // the partition will not wait for the fence
		b.client.Conclude(b.pop, false)
	}
	ctx, stop := context.WithTimeoutCause(context.WithoutCancel(ctx), b.grace, ErrHungUp)
	defer stop()
	fence := resolution{client: b.client, key: b.Key, id: b.id, ownID: true}
	switch err := fence.askUntilAnswered(ctx); {
	case errors.Is(err, ErrIDReused):
		return b.storeReply(ctx)
	case err != nil:
		return nil, b.failure(err)
	}
	b.doubtful = false
	return b.nullReply(), nil
}

// storeReply has a reply stored under the request ID, and returns that.
func (b *blockingPop) storeReply(ctx context.Context) (Reply, error) {
	ctx, stop := b.withGrace(ctx)
	defer stop()
	for began := now(); ; time.Sleep(jitter(roundPause)) {
		reply, err := b.client.atOnce().Do(ctx, b.wrapped(b.id, b.Args))
		if err == nil {
			b.doubtful = false
			return reply, nil
		}
		b.doubtful = b.doubtful || leavesDoubt(err)
		if mayGoOn := ctx.Err() == nil && now()-began < longestRun; !mayGoOn || !b.doubtful || !mayPass(err) {
			return nil, b.failure(err)
		}
	}
}

// withGrace returns a context for a pop, whose reply may be the only copy of what it takes. It outlasts ctx, unless nobody is left to receive that.
func (b *blockingPop) withGrace(ctx context.Context) (context.Context, context.CancelFunc) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	unwatch := context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), ErrHungUp) {
			cancel()
		}
		select {
		case <-longer.Done():
		case <-time.After(b.grace):
			cancel()
		}
	})
	return longer, func() {
		unwatch()
		cancel()
	}
}

// failure returns the error for giving up. Doubt outranks any cause but a stored reply.
func (b *blockingPop) failure(cause error) error {
	reply, isReply := cause.(Error) //nolint:errorlint // Replies are never wrapped.
	if !b.doubtful || isReply && reply.verdict() == stored || errors.As(cause, new(*UnknownError)) {
		return cause
	}
	return &UnknownError{RequestID: string(b.id), Cause: cause}
}

func leavesDoubt(err error) bool {
	var lost duplex.LostError
	return errors.Is(err, ErrUnknown) || errors.As(err, &lost) && lost.MayHaveArrived
}

// mayPass reports whether the cause of an error may pass, as a failover does.
func mayPass(err error) bool {
	if errors.Is(err, ErrClosed) || isDenial(err) {
		return false
	}
	reply, _ := err.(Error) //nolint:errorlint // Replies are never wrapped.
	// A worker must not wait for ever in the wrong region.
	if clustermap.IsForAnotherCluster(string(reply)) {
		return false
	}
	refusal := reply.refusal()
	return refusal.InvitesRetry() || refusal == command.Redirected || errors.Is(err, ErrUnknown) || errors.As(err, new(duplex.LostError))
}

// atOnce returns a Caller whose blocking commands do not wait.
func (c *Client) atOnce() Caller {
	return Caller{client: c, origin: origin{neverWaits: true, turn: c.turn}}
}

// findPrimary follows a round that has failed. An ordinary read waits out a failover, and corrects the routes.
func (c *Client) findPrimary(ctx context.Context, key []byte, cause error) {
	if _, err := c.Do(ctx, "EXISTS", key); err != nil || !errors.Is(cause, Error("MOVED")) {
		time.Sleep(jitter(roundPause))
	}
}

// newID returns a request ID for a key's partition. The client must have routes.
func (c *Client) newID(key []byte) []byte {
	c.mu.Lock()
	defer c.unlock()
	date := c.clock.estimate(now()).Dating
	date.Era = c.clock.eras[c.router.routes.partition(clustermap.SlotOf(key))]
	return c.ids.Append(nil, date)
}

// learnDate reports whether an error refuses the date of a request ID, and if so takes in the right one.
func (c *Client) learnDate(key []byte, err error) bool {
	reply, _ := err.(Error) //nolint:errorlint // Replies are never wrapped.
	told, isMisdated := requestid.ParseRefusal(string(reply))
	if isMisdated {
		c.mu.Lock()
		defer c.unlock()
		c.clock.correct(c.router.routes.partition(clustermap.SlotOf(key)), told, now())
	}
	return isMisdated
}
