package handler

import (
	"math"

	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// These feed the copies of a sorted set: see package copies. Replicas differ in their rings, so no changes or pages may be stored, or count towards a write's reply.
func init() { bind(handlers{"zchanges": pullChanges, "zpage": pageOfMembers}) }

// errFeedsAlone is for a payload that was not made by this build's parser, as that of a step may be.
const errFeedsAlone command.Error = "ERR ZPAGE runs only by itself"

// headBytes holds the usual head of a pull or a page.
const headBytes = 64

func pullChanges(c *run) {
	var room [headBytes]byte
	cursor, err := changes.ParseCursor(c.args[2], c.args[3])
	switch {
	case !c.require(err == nil, command.ErrNotInteger):
	case c.isOnlyCopy() && !c.Tx.Logged() && len(c.Body) == 0 && c.Tx.Key(c.args[1]).HasRing(): // an entry's reply may have to wait on the disk
		pull, pieces := c.Tx.Key(c.args[1]).Lend(cursor)
		c.replyInParts(pull.AppendHead(room[:0]), c.scratch[:0])
		c.Tail = pieces
	case c.isOnlyCopy():
		pull := c.Tx.Key(c.args[1]).Pull(c.scratch, cursor)
		c.replyInParts(pull.AppendHead(room[:0]), pull.List)
	default:
		mark := c.Tx.Key(c.args[1]).Mark()
		c.replyInParts(mark.AppendHead(room[:0]), c.scratch[:0])
	}
}

func pageOfMembers(c *run) {
	var room [headBytes]byte
	asked := changes.PageRequest{
		After: changes.Bound(c.args[2]), Through: changes.Bound(c.args[3]),
		Count: atMost(c.atLeast(5, 1, errOutOfRange), math.MaxInt32), Step: atMost(c.atLeast(6, 1, errOutOfRange), math.MaxInt32),
	}
	c.require(c.isOnlyCopy(), errFeedsAlone)
	if board, ok := c.sortedSet(1); ok {
		if page, err := board.Page(c.scratch, asked); c.require(err == nil, errSyntax) {
			c.replyInParts(page.AppendHead(room[:0]), page.List)
		}
	}
}

// replyInParts replies with one string: a head, and a list that is in the scratch buffer.
func (c *run) replyInParts(head []byte, list changes.List) {
	const mostKeptBytes = 256 << 10
	if c.hasRoom(len(head) + len(list)) {
		c.Body = append(append(resp.StartBulk(c.Body, len(head)+len(list)), head...), list...)
	}
	if cap(list) <= mostKeptBytes {
		c.scratch = list
	}
}
