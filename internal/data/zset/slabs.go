package zset

import (
	"math/bits"
	"unsafe"
)

// The garbage collector waits for memory at each object that it marks, which for a million leaves
// and pages of names takes half a second. So a large set has them in slabs, which grow with it.
const mostSlabBytes = 512 << 10

// leafSlabs is a stack of leaves. A removal fills its hole with the top one, so a set that shrinks frees whole slabs.
// A leaf's number is its place, so finding it takes no table that is too large for the processor's cache.
type leafSlabs struct {
	used [][]leaf // none is empty
	// spare keeps a set that hovers at the end of a slab from allocating one each time.
	spare    []leaf
	capacity int
}

const leafBytes = int(unsafe.Sizeof(leaf{}))

func (s *leafSlabs) bytes() int { return s.capacity * leafBytes }

// slabLeaves is how many numbers each slab takes, however few leaves it holds. The first slab's begin there, so none is 0.
const slabLeaves = nodeID(mostSlabBytes / leafBytes)

// at reads nothing of the leaf itself, which can therefore be prefetched.
func (s *leafSlabs) at(id nodeID) *leaf { return &s.used[id/slabLeaves-1][id%slabLeaves] }

func (s *leafSlabs) has(id nodeID) bool {
	slab := int(id/slabLeaves) - 1
	return 0 <= slab && slab < len(s.used) && int(id%slabLeaves) < len(s.used[slab])
}

// push returns an empty leaf with its number.
func (s *leafSlabs) push() *leaf {
	if top := len(s.used) - 1; top < 0 || len(s.used[top]) == cap(s.used[top]) {
		if s.spare == nil {
			// The allocator rounds up any size but a power of two.
			const unusedShare = 32
			s.spare = make([]leaf, 0, powerOfTwoUpTo(min(s.capacity/unusedShare, int(slabLeaves))))
			s.capacity += cap(s.spare)
		}
		s.used, s.spare = append(s.used, s.spare), nil
	}
	slab := &s.used[len(s.used)-1]
	// This writes the leaf. A fresh page that is first read, if only by a check for nil, faults twice.
	*slab = append(*slab, leaf{id: nodeID(len(s.used))*slabLeaves + nodeID(len(*slab))})
	return s.top()
}

func (s *leafSlabs) top() *leaf {
	slab := s.used[len(s.used)-1]
	return &slab[len(slab)-1]
}

func (s *leafSlabs) pop() {
	top := len(s.used) - 1
	slab := &s.used[top]
	if *slab = (*slab)[:len(*slab)-1]; len(*slab) == 0 {
		s.capacity -= cap(s.spare)
		s.spare, *slab, s.used = *slab, nil, s.used[:top]
	}
}

// adopt puts another stack's leaves on top, and returns what must be added to their numbers. That one must have had no pop.
func (s *leafSlabs) adopt(other *leafSlabs) (offset nodeID) {
	offset = nodeID(len(s.used)) * slabLeaves
	s.used, s.capacity = append(s.used, other.used...), s.capacity+other.capacity
	return offset
}

// powerOfTwoUpTo returns 1 at least.
func powerOfTwoUpTo(most int) int { return 1 << (bits.Len(uint(max(most, 1))) - 1) }
