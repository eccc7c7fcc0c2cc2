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

// BearsMixedRoles reports whether the client may be shown one address as the primary of some slots and a replica of others.
// Most libraries would then skip nodes in a scan. journal/backup-reads.md has the trials.
func (s *Session) BearsMixedRoles() bool { return strings.HasPrefix(s.library, "go-redis") }

// IgnoresReplicas reports whether the client is a library that has not asked to read from replicas. Listing them can only harm it:
// ioredis refuses a pipeline whose slots have different ones, and redis-py looks each up in the program's map of addresses.
func (s *Session) IgnoresReplicas() bool {
	isLibrary := s.library != "" || strings.HasPrefix(s.name, "ioredis")
	return isLibrary && !s.readOnly
}
