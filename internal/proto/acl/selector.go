package acl

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
)

// A selector is one set of commands, keys and channels. A user may do what any one of its selectors allows whole.
type selector struct {
	// opcodes has a bit for each command that is allowed, and locals those without an opcode.
	opcodes [command.OpcodeLimit / 8]byte
	locals  map[*command.Spec]bool
	// exceptions overrule those by a command's first argument, in lower case.
	exceptions map[*command.Spec]map[string]bool

	allKeys, allChannels bool
	keys                 []keyPattern
	channels             [][]byte

	// commandRules are those given since +@all or -@all, as fromAll tells.
	fromAll      bool
	commandRules []string
}

type keyPattern struct {
	glob   []byte
	grants command.Access
}

// maxWordBytes bounds the first argument that an exception names.
const maxWordBytes = 128

func (s *selector) allowsEverything() bool {
	return s.allKeys && s.allChannels && s.fromAll && len(s.commandRules) == 0
}

func (s *selector) allowsCommand(spec *command.Spec, args [][]byte) bool {
	if words := s.exceptions[spec]; words != nil && len(args) > 1 && len(args[1]) <= maxWordBytes {
		if allowed, found := words[string(bytes.ToLower(args[1]))]; found {
			return allowed
		}
	}
	if spec.Opcode == 0 {
		return s.locals[spec]
	}
	return s.opcodes[spec.Opcode/8]&(1<<(spec.Opcode%8)) != 0
}

func (s *selector) allowsKey(key []byte, needs command.Access, m *Meter) bool {
	return s.allKeys || slices.ContainsFunc(s.keys, func(p keyPattern) bool {
		return p.grants&needs == needs && m.matches(p.glob, key)
	})
}

func (s *selector) readsAllKeys() bool {
	return s.allKeys || slices.ContainsFunc(s.keys, func(p keyPattern) bool {
		return p.grants&command.ReadAccess != 0 && string(p.glob) == "*"
	})
}

// allowsChannel admits a subscriber's pattern only if the rules have the very same.
func (s *selector) allowsChannel(name []byte, isPattern bool, m *Meter) bool {
	return s.allChannels || slices.ContainsFunc(s.channels, func(allowed []byte) bool {
		if isPattern {
			m.compared++
			return m.left() >= 0 && bytes.Equal(allowed, name)
		}
		return m.matches(allowed, name)
	})
}

// checkOperands returns the first key or channel that the selector does not allow, with the reason.
func (s *selector) checkOperands(cmd *command.Command, m *Meter) (Reason, []byte) {
	for i := range cmd.KeyCount() {
		if m.allowFor(cmd.KeyAt(i)); !s.allowsKey(cmd.KeyAt(i), cmd.AccessAt(i), m) {
			return ForKey, cmd.KeyAt(i)
		}
	}
	if option := cmd.PatternOption(); option != "" && !s.readsAllKeys() {
		return ForOption, []byte(option)
	}
	names, arePatterns := cmd.Channels()
	for _, name := range names {
		if m.allowFor(name); !s.allowsChannel(name, arePatterns, m) {
			return ForChannel, name
		}
	}
	return notDenied, nil
}

// allowsSomeWrite reports whether s allows a command whose reply could be stored under a request ID.
func (s *selector) allowsSomeWrite() bool {
	return slices.ContainsFunc(Commands(), func(spec *command.Spec) bool { return spec.Is(command.Write) && s.allowsCommand(spec, nil) })
}

func (s *selector) setCommand(spec *command.Spec, allowed bool) {
	delete(s.exceptions, spec)
	switch bit := byte(1) << (spec.Opcode % 8); {
	case spec.Opcode == 0:
		if s.locals == nil {
			s.locals = map[*command.Spec]bool{}
		}
		s.locals[spec] = allowed
	case allowed:
		s.opcodes[spec.Opcode/8] |= bit
	default:
		s.opcodes[spec.Opcode/8] &^= bit
	}
}

func (s *selector) setException(spec *command.Spec, word string, allowed bool) {
	if s.exceptions == nil {
		s.exceptions = map[*command.Spec]map[string]bool{}
	}
	if s.exceptions[spec] == nil {
		s.exceptions[spec] = map[string]bool{}
	}
	s.exceptions[spec][word] = allowed
}

func (s *selector) setCategory(category string, allowed bool) {
	for _, spec := range Commands() {
		if spec.IsIn(category, "") {
			s.setCommand(spec, allowed)
			continue
		}
		for _, subcommand := range spec.Subcommands() {
			if spec.IsIn(category, subcommand) {
				s.setException(spec, subcommand, allowed)
			}
		}
	}
}
