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
func (s *Session) BearsMixedRoles() bool {
	return strings.HasPrefix(s.library, "go-redis") || s.library == command.GoClientLibrary
}

// StopsListeningAtAnError reports whether a refusal of the subscriptions that the client restores by itself ends its program's loop.
func (s *Session) StopsListeningAtAnError() bool { return strings.HasPrefix(s.library, "redis-py") }

// ForgetsRefusedTopics reports whether the client never asks again for a subscription that has got an error, even on a new connection.
func (s *Session) ForgetsRefusedTopics() bool { return strings.HasPrefix(s.library, "ioredis") }
