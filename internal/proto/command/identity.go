package command

import (
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// A node or gateway gives a script that declares no key the first one that it has used in a rehearsal. That key changes with
// the time, the library and the cache of scripts. So a request ID goes by the commands as they were sent, without such keys.

// ErrUndeclaredScope refuses a block whose request ID would be scoped to a key that a retry may not have.
const ErrUndeclaredScope Error = "ERR a block under a request ID must name a key before any script or function that declares none; " +
	"put ONCEKEY first, or pass the key in KEYS"

// ErrIDUsedAcrossSlots is the IDREUSED of a call of one slot, for which a coordinator may find a reply or a way to run.
const ErrIDUsedAcrossSlots Error = "IDREUSED this request ID was used on this key by a block across slots, or by another user"

// DeclaresKey reports whether the command had a key as it was sent.
func (c *Command) DeclaresKey() bool { return c.HasKey && !c.isRouted() }

func (c *Command) isRouted() bool { return c.Spec.Is(RunsScript) && isOnlyRouted(c.Args) }

// stranded stands for "AT" in a script that Strand has routed. Release 0.5 refuses it, since no seed is zero.
const stranded = seededPrefix + "0"

// Strand routes a script by its block's key, although it would use another slot. A node runs no such block,
// but can then look for the reply of an attempt that ran when the script kept to this one.
func (c *Command) Strand(blockKey []byte) { c.routeScript([]byte(stranded), blockKey) }

// IsStranded reports whether the command is a result of Strand.
func (c *Command) IsStranded() bool {
	return c.Spec.Is(RunsScript) && string(scriptNumKeys(c.Args)) == stranded
}

// HasUndeclaredScope reports whether a block under a caller's ID has a script without declared keys before its first key.
// An ID that is around the script itself is a gateway's own, since Parse refuses a caller's, and its retries have the same key.
func HasUndeclaredScope(commands []Command) bool {
	first := slices.IndexFunc(commands, func(c Command) bool { return c.HasKey || c.Spec.Is(RunsScript) })
	return first > 0 && !commands[first].DeclaresKey()
}

// AsSent returns a block's commands without the keys and seeds of rehearsals, or nil if it has none.
func AsSent(commands []Command) (sent []Command) {
	for i := range commands {
		if cmd := &commands[i]; cmd.isRouted() && cmd.HasKey {
			if sent == nil {
				sent = slices.Clone(commands)
			}
			sent[i].Args = slices.Concat(cmd.Args[:2], [][]byte{[]byte("0")}, cmd.Args[4:])
			sent[i].Key, sent[i].HasKey, sent[i].keys = nil, false, keyPlaces{}
		}
	}
	return sent
}

// OwnerOf returns the owner of a request that has a restricted user's script, and else requestid.Anybody.
func OwnerOf(commands []Command) requestid.Owner {
	owner := requestid.Anybody
	for i := 0; i < len(commands) && owner == requestid.Anybody; i++ {
		if commands[i].Spec.Is(RunsScript) {
			for _, user := range slices.Backward(commands[i].restrictedUsers()) {
				owner = owner.Of(user)
			}
		}
	}
	return owner
}

// restrictedUsers returns the names with which the permissions of [Command.Restrictions] begin.
func (c *Command) restrictedUsers() (names []string) {
	for list := wire.NewReader(c.Restrictions()); list.Len() > 0 && list.Err() == nil; {
		permissions := wire.NewReader(list.Bytes())
		names = append(names, string(permissions.Bytes()))
	}
	return names
}

// FlushIDs is the one write to a whole partition that changes no key.
var FlushIDs = byName["flushids"]
