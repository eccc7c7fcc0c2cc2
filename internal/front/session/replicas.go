package session

import "lanternfall.example/tallow/internal/proto/command"

// ReadOnly reports whether the client lets backups answer its reads.
func (s *Session) ReadOnly() bool { return s.readOnly }

func (s *Session) chooseReplicas(dst []byte, args [][]byte) []byte {
	s.readOnly = command.IsWord(args[0], "readonly")
	return s.acceptInCluster(dst, args)
}
