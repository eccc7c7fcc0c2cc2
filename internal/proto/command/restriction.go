package command

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
)

// A script that a restricted user runs carries that user's permissions behind its numkeys, so that they reach every replica:
//
//	numkeys, "AT" or "AT:seed" | 0 (1) | permissions: bytes ... |
//
// A gateway adds its client's, and a node its own client's. All of them must allow a command, so a forged one gains nothing.
const (
	restrictionMark     = "\x00"
	maxRestrictionBytes = 256 << 10
)

func cutRestrictions(args [][]byte) (numKeys, restrictions []byte) {
	numKeys, restrictions, _ = bytes.Cut(args[2], []byte(restrictionMark))
	return numKeys, restrictions
}

func scriptNumKeys(args [][]byte) []byte {
	numKeys, _ := cutRestrictions(args)
	return numKeys
}

// isOnlyRouted reports whether a script's key is none of its KEYS.
func isOnlyRouted(args [][]byte) bool {
	numKeys := scriptNumKeys(args)
	return IsWord(numKeys, "at") || seedIn(args) != 0 || string(numKeys) == stranded
}

// Restrict binds a command that runs a script by some encoded permissions too.
// They go first, where no length that a client has chosen can cover them.
func (c *Command) Restrict(permissions []byte) {
	numKeys, earlier := cutRestrictions(c.Args)
	c.Args[2] = slices.Concat(numKeys, []byte(restrictionMark), wire.AppendBytes(nil, permissions), earlier)
}

// Restrictions returns all that Restrict has added, each behind its length.
func (c *Command) Restrictions() []byte {
	_, restrictions := cutRestrictions(c.Args)
	return restrictions
}

// RestrictStep returns the payload from which a step was decoded, with each of its scripts restricted.
func (c *Call) RestrictStep(payload, permissions []byte) []byte {
	if !c.runsScripts {
		return payload
	}
	var in wire.Reader
	decodeHeader(payload, &in)
	_, _, _ = in.Bytes(), in.Bytes(), in.Uint() // the step's header, the watches and the count
	restricted := bytes.Clone(payload[:len(payload)-in.Len()])
	for i := range c.Commands {
		cmd := &c.Commands[i]
		if cmd.Spec.Is(RunsScript) {
			cmd.Restrict(permissions)
		}
		restricted = cmd.appendBody(restricted)
	}
	return restricted
}
