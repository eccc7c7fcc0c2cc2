package engine

import (
	"bytes"
	"cmp"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// requestsOf describes a call that has a request ID to the ID table, in memory that the next call reuses. A step stands for its whole block.
//
// The first request is in the scope of the first key, and holds the reply. A block of several keys has another in the scope of all
// of them, which keeps the same commands from running again in another order. If scripts have been given keys, it has one with
// those and one without.
func (b *callBuffers) requestsOf(c *call.Call, level clustermap.Level) []idtable.Request {
	first := &b.requests[0]
	if s := c.Step; s != nil {
		era, generated := c.ID.Era()
		*first = idtable.Request{Time: c.ID.Time, Keep: c.ID.Keep, Era: era, Digest: idtable.DigestOf(c.ID, s.Key), Slot: uint16(s.Slot)}
		requests := b.requestsWith(&s.Identity, level)
		first.Private = generated && s.HoldsData
		return requests
	}
	key, _ := c.FirstKey()
	first.Set(&c.ID, digestOf(c), uint16(b.lastKey.slotOf(key)))
	identity, _ := c.Derived.(*twophase.Identity)
	if identity == nil {
		identity = new(b.identityOf(c))
	}
	requests := b.requestsWith(identity, level)
	if level < sinceKeySetIDs {
		return requests[:1]
	}
	return requests
}

// A slottedKey remembers the slot of the latest short key, which on a hot board is the next one too. The zero value is the empty key's.
type slottedKey struct {
	key    [48]byte
	length int
	slot   clustermap.Slot
}

func (k *slottedKey) slotOf(key []byte) clustermap.Slot {
	if len(key) > len(k.key) {
		return clustermap.SlotOf(key)
	}
	if !bytes.Equal(key, k.key[:k.length]) {
		k.length, k.slot = copy(k.key[:], key), clustermap.SlotOf(key)
	}
	return k.slot
}

// identityOf is twophase.Identify for a call of one slot, as far as the ID table needs it.
func (b *callBuffers) identityOf(c *call.Call) (identity twophase.Identity) {
	identity.Fingerprint = xxh3.Hash(c.Identity)
	if c.IsBlock {
		if b.keys = command.KeySet(b.keys, c.Commands); len(b.keys) > 1 {
			identity.KeySet = c.ID.WithinKeySet(b.keys)
		}
	}
	if c.RunsScripts() && c.IsBlock {
		identity.NoteScripts(c.ID, c.Commands)
	} else if c.RunsScripts() {
		identity.Owner = command.OwnerOf(c.Commands)
	}
	return identity
}

// requestsWith completes the first request, and adds those for the sets of keys.
func (b *callBuffers) requestsWith(identity *twophase.Identity, level clustermap.Level) []idtable.Request {
	first, requests := &b.requests[0], b.requests[:1]
	addKeySet := func(digest idtable.Digest) {
		if digest != (idtable.Digest{}) && digest != requests[len(requests)-1].Digest {
			requests = append(requests, *first)
			requests[len(requests)-1].Digest = digest
		}
	}
	if first.Fingerprint = identity.Fingerprint; level >= sinceIDsHaveOwners {
		first.Owner = cmp.Or(identity.Owner, requestid.Anybody)
		if sent := &identity.AsSent; sent.Fingerprint != 0 {
			first.Fingerprint, first.Former = sent.Fingerprint, identity.Fingerprint
			addKeySet(sent.KeySet)
		}
	}
	addKeySet(identity.KeySet)
	return requests
}

// digestOf names a call's request ID within the scope of its first key.
func digestOf(c *call.Call) *idtable.Digest {
	if c.IDDigest == (idtable.Digest{}) {
		key, _ := c.FirstKey()
		c.IDDigest = idtable.DigestOf(c.ID, key)
	}
	return (*idtable.Digest)(&c.IDDigest)
}

// lookUp decides what becomes of a call with these requests, and returns its stored reply if it has one.
func (e *Engine) lookUp(p *values.Partition, requests []idtable.Request, now int64) (idtable.Outcome, *idtable.Reply, error) {
	outcome, stored, err := e.lookUpID(p, &requests[0], now)
	for i := 1; i < len(requests) && err == nil && outcome == idtable.New; i++ {
		if outcome, _, err = e.lookUpID(p, &requests[i], now); outcome != idtable.New {
			outcome = idtable.Reused
		}
	}
	return outcome, stored, err
}

// refusesUndeclared returns the refusal of a block that must not run for the undeclared keys of its scripts, or "".
// An earlier attempt may have had other keys, or have run under an earlier release, so a retry still gets its reply.
func (e *Engine) refusesUndeclared(c *call.Call, p *values.Partition, now int64) command.Error {
	refusal := undeclaredKeysOf(c)
	if refusal == command.ErrCrossSlot && p.Settings().Level < sinceIDsHaveOwners || refusal != "" && !e.isSettled(c, p, now) {
		return refusal
	}
	return ""
}

func undeclaredKeysOf(c *call.Call) command.Error {
	if c.RequestID == nil || !c.IsBlock || !c.RunsScripts() || c.Step != nil {
		return ""
	}
	for i := range c.Commands {
		if c.Commands[i].IsStranded() {
			return command.ErrCrossSlot
		}
	}
	if command.HasUndeclaredScope(c.Commands) {
		return command.ErrUndeclaredScope
	}
	return ""
}
