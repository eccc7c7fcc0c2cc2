package conn

import (
	"lanternfall.example/tallow/internal/front/access"
	"lanternfall.example/tallow/internal/front/admin"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/survey"
)

var slowlogSpec, configSpec = specOf("slowlog"), specOf("config")

// concernsSlowLog reports whether a command should find the earlier ones of its pipeline logged.
func (c *Conn) concernsSlowLog(spec *command.Spec) bool {
	return (spec == slowlogSpec || spec == configSpec) && !c.Tagged()
}

// MayActAsGateway reports whether the connection's user has all permissions.
func (c *Conn) MayActAsGateway() bool { return access.RestrictedUser(c.session) == nil }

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

// IsGatewayLink reports whether the present commands are those of a gateway's client.
func (c *Conn) IsGatewayLink() bool { return c.sender != "" }

func (c *Conn) currentSender() string {
	if c.sender != "" {
		return c.sender
	}
	return c.session.Sender()
}

// Admin returns the connection's commands about the server and the cluster.
func (c *Conn) Admin() admin.Commands {
	server := c.worker.server
	return admin.Commands{Session: c.session, Host: server.sessions, Users: server.config.Users, Cluster: server.config.Survey}
}
