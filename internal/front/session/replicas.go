package session

import (
	"strings"

	"lanternfall.example/tallow/internal/proto/command"
)

// ReadOnly reports whether the client lets backups answer its reads.
func (s *Session) ReadOnly() bool { return s.readOnly }

func (s *Session) chooseReplicas(dst []byte, args [][]byte) []byte {
	s.readOnly = command.IsWord(args[0], "readonly")
	return s.acceptInCluster(dst, args)
}

// BearsMixedRoles reports whether the client may be shown a node as the primary of some slots and a replica of others.
//
// Most libraries give an address one role, and would then skip nodes in a scan. So one is taken to do that unless
// it is known not to. Some give no name, so a nameless client must have sent READONLY,
// and not INFO, as old redis-py does before it asks for the slots. journal/backup-reads.md has the trials.
func (s *Session) BearsMixedRoles() bool {
	isLibrary := s.library != "" || s.libraryVersion != "" || strings.HasPrefix(s.name, "ioredis") || s.askedInfo
	return s.readOnly && !isLibrary || strings.HasPrefix(s.library, "go-redis")
}

func (s *Session) noteInfo([]byte, [][]byte) []byte {
	s.askedInfo = true
	return nil
}
