package records

import (
	"slices"

	"lanternfall.example/tallow/internal/data/zset"
)

// A tree that is evicted or deleted stays in memory for as long as a reader has a view of it. Such trees get the
// memory that the cached ones leave of their share. Beyond that the oldest's views fail, which closes its readers.

func (c *sortedSetCache) keepForViews(set *zset.SortedSet) {
	if set.Viewed() {
		c.viewed = append(c.viewed, set)
	}
}

// trimViewed lets go of the trees that have no reader left, or no memory.
func (m *memory) trimViewed() {
	sets := &m.sortedSets
	if len(sets.viewed) == 0 {
		return
	}
	room := m.budget.sortedSets() - sets.bytes
	for _, set := range slices.Backward(sets.viewed) {
		if size := int64(set.Bytes()); set.Viewed() && size <= room {
			room -= size
		} else {
			set.EndViews()
		}
	}
	sets.viewed = slices.DeleteFunc(sets.viewed, func(set *zset.SortedSet) bool { return !set.Viewed() })
}
