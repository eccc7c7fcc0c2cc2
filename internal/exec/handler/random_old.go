package handler

import (
	"bytes"

	"lanternfall.example/tallow/internal/data/values"
)

// This file picks as release 0.1 did. Its entries changed sets by these picks, and stored them
// in replies under request IDs, so they must come out the same at each replay.

func (c *run) oldPick(key *values.Key) (picked values.Element) {
	if key.Type() != values.TypeSortedSet {
		return key.PickByCursor(c.chance().Uint64())
	}
	key.VisitRanks([]int{c.below(key.Len())}, func(_ int, element values.Element) {
		picked = values.Element{Member: bytes.Clone(element.Member), Score: element.Score}
	})
	return picked
}

func (c *run) oldDraw(key *values.Key, form shape, count int) {
	c.header(form, count)
	for left := count; left > 0 && !c.overflowed; left-- {
		c.element(form, c.oldPick(key))
	}
}

// oldSample picks until it has enough, unless count is so large a share that repeats would make a shuffle cheaper.
func (c *run) oldSample(key *values.Key, count int) []values.Element {
	if 3*count > key.Len() && key.Len() <= MaxBuiltElements {
		all := c.collect(key)
		if !c.ok() {
			return nil
		}
		for i := range count {
			j := i + c.below(len(all)-i)
			all[i], all[j] = all[j], all[i]
		}
		return all[:count]
	}
	chosen := make([]values.Element, 0, count)
	seen := make(map[string]bool, count)
	for len(chosen) < count && c.ok() {
		element := c.oldPick(key)
		if !seen[string(element.Member)] && c.canHold(len(element.Member)+len(element.Value)) {
			seen[string(element.Member)] = true
			chosen = append(chosen, element)
		}
	}
	return chosen
}
