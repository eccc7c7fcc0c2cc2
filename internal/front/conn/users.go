package conn

import (
	"context"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/front/access"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file checks each command against its user's permissions, and brings changes of users to connections that send nothing.

func specOf(name string) *command.Spec { return command.Lookup([]byte(name)) }

// authorize returns the refusal of a command that the user may not run, or else the error that it was given.
func (c *Conn) authorize(parsed *command.Command, invalid error) error {
	check := access.Check{Session: c.session}
	defer c.giveWayAfter(&check.Meter)
	return check.Command(parsed, invalid, c.Tagged())
}

// AuthorizeStep is [access.Check.Step].
func (c *Conn) AuthorizeStep(payload []byte, share *command.Call, step *twophase.Step, level clustermap.Level) ([]byte, error) {
	check := access.Check{Session: c.session}
	defer c.giveWayAfter(&check.Meter)
	return check.Step(payload, share, step, level)
}

// giveWayAfter lets other connections have a turn before this one's next command, if matching the user's patterns took long.
func (c *Conn) giveWayAfter(meter *acl.Meter) {
	const manyComparisons = 1 << 13
	if meter.Compared() > manyComparisons && c.pipe.Blocker() == nil {
		pause := c.NewPart((*Call).Release)
		pause.HoldBackLaterCommands()
		c.Post(func() { pause.Answer(nil) })
	}
}

// followUsers has every connection reviewed after each change, until ctx ends.
func (s *Server) followUsers(ctx context.Context) {
	for ctx.Err() == nil {
		replaced := s.config.Users.Current().Replaced()
		s.visitAll((*Conn).reviewUser)
		select {
		case <-ctx.Done():
		case <-replaced:
		}
	}
}

// visitAll returns the count of the reviews that have yet to run.
func (s *Server) visitAll(review func(*Conn)) *atomic.Int64 {
	pending := new(atomic.Int64)
	for _, c := range s.conns() {
		pending.Add(1)
		c.Post(func() {
			review(c)
			pending.Add(-1)
		})
	}
	return pending
}

func (s *Server) enforceUsers(ctx context.Context) {
	s.awaitReviews(ctx, s.visitAll((*Conn).reviewUser))
}

// awaitReviews also waits for the parked calls that they have ended.
func (s *Server) awaitReviews(ctx context.Context, pending *atomic.Int64) {
	for (pending.Load() > 0 || s.host.Ending.Load() > 0) && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

// reviewUser ends the waits and subscriptions that the user may no longer have, and the connection of one that is gone.
func (c *Conn) reviewUser() {
	before := c.session.User()
	exists := c.session.FollowUsers()
	if c.pushes != nil && c.state != closed {
		c.Touch()
	}
	switch user := access.RestrictedUser(c.session); {
	case c.state == closed:
	case !exists && (c.HasWaits() || c.pushes != nil):
		c.abort()
	case !exists:
		c.stopReading()
	case user != nil && user != before:
		var meter acl.Meter // they are checked in one go, so they share the limit of one request
		c.reviewWaits(user, &meter)
		c.reviewSubscriptions(user, &meter)
	}
}

// reviewUserSoon is for a command that finds a change before reviewUser has run. It must wait for that.
func (c *Conn) reviewUserSoon() {
	part := c.NewPart(func(part *Call) {
		part.Release()
		c.reviewUser()
	})
	part.Go(false, func(context.Context) ([]byte, error) { return nil, nil })
}

func (c *Conn) reviewWaits(user *acl.User, meter *acl.Meter) {
	for wait := range c.Waits() {
		if denial := user.CheckWith(meter, wait.Command, false); denial != nil {
			wait.Deny(func() error { return access.Deny(c.session, denial) })
		}
	}
}

func (c *Conn) reviewSubscriptions(user *acl.User, meter *acl.Meter) {
	if c.pushes.IsRelay() {
		c.pushes.ReviewRelay(access.RelayGuard(c.worker.server.config.Users, c.session.Login(), new(acl.Meter)))
	}
	if c.isSubscriber() && !access.AllowsTopics(user, meter, c.pushes.Topics()) {
		c.abort()
	}
}
