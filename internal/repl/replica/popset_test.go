package replica

import (
	"math/bits"
	"testing"
)

func TestTakeSetsAgreeWithSetsOfBits(t *testing.T) {
	const versions = 5
	setOf := func(mask uint) PopSet {
		s := PopSet{UpTo: uint64(bits.Len(mask))}
		for bit := range s.UpTo {
			if mask>>bit&1 == 0 {
				s.Except = append(s.Except, bit+1)
			}
		}
		return s
	}
	for a := range uint(1 << versions) {
		for b := range uint(1 << versions) {
			if got := setOf(a).hasAll(setOf(b)); got != (a|b == a) {
				t.Errorf("%v has all of %v: %t", setOf(a), setOf(b), got)
			}
			union := setOf(a).with(setOf(b))
			for bit := range uint64(versions) {
				if union.has(bit+1) != ((a|b)>>bit&1 == 1) {
					t.Errorf("%v with %v is %v", setOf(a), setOf(b), union)
				}
			}
		}
	}
}
