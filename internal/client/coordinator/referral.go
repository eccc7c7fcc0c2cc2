package coordinator

import (
	"bytes"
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

// mostReferrals bounds those that one transaction adds to its ID's chain, which every retry must walk. That allows for one back from
// the pivot of other commands, one to a hot board, and one to a hotter board of which the client then hears.
const mostReferrals = 3

const errKeepsMoving = command.ErrLocksHotBoard + "put a command on its busiest board first"

// referrals is what a transaction knows of them.
type referrals struct {
	// proposedID is that of the latest referral which it has asked to store.
	proposedID      []byte
	referralsStored int
	// referredID is the ID whose referrals have given it its pivot and its givenID.
	referredID []byte
	// isAstray says that it has no key in that slot.
	isAstray bool
	// reuse is the pivot's IDREUSED, while that may only be because one of two attempts had twophase.AnyCommands. reuser is the refused one's fingerprint.
	reuse  []byte
	reuser uint64
}

// referTo follows a vote against locking the share, or leads a block back to its first slot.
func (a *attempt) referTo(s *share) {
	if a.referralsStored >= mostReferrals {
		a.refuse(errorReply(errKeepsMoving))
		return
	}
	a.proposedID = requestid.Successor(a.identity.ID, a.host.NewID(s.slot))
	a.identity = a.identity.OfAnyCommands()
	a.store(command.Error(fmt.Sprintf(referralFormat, a.proposedID, s.key)))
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
	if a.referredID == nil {
		a.referredID = a.identity.ID
	}
	if bytes.Equal(id, a.proposedID) {
		a.referralsStored++
	}
	slot := clustermap.SlotOf(key)
	a.givenID, a.pivotKey = requestid.KeptAsLong(id, a.referredID), key
	a.isAstray, a.reuse = !a.mayUse(slot), nil
	a.hasHotPivot = slot != clustermap.SlotOf(a.firstKey)
	a.noteDetour(a.hasHotPivot)
	a.retrySparingPivot()
	return true
}

// checkReuse is all of an attempt that follows an IDREUSED. It looks the ID up with the other fingerprint.
func (a *attempt) checkReuse() {
	if a.phase, a.refusal = asking, a.reuse; a.reuser != twophase.AnyCommands {
		a.identity = a.identity.OfAnyCommands()
	}
	a.giveUp()
}

// mayUse reports whether the block has a key in a slot, or a script across slots, which may use any.
func (t *Transaction) mayUse(slot clustermap.Slot) bool {
	for i := range t.Commands {
		if cmd := &t.Commands[i]; cmd.Spec.Is(command.RunsScript) && cmd.SpansSlots() {
			return true
		}
		for key := range t.Commands[i].Keys() {
			if clustermap.SlotOf(key) == slot {
				return true
			}
		}
	}
	return slices.ContainsFunc(t.Watches, func(watch command.Watch) bool { return clustermap.SlotOf(watch.Key) == slot })
}
