package values_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

func TestTreeThatComesAmidChangesOnTheDiskHasThoseThatCommit(t *testing.T) {
	t.Parallel()
	const members, rounds, changes = 50_000, 8, 20
	tight, roomy := storetest.Open(t, records.Options{Memory: 6 << 20}), storetest.Open(t, records.Options{Memory: 256 << 20})
	for _, core := range []*storetest.Core{tight, roomy} {
		storetest.Fill(core, 0, "0", values.TypeSortedSet, members)
		storetest.Fill(core, 0, "1", values.TypeSortedSet, members)
	}
	for round := range rounds {
		name, commits, loadsMidway := fmt.Sprint(round%2), round&2 == 0, round&4 == 0
		play := func(core *storetest.Core) []string {
			random := rand.New(rand.NewPCG(1, uint64(round)))
			member := func() []byte { return storetest.MemberName(members - changes + random.IntN(2*changes)) }
			change := func(k *values.Key) {
				for range changes {
					k.SortedSet().Increment(member(), 7)
					k.SortedSet().Put(member(), random.Float64())
					k.SortedSet().Remove(member())
				}
			}
			load := func(done func()) { core.Store.Partition(0).Load([]byte(name), values.Hint{}, done) }
			storetest.ApplyAt(core, 0, 1, func(tx *values.Tx) {
				change(tx.Key([]byte(name)))
				if loadsMidway {
					core.Pause(func() { core.Await(load) })
					change(tx.Key([]byte(name)))
				} else {
					load(func() {})
				}
				if !commits {
					tx.RollBack()
				}
			})
			for range 10 {
				storetest.Write(core, 0, name, change)
			}
			core.Await(load)
			return storetest.Read(core, 0, name, storetest.ElementsOf)
		}
		before := storetest.StatsOf(tight).BlockingReads
		if !slices.Equal(play(tight), play(roomy)) {
			t.Fatalf("round %d left other members than with both boards in memory", round)
		}
		if reads := storetest.StatsOf(tight).BlockingReads - before; reads < changes/2 {
			t.Errorf("round %d read only %d scores from the disk", round, reads)
		}
	}
}
