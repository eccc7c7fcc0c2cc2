package conn

import (
	"bytes"
	"errors"

	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/pubsub"
)

// A subscriber must find whatever was written before a message was published. So a PUBLISH waits for its
// connection's earlier writes, and is refused if one of them is. Later commands go on meanwhile.

// A publication is the call of a PUBLISH. It is apart from the Call, which may be another command's by the time that the relay answers.
type publication struct {
	conn *Conn
	op   *Call // nil once it has been answered
	command.Message
	// withdraw is nil until the relay has it.
	withdraw func()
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
	c.pipe.Describe(&op.Command, writeTraits(true, false, true)|pipeline.Message|pipeline.Publisher, command.Staging{}, nil)
	if op.Admit(clustermap.SlotOf(message.Channel), pipeline.NoPartition) != command.NotRefused {
		return
	}
	p := &publication{conn: c, op: op, Message: message}
	op.GiveUp = p.giveUp
	op.Begin(len(message.Channel)+2*len(message.Payload), false)
	if op.Pass(true) {
		p.send()
		return
	}
	op.Resume = func(refusal error) { c.Post(func() { p.resume(refusal) }) }
}

// resume follows the wait for the earlier writes, one of which may have been redirected.
func (p *publication) resume(refusal error) {
	op := p.op
	switch {
	case op == nil:
	case refusal != nil:
		p.settle(0, refusal)
	case op.Obey(op.RefusalAfterWait()) == command.NotRefused:
		p.send()
	default:
		p.op = nil
	}
}

func (p *publication) send() {
	c := p.conn
	p.withdraw = c.relay().Publish(p.Message, p.op.LateAt()-c.Now(), func(subscribers int64, err error) { c.Post(func() { p.settle(subscribers, err) }) })
}

// giveUp follows a timeout or a hang-up. The client may publish again from then on, so the relay must not go on trying.
func (p *publication) giveUp() {
	if p.withdraw != nil {
		p.withdraw()
		return
	}
	p.settle(0, pubsub.ErrMayBeSent)
}

// settle takes only the first outcome.
func (p *publication) settle(subscribers int64, err error) {
	op := p.op
	switch p.op = nil; {
	case op == nil:
	case err != nil:
		op.Refuse(asErrorReply(err))
	default:
		op.Answer(resp.AppendInt(op.Reply.Body, subscribers))
	}
}

// waitsForMessages holds back a block or script whose messages could pass earlier ones.
func (c *Conn) waitsForMessages(parsed *command.Command) bool {
	key, mayPublish := parsed.Key, parsed.IsWritingScript()
	if transaction := &c.session.Transaction; transaction.Open() {
		key, _ = transaction.Block().Key()
		_, mayPublish = transaction.Block().Publishes()
		mayPublish = mayPublish && parsed.Spec.Is(command.RunsBlock)
	}
	return mayPublish && c.pipe.AwaitPublishers(clustermap.SlotOf(key))
}

func asErrorReply(err error) string {
	if refusal, isRefusal := errors.AsType[command.Error](err); isRefusal {
		return refusal.Error()
	}
	return "CLUSTERDOWN " + err.Error()
}
