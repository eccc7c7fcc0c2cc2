package conn

import (
	"context"
	"errors"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/command"
)

// A process whose users are in doubt may have missed a revocation. A command waits for the doubt to end,
// as it would for a partition, and is then refused.

// A doubtWait is the latest such wait of a connection.
type doubtWait struct {
	reason       error
	command      uint64 // the number of the one that waits
	began, ended time.Duration
}

// awaitSureUsers returns the refusal of a command, if any, or pauses the connection.
// One that is invalid is refused as that.
func (c *Conn) awaitSureUsers(parsed *command.Command, err error) (ready bool, refusal error) {
	isInvalid := err != nil && !errors.Is(err, command.ErrCrossSlot)
	if isInvalid || onlyTendsConnection(parsed) || c.session.Transaction.Queues(parsed.Spec) {
		return true, nil
	}
	current, isLogin := c.worker.server.config.Users.Current(), parsed.Spec.Is(command.BeforeAuth)
	switch refusal = c.session.DoubtIn(current); {
	case refusal == nil:
		refusal = c.refusalOfLateWrite(parsed)
	case current.Presumed && isLogin, current.Open && (isLogin || parsed.Spec == infoSpec), !isLogin && !c.session.Authenticated():
		return true, nil
	case c.waitForUsers(current, parsed):
		return false, nil
	}
	if isLogin { // the session refuses it
		return true, nil
	}
	return true, refusal
}

// waitForUsers pauses the connection until a snapshot is replaced, and reports false if the command has no time for that.
func (c *Conn) waitForUsers(current *users.Snapshot, parsed *command.Command) bool {
	wait := c.doubtWait
	if !c.waitsInDoubt() {
		wait = &doubtWait{reason: current.Doubt, command: c.pipe.Count() + 1, began: c.Now()}
	}
	config := &c.worker.server.config
	since, limit := c.pipe.SentAt(), config.RequestTimeout
	if c.pipe.HasPlainWrite() || c.isPlainWrite(parsed) {
		limit = config.PlainWriteTimeout
	} else if c.MayPark(parsed) && !c.worker.server.host.Draining.Load() {
		timeout, _ := parsed.Timeout() // a bad one is refused either way
		since, limit = wait.began, max(timeout, config.PlainWriteTimeout)
	} else if slices.Contains(subscribeSpecs, parsed.Spec) && c.sitsOutOutages() {
		since = c.Now()
	}
	patience, left := limit-(c.Now()-since), c.UntilHangUp().Done()
	if !c.MayPark(parsed) && !slices.Contains(subscribeSpecs, parsed.Spec) {
		left = nil
	}
	if patience <= 0 || left != nil && c.HasLeft() {
		return false
	}
	c.doubtWait = wait
	c.NewPart(func(part *Call) {
		part.Release()
		wait.ended = c.Now()
	}).Go(false, func(ctx context.Context) ([]byte, error) {
		select {
		case <-current.Replaced():
		case <-ctx.Done():
		case <-left:
		case <-time.After(min(patience, config.RequestTimeout)): // the server may be stopping by then
		}
		return nil, nil
	})
	return true
}

// waitsInDoubt reports whether the next command has been held back by a doubt.
func (c *Conn) waitsInDoubt() bool { return c.doubtWait != nil && c.doubtWait.command > c.pipe.Count() }

// TimeInDoubt returns how long the command being run has waited for the users.
func (c *Conn) TimeInDoubt() time.Duration {
	if wait := c.doubtWait; wait != nil && wait.command == c.pipe.Count() {
		return wait.ended - wait.began
	}
	return 0
}

// isPlainWrite reports whether a command would count twice if its client gave up on it and sent it again.
func (c *Conn) isPlainWrite(parsed *command.Command) bool {
	if parsed.Spec.Is(command.RunsBlock) {
		return c.session.Transaction.IsPlainWrite()
	}
	return parsed.Writes() && parsed.RequestID == nil && !c.MayPark(parsed)
}

// refusalOfLateWrite is for a plain write that has spent its time behind a more patient command, whose doubt has then ended.
func (c *Conn) refusalOfLateWrite(parsed *command.Command) error {
	switch wait := c.doubtWait; {
	case wait == nil, c.waitsInDoubt() && !c.isPlainWrite(parsed):
	case wait.ended-max(wait.began, c.pipe.SentAt()) < c.worker.server.config.PlainWriteTimeout:
		c.doubtWait = nil
	case c.isPlainWrite(parsed):
		return wait.reason
	}
	return nil
}

// hasSureUser reports whether the connection has been reviewed under users that are not in doubt.
func (c *Conn) hasSureUser() bool {
	c.worker.server.config.Users.CheckLease()
	return !c.session.LagsUsers() && c.session.Doubt() == nil
}

var clientSpec, infoSpec = specOf("client"), specOf("info")

// onlyTendsConnection extends [command.TendsConnection] to the subcommands that clients send by themselves.
func onlyTendsConnection(parsed *command.Command) bool {
	args := parsed.Args
	setsLabel := parsed.Spec == clientSpec && len(args) > 1 && (command.IsWord(args[1], "setname") || command.IsWord(args[1], "setinfo"))
	return parsed.Spec.Is(command.TendsConnection) || setsLabel || isPipelineDeclaration(args)
}
