package hyperloglog

import (
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestEveryPairOfRegistersMergesWhateverItsNeighbours(t *testing.T) {
	const groupMask = 1<<(8*groupBytes) - 1
	for shift := 0; shift < 8*groupBytes; shift += registerBits {
		groupWith := func(value uint64) uint64 { return rand.Uint64()&groupMask&^(registerMask<<shift) | value<<shift }
		for a := range uint64(registerMask + 1) {
			for b := range uint64(registerMask + 1) {
				x, y := groupWith(a), groupWith(b)
				if got := higherRegisters(x, y); got>>shift&registerMask != max(a, b) {
					t.Fatalf("%016o and %016o gave %016o", x, y, got)
				}
			}
		}
	}
}

func TestAMemoFollowsAChangingSketchWithinItsBound(t *testing.T) {
	var memo Memo
	s := New(nil)
	for i := range 5 * mostRemembered {
		s.Add([]byte(strconv.Itoa(i)))
		if first, again := memo.Count(&s), memo.Count(&s); first != s.Count() || again != first {
			t.Fatalf("counts of %d and %d, want %d", first, again, s.Count())
		}
	}
	if size := len(memo.counts); size == 0 || size > mostRemembered {
		t.Errorf("%d counts are remembered", size)
	}
}
