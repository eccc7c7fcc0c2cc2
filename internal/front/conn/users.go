package conn

import (
	"cmp"
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/pubsub"
)

// This file answers the commands about users, and brings their changes to connections that send nothing.

// answerAside has a goroutine answer a call. On a shared connection that holds up no other caller.
func (c *Conn) answerAside(op *Call, answer func(context.Context) ([]byte, error)) {
	if op.Go(false, answer); c.order.tagged {
		c.blocker = nil
	}
}

func (c *Conn) acl(op *Call, args [][]byte) {
	c.answerAside(op, c.worker.server.config.Users.Answerer(c.session.UserName(), nil, args))
}

// parseStamp reads an era and a version, or else refuses the call and returns nil.
func parseStamp(op *Call, args [][]byte) *clustermap.Stamp {
	era, badEra := strconv.ParseUint(string(args[0]), 10, 64)
	version, badVersion := strconv.ParseUint(string(args[1]), 10, 63)
	if badEra != nil || badVersion != nil {
		op.Refuse(command.ErrNotInteger.Error())
		return nil
	}
	return &clustermap.Stamp{Era: clustermap.EraID(era), Version: clustermap.Version(version)}
}

// GuardUsers answers "TALLOW EDITION" and "TALLOW IFUSERS", and reports whether the command was one of them.
// A client names the edition that it has read in its change, so that a delayed change cannot undo a later one.
func (c *Conn) GuardUsers(op *Call, args [][]byte) bool {
	switch subcommand := session.Subcommand(args); {
	case subcommand == "edition" && len(args) == 2:
		stamp := c.worker.server.config.Users.Current().Edition.Stamp()
		era, version := strconv.FormatUint(uint64(stamp.Era), 10), strconv.FormatUint(uint64(stamp.Version), 10)
		op.Answer(resp.AppendBulks(resp.AppendArray(op.Reply.Body, 2), era, version))
	case subcommand == "ifusers" && len(args) >= 6:
		c.changeUsers(op, args[2:])
	default:
		return false
	}
	return true
}

// changeUsers answers "TALLOW IFUSERS era version ACL subcommand ...", given what follows IFUSERS.
func (c *Conn) changeUsers(op *Call, args [][]byte) {
	if !command.IsWord(args[2], "acl") {
		op.Refuse("ERR TALLOW IFUSERS runs only ACL")
	} else if _, err := command.Parse(args[2:]); err != nil { // its user's rights have then not been checked
		op.Refuse(err.Error())
	} else if base := parseStamp(op, args); base != nil {
		c.answerAside(op, c.worker.server.config.Users.Answerer(c.session.UserName(), base, args[2:]))
	}
}

// SendUsers answers "TALLOW FOLLOW [era version]".
func (c *Conn) SendUsers(op *Call, args [][]byte) {
	var have *clustermap.Stamp
	if len(args) > 0 {
		if have = parseStamp(op, args); have == nil {
			return
		}
	}
	directory, id, login := c.worker.server.config.Users, c.session.ID(), c.session.Login()
	op.Go(false, func(ctx context.Context) ([]byte, error) { return directory.Follow(ctx, id, login, have) })
}

// SendUsersByVersion answers "TALLOW USERS [version]".
func (c *Conn) SendUsersByVersion(op *Call, args [][]byte) {
	var have *clustermap.Version
	if len(args) > 0 {
		version, err := strconv.ParseUint(string(args[0]), 10, 63)
		if err != nil {
			op.Refuse(command.ErrNotInteger.Error())
			return
		}
		have = new(clustermap.Version(version))
	}
	directory, id := c.worker.server.config.Users, c.session.ID()
	op.Go(false, func(ctx context.Context) ([]byte, error) { return directory.FollowByVersion(ctx, id, have), nil })
}

func (s *Server) denialsSection() session.Section {
	total := s.config.Users.Log.Total
	return session.Section{Name: "Stats", Fields: []session.Field{
		{Name: "acl_access_denied_auth", Value: total(acl.ForLogin)},
		{Name: "acl_access_denied_cmd", Value: total(acl.ForCommand)},
		{Name: "acl_access_denied_key", Value: total(acl.ForKey) + total(acl.ForOption)},
		{Name: "acl_access_denied_channel", Value: total(acl.ForChannel)},
	}}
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
	for (pending.Load() > 0 || s.deniedWaits.Load() > 0) && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

// reviewUser ends the waits and subscriptions that the user may no longer have, and the connection of one that is gone.
func (c *Conn) reviewUser() {
	before := c.session.User()
	exists := c.session.FollowUsers()
	if c.pushes != nil && c.state != closed {
		c.touch()
	}
	switch user := c.restrictedUser(); {
	case c.state == closed:
	case !exists && (len(c.parked) > 0 || c.pushes != nil):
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
	for _, wait := range c.parked {
		if denial := user.CheckWith(meter, wait.command, false); denial != nil && wait.denied == nil {
			wait.denied = c.deny(denial)
			c.noteEnding(wait)
			wait.giveUp()
		}
	}
}

func (c *Conn) reviewSubscriptions(user *acl.User, meter *acl.Meter) {
	if c.pushes == nil {
		return
	}
	if link := c.pushes.hubLink; link != nil {
		go link.Review(c.relayGuard(new(acl.Meter))) // the hub may be busy, and this worker may be the core
	}
	for kind := range c.pushes.names {
		if !allowsTopics(user, meter, c.pushes.all(kind)) {
			c.abort()
			return
		}
	}
}

func allowsTopics(user *acl.User, meter *acl.Meter, topics []pubsub.Topic) bool {
	for _, topic := range topics {
		if user.CheckWith(meter, acl.Named(string(topic.Kind)+"subscribe", topic.Name), true) != nil {
			return false
		}
	}
	return true
}

// relayGuard returns a guard for the connection's user, which any goroutine may call. Its checks share a meter if one is given.
func (c *Conn) relayGuard(shared *acl.Meter) pubsub.Guard {
	directory, login := c.worker.server.config.Users, c.session.Login()
	return func(name, argument string) error {
		user := directory.Current().Table.Find(login)
		if user == nil {
			return acl.ErrGone
		} else if user.IsUnrestricted() {
			return nil
		} else if name == pubsub.AllCommands {
			return command.Error("NOPERM this takes a user with all permissions")
		}
		denial := user.CheckWith(cmp.Or(shared, new(acl.Meter)), acl.Named(name, argument), false)
		if denial == nil {
			return nil
		}
		directory.Log.Add(*denial, acl.AtTopLevel, "user="+user.Name)
		return denial.Reply()
	}
}
