package acl

import (
	"slices"
	"strings"
	"sync"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// Permissions are what one user may do.
type Permissions struct {
	Name      string
	selectors []selector
}

// standIns has, for some of Tallow's own commands and those that release 0.4 can't read in a rule, the command whose rules they follow.
var standIns = map[*command.Spec]*command.Command{
	Named("watchtoken").Spec:  Named("watch"),
	Named("ifunchanged").Spec: Named("watch"),
	Named("shelve").Spec:      Named("script", "flush"),
	Named("swapcatalog").Spec: Named("function", "restore"),
	Named("catalog").Spec:     Named("function", "dump"),
	Named("flushids").Spec:    Named("flushall"),
	Named("delex").Spec:       Named("del"),
	Named("shelved").Spec:     Named("script", "show"),
}

var dropReplySpec, onceKeySpec, tallowSpec = Named("dropreply").Spec, Named("oncekey").Spec, Named("tallow").Spec

// Named returns a command without keys, to be checked in place of a request that does the same.
func Named(words ...string) *command.Command {
	cmd := &command.Command{Spec: command.Lookup([]byte(words[0]))}
	for _, word := range words {
		cmd.Args = append(cmd.Args, []byte(word))
	}
	return cmd
}

// isCarrier reports whether a command of Tallow's own only serves others, which are checked in their turn.
func isCarrier(spec *command.Spec) bool {
	return spec.Is(command.Wrapper|command.CarriesStep) || spec == dropReplySpec || spec == onceKeySpec || spec == command.WatchID || spec == tallowSpec
}

func hasOwnRules(spec *command.Spec) bool { return !isCarrier(spec) && standIns[spec] == nil }

// Commands returns those that rules allow or refuse. The caller must not change it.
var Commands = sync.OnceValue(func() []*command.Spec {
	return slices.DeleteFunc(slices.Clone(command.All()), func(spec *command.Spec) bool { return !hasOwnRules(spec) })
})

// Members returns the names of a category's commands and subcommands.
func Members(category string) (names []string) {
	for _, spec := range Commands() {
		if spec.IsIn(category, "") && (len(spec.Subcommands()) == 0 || category == "slow" || spec.AcceptsCount(1)) {
			names = append(names, spec.Name)
		}
		for _, subcommand := range spec.Subcommands() {
			if spec.IsIn(category, subcommand) {
				names = append(names, spec.Name+"|"+subcommand)
			}
		}
	}
	return names
}

// CategoriesOf returns those of a command as a whole.
func CategoriesOf(spec *command.Spec) []string {
	return slices.DeleteFunc(slices.Clone(command.Categories), func(category string) bool { return !hasOwnRules(spec) || !spec.IsIn(category, "") })
}

// Check returns nil if the user may run a command.
func (p *Permissions) Check(cmd *command.Command) *Denial { return p.CheckWith(new(Meter), cmd, false) }

// CheckWith is Check for one of several commands that share a limit. With onlyOperands, any user may run it on its own keys and channels.
func (p *Permissions) CheckWith(m *Meter, cmd *command.Command, onlyOperands bool) *Denial {
	if denial := p.check(cmd, onlyOperands, m); denial != nil || !cmd.HasKey {
		return denial
	}
	return p.CheckID(m, cmd.RequestID, cmd.Key)
}

// Reads reports whether some pattern lets the user read a key.
func (p *Permissions) Reads(key []byte) bool {
	var m Meter
	return slices.ContainsFunc(p.selectors, func(s selector) bool { return s.allowsKey(key, command.ReadAccess, &m) })
}

// ReadsAllKeys reports whether one lets it read any.
func (p *Permissions) ReadsAllKeys() bool {
	return slices.ContainsFunc(p.selectors, func(s selector) bool { return s.readsAllKeys() })
}

// check gives the reason of the selector that came closest.
func (p *Permissions) check(cmd *command.Command, granted bool, m *Meter) *Denial {
	judged := cmd
	if cmd.Spec.Is(command.Extension) || cmd.Spec.Level > clustermap.Level5 {
		if granted = granted || isCarrier(cmd.Spec) && cmd.Spec != dropReplySpec; standIns[cmd.Spec] != nil {
			judged = standIns[cmd.Spec]
		}
	}
	granted = granted || cmd.Spec.Is(command.BeforeAuth)
	closest, object, allowance := ForCommand, []byte(nil), m.allowance
	for i := range p.selectors {
		s := &p.selectors[i]
		if mayDrop := cmd.Spec == dropReplySpec && s.allowsSomeWrite(); granted || mayDrop || s.allowsCommand(cmd.Spec, cmd.Args) || s.allowsCommand(judged.Spec, judged.Args) {
			m.allowance = allowance // a name earns it once, however many selectors try it
			switch reason, operand := s.checkOperands(cmd, m); {
			case reason == notDenied:
				return nil
			case m.left() < 0:
				return &Denial{ForCost, p.Name, string(operand), fullName(cmd)}
			case reason >= closest:
				closest, object = reason, operand
			}
		}
	}
	if closest == ForCommand {
		object = []byte(fullName(judged))
	}
	return &Denial{closest, p.Name, string(object), fullName(cmd)}
}

func fullName(cmd *command.Command) string {
	if len(cmd.Args) > 1 && len(cmd.Args[1]) <= maxWordBytes {
		if word := strings.ToLower(string(cmd.Args[1])); slices.Contains(cmd.Spec.Subcommands(), word) {
			return cmd.Spec.Name + "|" + word
		}
	}
	return cmd.Spec.Name
}

// A Reason says what a user may not use.
type Reason uint8

// The reasons for a command come in the order in which they are checked.
const (
	notDenied Reason = iota
	ForLogin
	ForCommand
	ForKey
	ForOption
	ForChannel
	// ForKeeping refuses a kept request ID.
	ForKeeping
	// ForCost says that the check was given up.
	ForCost
)

// A Denial is the refusal of a command or a login.
type Denial struct {
	Reason Reason
	User   string
	// Object is the command, key, option or channel.
	Object  string
	Command string
}

// Reply returns the error for the user, which names no key or channel.
func (d *Denial) Reply() command.Error {
	if d.Reason == ForOption {
		return command.Error("ERR " + d.Brief())
	}
	return command.Error("NOPERM " + d.Brief())
}

// Brief is Reply without a code.
func (d *Denial) Brief() string {
	if d.Reason == ForKey || d.Reason == ForChannel {
		return "No permissions to access a " + d.Reason.String()
	}
	return d.Explain()
}

// Explain returns the reply to ACL DRYRUN.
func (d *Denial) Explain() string {
	switch d.Reason {
	case ForCommand:
		return "User " + d.User + " has no permissions to run the '" + d.Object + "' command"
	case ForCost:
		return "Matching this command against the patterns of user " + d.User + " takes too long; use fewer or shorter names or patterns"
	case ForKeeping:
		return "User " + d.User + " may not write the first key, and so may not keep a request ID on it"
	case ForOption:
		return d.Object + " option of SORT denied due to insufficient ACL permissions."
	default:
		return "User " + d.User + " has no permissions to access the '" + d.Object + "' " + d.Reason.String()
	}
}

func (r Reason) String() string {
	return [...]string{ForLogin: "auth", ForCommand: "command", ForKey: "key", ForOption: "key", ForChannel: "channel", ForCost: "key", ForKeeping: "key"}[r]
}
