package clientsim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
)

// effect returns the call's place in its partition's history, or -1 if it has changed nothing.
func (c *call) effect() int { return slices.Index(c.world.partitions[c.partition].history, c.key) }

// An attempt is a reply that a node had for a request, even if it had sent another already.
type attempt struct {
	at            time.Time
	node          int
	again, isLost bool
	reply         string
}

const clock = "04:05.0000"

func (a attempt) String() string {
	return fmt.Sprintf("\n\t%s node %d: %q (announced as a resend: %t, connection lost: %t)", a.at.Format(clock), a.node, a.reply, a.again, a.isLost)
}

func (c *call) String() string {
	return fmt.Sprintf("\n%s %s (stream %d, forwarded: %t, block: %t, %s to %s) was told %d, %v, and took place %d %v", c.name, c.key, c.stream,
		c.forwarded, c.inBlock, c.began.Format(clock), c.ended.Format(clock), c.place, c.err, c.effect(), c.world.attempts[c.key])
}

// check returns the breaches of the rules in the package's comment.
func (w *world) check(busyCallers int32) (violations []string) {
	report := func(rule string, calls ...*call) { violations = append(violations, fmt.Sprint(rule, calls)) }
	for i, c := range w.calls {
		if rule := c.checkAlone(); rule != "" {
			report(rule, c)
		}
		for _, later := range w.calls[i+1:] {
			if c.stream == 0 || later.stream != c.stream || later.partition != c.partition {
				continue
			}
			if rule := c.checkOrder(later); rule != "" {
				report(rule, c, later)
			}
		}
	}
	if busyCallers > 0 {
		report("D5 a caller is still waiting")
	}
	return violations
}

func (c *call) checkAlone() (brokenRule string) {
	history, place := c.world.partitions[c.partition].history, c.effect()
	switch {
	case slices.Contains(history[place+1:], c.key):
		return "D1 a write took effect twice"
	case c.outcomes != 1:
		return fmt.Sprintf("D5 a request had %d outcomes", c.outcomes)
	case c.outcome() == answered && changesData(c.name) && c.place != place:
		return "D1 a reply is not that of the write's effect"
	case c.outcome() == refused && place >= 0:
		return "D2 a refused write took effect"
	case c.outcome() != answered && c.world.isCalm:
		return "D5 a request failed with no fault"
	}
	return ""
}

// checkOrder compares a call with a later one of its stream to its partition.
func (c *call) checkOrder(later *call) (brokenRule string) {
	place, laterPlace := c.effect(), later.effect()
	isBehind := later.began.Before(c.ended)
	// A write that is stopped as it is applied lets those pass that are in the log by then.
	metLimit := errors.Is(c.err, driver.ErrOutOfMemory) || c.world.limited[c.key] && c.outcome() != answered
	switch {
	case c.outcome() == answered && !changesData(c.name) && laterPlace >= 0 && laterPlace < c.place:
		return "D3 a read saw a later write"
	case c.outcome() == answered && !changesData(later.name) && later.outcome() == answered && later.place < c.place+min(place+1, 1):
		return "D3 a read missed what an earlier request did or saw"
	case laterPlace < 0:
	case metLimit:
		// A gateway holds such a push back itself.
		if isBehind && c.name == "INCR" && later.name == "RPUSH" && place < 0 && !c.forwarded {
			return "D4 a push ran without its data"
		}
	case place > laterPlace && (isBehind || c.outcome() == answered):
		return "D3 two writes changed places"
	case isBehind && (c.outcome() == refused || c.outcome() == inDoubt && changesData(c.name) && place < 0):
		return "D3 a write ran behind a request that failed"
	}
	return ""
}
