package replica

import (
	"math/bits"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestTakeSetsAgreeWithSetsOfBits(t *testing.T) {
	const versions = 5
	setOf := func(mask uint) takeSet {
		s := takeSet{upTo: uint64(bits.Len(mask))}
		for bit := range s.upTo {
			if mask>>bit&1 == 0 {
				s.except = append(s.except, bit+1)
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

func TestSetsOfTakesHaveExceptionsOnlyFromLevel6(t *testing.T) {
	for level, want := range map[clustermap.Level]int{clustermap.Level5: 0, clustermap.Level6: 1} {
		p := newSuccessor()
		p.r.lead.settings.Level = level
		p.expectEnded(t, p.takeFrom("a"), p.takeFrom("b"))
		locks := p.r.host.Machine.Blocks(p.r.id).Locks()
		if set := p.r.setOfOnly([]uint64{max(locks[0].Version, locks[1].Version)}); len(set.except) != want {
			t.Errorf("at level %d the set of the later of two open takes is %+v", level, set)
		}
	}
}
