package handler

import (
	"math"

	"lanternfall.example/tallow/internal/data/stream"
	"lanternfall.example/tallow/internal/proto/command"
)

func init() { bind(handlers{"xclaim": claimNamed, "xautoclaim": claimIdle}) }

// A claim passes pending entries to a consumer, and lists them in the reply.
type claim struct {
	*run
	minIdle, time int64
	// deliveries, unless negative, replaces each entry's count of those.
	deliveries      int64
	forced, onlyIDs bool

	stream   *stream.Stream
	group    *stream.Group
	consumer *stream.Consumer
	claimed  openArray
}

func (c *run) newClaim(badIdleTime command.Error) *claim {
	c.requireName(c.args[3])
	return &claim{run: c, minIdle: c.atLeast(4, math.MinInt64, badIdleTime), time: c.readClock(), deliveries: -1}
}

func (c *claim) begin(s *stream.Stream, group *stream.Group) {
	c.consumer, _ = group.Consumer(c.args[3])
	c.stream, c.group, c.claimed = s, group, c.openArray()
}

func (c *claim) end() {
	c.claimed.close()
	c.saveSeen(c.group, c.consumer)
}

func (c *run) hasBeenIdle(delivery stream.Delivery, least int64) bool {
	return least <= 0 || c.readClock()-delivery.Time >= least
}

// try claims an entry if it may. One that has been deleted only leaves the pending list.
func (c *claim) try(id stream.ID) {
	delivery, isPending := c.group.Delivery(id)
	entry, exists := c.stream.Entry(id)
	switch {
	case !exists && isPending:
		c.consumer.Acknowledge(id)
		return
	case !exists, !isPending && !c.forced, isPending && !c.hasBeenIdle(delivery, c.minIdle):
		return
	case !isPending:
		delivery.Count = 1
	}
	if c.onlyIDs {
		c.streamID(id)
	} else {
		c.entry(c.stream, entry)
		delivery.Count++
	}
	if c.deliveries >= 0 {
		delivery.Count = c.deliveries
	}
	c.claimed.length++
	c.consumer.Take(id, c.time, delivery.Count)
	c.consumer.ActiveAt = c.readClock()
}

func claimNamed(r *run) {
	r.withGroup(func(s *stream.Stream, group *stream.Group) {
		c := r.newClaim("ERR Invalid min-idle-time argument for XCLAIM")
		ids := span{5, 5}
		for ; ids.stop < len(c.args); ids.stop++ {
			c.stepOverArgument()
			if _, isID := parseStreamID(c.args[ids.stop], 0); !isID {
				break
			}
		}
		group.Last = stream.Later(group.Last, c.parseOptions(ids.stop))
		if !c.ok() {
			return
		}
		c.begin(s, group)
		for i := ids.start; i < ids.stop; i++ {
			c.try(c.strictID(i))
		}
		c.end()
	})
}

func (c *claim) parseOptions(i int) (lastID stream.ID) {
	number := func(option command.Error) int64 {
		i++
		return c.atLeast(i, math.MinInt64, "ERR Invalid "+option+" option argument for XCLAIM")
	}
	for ; i < len(c.args) && c.ok(); i++ {
		switch {
		case c.is(i, "force"):
			c.forced = true
		case c.is(i, "justid"):
			c.onlyIDs = true
		case c.isOption(i, "idle", 1):
			c.time = c.readClock() - number("IDLE")
		case c.isOption(i, "time", 1):
			c.time = number("TIME")
		case c.isOption(i, "retrycount", 1):
			c.deliveries = number("RETRYCOUNT")
		case c.isOption(i, "lastid", 1):
			i++
			lastID = c.strictID(i)
		default:
			c.fail(command.Error("ERR Unrecognized XCLAIM option " + command.Quote(c.args[i])))
		}
	}
	if c.time < 0 || c.time > c.readClock() {
		c.time = c.readClock()
	}
	return lastID
}

func claimIdle(r *run) {
	const usualCount, largestCount, errCount = 100, math.MaxInt64 / 16, "ERR COUNT must be > 0"
	c := r.newClaim("ERR Invalid min-idle-time argument for XAUTOCLAIM")
	start, count := c.lowID(5), int64(usualCount)
	for i := 6; i < len(c.args) && c.ok(); i++ {
		if c.isOption(i, "count", 1) {
			i++
			count = c.atLeast(i, 1, errCount)
			c.require(count <= largestCount, errCount)
		} else {
			c.onlyIDs = c.require(c.is(i, "justid"), errSyntax)
		}
	}
	c.withGroup(func(s *stream.Stream, group *stream.Group) {
		idle, deleted, next := c.findIdle(s, group, start, int(count))
		c.Array(3)
		c.streamID(next)
		for _, id := range deleted.ids {
			group.Acknowledge(id)
		}
		c.begin(s, group)
		for _, id := range idle.ids {
			c.try(id)
		}
		c.end()
		c.Array(len(deleted.ids))
		for _, id := range deleted.ids {
			c.streamID(id)
		}
	})
}

// findIdle returns up to count pending entries that are idle or deleted, and the first that it has not looked at, or zero.
func (c *claim) findIdle(s *stream.Stream, group *stream.Group, start stream.ID, count int) (idle, deleted idList, next stream.ID) {
	const looksPerEntry = 10
	idle.tx, deleted.tx = c.Tx, c.Tx
	looks := count * looksPerEntry
	group.Pending(idsFrom(start), func(delivery stream.Delivery) bool {
		if looks == 0 || len(idle.ids)+len(deleted.ids) == count {
			next = delivery.ID
			return false
		}
		looks--
		if _, exists := s.Entry(delivery.ID); !exists {
			deleted.add(delivery.ID)
		} else if c.hasBeenIdle(delivery, c.minIdle) {
			idle.add(delivery.ID)
		}
		return true
	})
	return idle, deleted, next
}
