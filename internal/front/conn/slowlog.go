package conn

import (
	"context"

	"github.com/fxamacker/cbor/v2"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/front/slowlog"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/survey"
)

var slowlogSpec, configSpec = specOf("slowlog"), specOf("config")

// concernsSlowLog reports whether a command should find the earlier ones of its pipeline logged.
func (c *Conn) concernsSlowLog(spec *command.Spec) bool {
	return (spec == slowlogSpec || spec == configSpec) && !c.order.tagged
}

// logIfSlow takes a call that the core has finished.
func (op *Call) logIfSlow() {
	if log := op.worker.server.config.SlowLog; op.Ran > 0 && log != nil && log.Wants(op.Ran) {
		log.Add(op.Payload, op.Ran, op.sender)
	}
}

// MayActAsGateway reports whether the connection's user has all permissions.
func (c *Conn) MayActAsGateway() bool { return c.restrictedUser() == nil }

// setSender says whose the later commands of a gateway's connection are, or with no text that they are its own.
// It reports whether the connection is believed, which takes a user with all permissions.
func (c *Conn) setSender(sender []byte) bool {
	if c.sender = ""; !c.MayActAsGateway() || len(sender) > survey.MaxSenderBytes {
		return false
	}
	c.sender = string(sender)
	return true
}

// AcceptSender answers "TALLOW SENDER sender" with 1 or 0.
func (c *Conn) AcceptSender(op *Call, sender []byte) {
	var believed int64
	if c.setSender(sender) {
		believed = 1
	}
	op.Answer(resp.AppendInt(op.Reply.Body, believed))
}

// declareSender handles "TALLOW FROM sender", and reports whether args are that. It has no tag or reply.
func (c *Conn) declareSender(args [][]byte) bool {
	if len(args) != 3 || !command.IsWord(args[0], "tallow") || !command.IsWord(args[1], "from") {
		return false
	}
	c.setSender(args[2])
	return true
}

func (c *Conn) currentSender() string {
	if c.sender != "" {
		return c.sender
	}
	return c.session.Sender()
}

// info answers INFO on a goroutine of its own, since a node's figures come from its core.
func (c *Conn) info(op *Call, args [][]byte) {
	host, sections := c.worker.server.sessions, session.Words(args[1:])
	op.Go(false, func(context.Context) ([]byte, error) { return host.AppendInfo(nil, sections), nil })
}

func (c *Conn) slowlog(op *Call, args [][]byte) {
	ask, user, words := c.worker.server.config.Survey, c.session.User(), session.Words(args[1:])
	c.answerAside(op, func(ctx context.Context) ([]byte, error) { return slowlog.Answer(ctx, ask, user, words) })
}

// configure answers a CONFIG GET or SET that the session has left.
func (c *Conn) configure(op *Call, args [][]byte) {
	ask, sets, words := c.worker.server.config.Survey, command.IsWord(args[1], "set"), session.Words(args[2:])
	c.answerAside(op, func(ctx context.Context) ([]byte, error) {
		if sets {
			return resp.AppendOK(nil), slowlog.Configure(ctx, ask, words)
		}
		report, err := ask(ctx, survey.Question{})
		return session.AppendSettings(nil, words, slowlog.Parameters(report.Settings)), err
	})
}

// Survey answers "TALLOW SURVEY question", by which a gateway asks all nodes through one.
func (c *Conn) Survey(op *Call, encoded []byte) {
	var question survey.Question
	if err := cbor.Unmarshal(encoded, &question); err != nil {
		op.Refuse("ERR TALLOW SURVEY is for gateways, and this question is malformed")
		return
	}
	ask := c.worker.server.config.Survey
	c.answerAside(op, func(ctx context.Context) ([]byte, error) {
		report, err := ask(ctx, question)
		if err != nil {
			return nil, err
		}
		answer, err := cbor.Marshal(report)
		return resp.AppendBulk(nil, answer), err
	})
}

func noSurvey(context.Context, survey.Question) (survey.Report, error) {
	return survey.Report{}, command.Error("ERR this server has no nodes to ask")
}
