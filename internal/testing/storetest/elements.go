package storetest

import (
	"bytes"
	"fmt"

	"lanternfall.example/tallow/internal/data/values"
)

// Describe gives an element as text.
func Describe(e values.Element) string { return fmt.Sprintf("%s=%s/%v", e.Member, e.Value, e.Score) }

// ViewWhole opens a view of a whole collection.
func ViewWhole(k *values.Key) *values.View {
	switch k.Type() {
	case values.TypeHash:
		return k.Hash().View()
	case values.TypeSet:
		return k.Set().View()
	case values.TypeList:
		return k.List().View(0, k.Len())
	default:
		return k.SortedSet().View(0, k.Len(), false)
	}
}

// Drain describes the rest of a view, and closes it.
func Drain(view *values.View) (all []string) {
	defer view.Close()
	for element, ok := view.Next(); ok; element, ok = view.Next() {
		all = append(all, Describe(element))
	}
	return all
}

// ElementsOf describes a key's elements.
func ElementsOf(k *values.Key) (all []string) {
	Walk(k, func(e values.Element) { all = append(all, Describe(e)) })
	return all
}

// Walk visits a key's elements through its iterators.
func Walk(k *values.Key, visit func(values.Element)) {
	k.All(func(e values.Element) bool { visit(e); return true })
}

// Types lists every type that a key can have.
func Types() (all []values.Type) {
	for kind, valid := values.ParseType(1); valid; kind, valid = values.ParseType(uint64(kind) + 1) {
		all = append(all, kind)
	}
	return all
}

// MemberAt returns a copy of the member at a rank.
func MemberAt(k *values.Key, rank int) (member []byte) {
	k.VisitRanks([]int{rank}, func(_ int, element values.Element) { member = bytes.Clone(element.Member) })
	return member
}
