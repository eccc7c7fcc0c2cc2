package conn

import (
	"context"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

// A process whose users are in doubt may have missed a revocation. A command waits for the doubt to end,
// as it would for a partition, and is then refused.

// awaitSureUsers returns the refusal of a command, if any, or pauses the connection.
func (c *Conn) awaitSureUsers(parsed *command.Command) (ready bool, refusal error) {
	config := &c.worker.server.config
	current := config.Users.Current()
	if current.Doubt == nil || parsed.Spec == nil || onlyTendsConnection(parsed) || c.session.Transaction.Queues(parsed.Spec) {
		return true, nil
	}
	isLogin := parsed.Spec.Is(command.BeforeAuth)
	patience := c.sentAt() + config.PlainWriteTimeout - c.worker.now
	switch {
	case isLogin && (current.Presumed || patience <= 0), !isLogin && !c.session.Authenticated(): // the session answers these
		return true, nil
	case patience <= 0 && parsed.Spec.Is(command.RunsBlock): // exec refuses it, with no claim that the block is at fault
		return true, nil
	case patience <= 0:
		return true, current.Doubt
	}
	c.NewPart((*Call).Release).Go(false, func(ctx context.Context) ([]byte, error) {
		select {
		case <-current.Replaced():
		case <-ctx.Done():
		case <-time.After(patience):
		}
		return nil, nil
	})
	return false, nil
}

// hasSureUser reports whether the connection has been reviewed under users that are not in doubt.
func (c *Conn) hasSureUser() bool {
	c.worker.server.config.Users.CheckLease()
	return !c.session.LagsUsers() && c.session.Doubt() == nil
}

var clientSpec = specOf("client")

// onlyTendsConnection extends [command.TendsConnection] to the subcommands that clients send by themselves.
func onlyTendsConnection(parsed *command.Command) bool {
	args := parsed.Args
	setsLabel := parsed.Spec == clientSpec && len(args) > 1 && (command.IsWord(args[1], "setname") || command.IsWord(args[1], "setinfo"))
	return parsed.Spec.Is(command.TendsConnection) || setsLabel || isPipelineDeclaration(args)
}
