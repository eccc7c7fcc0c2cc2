package acl

import (
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// CheckID returns nil if the user may use a request ID, which may be nil, in the scope of a key.
// A kept one takes disk space for up to a year, and keeps other commands under it from running. So it counts as a write of its key.
func (p *Permissions) CheckID(m *Meter, id, key []byte) *Denial {
	if !requestid.IsKept(id) {
		return nil
	}
	// A referral may lead to a board that its block only reads. Nobody can guess the ID there, so any key that the user writes will do.
	isReferred := requestid.IsKeptSuccessor(id)
	m.allowFor(key)
	for i := range p.selectors {
		s := &p.selectors[i]
		if s.mayWrite() && (isReferred && s.writesSomeKey() || s.allowsKey(key, command.WriteAccess, m)) {
			return nil
		}
	}
	return &Denial{Reason: ForKeeping, User: p.Name, Object: string(key), Command: onceKeySpec.Name}
}

// mayWrite is allowsSomeWrite that also counts a single function or script.
func (s *selector) mayWrite() bool {
	for spec, words := range s.exceptions {
		if spec.Is(command.Write) && slices.Contains(slices.Collect(maps.Values(words)), true) {
			return true
		}
	}
	return s.allowsSomeWrite()
}

func (s *selector) writesSomeKey() bool {
	return s.allKeys || slices.ContainsFunc(s.keys, func(p keyPattern) bool { return p.grants&command.WriteAccess != 0 })
}
