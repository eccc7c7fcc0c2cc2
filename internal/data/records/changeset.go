package records

import (
	"bytes"
)

const (
	// searchedChanges is the most changes that a change set searches one by one, without an index.
	searchedChanges = 8
	// keptChangeBytes is the largest change set whose memory is kept for the next Tx.
	keptChangeBytes = 64 * kibibyte
)

// A changeSet is the records that one Tx has written. It is a layer that no other Tx reads.
type changeSet struct {
	*layer
	uses []recordUse // one for each of the layer's changes
	// lent says that a job has been given the layer, and may still read it if the Tx was cancelled.
	lent  bool
	large bool // see Tx.MarkLarge
}

// recordUse says how a changed record is found, and what its commit does to the cache.
type recordUse struct {
	hash    uint32 // of the key, unless only scans read it
	caching caching
}

type caching uint8

const (
	onlyScanned caching = iota // it is never cached or looked up
	cacheIt
	uncacheIt
	notCached // it is new, so the cache cannot have it
)

// find returns the number of the change that put the key, or -1.
func (c *changeSet) find(key []byte, hash uint32) int32 {
	if len(c.uses) > searchedChanges {
		return c.layer.find(key, hash)
	}
	for number, use := range c.uses {
		if use.hash == hash && use.caching != onlyScanned && bytes.Equal(c.key(int32(number)), key) {
			return int32(number)
		}
	}
	return -1
}

// put replaces the key's earlier change, if there is one, and returns the change's number.
func (c *changeSet) put(key []byte, r Record, use recordUse) int32 {
	if number := c.find(key, use.hash); number >= 0 {
		c.overwrite(number, key, r)
		c.uses[number] = use
		return number
	}
	return c.append(key, r, use)
}

// append adds a change, and returns its number.
func (c *changeSet) append(key []byte, r Record, use recordUse) int32 {
	number := int32(len(c.uses))
	c.add(key, r)
	c.uses = append(c.uses, use)
	switch {
	case number > searchedChanges:
		c.enterInIndex(number)
	case number == searchedChanges:
		c.indexAll()
	}
	return number
}

func (c *changeSet) indexAll() {
	for number := range int32(len(c.uses)) {
		c.enterInIndex(number)
	}
}

func (c *changeSet) enterInIndex(number int32) {
	if use := c.uses[number]; use.caching != onlyScanned {
		c.index.Insert(indexEntry(use.hash, number))
	}
}

func (c *changeSet) discard() {
	if c.bytes() > keptChangeBytes || c.lent {
		*c = changeSet{layer: newLayer()}
		return
	}
	if len(c.uses) > searchedChanges {
		c.index.Clear()
	}
	c.truncate()
	c.uses, c.large = c.uses[:0], false
}

// ChangedBytes returns the memory of the Tx's changes so far.
func (tx *Tx) ChangedBytes() int64 { return tx.changes.bytes() }

// absorb moves the contents of a change set into the partition's committed records.
func (p *Partition) absorb(set *changeSet) {
	into := p.openLayer()
	earlierClears := int32(len(into.cleared))
	into.cleared, into.freed = append(into.cleared, set.cleared...), append(into.freed, set.freed...)
	for _, keys := range set.cleared {
		p.forgetDerivedFrom(keys)
	}
	into.reserve(len(set.arena), len(set.changes))
	for i, use := range set.uses {
		from, key, r := &set.changes[i], set.key(int32(i)), set.record(int32(i))
		number := int32(len(into.changes))
		if use.caching == onlyScanned {
			into.addInGroup(key, r, from.group)
		} else {
			number = p.commitPut(key, r, use)
		}
		to := &into.changes[number]
		to.clears, to.added = earlierClears+from.clears, from.added
	}
	set.discard()
}

// commitPut changes a committed record and every copy of it in memory. It returns the change's number in the open layer.
func (p *Partition) commitPut(key []byte, r Record, use recordUse) (number int32) {
	s := p.store
	if filter := p.filterOf(key); filter != nil && r.Found && !s.memory.cache.has(key, use.hash) {
		filter.add(key)
	}
	switch use.caching {
	case cacheIt:
		s.memory.cache.put(key, use.hash, r, false)
	case uncacheIt:
		s.memory.cache.remove(key)
	default:
	}
	if f := s.fetches[string(key)]; f != nil {
		f.overtaken = true
	}
	if m := p.scanCacheOf(key); m != nil {
		m.follow(key, r)
	}
	return p.openLayer().put(key, use.hash, r)
}

// forgetDerivedFrom drops what was derived from a collection of which a span has been cleared.
func (p *Partition) forgetDerivedFrom(keys Span) {
	switch spaceOf(keys.From) {
	case spaceScores:
		p.forgetSortedSet(familyOf(keys.From).generation)
	case spaceMembers:
		p.forgetRanks(familyOf(keys.From))
		p.forgetFilter(familyOf(keys.From))
		if m := p.scanCacheOf(keys.From); m != nil {
			m.drop()
		}
	default:
	}
}
