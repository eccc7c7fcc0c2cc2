package session

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/command"
)

// Some clients only log the refusal of a command that sets up their connection, and carry on. Their later commands would
// then reach other data, or run with other rights, than they mean. So those are refused until the setting has been put right.

const (
	errNoDatabase command.Error = "ERR this connection's SELECT was refused, so it reaches no data; Tallow has only database 0: use SELECT 0"
	errNoUser     command.Error = "NOAUTH this connection's login as another user was refused, so it reaches no data; log in again"
	errOutOfStep  command.Error = "ERR this connection's CLIENT REPLY was refused, so its replies may be out of step; use RESET or connect again"
)

// refusedSettings are those that the client has asked for in vain, and may believe to be in force.
type refusedSettings struct{ database, user, silence bool }

// A refusalRule notes what the refusal of a command leaves unset. Args are nil if they were too large to read.
type refusalRule func(s *Session, args [][]byte)

var refusalRules = map[string]refusalRule{
	"select": func(s *Session, args [][]byte) {
		s.refused.database = s.refused.database || len(args) != 2 || command.CheckDatabase(args[1]) != nil
	},
	"auth": func(s *Session, args [][]byte) {
		if len(args) > 2 {
			s.noteRefusedLogin(args[1])
		} else {
			s.noteRefusedLogin([]byte(acl.Default))
		}
	},
	"hello": func(s *Session, args [][]byte) {
		at := slices.IndexFunc(args, func(arg []byte) bool { return command.IsWord(arg, "auth") })
		if at > 0 && at+1 < len(args) {
			s.noteRefusedLogin(args[at+1])
		}
	},
	"client": func(s *Session, args [][]byte) {
		asksForSilence := len(args) > 2 && command.IsWord(args[1], "reply") && !command.IsWord(args[2], "on")
		s.refused.silence = s.refused.silence || asksForSilence
	},
	// The block's commands would run one by one. Those of a stranger are refused anyway.
	"multi": func(s *Session, _ [][]byte) {
		if s.Authenticated() {
			s.Transaction.beginDoomed()
		}
	},
}

// noteRefusedLogin ignores the user whom the connection is already, if it is anyone.
func (s *Session) noteRefusedLogin(user []byte) {
	s.refused.user = s.refused.user || string(user) != s.userName
}

// Share says that the connection serves many callers of Tallow's own client, so that one's mistake must not bar the others.
func (s *Session) Share() { s.shared = true }

// NoteRefusal must be told of each command that gets an error from anything but Handle. Spec is nil if it is unknown.
func (s *Session) NoteRefusal(spec *command.Spec, args [][]byte) {
	for spec != nil && spec.Is(command.Wrapper) && len(args) > 2 { // as in "ONCE id MULTI"
		args = spec.Wrapped(args)
		spec = command.Lookup(args[0])
	}
	if spec == nil || !spec.Is(command.Local) || s.shared {
		return
	}
	if rule := refusalRules[spec.Name]; rule != nil {
		rule(s, args)
	}
}

// CheckAccess returns the error for a command that the connection may not run or queue, since a setting has been refused.
func (s *Session) CheckAccess(spec *command.Spec) error {
	switch {
	case s.refused == refusedSettings{} || !reachesData(spec):
		return nil
	case s.refused.user:
		return errNoUser
	case s.refused.silence:
		return errOutOfStep
	case s.Transaction.selects:
		return nil
	}
	return errNoDatabase
}

// reachesData counts WATCH by its keys, and TALLOW as an extension.
func reachesData(spec *command.Spec) bool {
	return !spec.Is(command.Local) || spec.Is(command.Extension) || spec.Keys.First > 0
}
