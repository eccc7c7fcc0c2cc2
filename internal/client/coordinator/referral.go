package coordinator

import (
	"fmt"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A retry looks for a block's reply under its request ID, in the slot of its first key. If another slot must be the pivot,
// that one first stores a referral as the reply, which names the new pivot and an ID to use there. An ID has one reply, so the
// block either ends in its first key's slot, or all its attempts follow the same referral, however busy the board then is (T15).
// The same commands in another order may get a referral of their own. So the record in the scope of all the block's keys
// stays under the first ID, and is stored only with the block's outcome, where any order meets it (T10).
//
// After a failed watch or a refusal, other commands may come under the ID and have no key in that slot. They store a referral back as the reply there,
// unless the block has one. So an ID's referrals form one chain, and only its end can have an outcome.

// referralFormat starts with UNKNOWN, which is the truth for whoever can't follow it.
const referralFormat = "UNKNOWN this block is decided under the request ID %s and the key %q"

// anyCommands is the fingerprint of a referral. If a watch or a refusal then stops its block, the caller may keep its ID for other commands.
const anyCommands = 1

// referrals is what a transaction knows of them.
type referrals struct {
	// referredID is the ID whose referrals have given it its pivot and its givenID.
	referredID []byte
	// isAstray says that it has no key in that slot.
	isAstray bool
	// reuse is the pivot's IDREUSED, while that may only be because one of two attempts had anyCommands. reuser is the refused one's fingerprint.
	reuse  []byte
	reuser uint64
}

// referTo follows a vote against locking the share, or leads a block back to its first slot.
func (a *attempt) referTo(s *share) {
	id := requestid.Successor(a.identity.ID, a.host.NewID(s.slot))
	clear(a.identity.KeySet[:])
	a.identity.Fingerprint = anyCommands
	a.store(command.Error(fmt.Sprintf(referralFormat, id, s.key)))
}

// store ends an attempt that has changed nothing, and has the pivot remember a reply unless its request ID has one.
func (a *attempt) store(reply command.Error) {
	if a.abortAlone(); a.awaitsTurn {
		a.isOpen = false
		a.waitsForTurn(func() { a.store(reply) })
		return
	}
	a.phase, a.refusal = asking, nil
	a.identity.HoldsData = false // or a backup would keep only that the block has run, which it may not have
	a.wordsDue++
	a.host.Send(a.pivot().message(twophase.Step{Kind: twophase.Decide, Identity: a.identity, Refusal: errorReply(reply)}, nil))
}

// followReferral takes the pivot's error, and reports whether that has led to another attempt.
func (a *attempt) followReferral(message string) bool {
	if message == "" {
		return false
	}
	if strings.HasPrefix(message, "IDREUSED") && a.reuse == nil {
		a.reuse, a.reuser = errorReply(command.Error(message)), a.identity.Fingerprint
		a.retry(0)
		return true
	}
	var id, key []byte
	if _, err := fmt.Sscanf(message, referralFormat, &id, &key); err != nil {
		return false
	}
	if _, err := requestid.Parse(id); err != nil {
		return false
	}
	firstID, slot := a.referredID, clustermap.SlotOf(key)
	if firstID == nil {
		firstID = a.identity.ID
	}
	a.referrals, a.givenID, a.pivotKey = referrals{referredID: firstID, isAstray: !a.hasKeyIn(slot)}, id, key
	a.hasHotPivot = slot != clustermap.SlotOf(a.firstKey)
	a.retrySparingPivot()
	return true
}

// checkReuse is all of an attempt that follows an IDREUSED. It looks the ID up with the other fingerprint.
func (a *attempt) checkReuse() {
	if a.phase, a.refusal = asking, a.reuse; a.reuser != anyCommands {
		a.identity.Fingerprint = anyCommands
	}
	a.giveUp()
}

func (t *Transaction) hasKeyIn(slot clustermap.Slot) bool {
	for i := range t.Commands {
		for key := range t.Commands[i].Keys() {
			if clustermap.SlotOf(key) == slot {
				return true
			}
		}
	}
	return slices.ContainsFunc(t.Watches, func(watch command.Watch) bool { return clustermap.SlotOf(watch.Key) == slot })
}
