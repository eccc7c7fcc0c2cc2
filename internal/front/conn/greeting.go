package conn

import (
	"slices"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/command"
)

// A mode changes how replies leave, or who owns the connection. Subscriptions, blocks and commands under way all rely on that
// staying the same, so only a client that has sent nothing but its greeting may choose one.

var modes = []string{"tagged", "runs", "concurrent", "pieces", "edge", "relay"}

// IsMode reports whether a subcommand of TALLOW changes the connection's mode.
func IsMode(subcommand string) bool { return slices.Contains(modes, subcommand) }

// HasBegun reports whether the client has sent more than a greeting.
func (c *Conn) HasBegun() bool { return c.hasBegun }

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
