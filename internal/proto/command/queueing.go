package command

import (
	"math"
	"slices"
	"strconv"
)

// This file tells what a command will do to a queue, for a primary that must know before the command has run.

// A queueRole is what a command does to a queue, where its flags don't say.
type queueRole uint8

const (
	popsHead queueRole = iota + 1
	pushesHead
	pushesTail
	addsMember
	setsTimeToLive
	consumesStream
)

var queueRoles = indexQueueRoles(map[string]queueRole{
	"lpop": popsHead, "blpop": popsHead, "lpush": pushesHead, "rpush": pushesTail, "zadd": addsMember,
	"expire": setsTimeToLive, "pexpire": setsTimeToLive,
	"xack": consumesStream, "xreadgroup": consumesStream, "xclaim": consumesStream, "xautoclaim": consumesStream,
	"xdel": consumesStream, "xtrim": consumesStream,
})

func indexQueueRoles(named map[string]queueRole) (index [OpcodeLimit]queueRole) {
	for name, role := range named {
		index[byName[name].Opcode] = role
	}
	return index
}

func (c *Command) queueRole() queueRole { return queueRoles[c.Spec.Opcode] }

// A Pop describes what a poll or a read of streams takes from one key.
type Pop struct {
	// Type is that of its sources, as TYPE names it.
	Type string
	// Count is the most elements that it takes.
	Count int
	// AtHead says that it takes from the left of a list.
	AtHead bool
}

// Pop describes a poll or a read of streams whose arguments are sound.
func (c *Command) Pop() Pop {
	if c.Spec.Is(ReadsStreams) {
		return Pop{Type: StreamType, Count: c.StreamRead().Count}
	}
	pop := Pop{Type: polls[c.Spec.Opcode].takesFrom, Count: 1, AtHead: c.queueRole() == popsHead}
	if options := c.pollOptions(); len(options) > 0 {
		pop.AtHead = pop.AtHead || IsWord(options[0], "left")
		if count, isNumber := ParseInteger(options[len(options)-1]); isNumber {
			pop.Count = int(count)
		}
	}
	return pop
}

// Push returns the type and the number of elements that a command adds to its key, if that is absent.
// The type is empty unless the command is a plain push, which only a key of another type or a limit could stop.
func (c *Command) Push() (kind string, count int) {
	switch role := c.queueRole(); {
	case role == pushesHead, role == pushesTail:
		return "list", len(c.Args) - 2
	case role == addsMember:
		if score, err := strconv.ParseFloat(string(c.Args[2]), 64); len(c.Args) == 4 && err == nil && !math.IsNaN(score) {
			return "zset", 1
		}
	case c.Spec.Is(AddsEntry):
		options := c.Args[2:min(len(c.Args), mostOptions)]
		if id := slices.IndexFunc(options, func(arg []byte) bool { return !isTrimOption(arg) }); id >= 0 && string(options[id]) == "*" {
			isTrimmed := id > 1 && (IsWord(options[0], "maxlen") || IsWord(options[0], "minid"))
			if fields := len(c.Args) - 3 - id; (id == 0 || isTrimmed) && fields > 0 && fields%2 == 0 {
				return StreamType, 1
			}
		}
	}
	return "", 0
}

func isTrimOption(arg []byte) bool {
	return isCount(arg) || slices.ContainsFunc([]string{"maxlen", "minid", "limit", "~", "="}, func(word string) bool { return IsWord(arg, word) })
}

// PushesAtHead reports whether a push adds to the left of a list.
func (c *Command) PushesAtHead() bool { return c.queueRole() == pushesHead }

// MayCreate reports whether a write may give one of its keys a value.
func (c *Command) MayCreate(key int) bool {
	if c.Spec.Is(Renames | MovesElement) {
		return key > 0
	}
	return c.Spec.Is(MayGrow | RunsScript)
}

// SetsLaterExpiry reports whether a command only gives its key some time to live.
func (c *Command) SetsLaterExpiry() bool {
	return c.queueRole() == setsTimeToLive && isCount(c.Args[2])
}

// LeavesStreamEnd reports whether a write is one of a stream's consumers, and so can't give a waiting one anything.
func (c *Command) LeavesStreamEnd() bool {
	return c.queueRole() == consumesStream
}
