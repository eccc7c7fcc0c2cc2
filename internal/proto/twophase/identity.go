package twophase

import (
	"cmp"
	"strings"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Identity describes a whole block to the request-ID table of a slot that sees only its own share.
// It is what the same commands would have within one slot, so a retry that has lost its watches still finds its reply.
type Identity struct {
	// ID is the block's request ID, and Key its first key, which must be in the pivot's slot.
	ID, Key []byte
	// Hashes are of the commands as they are routed. Below clustermap.Level7 only those count.
	Hashes
	// AsSent is zero unless a script has been given a key that it does not declare. See command.AsSent.
	AsSent Hashes
	// Owner counts from clustermap.Level7. Zero stands for requestid.Anybody.
	Owner requestid.Owner
	// HoldsData says that the reply may hold stored data.
	HoldsData bool
}

// Hashes stand for a block's commands.
type Hashes struct {
	// Fingerprint tells a retry from a reuse.
	Fingerprint uint64
	// KeySet names the ID in the scope of all the block's keys. It is zero if there is only one.
	KeySet [16]byte
}

// Identify returns the identity of some commands under a request ID. The first must have a key, or the caller must set Key.
func Identify(id requestid.ID, commands []command.Command) Identity {
	identity := Identity{ID: id.Text, Key: commands[0].Key, Hashes: hashesOf(id, commands)}
	identity.NoteScripts(id, commands)
	for i := range commands {
		cmd := &commands[i]
		identity.HoldsData = identity.HoldsData || cmd.Takes() || cmd.ReadsData() || cmd.OnlyReads()
	}
	return identity
}

// NoteScripts sets AsSent and Owner.
func (i *Identity) NoteScripts(id requestid.ID, commands []command.Command) {
	if sent := command.AsSent(commands); sent != nil {
		i.AsSent = hashesOf(id, sent)
	}
	i.Owner = command.OwnerOf(commands)
}

func hashesOf(id requestid.ID, commands []command.Command) Hashes {
	hashes := Hashes{Fingerprint: command.FingerprintOfBlock(commands)}
	if keys := command.KeySet(make([][]byte, 0, len(commands)), commands); len(keys) > 1 {
		hashes.KeySet = id.WithinKeySet(keys)
	}
	return hashes
}

// AnyCommands is the fingerprint of a referral (T15). If a watch or a refusal then stops its block, the caller may keep its ID for other commands.
const AnyCommands = 1

// OfAnyCommands returns the identity of the block's referral.
func (i Identity) OfAnyCommands() Identity {
	i.Hashes, i.AsSent = Hashes{Fingerprint: AnyCommands}, Hashes{}
	return i
}

// IsReferral reports whether a reply that is stored, or is to be, only names another request ID. No outcome starts with UNKNOWN.
func IsReferral(reply []byte) bool { return strings.HasPrefix(resp.ErrorMessage(reply), "UNKNOWN ") }

// appendIdentity appends all but the ID and HoldsData. Release 0.5 reads the last string only as far as the first key set.
//
//	| key: bytes | fingerprint | rest: bytes |
//	rest | key set (16) | owner | fingerprint as sent | key set as sent: bytes |   up to the last that says anything
func (i *Identity) appendIdentity(dst []byte) []byte {
	rest := append(make([]byte, 0, 64), i.KeySet[:]...)
	if i.AsSent != (Hashes{}) {
		rest = wire.AppendBytes(wire.AppendUint(rest, uint64(i.Owner), i.AsSent.Fingerprint), i.AsSent.KeySet[:])
	} else if cmp.Or(i.Owner, requestid.Anybody) != requestid.Anybody {
		rest = wire.AppendUint(rest, uint64(i.Owner))
	}
	return wire.AppendBytes(wire.AppendUint(wire.AppendBytes(dst, i.Key), i.Fingerprint), rest)
}

func (i *Identity) readIdentity(in *wire.Reader) {
	i.Key, i.Fingerprint = in.Bytes(), in.Uint()
	field := in.Bytes()
	rest := wire.NewReader(field[copy(i.KeySet[:], field):])
	if rest.Len() > 0 {
		i.Owner = requestid.Owner(rest.Uint())
	}
	if rest.Len() > 0 {
		i.AsSent.Fingerprint = rest.Uint()
		copy(i.AsSent.KeySet[:], rest.Bytes())
	}
}
