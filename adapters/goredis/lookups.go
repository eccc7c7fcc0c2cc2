package goredis

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A refusal such as OOM is not stored, and stops no later write. If it is lost with its connection, a repeat would run
// the write behind those. So the writes of one partition that have lost their replies are first looked up, by a block
// whose guard never holds. That gets a null if the ID is unused, and leaves it so.
type lookup int

const (
	notLookedUp lookup = iota
	lookupDue
	foundRun
	foundNotRun
)

var errPassed = errors.New("goredis: the write was refused, and a later one has run")

// lanesOf groups the writes that a server keeps in order.
func (a *adapter) lanesOf(requests []*request, include func(*request) bool) map[clustermap.PartitionID][]*request {
	var lanes map[clustermap.PartitionID][]*request
	for _, r := range requests {
		if r.writes && r.id != "" && include(r) && len(slices.Compact(slices.Clone(r.slots))) == 1 {
			if lanes == nil {
				lanes = map[clustermap.PartitionID][]*request{}
			}
			lane := r.slots[0].Partition(cmp.Or(int(a.partitionTotal.Load()), clustermap.SlotCount))
			lanes[lane] = append(lanes[lane], r)
		}
	}
	return lanes
}

func (a *adapter) orderLookups(round []*request) {
	lostReply := func(r *request) bool {
		return !r.settled && r.inDoubt && !r.isFencing && !isReply(r.failure()) && verdictOf(r.failure()) == lost
	}
	for _, lane := range a.lanesOf(round, lostReply) {
		for _, r := range lane {
			if len(lane) > 1 {
				r.lookup = lookupDue
			}
		}
	}
}

// dueLookups returns those that go before anything else. Once there are none, it withdraws the writes that have been passed.
// Their fences go with the writes that have run, and ahead of the rest, which may hand over work that needs their data.
func (c *call) dueLookups(queue []*request) (due []*request) {
	for _, r := range queue {
		if r.lookup == lookupDue && len(due) < c.roundLimit/4 {
			due = append(due, r)
		}
	}
	if len(due) > 0 {
		return due
	}
	for _, lane := range c.lanesOf(queue, func(r *request) bool { return r.lookup != notLookedUp }) {
		isPassed, hasWithdrawn, first := false, false, []*request(nil)
		for _, r := range slices.Backward(lane) {
			if isPassed && r.lookup == foundNotRun {
				if r.ifNotRun, hasWithdrawn = errPassed, true; !r.fence() {
					r.giveUp(errPassed)
					r.stops = handovers
				}
			}
			if r.isFencing || r.lookup == foundRun {
				first = append(first, r)
			}
			isPassed, r.lookup = isPassed || r.lookup == foundRun, notLookedUp
		}
		if slices.Reverse(first); hasWithdrawn {
			due = append(due, first...)
		}
	}
	return due
}

func (r *request) appendLookup(ctx context.Context, wire []redis.Cmder) []redis.Cmder {
	wire = append(wire, newStatus(ctx, "MULTI"), newStatus(ctx, "IFUNCHANGED", r.key, int64(math.MaxInt64)))
	first := len(wire) - 2
	wire = r.appendCommands(ctx, wire)
	r.sent, r.queueing = redis.NewRawCmd(ctx, "EXEC"), wire[first:]
	return append(wire, attempt{r.sent, r.sent.Args()})
}

// takeLookup takes a reply that is no fault. Most errors tell nothing.
func (r *request) takeLookup(err error) {
	switch {
	case err == nil && isNull(r.rawReply()):
		r.lookup = foundNotRun
	case err == nil || strings.HasPrefix(err.Error(), "IDREUSED "):
		r.lookup = foundRun
	default:
		r.lookup = notLookedUp
	}
}
