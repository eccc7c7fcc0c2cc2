package session

import (
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/command"
)

// latestCommand is a connection's last, kept without allocating.
type latestCommand struct {
	spec *command.Spec
	// word is the start of its first argument, if that is no key.
	word   [15]byte
	length uint8
}

// NoteCommand is told of each command, for CLIENT LIST.
func (s *Session) NoteCommand(parsed *command.Command) {
	l := &s.latest
	l.spec, l.length = parsed.Spec, 0
	if l.spec != nil && l.spec.Keys.First != 1 && len(parsed.Args) > 1 && !l.spec.Is(command.BeforeAuth) {
		l.length = uint8(copy(l.word[:], parsed.Args[1]))
	}
}

func (l *latestCommand) String() string {
	if l.spec == nil {
		return ""
	}
	if word := strings.ToLower(string(l.word[:l.length])); slices.Contains(l.spec.Subcommands(), word) {
		return l.spec.Name + "|" + word
	}
	return l.spec.Name
}
