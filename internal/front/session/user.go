package session

import (
	"strings"

	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/command"
)

// User returns who the client is, or nil for a stranger.
func (s *Session) User() *acl.User { return s.user }

// UserName returns the name of the client's user. A stranger has that of the default one.
func (s *Session) UserName() string { return s.userName }

// Login returns the client's claim to its user.
func (s *Session) Login() acl.Login { return s.login }

// Users returns those by which the client has been checked.
func (s *Session) Users() *users.Snapshot { return s.users }

// Doubt returns that of the users by which the client has been checked.
func (s *Session) Doubt() error { return s.DoubtIn(s.users) }

// DoubtIn returns the doubt of a snapshot, if it concerns this client. Where anybody could log in, that is only a
// client who has come since: an earlier one reaches data only with the help of nodes that would renew the lease.
func (s *Session) DoubtIn(snapshot *users.Snapshot) error {
	if snapshot.Open && !s.loginInDoubt {
		return nil
	}
	return snapshot.Doubt
}

// NeedsCheck reports whether the next command needs FollowUsers and a check of its user. For most connections it is all that users cost.
func (s *Session) NeedsCheck() bool { return s.trustedIn != s.host.config.Users.Current() }

// become takes a user of the session's snapshot, or nil.
func (s *Session) become(user *acl.User) {
	name := acl.Default
	if s.user, s.trustedIn = user, nil; user != nil {
		if name = user.Name; user.IsUnrestricted() && s.Doubt() == nil {
			s.trustedIn = s.users
		}
	}
	s.relabel(&s.userName, name)
}

// logOut makes the client the default user, if that needs no password, or else a stranger.
func (s *Session) logOut() {
	s.host.config.Users.CheckLease()
	s.users, s.isStillMember = s.host.config.Users.Current(), nil
	if user := s.users.Table[acl.Default]; user.IsOpen() {
		s.login, _ = user.LogIn(nil)
		s.loginInDoubt = s.users.Doubt != nil
		s.become(user)
	} else {
		s.become(nil)
	}
}

// logIn returns the error to reply, or else has changed the user.
func (s *Session) logIn(name string, password []byte) error {
	current := s.host.config.Users.Current()
	if holder, isAdmitted := s.host.config.Users.Redeem(name, password); holder != nil {
		s.users, s.login, s.loginInDoubt, s.isStillMember = current, acl.Login{}, false, isAdmitted
		s.become(holder)
		return nil
	}
	user := current.Table[name]
	switch login, admitted := user.LogIn(password); {
	case current.Doubt != nil && (!current.Presumed && !current.Open || user == nil):
		return current.Doubt
	case admitted:
		s.users, s.login, s.loginInDoubt, s.isStillMember, s.refused.user = current, login, current.Doubt != nil, nil, false
		s.become(user)
		return nil
	case user == nil && current.Incomplete != nil:
		return current.Incomplete
	}
	s.LogDenial(&acl.Denial{Reason: acl.ForLogin, User: name, Object: "AUTH", Command: "auth"})
	return errWrongPassword
}

// LagsUsers reports whether FollowUsers has something to take up.
func (s *Session) LagsUsers() bool { return s.user != nil && s.users != s.host.config.Users.Current() }

// FollowUsers takes up the latest rules of the client's user. It reports false if that has been deleted, or if its ticket's
// secret has been dropped, which leaves a stranger.
func (s *Session) FollowUsers() (exists bool) {
	if s.isStillMember != nil && !s.isStillMember() {
		s.isStillMember = nil
		s.become(nil)
		return false
	}
	if !s.LagsUsers() {
		return true
	}
	before := s.user
	s.users = s.host.config.Users.Current()
	s.become(s.findUser())
	if s.user != nil && s.user != before {
		s.reviewBlock(before)
	}
	return s.user != nil
}

// findUser returns the user of the session's login, or nil if that has been deleted or should not have been admitted.
func (s *Session) findUser() *acl.User {
	if s.isStillMember != nil {
		return s.user
	}
	if s.loginInDoubt {
		login, admitted := s.users.Table.LogInAgain(s.login)
		if !admitted {
			return nil
		}
		s.login, s.loginInDoubt = login, s.users.Doubt != nil
	}
	return s.users.Table.Find(s.login)
}

// reviewBlock dooms the open block if its user may no longer run all of it. Its scripts carry the permissions that were.
// The block is checked in one go, so it has the limit of one request.
func (s *Session) reviewBlock(before *acl.User) {
	t := &s.Transaction
	var queued command.Call
	if !t.open || t.block == nil || s.user.IsUnrestricted() || queued.Decode(t.block.AppendPayload(nil)) != nil {
		return
	}
	var meter acl.Meter
	for i := range queued.Commands {
		cmd := &queued.Commands[i]
		isScript := cmd.Spec.Is(command.RunsScript)
		if isScript && s.user.HasPermissionsOf(before) {
			continue // it was allowed as it was sent, and may be queued in another form, as FCALL is
		}
		denial := s.user.CheckWith(&meter, cmd, false)
		if denial == nil && isScript {
			denial = &acl.Denial{Reason: acl.ForCommand, User: s.userName, Object: cmd.Spec.Name}
		}
		if denial != nil && cmd.Spec != replyOK.Spec {
			s.LogDenial(denial)
			t.beginDoomed()
			t.revoked = "EXECABORT Transaction discarded because its user's rules have changed: " + denial.Reply()
			return
		}
	}
}

// LogDenial adds a refusal of this client to ACL LOG.
func (s *Session) LogDenial(denial *acl.Denial) {
	context := acl.AtTopLevel
	if s.Transaction.open {
		context = acl.InBlock
	}
	s.host.config.Users.Log.Add(*denial, context, strings.TrimSpace(string(s.Listing().Append(nil))))
}
