package conn

import (
	"slices"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/command"
)

// A mode changes how replies leave, or who owns the connection. Subscriptions, blocks and commands under way all rely on that
// staying the same, so a client may choose one only in its greeting, or while it has none of those.

var modes = []string{"tagged", "runs", "concurrent", "pieces", "edge", "relay"}

// IsMode reports whether a subcommand of TALLOW changes the connection's mode.
func IsMode(subcommand string) bool { return slices.Contains(modes, subcommand) }

// MayChangeMode reports whether a command may do so.
func (c *Conn) MayChangeMode(op *Call) bool {
	_, hasKeys := c.session.Transaction.Key()
	isIdle := c.pipe.Next() == &op.Command && c.pushes == nil && !c.session.Transaction.Open() && !hasKeys
	return !c.hasBegun || isIdle
}

var (
	greetings  = []*command.Spec{specOf("auth"), specOf("hello"), specOf("ping"), specOf("readonly")}
	extensions = specOf("tallow")
)

func isGreeting(parsed *command.Command) bool {
	if parsed.Spec != extensions || len(parsed.Args) < 2 {
		return slices.Contains(greetings, parsed.Spec)
	}
	subcommand := session.Subcommand(parsed.Args)
	return subcommand == "time" || subcommand == "routes" || subcommand == "watch" || IsMode(subcommand)
}
