package goredis

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A refusal such as OOM is not stored, and stops no later write. If it is lost with its connection, a repeat would run
// the write behind those. So the writes of one partition that have lost their replies are first looked up, by WATCHID.
// Their first attempt may still be on its way, so the repeats go under IFWATCHED, and are looked up again if they fail.
// That keeps them from passing one that is refused. A first attempt has no such guard, so it is never in a round behind them.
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
		return !r.settled && r.inDoubt && !r.isFencing && verdictOf(r.failure()) == lost
	}
	for _, r := range round {
		if r.isWatched() && r.lookup == notLookedUp {
			r.lookup, r.watch = lookupDue, 0
		}
	}
	for _, lane := range a.lanesOf(round, lostReply) {
		for _, r := range lane {
			if len(lane) > 1 {
				r.lookup, r.watch = lookupDue, 0
			}
		}
	}
}

// isWatched reports whether the request's attempts go under IFWATCHED.
func (r *request) isWatched() bool {
	return r.watch != 0 && r.inDoubt && !r.settled && !r.isFencing
}

// renewWatch looks all the watched requests up again if one must be, since one token must cover them.
func renewWatch(queue []*request) {
	if !slices.ContainsFunc(queue, func(r *request) bool { return r.lookup == lookupDue && r.watch == 0 }) {
		return
	}
	token := 1 + rand.Uint64N(math.MaxInt64)
	for _, r := range queue {
		if r.lookup == lookupDue || r.isWatched() {
			r.lookup, r.watch = lookupDue, token
		}
	}
}

// dueLookups returns those that go before anything else. Once there are none, it withdraws the writes that have been passed.
// Their fences go with the writes that have run, and ahead of the rest, which may hand over work that needs their data.
func (c *call) dueLookups(queue []*request) (due []*request) {
	renewWatch(queue)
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

// takeLookup takes a reply that is no fault. Most errors tell nothing.
func (r *request) takeLookup(err error) {
	switch {
	case err == nil:
		r.lookup = foundNotRun
	case strings.HasPrefix(err.Error(), "IDREUSED "):
		r.lookup = foundRun
	default:
		r.lookup, r.watch = notLookedUp, 0
	}
}
