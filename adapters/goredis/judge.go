package goredis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// judgeRound settles the requests that have their answer. It returns a reason if others must be repeated.
func (c *call) judgeRound(round []*request) (cause error) {
	repeated, hasFailure := map[clustermap.Slot]bool{}, false
	for i, r := range round {
		switch err := r.failure(); {
		case r.lookup == lookupDue && !verdictOf(err).isFault():
			r.takeLookup(err)
		case r.unpinned != nil && !verdictOf(err).isFault():
			r.takeOvertaking(err)
		case err == nil:
			if r.id != "" || !r.shares(repeated) { // a read must see the writes that were sent before it
				c.takeReply(r)
			}
		case hasFailure && err.Error() == command.ErrOutOfTurn.Error():
			r.giveUpInTurn(err)
		case c.mustRepeat(r, err, round[i+1:]):
			cause = cmp.Or(cause, err)
			r.mark(repeated)
		}
		hasFailure = hasFailure || r.stops > nothing
	}
	c.orderLookups(round)
	return cause
}

// takeReply takes one that is no error.
func (c *call) takeReply(r *request) {
	switch {
	case r.pins != nil:
		r.takePins()
	case r.isFencing || r.wait != nil && !r.wait.isLast && isNull(r.rawReply()):
		if c.startAfresh(r); r.ifNotRun != nil {
			r.giveUp(r.ifNotRun)
		}
	default:
		r.answer(nil)
	}
}

// startAfresh has a request go on under a new ID, since nothing has changed or can change under its own.
func (c *call) startAfresh(r *request) {
	r.inDoubt, r.isFencing, r.wasFenced, c.stem.isFixed, r.earlierID = false, false, false, false, ""
}

func (c *call) mustRepeat(r *request, err error, later []*request) bool {
	c.learnFrom(r, err.Error())
	verdict := c.verdictOf(err)
	r.inDoubt = r.inDoubt || verdict.leavesDoubt()
	switch {
	case verdict == busy:
		return true
	case verdict == lost && (r.id != "" || !r.writes):
		if r.wait != nil {
			r.fence()
		}
		return true
	case verdict.leavesDoubt():
	case r.isFencing:
		r.isFencing, r.wasFenced = false, true
		// Sending it again fetches its reply if it has run, and otherwise runs it.
		if strings.HasPrefix(err.Error(), "IDREUSED ") || r.ifNotRun == nil {
			return false
		}
	case verdict == answer:
		r.answer(err)
		r.noteLimit(err)
		return false
	case verdict == misdated && r.mayRedate(later):
		c.startAfresh(r)
		return true
	case verdict == noScript && r.fence(): // go-redis will send the text under a new ID, so no attempt that is on its way may run
		r.ifNotRun = err
		return true
	}
	r.giveUp(err)
	return false
}

func (c *call) verdictOf(err error) verdict {
	// Bare go-redis holds one connection for the whole call. And it closes the client of a node that has lost its slots.
	if c.hasBegun && errors.Is(err, redis.ErrPoolExhausted) || c.cluster != nil && errors.Is(err, redis.ErrClosed) && !c.isClosed() {
		return busy
	}
	return verdictOf(err)
}

// learnFrom takes the time from the refusal of a date, and the slot from a redirect.
func (c *call) learnFrom(r *request, message string) {
	if told, isMisdated := requestid.ParseRefusal(message); isMisdated && len(r.slots) > 0 {
		c.clock.correct(r.slots[0], told)
	}
	var slot clustermap.Slot
	if _, err := fmt.Sscanf(message, "MOVED %d", &slot); err == nil && slot < clustermap.SlotCount {
		r.route = &slot
	}
}

func (a *adapter) isClosed() bool {
	ctx, cancel := context.WithTimeout(context.Background(), longestPause)
	defer cancel()
	return errors.Is(a.cluster.Ping(ctx).Err(), redis.ErrClosed)
}
