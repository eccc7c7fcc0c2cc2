package conn

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A subscriber must find whatever was written before a message was published. So a PUBLISH waits for its
// connection's earlier writes, and is refused if one of them is. Later commands go on meanwhile.

type publication struct {
	op *Call
	command.Message
}

func (c *Conn) publish(op *Call, parsed *command.Command) {
	message, err := command.MessageOf(parsed.Spec, parsed.Args, bytes.Clone)
	if parsed.RequestID != nil {
		err = command.ErrIDWithoutKey
	}
	if err != nil {
		op.Refuse(err.Error())
		return
	}
	if op.makeDebtsDue(); c.isClosing() || c.order.debts.haveWrite(command.LastStage) {
		op.strand()
		return
	}
	op.Slot, op.publishes = clustermap.SlotOf(message.Channel), true
	op.holdRequest(len(message.Channel) + 2*len(message.Payload))
	op.noteAnnouncer()
	followsNothing := op.Since == op.Number && c.order.tagged
	if followsNothing || len(c.unpublished) == 0 && c.started.first == nil {
		publication{op, message}.send()
		return
	}
	c.unpublished = append(c.unpublished, publication{op, message})
	c.touch()
}

// noteAnnouncer leaves out a connection that many callers share, since all of them would wait.
func (op *Call) noteAnnouncer() {
	c := op.conn
	if c.order.tagged {
		return
	}
	if c.announcers == nil {
		c.announcers = map[*Call]bool{}
	}
	c.announcers[op] = true
}

// waitsForMessages holds back a block or script whose messages could pass earlier ones. Those of one slot's log keep their order by themselves.
func (c *Conn) waitsForMessages(parsed *command.Command) bool {
	if len(c.announcers) == 0 {
		return false
	}
	key, mayPublish := parsed.Key, parsed.IsWritingScript()
	if transaction := &c.session.Transaction; transaction.Open() {
		key, _ = transaction.Block().Key()
		_, mayPublish = transaction.Block().Publishes()
		mayPublish = mayPublish && parsed.Spec.Is(command.RunsBlock)
	}
	if !mayPublish {
		return false
	}
	slot := clustermap.SlotOf(key)
	for earlier := range c.announcers {
		if earlier.publishes || earlier.Slot != slot {
			earlier.HoldBackLaterCommands()
			return true
		}
	}
	return false
}

// sendPublications sends the messages that have no more writes to wait for.
func (c *Conn) sendPublications() {
	oldest := uint64(math.MaxUint64)
	for op := c.started.first; op != nil; op = op.nextStarted {
		if op.Write {
			oldest = min(oldest, op.command)
		}
	}
	for len(c.unpublished) > 0 {
		next := c.unpublished[0]
		if oldest < next.op.command && (!c.order.tagged || next.op.followsWriteToSlot()) {
			return
		}
		c.unpublished[0], c.unpublished = publication{}, c.unpublished[1:]
		if c.hungUp && c.stopped { // the writes may have been abandoned
			next.op.Refuse(command.ErrOutOfTurn.Error())
			continue
		}
		next.send()
	}
}

// followsWriteToSlot is for Tallow's own client, whose callers share the connection and keep no order across partitions.
func (op *Call) followsWriteToSlot() bool {
	for other := op.conn.started.first; other != nil; other = other.nextStarted {
		isEarlier := other.command < op.command && op.Follows(other.command)
		if isEarlier && other.Write && other.Slot == op.Slot {
			return true
		}
	}
	return false
}

func (p publication) send() {
	op, c, o := p.op, p.op.conn, &p.op.conn.order
	failed := max(o.refused, o.barrier, o.dropped, slices.Max(o.stages.failed[:]))
	if op.Follows(failed) {
		op.Refuse(command.ErrOutOfTurn.Error())
		return
	}
	c.relay().Publish(p.Message, func(subscribers int64, err error) {
		c.Post(func() {
			if err != nil {
				op.Refuse(asErrorReply(err))
				return
			}
			op.Answer(resp.AppendInt(op.Reply.Body, subscribers))
		})
	})
}

func asErrorReply(err error) string {
	if refusal, isRefusal := errors.AsType[command.Error](err); isRefusal {
		return refusal.Error()
	}
	return "CLUSTERDOWN " + err.Error()
}
