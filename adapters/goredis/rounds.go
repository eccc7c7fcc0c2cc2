package goredis

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	defaultTimeout = 30 * time.Second
	firstPause     = 10 * time.Millisecond
	longestPause   = 500 * time.Millisecond
	// longestRound keeps a round within the commands that a server takes before it has answered any.
	longestRound  = 4000
	shortestRound = 16
)

// A link sends commands to one server.
type link struct {
	client  *redis.Client
	sendOne redis.ProcessHook
	// sendAll sends a pipeline, and gives each command its own error.
	sendAll redis.ProcessPipelineHook
}

func linkTo(server *redis.Client) link {
	return link{server, server.Process, func(ctx context.Context, cmds []redis.Cmder) error {
		pipeline := server.Pipeline()
		_ = pipeline.BatchProcess(ctx, cmds...) // it only queues them
		_, err := pipeline.Exec(ctx)
		return err
	}}
}

// ownKey marks the context of what the adapter sends, which its hooks let through.
type ownKey struct{}

func isOwn(ctx context.Context) bool { return ctx.Value(ownKey{}) != nil }

// A call is a command, block or pipeline while it is under way.
type call struct {
	*adapter
	stem stem
	// hasBegun says that some of it has had a connection.
	hasBegun bool
	// isOverdue says that its context has ended, and that it only finishes its pops.
	isOverdue bool
	// roundLimit shrinks after a timeout. go-redis gives a whole round one, and then drops even the replies that it has read.
	roundLimit int
}

// settle gives each request of a call its result.
func (a *adapter) settle(ctx context.Context, requests []*request) {
	ctx = context.WithValue(ctx, ownKey{}, true)
	c, earlier := &call{adapter: a, roundLimit: longestRound}, failures{adapter: a}
	for len(requests) > 0 {
		stage := requests[:stageLength(requests)]
		requests = requests[len(stage):]
		pending := earlier.sweep(stage)
		if len(pending) > 0 && pending[0].begin != nil {
			pending[0].begin()
			pending = earlier.sweep(pending)
		}
		c.settleStage(ctx, pending)
		earlier.sweep(stage)
	}
}

// stageLength counts the first requests that may share rounds. What has no key can't be repeated,
// so it goes once those before it have their answers. A wait would hold theirs up.
func stageLength(requests []*request) int {
	isPlain := func(r *request) bool { return len(r.slots) > 0 && r.wait == nil && r.begin == nil }
	for i, r := range requests[1:] {
		if isAlike := isPlain(r) && isPlain(requests[0]) || r.isMessage && requests[0].isMessage; !isAlike {
			return i + 1
		}
	}
	return len(requests)
}

// settleStage sends requests in rounds until each has its result.
func (c *call) settleStage(ctx context.Context, requests []*request) {
	deadline, hasDeadline := ctx.Deadline()
	var failingSince time.Time
	for pause := firstPause; len(requests) > 0; {
		first, cause := requests[0], ctx.Err()
		onlyAsks := slices.ContainsFunc(requests, func(r *request) bool { return r.isFencing || r.lookup == lookupDue })
		if cause == nil {
			cause = c.sendRounds(ctx, requests)
		}
		requests = (&failures{adapter: c.adapter}).sweep(requests)
		if cause == nil && !onlyAsks || first.wait.hasWaited() {
			failingSince, pause = time.Time{}, firstPause
			c.roundLimit = min(c.roundLimit*5/4, longestRound)
		} else if errors.Is(cause, os.ErrDeadlineExceeded) {
			c.roundLimit = max(c.roundLimit/4, shortestRound)
		}
		if cause == nil {
			continue
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		if !hasDeadline {
			deadline = failingSince.Add(defaultTimeout)
		}
		if c.cluster != nil {
			c.cluster.ReloadState(ctx) // by itself go-redis keeps to a silent primary for up to a minute
		}
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-ctx.Done():
		}
		if pause = min(2*pause, longestPause); ctx.Err() != nil || time.Now().After(deadline) {
			if cause = cmp.Or(ctx.Err(), cause); (hasDeadline || ctx.Err() != nil) && !c.isOverdue {
				c.finishPops(ctx, requests, cause)
			}
			for _, r := range requests {
				if !r.settled {
					r.giveUp(cause)
				}
			}
			return
		}
	}
}

// finishPops follows the end of a call's context. The reply of a pop that may have run could be the only copy of its
// element, so the requests up to the last such pop get some more time. A wait is fenced, and so takes nothing new.
func (c *call) finishPops(ctx context.Context, requests []*request, cause error) {
	for i, r := range slices.Backward(requests) {
		if !r.mayPop || !r.inDoubt || r.callersID || r.id == "" {
			continue
		}
		if r.wait != nil {
			r.ifNotRun = cause
			r.fence()
		}
		c.isOverdue = true
		overtime, cancel := context.WithTimeout(context.WithoutCancel(ctx), silenceLimit)
		c.settleStage(overtime, slices.Clone(requests[:i+1]))
		cancel()
		return
	}
}

// A round is as much of one server's queue as can safely be repeated.
type round struct {
	server   link
	requests []*request
}

// sendRounds sends one round to each server that the requests need. It returns a reason if some must be repeated.
// Only the caller's goroutine may look at the results: elsewhere an AutoPipeliner's command would wait for its own batch.
func (c *call) sendRounds(ctx context.Context, requests []*request) (cause error) {
	rounds, err := c.route(ctx, requests)
	if err != nil {
		return giveUpUnlessTransient(requests, err)
	}
	c.stem.refresh(&c.clock)
	var running sync.WaitGroup
	for i := range rounds {
		if rounds[i].requests = c.planRound(rounds[i].requests); i > 0 {
			running.Go(func() { c.sendRound(ctx, rounds[i]) })
		}
	}
	c.sendRound(ctx, rounds[0])
	running.Wait()
	for _, round := range rounds {
		for _, r := range round.requests {
			verdict := verdictOf(r.failure())
			c.hasBegun = c.hasBegun || verdict != barred
			c.stem.isFixed = c.stem.isFixed || r.id != "" && (verdict == answer || verdict.leavesDoubt())
		}
	}
	for _, round := range rounds {
		cause = cmp.Or(cause, c.judgeRound(round.requests))
	}
	return cause
}

// route returns each server's queue.
func (a *adapter) route(ctx context.Context, requests []*request) (queues []round, err error) {
	if a.cluster == nil {
		return []round{{*a.gateway, requests}}, nil
	}
	places, routes := map[*redis.Client]int{}, map[clustermap.PartitionID]*redis.Client{}
	// Messages go to one node, which keeps their order.
	slot := *cmp.Or(requests[0].route, new(clustermap.Slot(rand.N(clustermap.SlotCount))))
	count := cmp.Or(int(a.partitionTotal.Load()), clustermap.SlotCount)
	for _, r := range requests {
		if len(r.slots) > 0 {
			slot = r.slots[0]
		}
		node, routed := routes[slot.Partition(count)] // or a reload meanwhile could send one partition's requests two ways
		if !routed {
			if node, err = a.cluster.MasterForKey(ctx, keysOfSlots()[slot]); err != nil {
				return nil, err
			}
			routes[slot.Partition(count)] = node
		}
		place, hasQueue := places[node]
		if !hasQueue {
			place, places[node], queues = len(queues), len(queues), append(queues, round{server: linkTo(node)})
		}
		queues[place].requests = append(queues[place].requests, r)
	}
	return queues, nil
}

func giveUpUnlessTransient(requests []*request, err error) error {
	if verdictOf(err).isTransient() {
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

func (a *adapter) sendRound(ctx context.Context, round round) {
	wire := []redis.Cmder{nil}
	for _, r := range round.requests {
		wire = r.appendAttempt(ctx, wire)
	}
	switch server, first := round.server, round.requests[0]; {
	case first.wait != nil && !first.isFencing && first.pins == nil && first.unpinned == nil:
		a.await(ctx, server, first, wire[1])
	case len(wire) == 2:
		wire[1].SetErr(server.sendOne(ctx, wire[1]))
	case len(round.requests) == 1:
		_ = server.sendAll(ctx, wire[1:])
	default:
		wire[0] = newStatus(ctx, "TALLOW", "PIPELINE", len(wire)-1)
		_ = server.sendAll(ctx, wire)
	}
}

// planRound returns the requests that go next, with their IDs. A read that is repeated must
// not see a write that was sent behind it. So a brief one gets an ID, and a longer one ends the round there.
// So does a write's first attempt behind a repeated one: see lookup.
func (c *call) planRound(queue []*request) []*request {
	if due := c.dueLookups(queue); due != nil {
		return due
	}
	if slices.ContainsFunc(queue, isSettled) {
		queue = slices.DeleteFunc(slices.Clone(queue), isSettled)
	}
	round := queue[:min(len(queue), c.roundLimit)]
	longReads, written := map[clustermap.Slot]bool{}, map[clustermap.Slot]bool{}
	followsRepeat := false
	for i, r := range round {
		if r.writes && (r.shares(longReads) || followsRepeat && !r.inDoubt) {
			round = round[:i]
			break
		}
		followsRepeat = followsRepeat || r.writes && r.inDoubt
		if !r.writes && !r.brief {
			r.mark(longReads)
		}
	}
	for i, r := range slices.Backward(round) {
		switch {
		case r.callersID && r.wait != nil:
			r.wait.resume(r.id)
		case r.callersID, r.inDoubt && r.id != "": // it keeps the one that it has
		default:
			c.identify(r, !r.takesNoID && (r.writes && len(r.slots) > 0 || r.shares(written)))
		}
		if r.writes && i > 0 {
			r.mark(written)
		}
	}
	return round
}

func isSettled(r *request) bool { return r.settled }

func (c *call) identify(r *request, needsID bool) {
	longest, ending := forever, ""
	if needsID {
		longest = c.idRetention() / roundsPerRetention
	}
	if r.wait != nil {
		ending = r.wait.beginRound(longest)
	}
	if r.id = ""; needsID {
		r.id = cmp.Or(r.earlierID, c.stem.id(c.clock.dating(r.slots[0]).Era, r.number)+ending)
	}
}
