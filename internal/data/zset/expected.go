package zset

// expectedLeaves has the leaves that the latest prefetched increments will move to, by their members' refs. It spares
// each a second descent. Only increments touch it, so the set's readers may prefetch at the same time.
type expectedLeaves [256]nodeID

// leastExpecting is the size from which a set has them. A smaller one is shallow.
const leastExpecting = 1 << 12

func (t *tree) expect(r ref, destination nodeID) {
	if t.expected == nil {
		if t.length < leastExpecting {
			return
		}
		t.expected = new(expectedLeaves)
	}
	t.expected[uint8(r)] = destination
}

// takeExpected returns the leaf that a member is expected in, or 0.
func (t *tree) takeExpected(r ref) (id nodeID) {
	if t.expected != nil {
		id, t.expected[uint8(r)] = t.expected[uint8(r)], 0
	}
	return id
}

// seekExpected is seek with a guess at the leaf. However old the guess,
// a leaf with entries on both sides of the key is the right one.
func (t *tree) seekExpected(k key, id nodeID) place {
	if t.slabs.has(id) {
		l := t.leaf(id)
		if index := l.search(k, t.names); 0 < index && index < l.len() {
			return place{l, index}
		}
	}
	return t.seek(k)
}
