package twophase

import (
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// Identity describes a whole block to the request-ID table of a slot that sees only its own share.
// It is what the same commands would have within one slot, so a retry that has lost its watches still finds its reply.
type Identity struct {
	// ID is the block's request ID, and Key its first key, which must be in the pivot's slot.
	ID, Key []byte
	// Fingerprint tells a retry from a reuse.
	Fingerprint uint64
	// KeySet names the ID in the scope of all the block's keys. It is zero if there is only one.
	KeySet [16]byte
	// HoldsData says that the reply may hold stored data.
	HoldsData bool
}

// Identify returns the identity of some commands under a request ID. The first must have a key.
func Identify(id requestid.ID, commands []command.Command) Identity {
	identity := Identity{ID: id.Text, Key: commands[0].Key, Fingerprint: command.FingerprintOfBlock(commands)}
	for i := range commands {
		cmd := &commands[i]
		identity.HoldsData = identity.HoldsData || cmd.Takes() || cmd.ReadsData() || cmd.OnlyReads()
	}
	if keys := command.KeySet(make([][]byte, 0, len(commands)), commands); len(keys) > 1 {
		identity.KeySet = id.WithinKeySet(keys)
	}
	return identity
}
