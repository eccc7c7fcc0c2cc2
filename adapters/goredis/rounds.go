package goredis

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

const (
	defaultTimeout = 30 * time.Second
	firstPause     = 10 * time.Millisecond
	longestPause   = 500 * time.Millisecond
	// longestRound keeps a round within the commands that a server takes before it has answered any.
	longestRound = 4000
)

// A link sends commands to one server.
type link struct {
	sendOne redis.ProcessHook
	// sendAll sends a pipeline, and gives each command its own error.
	sendAll redis.ProcessPipelineHook
}

func linkTo(server *redis.Client) link {
	return link{server.Process, func(ctx context.Context, cmds []redis.Cmder) error {
		pipeline := server.Pipeline()
		_ = pipeline.BatchProcess(ctx, cmds...) // it only queues them
		_, err := pipeline.Exec(ctx)
		return err
	}}
}

// ownKey marks the context of what the adapter sends, which its hooks let through.
type ownKey struct{}

func isOwn(ctx context.Context) bool { return ctx.Value(ownKey{}) != nil }

// settle sends requests in rounds until each has its result.
func (a *adapter) settle(ctx context.Context, requests []*request) {
	if len(requests) == 0 {
		return
	}
	ctx = context.WithValue(ctx, ownKey{}, true)
	deadline, hasDeadline := ctx.Deadline()
	var failingSince time.Time
	for pause := firstPause; len(requests) > 0; {
		cause := ctx.Err()
		if cause == nil {
			cause = a.sendRounds(ctx, requests)
		}
		requests = slices.DeleteFunc(requests, func(r *request) bool { return r.settled })
		if cause == nil {
			failingSince, pause = time.Time{}, firstPause
			continue
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		if !hasDeadline {
			deadline = failingSince.Add(defaultTimeout)
		}
		if a.cluster != nil {
			a.cluster.ReloadState(ctx) // by itself go-redis keeps to a silent primary for up to a minute
		}
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-ctx.Done():
		}
		if pause = min(2*pause, longestPause); ctx.Err() != nil || time.Now().After(deadline) {
			for _, r := range requests {
				r.giveUp(cmp.Or(ctx.Err(), cause))
			}
			return
		}
	}
}

// sendRounds sends one round to each server that the requests need. It returns a reason if some must be repeated.
func (a *adapter) sendRounds(ctx context.Context, requests []*request) error {
	if a.cluster == nil {
		return a.sendRound(ctx, *a.gateway, requests)
	}
	queues, routes := map[*redis.Client][]*request{}, map[clustermap.Slot]*redis.Client{}
	for _, r := range requests {
		slot := clustermap.Slot(rand.N(clustermap.SlotCount))
		if len(r.slots) > 0 {
			slot = r.slots[0]
		}
		node, routed := routes[slot] // or a reload meanwhile could send one slot's requests two ways
		if !routed {
			var err error
			if node, err = a.cluster.MasterForKey(ctx, keysOfSlots()[slot]); err != nil {
				return giveUpUnlessTransient(requests, err)
			}
			routes[slot] = node
		}
		queues[node] = append(queues[node], r)
	}
	causes := make([]error, 0, len(queues))
	var running sync.WaitGroup
	for node, queue := range queues {
		if len(queues) == 1 {
			return a.sendRound(ctx, linkTo(node), queue)
		}
		causes = append(causes, nil)
		cause := &causes[len(causes)-1]
		running.Go(func() { *cause = a.sendRound(ctx, linkTo(node), queue) })
	}
	running.Wait()
	return cmp.Or(causes...)
}

func giveUpUnlessTransient(requests []*request, err error) error {
	if isTransient(err) {
		return err
	}
	for _, r := range requests {
		r.giveUp(err)
	}
	return nil
}

// keysOfSlots has a key for each slot, since go-redis routes only by key.
var keysOfSlots = sync.OnceValue(func() *[clustermap.SlotCount]string {
	var keys [clustermap.SlotCount]string
	for n, missing := 0, len(keys); missing > 0; n++ {
		key := strconv.Itoa(n)
		if slot := slotOf(key); keys[slot] == "" {
			keys[slot] = key
			missing--
		}
	}
	return &keys
})

// sendRound sends as much of one server's queue as can safely be repeated, and judges the replies.
func (a *adapter) sendRound(ctx context.Context, server link, queue []*request) error {
	round := a.planRound(queue)
	wire := []redis.Cmder{nil}
	for _, r := range round {
		wire = r.appendAttempt(ctx, wire)
	}
	switch {
	case len(wire) == 2:
		wire[1].SetErr(server.sendOne(ctx, wire[1])) // only this way does a blocking one get its own timeout
	case len(round) == 1:
		_ = server.sendAll(ctx, wire[1:])
	default:
		wire[0] = newStatus(ctx, "TALLOW", "PIPELINE", len(wire)-1)
		_ = server.sendAll(ctx, wire)
	}
	return a.judgeRound(round, queue[len(round):])
}

// planRound returns the requests that go next, with their IDs. A read that is repeated must
// not see a write that was sent behind it. So a brief one gets an ID, and a longer one ends the round there.
func (a *adapter) planRound(queue []*request) []*request {
	round := queue[:min(len(queue), longestRound)]
	longReads, written := map[clustermap.Slot]bool{}, map[clustermap.Slot]bool{}
	for i, r := range round {
		if r.writes && r.shares(longReads) {
			round = round[:i]
			break
		}
		if !r.writes && !r.brief {
			r.mark(longReads)
		}
	}
	for i, r := range slices.Backward(round) {
		switch {
		case r.callersID, r.inDoubt && r.id != "": // it keeps the one that it has
		case !r.writes && !r.shares(written):
			r.id = ""
		default:
			r.id = string(a.ids.Append(make([]byte, 0, 48), a.clock.dating(r.slots[0])))
		}
		if r.writes && i > 0 {
			r.mark(written)
		}
	}
	return round
}

// judgeRound settles the requests that have their answer. It returns a reason if others must be repeated.
func (a *adapter) judgeRound(round, unsent []*request) (cause error) {
	repeated, withheld := map[clustermap.Slot]bool{}, map[clustermap.Slot]bool{}
	var outOfTurn error
	for i, r := range round {
		err := r.failure()
		if err == nil {
			r.settled = r.id != "" || !r.shares(repeated) // a read must see the writes that were sent before it
			continue
		}
		message := err.Error()
		r.inDoubt = r.inDoubt || leavesDoubt(err)
		told, misdated := requestid.ParseRefusal(message)
		if misdated {
			a.clock.correct(r.slots[0], told)
		}
		followsFinalRefusal := message == command.ErrOutOfTurn.Error() && outOfTurn != nil
		// go-redis closes the client of a node that has lost its slots.
		mayRepeat := isTransient(err) || a.cluster != nil && errors.Is(err, redis.ErrClosed) && !a.isClosed()
		mayRedate := misdated && !r.callersID && !r.inDoubt && !r.mayBePassedBy(round[i+1:])
		switch {
		case mayRepeat && !followsFinalRefusal && !r.shares(withheld), mayRedate:
			cause = cmp.Or(cause, err)
			r.mark(repeated)
		case isStored(err) && !misdated:
			r.result.SetErr(err)
			r.settled = true
		default:
			r.giveUp(err)
		}
		isWithheld := command.Error(message).Refusal() == command.Withheld
		if isWithheld {
			outOfTurn = command.ErrOutOfTurn
		}
		if followsFinalRefusal || isWithheld && !r.writes {
			r.mark(withheld)
		}
	}
	// The caller lacks what it meant to read, so the commands behind that must not destroy it.
	for _, r := range unsent {
		if r.shares(withheld) {
			r.giveUp(outOfTurn)
		}
	}
	return cause
}

func (a *adapter) isClosed() bool {
	ctx, cancel := context.WithTimeout(context.Background(), longestPause)
	defer cancel()
	return errors.Is(a.cluster.Ping(ctx).Err(), redis.ErrClosed)
}

func isReply(err error) bool {
	_, isReply := errors.AsType[redis.Error](err)
	return isReply
}

func hasCode(err error, codes ...string) bool {
	return slices.ContainsFunc(codes, func(code string) bool { return redis.HasErrorPrefix(err, code) })
}

// isTransient reports whether the same request may fare better later.
func isTransient(err error) bool {
	if err == nil || errors.Is(err, context.Canceled) {
		return false
	}
	_, isNetwork := errors.AsType[net.Error](err)
	return isNetwork || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, redis.ErrPoolTimeout) ||
		hasCode(err, "UNKNOWN", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "MOVED", "max number of clients")
}

// leavesDoubt reports whether an attempt that ended so may have run.
func leavesDoubt(err error) bool {
	if isReply(err) {
		return hasCode(err, "UNKNOWN")
	}
	failure, isNetwork := errors.AsType[*net.OpError](err)
	neverSent := isNetwork && failure.Op == "dial" || errors.Is(err, redis.ErrPoolTimeout) || errors.Is(err, redis.ErrClosed)
	return !neverSent
}

// isStored reports whether an error is a request's answer, and not merely one attempt's.
func isStored(err error) bool {
	return isReply(err) && !isTransient(err) && !hasCode(err, "OOM", "NOAUTH", "WRONGPASS", "NOPERM", "NOSCRIPT")
}
