package conn

import (
	"cmp"
	"errors"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/command"
)

// Each command is checked here, before it is queued, drafted or routed. Only a script's own commands are checked later.

var (
	tallowSpec, existsSpec, discardSpec, dbSizeSpec = specOf("tallow"), specOf("exists"), specOf("discard"), specOf("dbsize")

	// ownClientNeeds has what Tallow's own client sends by itself: to find a primary, keep a stream's order or settle a write.
	ownClientNeeds = map[*command.Spec]bool{
		existsSpec: true, pingSpec: true, specOf("readonly"): true, specOf("multi"): true, specOf("exec"): true, specOf("ifunchanged"): true,
	}
)

func specOf(name string) *command.Spec { return command.Lookup([]byte(name)) }

// authorize returns the refusal of a command that the user may not run, or else the error that it was given.
func (c *Conn) authorize(parsed *command.Command, invalid error) error {
	user := c.restrictedUser()
	if user == nil || invalid != nil && !errors.Is(invalid, command.ErrCrossSlot) {
		return invalid
	}
	var denial *acl.Denial
	switch {
	case parsed.Spec == tallowSpec:
		denial = c.checkExtension(user, parsed.Args)
	case c.order.tagged && ownClientNeeds[parsed.Spec], onlyCarriesID(parsed), parsed.Spec == discardSpec && c.session.Transaction.Open():
		denial = c.check(user, parsed, true)
	default:
		denial = c.check(user, parsed, false)
	}
	if denial != nil {
		return c.deny(denial)
	}
	return invalid
}

// onlyCarriesID finds the EXISTS with which an adapter, like Tallow's own client, opens a block or settles a write.
func onlyCarriesID(cmd *command.Command) bool {
	return cmd.Spec == existsSpec && cmd.RequestID != nil && cmd.KeyCount() == 1
}

func (c *Conn) check(user *acl.User, cmd *command.Command, onlyOperands bool) *acl.Denial {
	var meter acl.Meter
	defer c.giveWayAfter(&meter)
	return user.CheckWith(&meter, cmd, onlyOperands)
}

// giveWayAfter lets other connections have a turn before this one's next command, if matching the user's patterns took long.
func (c *Conn) giveWayAfter(meter *acl.Meter) {
	const manyComparisons = 1 << 13
	if meter.Compared() > manyComparisons && c.blocker == nil {
		pause := c.NewPart((*Call).Release)
		pause.HoldBackLaterCommands()
		c.Post(func() { pause.Answer(nil) })
	}
}

// restrictedUser returns nil for a user who may do anything, and for a stranger.
func (c *Conn) restrictedUser() *acl.User {
	if user := c.session.User(); user != nil && !user.IsUnrestricted() {
		return user
	}
	return nil
}

func (c *Conn) deny(denial *acl.Denial) error {
	c.session.LogDenial(denial)
	return denial.Reply()
}

// checkExtension judges a subcommand of TALLOW by the command that it runs or stands for. The others only concern the connection and its routes.
func (c *Conn) checkExtension(user *acl.User, args [][]byte) *acl.Denial {
	var inner [][]byte
	switch session.Subcommand(args) {
	case "users":
		return user.Check(acl.Named("acl", "list"))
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
	isInvalid := err != nil && !errors.Is(err, command.ErrCrossSlot)
	if isProbe := cmd.Spec == dbSizeSpec; isInvalid || isProbe { // its handler refuses what is invalid, and calls AuthorizeProbe
		return nil
	}
	return c.check(user, &cmd, false)
}

// AuthorizeProbe keeps the result of a command in TALLOW PARTITION from a user who may not run it.
// Tallow's own client finds primaries by DBSIZE, so that is routed for anyone, and its refusal is not logged.
func (c *Conn) AuthorizeProbe(op *Call, parsed *command.Command) {
	user := c.restrictedUser()
	if user == nil {
		return
	}
	if denial := user.Check(parsed); denial != nil {
		op.Then = func(*Call) { op.Refuse(cmp.Or[error](op.Err(), denial.Reply()).Error()) }
	}
}

// restrictScript has a script carry its user's permissions.
func (c *Conn) restrictScript(parsed *command.Command, invalid error) {
	if user := c.restrictedUser(); user != nil && (invalid == nil || errors.Is(invalid, command.ErrCrossSlot)) {
		parsed.Restrict(user.ForScripts())
	}
}

// AuthorizeStep checks a step of a block across slots, and returns the payload to submit. IDKey scopes its request ID, if it has one.
func (c *Conn) AuthorizeStep(payload []byte, share *command.Call, idKey []byte) ([]byte, error) {
	user := c.restrictedUser()
	if user == nil {
		return payload, nil
	}
	var meter acl.Meter
	defer c.giveWayAfter(&meter)
	var named [][]byte
	if share.RequestID != nil {
		named = append(named, idKey)
	}
	for _, watch := range share.Watches {
		named = append(named, watch.Key)
	}
	for _, key := range named {
		lock, err := command.Parse([][]byte{[]byte(existsSpec.Name), key})
		if err != nil {
			return nil, err
		}
		if denial := user.CheckWith(&meter, &lock, true); denial != nil {
			return nil, c.deny(denial)
		}
	}
	for i := range share.Commands {
		onlyLocks := share.Commands[i].Spec == existsSpec
		if denial := user.CheckWith(&meter, &share.Commands[i], onlyLocks); denial != nil {
			return nil, c.deny(denial)
		}
	}
	return share.RestrictStep(payload, user.ForScripts()), nil
}
