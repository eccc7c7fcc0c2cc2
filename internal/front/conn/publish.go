package conn

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/pubsub"
)

// A subscriber must find whatever was written before a message was published. So a PUBLISH waits for its
// connection's earlier writes, and is refused if one of them is. Later commands go on meanwhile.
// Where replies keep their order it counts as a started call, since those behind it must wait for its own.

// everywhere stands for the partition of a message, which has none.
const everywhere = clustermap.PartitionID(clustermap.SlotCount)

type publication struct {
	op *Call
	command.Message
	// isAwaited holds from when the relay has it until the call is answered.
	isAwaited bool
}

// A redirect is the reply to a write that belongs at another node.
type redirect struct {
	number uint64
	reply  string
	// elsewhere is the number of the latest write that was sent to a different node.
	elsewhere uint64
}

func (r redirect) address() string { return r.reply[strings.LastIndexByte(r.reply, ' ')+1:] }

func (c *Conn) publish(op *Call, parsed *command.Command) {
	message, err := command.MessageOf(parsed.Spec, parsed.Args, bytes.Clone)
	if parsed.RequestID != nil {
		err = command.ErrIDWithoutKey
	}
	if err != nil {
		op.Refuse(err.Error())
		return
	}
	p := &publication{op: op, Message: message}
	op.Slot, op.Partition, op.publication = clustermap.SlotOf(message.Channel), everywhere, p
	op.holdRequest(len(message.Channel) + 2*len(message.Payload))
	op.noteAnnouncer()
	followsNothing := op.Since == op.Number && c.order.tagged
	latest := c.started.first
	if !c.order.tagged {
		op.start(0, false)
	}
	if followsNothing || len(c.unpublished) == 0 && (latest == nil || latest.publishes()) {
		p.send()
		return
	}
	c.unpublished = append(c.unpublished, p)
	c.touch()
}

func (op *Call) publishes() bool { return op.publication != nil }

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
		if earlier.publishes() || earlier.Slot != slot {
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
		c.unpublished[0], c.unpublished = nil, c.unpublished[1:]
		if c.gaveUp { // the writes may have been abandoned
			next.refuse(command.ErrOutOfTurn.Error())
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

// noteRedirectedWrite keeps the messages behind it from being sent.
func (op *Call) noteRedirectedWrite() {
	o := &op.conn.order
	earlier, latest := o.redirect, redirect{number: op.Number, reply: resp.ErrorMessage(op.Reply.Body)}
	if latest.number < earlier.number {
		earlier, latest = latest, earlier
	}
	if latest.elsewhere = o.redirect.elsewhere; earlier.address() != latest.address() {
		latest.elsewhere = max(latest.elsewhere, earlier.number)
	}
	o.redirect = latest
}

// refusalOfMessage is empty if no earlier reply stands in the message's way.
func (op *Call) refusalOfMessage() string {
	switch o := &op.conn.order; {
	case op.Follows(max(o.refused, o.barrier, o.dropped, o.redirect.elsewhere, slices.Max(o.stages.failed[:]))):
		return command.ErrOutOfTurn.Error()
	case op.Follows(o.redirect.number):
		// Any node can publish, so a cluster client may take the message along. The reply names the write's slot, which keeps its table right.
		return o.redirect.reply
	}
	return ""
}

func (p *publication) send() {
	if refusal := p.op.refusalOfMessage(); refusal != "" {
		p.refuse(refusal)
		return
	}
	c := p.op.conn
	p.isAwaited = true
	c.relay().Publish(p.Message, func(subscribers int64, err error) { c.Post(func() { p.settle(subscribers, err) }) })
}

// settle takes only the first outcome, after which the call may be another command's.
func (p *publication) settle(subscribers int64, err error) {
	switch {
	case !p.isAwaited:
	case err != nil:
		p.refuse(asErrorReply(err))
	default:
		p.answer(resp.AppendInt(p.op.Reply.Body, subscribers))
	}
}

func (p *publication) refuse(message string) {
	p.answer(resp.AppendError(p.op.Reply.Body[:0], message))
}

func (p *publication) answer(reply []byte) {
	if p.isAwaited = false; p.op.tag == untagged {
		p.op.leaveStarted()
	}
	p.op.Answer(reply)
}

// expire gives up on the hubs, if the client has more to lose by waiting than this reply.
func (p *publication) expire(expiry call.Expiry) (hasActed bool) {
	c := p.op.conn
	if !p.isAwaited || !c.deadline.isImpatient() {
		return false
	}
	if handler, seesOutages := c.handler.(Expirer); expiry < call.Expired && (!seesOutages || !handler.Expire(p.op, expiry)) {
		return false
	}
	c.Post(func() { p.settle(0, pubsub.ErrMayBeSent) })
	return true
}

func asErrorReply(err error) string {
	if refusal, isRefusal := errors.AsType[command.Error](err); isRefusal {
		return refusal.Error()
	}
	return "CLUSTERDOWN " + err.Error()
}
