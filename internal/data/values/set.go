package values

import (
	"iter"
	"math"

	"lanternfall.example/tallow/internal/data/records"
)

// Set is a key seen as a set. Its members are in canonical order.
type Set struct{ key *Key }

// Set returns the key as a set.
func (k *Key) Set() Set {
	k.expect(TypeSet)
	return Set{k}
}

// Len counts the members.
func (s Set) Len() int { return s.key.count }

// Size counts the members and their bytes.
func (s Set) Size() Size { return s.key.Size() }

// Contains reports whether the set has the member.
func (s Set) Contains(member []byte) bool { return s.key.members().get(member).Found }

// Finder returns a faster Contains for about count members that come in canonical order, or nil if there is none.
// Reading a large set in step costs far less than a disk lookup for each. Follow its use with DropFinders.
func (s Set) Finder(count int) (contains func(member []byte) bool) {
	if !s.key.members().inStepIsCheaper(count) {
		return nil
	}
	s.key.tx.Hold(finderBytes)
	return (&finder{set: s}).contains
}

// DropFinders says that so many results of Set.Finder will not be used again.
func (tx *Tx) DropFinders(count int) { tx.release(int64(count) * finderBytes) }

// finderBytes is about the memory of a finder's page.
const finderBytes = 128 * kibibyte

// A finder holds one page of a set at a time.
type finder struct {
	set      Set
	page     elementBuffer
	unpassed []Element
	lastPage bool
}

func (f *finder) contains(member []byte) bool {
	for {
		for ; len(f.unpassed) > 0; f.unpassed = f.unpassed[1:] {
			if order := CompareNames(f.unpassed[0].Member, member); order >= 0 {
				return order == 0
			}
		}
		if f.lastPage {
			return false
		}
		f.turnTo(records.CursorOf(member))
	}
}

func (f *finder) turnTo(cursor Cursor) {
	const elementBytes = 56
	f.page.reset()
	step := page{left: math.MaxInt, room: finderBytes}
	f.set.key.walkMembers(cursor, func(member, _ []byte) bool {
		admitted := step.admits(member, elementBytes)
		if admitted {
			f.page.add(Element{Member: member})
		}
		return admitted
	})
	f.unpassed, f.lastPage = f.page.elements, step.next == 0
}

// Add adds a member, and reports whether it is new.
func (s Set) Add(member []byte) bool {
	s.key.chargeWrite(len(member))
	return s.key.members().put(TypeSet, member, nil)
}

// AddAll adds some members, which may repeat, and returns how many are new.
func (s Set) AddAll(members [][]byte) (added int) {
	before := s.Len()
	for _, member := range members {
		s.key.records.Step(1)
		s.key.chargeWrite(len(member))
	}
	if store := s.key.store(); !s.key.exists() && store.CacheIsFull() && store.packing.fitsUnchanged(members) {
		packedMembers{s.key}.merge(members)
		return s.Len()
	}
	for len(members) > 1 && !s.key.spread() {
		s.key.stepOverPacked()
		merged := packedMembers{s.key}.mergeFirst(members)
		members = members[merged:]
	}
	for i := range s.Members(members) {
		s.key.members().put(TypeSet, members[i], nil)
	}
	return s.Len() - before
}

// Remove deletes a member, and reports whether there was one.
func (s Set) Remove(member []byte) bool {
	s.key.chargeRemoval(len(member))
	return s.key.members().remove(member)
}

// RemovePresent is a faster Remove for a member that is known to be in the set.
func (s Set) RemovePresent(member []byte) {
	s.key.chargeRemoval(len(member))
	s.key.members().removePresent(member)
}

// Fill makes the set of some distinct members under an absent key, without looking for each or caching it.
func (s Set) Fill(elements []Element) {
	for _, e := range elements {
		s.key.chargeWrite(len(e.Member))
		s.key.members().addNew(e.Member)
	}
}

// All yields the members.
func (s Set) All() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		s.key.walkMembers(0, func(member, _ []byte) bool { return yield(member) })
	}
}

// Scan visits about count members from a cursor, where 0 starts, and returns the next cursor, where 0 ends.
func (s Set) Scan(cursor Cursor, count int, visit func(member []byte)) Cursor {
	return s.key.scanMembers(cursor, count, func(member, _ []byte) { visit(member) })
}

// View returns the whole set as it is now.
func (s Set) View() *View { return s.key.members().view() }
