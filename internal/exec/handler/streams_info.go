package handler

import (
	"math"
	"strconv"

	"lanternfall.example/tallow/internal/data/stream"
)

func init() {
	bind(handlers{
		"xinfo":    handlers{"stream": describeStream, "groups": describeGroups, "consumers": describeConsumers}.runSubcommand,
		"xpending": describePending,
	})
}

// field adds a name to a map, and returns the command for the value to be added.
func (c *run) field(name string) *run {
	c.text(name)
	return c
}

func (c *run) numberOrNull(value int64, known bool) {
	if known {
		c.number(value)
	} else {
		c.null()
	}
}

func (c *run) timeSince(moment int64) { c.number(max(c.showClock()-moment, 0)) }

func describeStream(c *run) {
	c.withStream(2, func(s *stream.Stream) {
		c.require(s != nil, errNoSuchKey)
		isFull, count := len(c.args) > 3, c.parseFullCount()
		if !c.ok() {
			return
		}
		pages := c.Tx.Key(c.args[2]).Len()
		c.header(valueMap, 10-oneIf(isFull))
		c.field("length").count(s.Len())
		c.field("radix-tree-keys").count(min(pages, s.Len()))
		c.field("radix-tree-nodes").count(pages)
		c.field("last-generated-id").streamID(s.Last)
		c.field("max-deleted-entry-id").streamID(s.MaxDeleted)
		c.field("entries-added").number(s.Added)
		c.field("recorded-first-entry-id").streamID(s.First())
		if !isFull {
			c.field("groups").count(s.GroupCount())
			c.field("first-entry").entryOrNull(s, s.First())
			c.field("last-entry").entryOrNull(s, s.Top())
			return
		}
		c.field("entries").entries(s, stream.All, count, nil)
		eachInArray(c.field("groups"), s.Groups, func(group *stream.Group) { c.wholeGroup(group, count) })
	})
}

// parseFullCount reads "[FULL [COUNT count]]".
func (c *run) parseFullCount() int {
	const usualCount = 10
	switch {
	case len(c.args) == 3, len(c.args) == 4 && c.is(3, "full"):
	case len(c.args) != 6 || !c.is(3, "full") || !c.is(4, "count"):
		c.failSubcommand()
	case c.integer(5) == 0:
		return math.MaxInt
	case c.integer(5) > 0:
		return int(c.integer(5))
	}
	return usualCount
}

// eachInArray replies with an array in which describe adds an element for each item.
func eachInArray[T any](c *run, items func(func(T) bool), describe func(T)) {
	array := c.openArray()
	items(func(item T) bool {
		describe(item)
		return array.added(math.MaxInt)
	})
	array.close()
}

func (c *run) entryOrNull(s *stream.Stream, id stream.ID) {
	if e, found := s.Entry(id); found {
		c.entry(s, e)
	} else {
		c.null()
	}
}

// progress adds three fields of a group.
func (c *run) progress(group *stream.Group) {
	c.field("last-delivered-id").streamID(group.Last)
	c.field("entries-read").numberOrNull(group.Read, group.Read != stream.Unknown)
	lag, known := group.Lag()
	if c.Level() >= sinceLagIsReadable {
		lag, known = group.Unread()
	}
	c.field("lag").numberOrNull(lag, known)
}

// A pendingList is a group's or a consumer's.
type pendingList interface {
	PendingCount() int
	Pending(stream.Range, func(stream.Delivery) bool)
}

func (c *run) wholeGroup(group *stream.Group, count int) {
	c.header(valueMap, 7)
	c.field("name").bulk(group.Name)
	c.progress(group)
	c.firstPending(group, count, true)
	eachInArray(c.field("consumers"), group.Consumers, func(consumer *stream.Consumer) {
		c.header(valueMap, 5)
		c.field("name").bulk(consumer.Name)
		c.field("seen-time").number(consumer.SeenAt)
		c.field("active-time").number(consumer.ActiveAt)
		c.firstPending(consumer, count, false)
	})
}

// firstPending adds two fields.
func (c *run) firstPending(list pendingList, count int, withOwners bool) {
	c.field("pel-count").count(list.PendingCount())
	array := c.field("pending").openArray()
	list.Pending(stream.All, func(delivery stream.Delivery) bool {
		c.Array(3 + oneIf(withOwners))
		if c.streamID(delivery.ID); withOwners {
			c.bulk(delivery.Owner)
		}
		c.number(delivery.Time)
		c.number(delivery.Count)
		return array.added(count)
	})
	array.close()
}

func describeGroups(c *run) {
	c.withStream(2, func(s *stream.Stream) {
		if !c.require(s != nil, errNoSuchKey) {
			return
		}
		eachInArray(c, s.Groups, func(group *stream.Group) {
			c.header(valueMap, 6)
			c.field("name").bulk(group.Name)
			c.field("consumers").count(group.ConsumerCount())
			c.field("pending").count(group.PendingCount())
			c.progress(group)
		})
	})
}

func describeConsumers(c *run) {
	c.withSubcommandGroup(errNoSuchKey, func(_ *stream.Stream, group *stream.Group) {
		eachInArray(c, group.Consumers, func(consumer *stream.Consumer) {
			c.header(valueMap, 4)
			c.field("name").bulk(consumer.Name)
			c.field("pending").count(consumer.PendingCount())
			c.field("idle").timeSince(consumer.SeenAt)
			if c.field("inactive"); consumer.ActiveAt == stream.Unknown {
				c.number(stream.Unknown)
			} else {
				c.timeSince(consumer.ActiveAt)
			}
		})
	})
}

func describePending(c *run) {
	if len(c.args) == 3 {
		c.withGroup(c.sumUpPending)
		return
	}
	at, minIdle := 3, int64(0)
	if c.require(6 <= len(c.args) && len(c.args) <= 9, errSyntax) && c.is(3, "idle") {
		at, minIdle = 5, c.integer(4)
	}
	if !c.require(at+2 < len(c.args), errSyntax) {
		return
	}
	count, ids := int(c.integer(at+2)), c.idRange(at, at+1)
	c.withGroup(func(_ *stream.Stream, group *stream.Group) {
		var list pendingList = group
		if at+3 < len(c.args) {
			list, _ = group.Consumer(c.args[at+3])
		}
		array := c.openArray()
		list.Pending(ids, func(delivery stream.Delivery) bool {
			if count <= 0 || !c.hasBeenIdle(delivery, minIdle) {
				return count > 0
			}
			c.Array(4)
			c.streamID(delivery.ID)
			c.bulk(delivery.Owner)
			c.timeSince(delivery.Time)
			c.number(delivery.Count)
			return array.added(count)
		})
		array.close()
	})
}

func (c *run) sumUpPending(_ *stream.Stream, group *stream.Group) {
	c.Array(4)
	if c.count(group.PendingCount()); group.PendingCount() == 0 {
		c.null()
		c.null()
		c.NullArray()
		return
	}
	c.streamID(group.FirstPending(stream.All))
	c.streamID(group.FirstPending(stream.All.Reversed()))
	array := c.openArray()
	group.Consumers(func(consumer *stream.Consumer) bool {
		if consumer.PendingCount() == 0 {
			return true
		}
		c.Array(2)
		c.bulk(consumer.Name)
		c.text(strconv.Itoa(consumer.PendingCount()))
		return array.added(math.MaxInt)
	})
	array.close()
}
