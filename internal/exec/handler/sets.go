package handler

import (
	"bytes"

	"lanternfall.example/tallow/internal/data/values"
)

func init() {
	bind(handlers{
		"sadd":       addMembers,
		"srem":       removeMembers,
		"smove":      moveMember,
		"scard":      lengthOf(values.TypeSet),
		"sismember":  isMember,
		"smismember": areMembers,
		"smembers":   allMembers,
	})
}

func addMembers(c *run) {
	if set, ok := c.set(1); ok {
		c.count(set.AddAll(c.args[2:]))
	}
}

func removeMembers(c *run) {
	if set, ok := c.set(1); ok {
		members, removed := c.args[2:], 0
		for i := range set.Members(members) {
			removed += oneIf(set.Remove(members[i]))
		}
		c.count(removed)
	}
}

func moveMember(c *run) {
	source, ok := c.set(1)
	if !ok || source.Len() == 0 {
		c.boolean(false)
		return
	}
	destination, ok := c.set(2)
	member := c.args[3]
	moves := ok && source.Contains(member)
	if moves && !bytes.Equal(c.args[1], c.args[2]) {
		source.Remove(member)
		destination.Add(member)
	}
	c.boolean(moves)
}

func isMember(c *run) {
	if set, ok := c.set(1); ok {
		c.boolean(set.Contains(c.args[2]))
	}
}

func areMembers(c *run) {
	if set, ok := c.set(1); ok {
		members := c.args[2:]
		c.Array(len(members))
		for i := range set.Members(members) {
			c.boolean(set.Contains(members[i]))
		}
	}
}

func allMembers(c *run) {
	if key, ok := c.key(1, values.TypeSet); ok {
		c.replySet(key)
	}
}

func (c *run) replySet(key *values.Key) {
	c.header(memberSet, key.Len())
	view := func() *values.View { return key.Set().View() }
	c.elementRange(memberSet, key, key.Len(), view, func() {
		for member := range key.Set().All() {
			if !c.element(memberSet, values.Element{Member: member}) {
				break
			}
		}
	})
}
