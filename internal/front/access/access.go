// Package access applies a user's permissions to what its connection sends. Each command is checked
// before it is queued or routed. Only a script's own commands are checked later, as it runs.
package access

import (
	"errors"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

var (
	tallowSpec, existsSpec, discardSpec, dbSizeSpec = specOf("tallow"), specOf("exists"), specOf("discard"), specOf("dbsize")

	// ownClientNeeds has what Tallow's own client sends by itself: to find a primary, keep a stream's order or settle a write.
	ownClientNeeds = map[*command.Spec]bool{
		existsSpec: true, specOf("ping"): true, specOf("readonly"): true, specOf("multi"): true, specOf("exec"): true, specOf("ifunchanged"): true,
	}
)

func specOf(name string) *command.Spec { return command.Lookup([]byte(name)) }

// RestrictedUser returns nil for a user who may do anything, and for a client that has not logged in.
func RestrictedUser(s *session.Session) *acl.User {
	if user := s.User(); user != nil && !user.IsUnrestricted() {
		return user
	}
	return nil
}

// Deny logs a denial, and returns its reply.
func Deny(s *session.Session, denial *acl.Denial) error {
	s.LogDenial(denial)
	return denial.Reply()
}

// A Check judges one request. Its Meter bounds the work of matching the user's patterns, and then says how much that was.
type Check struct {
	Session *session.Session
	Meter   acl.Meter
}

// Command returns the refusal of a command that the user may not run, or else the error with which it was parsed.
// OwnClient says that the connection is one of Tallow's own client.
func (c *Check) Command(parsed *command.Command, invalid error, ownClient bool) error {
	user := RestrictedUser(c.Session)
	if user == nil || !mayRun(invalid) {
		return invalid
	}
	var denial *acl.Denial
	if parsed.Spec == tallowSpec {
		denial = c.extension(user, parsed.Args)
	} else {
		onlyOperands := ownClient && ownClientNeeds[parsed.Spec] || onlyCarriesID(parsed) || parsed.Spec == discardSpec && c.Session.Transaction.Open()
		denial = user.CheckWith(&c.Meter, parsed, onlyOperands)
	}
	if denial == nil && parsed.Spec.Is(command.RunsBlock) && c.Session.Transaction.Open() {
		denial = c.blockID(user)
	}
	if denial != nil {
		return Deny(c.Session, denial)
	}
	return invalid
}

// blockID judges the request ID of the open block. The command that carries it may have no key, or have been queued under other rules.
func (c *Check) blockID(user *acl.User) *acl.Denial {
	block := c.Session.Transaction.Block()
	if key := block.KeptKey(); key != nil {
		return user.CheckID(&c.Meter, block.RequestID(), key)
	}
	return nil
}

// mayRun takes the error with which a command was parsed. A gateway runs commands across slots.
func mayRun(invalid error) bool { return invalid == nil || errors.Is(invalid, command.ErrCrossSlot) }

// onlyCarriesID finds the EXISTS with which an adapter, like Tallow's own client, opens a block or settles a write.
func onlyCarriesID(cmd *command.Command) bool {
	return cmd.Spec == existsSpec && cmd.RequestID != nil && cmd.KeyCount() == 1
}

// extension judges a subcommand of TALLOW by the command that it runs or stands for. The others only concern the connection and its routes.
func (c *Check) extension(user *acl.User, args [][]byte) *acl.Denial {
	var inner [][]byte
	switch session.Subcommand(args) {
	case "survey": // its report is not redacted
		return &acl.Denial{Reason: acl.ForCommand, User: user.Name, Object: "tallow|survey", Command: "tallow|survey"}
	case "partition":
		inner = args[min(3, len(args)):]
	case "ifusers":
		inner = args[min(4, len(args)):]
	case "park":
		inner = args[min(5, len(args)):]
	default:
		return nil
	}
	cmd, err := command.Parse(inner)
	if isProbe := cmd.Spec == dbSizeSpec; !mayRun(err) || isProbe { // its handler refuses what is invalid, and hides the result
		return nil
	}
	return user.CheckWith(&c.Meter, &cmd, false)
}

// RestrictScript has a script carry its user's permissions.
func RestrictScript(s *session.Session, parsed *command.Command, invalid error) {
	if user := RestrictedUser(s); user != nil && mayRun(invalid) {
		parsed.Restrict(user.ForScripts())
	}
}

// Step checks a step of a block across slots, and returns the payload to submit.
func (c *Check) Step(payload []byte, share *command.Call, step *twophase.Step, level clustermap.Level) ([]byte, error) {
	user := RestrictedUser(c.Session)
	if user == nil {
		return payload, nil
	}
	var named [][]byte
	if share.RequestID != nil {
		if denial := user.CheckID(&c.Meter, share.RequestID, step.Key); denial != nil {
			return nil, Deny(c.Session, denial)
		}
		named = append(named, step.Key)
	}
	for _, watch := range share.Watches {
		named = append(named, watch.Key)
	}
	for _, key := range named {
		lock, err := command.Parse([][]byte{[]byte(existsSpec.Name), key})
		if err != nil {
			return nil, err
		}
		if denial := user.CheckWith(&c.Meter, &lock, true); denial != nil {
			return nil, Deny(c.Session, denial)
		}
	}
	for i := range share.Commands {
		onlyLocks := share.Commands[i].Spec == existsSpec
		if denial := user.CheckWith(&c.Meter, &share.Commands[i], onlyLocks); denial != nil {
			return nil, Deny(c.Session, denial)
		}
	}
	return step.Personal(share.RestrictStep(payload, user.ForScripts()), user.Name, level), nil
}
