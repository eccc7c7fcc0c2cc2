package handler

import (
	"bytes"
	"math/big"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file has the rules that only entries of earlier feature levels follow. Logs and archives hold commands, not their
// results, so an old entry must replay exactly as it first ran, even where that was a mistake.
// The logs in exec/engine/testdata test that.

// Each constant is the feature level at which a rule began. Its comment says what entries of lower levels do instead.
const (
	// See parseOldExtended.
	sinceHexIncrements = clustermap.Level3
	// A stored result that equals its one source is built element by element.
	sinceWholeCopies = clustermap.Level4
	// DROPREPLY is refused outside the first slot of its block, since a vote can't undo it.
	sinceDropsAreUndone = clustermap.Level5
	// FILLKEY can't pass the limit on a sorted set, and replaces a key even with a value that has expired.
	sinceFillsKeepLiveKeys = clustermap.Level5
	// A script's PUBLISH does not ask how many subscribers there are.
	sinceScriptsCountReach = clustermap.Level5
	// A feed's count does not leap with the generation.
	sinceCountsNameHistories = clustermap.Level7
	// IFNE is a syntax error in SET.
	sinceIfDifferent = clustermap.Level6
	// A tie-break that is too small for its score is rounded to none, so that any later one replaces it.
	sinceTieBreaksLast = clustermap.Level7
	// An intersection takes 0 times infinity for 0 only in its smallest operand.
	sinceAllWeighAlike = clustermap.Level7
	// A group's lag counts the entries that it has missed by a trim.
	sinceLagIsReadable = clustermap.Level7
)

// isOld reports whether the call follows release 0.1, even in the texts of errors, since a request ID may have stored one.
func (s *Scope) isOld() bool { return s.Level() < clustermap.Level2 }

// fitsOldLimit is canHold for what a later level charges elsewhere.
func (c *run) fitsOldLimit(size int) bool {
	if c.isOld() && c.require(c.built+size+builtOverhead <= MaxBuiltBytes, errTooLarge) {
		c.built += size + builtOverhead
	}
	return c.ok()
}

// copyBytes returns what a copy counts for, or any number above MaxBuiltBytes if it is more.
func copyBytes(key *values.Key) (size int) {
	switch key.Type() {
	case values.TypeString:
		return key.Len()
	case values.TypeList: // its recorded size is an estimate, in which replicas differ
		for element := range key.List().Range(0, key.Len()) {
			size += len(element) + builtOverhead
			if size > MaxBuiltBytes {
				break
			}
		}
		return size
	default:
		return int(key.Bytes()) + key.Len()*builtOverhead
	}
}

// parseOldExtended is parseExtended below Level3. It takes no hexadecimal, and differs at the ends of the range.
func parseOldExtended(text []byte) (*big.Float, bool) {
	value, _, err := big.ParseFloat(string(text), 10, extendedMantissaBits, big.ToNearestEven)
	if err != nil || value.IsInf() || bytes.ContainsAny(text, "pP") {
		return nil, false
	}
	exponent := value.MantExp(nil)
	return value, extendedMinExponent <= exponent && exponent <= extendedMaxExponent
}

// keepsOldPicks reports whether the call is an entry of release 0.1, which must replay as it ran.
func (c *run) keepsOldPicks() bool { return c.Tx.Logged() && c.Level() < clustermap.Level2 }

// Entries of release 0.1 changed sets by the picks below, and stored them in replies under request IDs.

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
