package handler

import (
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// These feed the copies of a sorted set: see package copies. Replicas differ in their rings, so no reply may be stored, or count towards a write's.
func init() { bind(handlers{"zchanges": pullChanges, "zpage": pageOfMembers}) }

// errFeedsAlone is for a payload that was not made by this build's parser, as that of a step may be.
const errFeedsAlone command.Error = "ERR ZCHANGES and ZPAGE run only by themselves"

func pullChanges(c *run) {
	cursor, err := command.ParseCursor(c.args[2])
	if c.require(err == nil, command.ErrNotInteger) && c.require(c.isOnlyCopy(), errFeedsAlone) {
		pull := c.Tx.Key(c.args[1]).Pull(c.scratch, cursor)
		c.replyInParts(pull.AppendHead, pull.List)
	}
}

func pageOfMembers(c *run) {
	from, to := c.integer(2), c.integer(3)
	c.require(0 <= from && from < to && to <= changes.HashCount, errOutOfRange)
	c.require(c.isOnlyCopy(), errFeedsAlone)
	if key, ok := c.key(1, values.TypeSortedSet); ok {
		page := key.SortedSet().Page(c.scratch, changes.Hashes{From: uint64(from), To: uint64(to)})
		c.replyInParts(page.AppendHead, page.List)
	}
}

// replyInParts replies with one string: a head, and a list that is in the scratch buffer.
func (c *run) replyInParts(appendHead func([]byte) []byte, list changes.List) {
	const mostKeptBytes = 256 << 10
	var room [64]byte
	if head := appendHead(room[:0]); c.hasRoom(len(head) + len(list)) {
		c.Body = append(append(resp.StartBulk(c.Body, len(head)+len(list)), head...), list...)
	}
	if cap(list) <= mostKeptBytes {
		c.scratch = list
	}
}
