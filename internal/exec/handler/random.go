package handler

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"lanternfall.example/tallow/internal/data/values"
)

// A random element is the one at a random rank, so every element has the same chance
// whatever the names are, and every replica finds the same one.

func init() {
	bind(handlers{
		"srandmember": func(c *run) { randomElements(c, values.TypeSet, "", memberArray) },
		"hrandfield":  func(c *run) { randomElements(c, values.TypeHash, "withvalues", valuePairs) },
		"zrandmember": func(c *run) { randomElements(c, values.TypeSortedSet, "withscores", scorePairs) },
		"randomkey":   randomKey,
		"spop":        popMembers,
	})
	bindForecasts(forecasts{"spop": (*forecaster).pop})
	bindPops(values.TypeSet, "spop")
}

// randomElements runs "key [count [flag]]", where flag, if there is one, asks for the flagged shape.
func randomElements(c *run, kind values.Type, flag string, flagged shape) {
	if len(c.args) == 2 {
		switch key, ok := c.key(1, kind); {
		case !ok || !exists(key):
			c.null()
		case c.picksLater(key):
			c.sampleLater(key, memberArray, 1)
		default:
			c.pickOne(key, func(element values.Element) { c.bulk(element.Member) })
		}
		return
	}
	c.require(flag != "" || len(c.args) == 3, errSyntax)
	count, form := c.negatable(2), memberArray
	if c.trailingFlag(3, flag) {
		form, c.wantsValues = flagged, true
		c.require(max(count, -count) <= math.MaxInt64/2, errOutOfRange)
	}
	key, ok := c.key(1, kind)
	switch {
	case !ok:
	case count > 0 && c.picksLater(key):
		c.header(form, atMost(count, key.Len()))
		c.sampleLater(key, form, atMost(count, key.Len()))
	case count >= 0 || !exists(key):
		c.elements(form, c.sample(key, atMost(max(count, 0), key.Len())))
	case c.canBuild(int(-count)):
		c.draw(key, form, int(-count))
	}
}

// chance returns the command's random numbers. An entry's seed has only 32 bits, which would share
// out unevenly among millions of members, so the entry's version is mixed in.
func (c *run) chance() *rand.PCG {
	if !c.seeded {
		stream := c.Seed ^ 0x9e3779b97f4a7c15
		if !c.keepsOldPicks() {
			stream ^= cmp.Or(c.SeedVersion, c.Tx.SeedVersion())
		}
		c.generator.Seed(c.Seed, stream)
		c.seeded = true
	}
	return &c.generator
}

// below returns a random number from 0 to limit-1. The remainder's bias is below limit in 2 to the 64.
func (c *run) below(limit int) int { return int(c.chance().Uint64() % uint64(limit)) }

// pickOne visits a random element of a hash, set or sorted set that exists.
func (c *run) pickOne(key *values.Key, visit func(values.Element)) {
	if c.keepsOldPicks() {
		visit(c.oldPick(key))
		return
	}
	key.VisitRanks([]int{c.below(key.Len())}, func(_ int, element values.Element) { visit(element) })
}

// draw replies with count elements, each picked by itself.
func (c *run) draw(key *values.Key, form shape, count int) {
	if c.keepsOldPicks() {
		c.oldDraw(key, form, count)
		return
	}
	c.elements(form, c.elementsAt(key, count, func(ranks []int, limit int) {
		for i := range ranks {
			ranks[i] = c.below(limit)
		}
	}))
}

// sample returns count different elements, in a random order.
func (c *run) sample(key *values.Key, count int) []values.Element {
	switch {
	case !c.canBuild(count):
		return nil
	case c.keepsOldPicks():
		return c.oldSample(key, count)
	}
	return c.elementsAt(key, count, c.drawDistinct)
}

// picksLater reports whether the search for a key's random elements would hold up the partition, and need not.
func (c *run) picksLater(key *values.Key) bool { return key.WalksToRanks() && c.isOnlyCopy() }

// sampleLater adds count different fields, in the hash's order, and leaves the search for them to a view.
func (c *run) sampleLater(key *values.Key, form shape, count int) {
	if !c.canBuild(count) {
		return
	}
	var ranks []int
	limit := key.Len()
	c.Tx.Compute(count, func() {
		ranks = make([]int, count)
		c.drawDistinct(ranks, limit)
		slices.Sort(ranks)
	})
	c.Tx.ChargeSnapshot()
	c.deferView(form, key.Hash().ViewRanks(ranks), count)
}

// drawDistinct is the start of a shuffle of all ranks below limit, in which only those that have moved are written down.
func (c *run) drawDistinct(ranks []int, limit int) {
	moved := make(map[int]int, len(ranks))
	rankAt := func(place int) int {
		if rank, hasMoved := moved[place]; hasMoved {
			return rank
		}
		return place
	}
	for i := range ranks {
		place := i + c.below(limit-i)
		ranks[i], moved[place] = rankAt(place), rankAt(i)
	}
}

// elementsAt copies the elements at count ranks that draw chooses, finding them all in one pass.
func (c *run) elementsAt(key *values.Key, count int, draw func(ranks []int, limit int)) []values.Element {
	var order, ascending []int
	var elements []values.Element
	limit := key.Len()
	c.Tx.Compute(count, func() {
		ranks := make([]int, count)
		draw(ranks, limit)
		order, ascending, elements = make([]int, count), make([]int, count), make([]values.Element, count)
		for i := range order {
			order[i] = i
		}
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
		for i, place := range order {
			ascending[i] = ranks[place]
		}
	})
	key.VisitRanks(ascending, func(i int, element values.Element) {
		if !c.wantsValues {
			element.Value = nil
		}
		elements[order[i]] = c.detach(element)
	})
	if !c.ok() {
		return nil
	}
	return elements
}

func popMembers(c *run) {
	count, counted := int64(1), len(c.args) > 2
	if counted && c.require(len(c.args) == 3, errSyntax) {
		count = c.atLeast(2, 0, errNegative)
	}
	key, ok := c.key(1, values.TypeSet)
	switch {
	case !ok:
	case !counted && !exists(key):
		c.null()
	case !counted:
		c.popOne(key)
	case count >= int64(key.Len()):
		c.replySet(key)
		key.Delete()
	case c.keepsOldPicks():
		c.header(memberSet, int(count))
		for range count {
			c.popOne(key)
		}
	case values.StreamsPop(key.Size(), int(count), c.rules()):
		c.popMany(key.Set(), int(count))
	default:
		popped := c.sample(key, int(count))
		c.elements(memberSet, popped)
		for _, element := range popped {
			key.Set().RemovePresent(element.Member)
		}
	}
}

func (c *run) popOne(key *values.Key) {
	c.pickOne(key, func(element values.Element) { c.scratch = append(c.scratch[:0], element.Member...) })
	key.Set().RemovePresent(c.scratch)
	c.bulk(c.scratch)
}

// popMany picks ranks as Floyd does, and replies in the order of those.
func (c *run) popMany(set values.Set, count int) {
	const ranksPerByte = 8
	limit := set.Len()
	c.Tx.Visit(limit)
	c.Tx.Charge(int64(limit / ranksPerByte))
	var selection values.Selection
	c.Tx.Compute(count, func() {
		selection = values.NewSelection(limit)
		for last := limit - count; last < limit; last++ {
			rank := c.below(last + 1)
			if selection.Has(rank) {
				rank = last
			}
			selection.Add(rank)
		}
	})
	c.expect(set.Size(), count)
	c.header(memberSet, count)
	for member := range set.Selected(selection) {
		if !c.element(memberSet, values.Element{Member: member}) {
			break
		}
	}
	if !c.overflowed {
		set.RemoveSelected(selection, count)
	}
}

// randomKey draws a few ranks, for one of a key that has not expired. Where nearly all have, it leaves the search to a view.
func randomKey(c *run) {
	ranks, draws := c.Tx.KeyRanks(), 8
	if ranks == 0 {
		c.null()
		return
	}
	if c.Partition.SearchesForLiveKey() {
		draws = 0
	}
	for range draws {
		if name, live := c.Tx.KeyAt(c.below(ranks)); live {
			c.bulk(name)
			return
		}
	}
	c.deferView(memberOrNull, c.Tx.LiveKey(rand.New(new(*c.chance()))), 1)
}
