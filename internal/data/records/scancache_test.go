package records_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/base/coroutine"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

func openWithMemory(t *testing.T, memory int64) *storetest.Core {
	return storetest.Open(t, records.Options{FS: vfs.NewMem(), Dir: "store", Memory: memory})
}

// in a scan cache reports whether the nth collection of partition 0 is read from a scan cache.
func scanCached(core *storetest.Core, nth int) (complete bool) {
	core.Do(func() { complete = core.Store.Partition(0).HasScanCache(records.Generation(nth)) })
	return complete
}

// churn makes changes all over a collection that fill made.
func churn(k *values.Key, size int, random *rand.Rand) {
	for range 200 {
		member, other := storetest.MemberName(random.IntN(2*size)), storetest.MemberName(random.IntN(2*size))
		text := bytes.Repeat(member, 1+random.IntN(3)+random.IntN(100)/99*100)
		switch k.Type() {
		case values.TypeHash:
			k.Hash().Put(member, text)
			k.Hash().Remove(other)
		case values.TypeSet:
			k.Set().Add(member)
			k.Set().Remove(storetest.MemberAt(k, random.IntN(k.Len())))
		default:
			k.List().Put(random.IntN(k.Len()), text)
			k.List().Push(values.End(random.IntN(2)), member)
			k.List().Pop(values.End(random.IntN(2)))
		}
	}
	if k.Type() == values.TypeList {
		k.List().Insert(random.IntN(k.Len()), []byte("inserted"))
		k.List().Remove(slices.Clone(k.List().Get(random.IntN(k.Len()))), values.Head, 1)
	}
}

// The scan cache takes several steps to fill, with changes on both sides of its edge in between.
func TestScanCacheAgreesWithAStoreThatHasNoRoomForOne(t *testing.T) {
	const size = 20_000
	for _, kind := range storetest.CollectionTypes[:3] {
		t.Run(kind.String(), func(t *testing.T) {
			t.Parallel()
			roomy, tight := openWithMemory(t, 256<<20), openWithMemory(t, 4<<20)
			storetest.Fill(roomy, 0, "k", kind, size)
			storetest.Fill(tight, 0, "k", kind, size)
			for round := range uint64(10) {
				before := storetest.Read(tight, 0, "k", storetest.ElementsOf)
				view := storetest.Read(roomy, 0, "k", storetest.ViewWhole)
				for _, core := range []*storetest.Core{roomy, tight} {
					storetest.Write(core, 0, "k", func(k *values.Key) { churn(k, size, rand.New(rand.NewPCG(round, 0))) })
				}
				if !slices.Equal(storetest.Read(roomy, 0, "k", func(*values.Key) []string { return storetest.Drain(view) }), before) {
					t.Fatalf("round %d: a view shows later changes", round)
				}
				if !slices.Equal(storetest.Read(roomy, 0, "k", storetest.ElementsOf), storetest.Read(tight, 0, "k", storetest.ElementsOf)) {
					t.Fatalf("round %d: the stores differ", round)
				}
			}
			if !scanCached(roomy, 1) || scanCached(tight, 1) {
				t.Error("only the store with room should have a scan cache")
			}
		})
	}
}

func TestOnlyRepeatedScansEarnScanCachesAndTheyStayInTheBudget(t *testing.T) {
	core := openWithMemory(t, 8<<20)
	for i := range 100 {
		name := fmt.Sprint("set", i)
		storetest.Fill(core, 0, name, values.TypeSet, 2000)
		for walk, want := range []bool{false, false, true} {
			storetest.Read(core, 0, name, storetest.ElementsOf)
			if scanCached(core, i+1) != want {
				t.Fatalf("%s after walk %d: having a scan cache is not %v", name, walk+1, want)
			}
		}
	}
	if scanCached(core, 1) {
		t.Error("the oldest scan cache is still there")
	}
	if stats := storetest.StatsOf(core); stats.RecordBytes > stats.CacheBudget+stats.CacheBudget/16 {
		t.Errorf("the cache holds %d bytes of a budget of %d", stats.RecordBytes, stats.CacheBudget)
	}
}

// Each walk is first tried without its coroutine, as a short call is, and gives up when it must read the disk.
func TestTriesThatGiveUpDoNotStarveAScanCache(t *testing.T) {
	core := openWithMemory(t, 8<<20)
	storetest.Fill(core, 0, "set", values.TypeSet, 2000)
	for range 3 {
		core.Do(func() {
			var walker *coroutine.Coroutine
			walker = coroutine.New(func() {
				tx := core.Store.Partition(0).Read()
				defer tx.Abandon()
				defer func() {
					if cause := recover(); cause != (coroutine.Stopped{}) {
						t.Errorf("the try ended with %v", cause)
					}
				}()
				tx.RunOn(walker)
				storetest.ElementsOf(tx.Key([]byte("set")))
			})
			defer walker.Stop()
			walker.Try(time.Hour)
		})
		storetest.Read(core, 0, "set", storetest.ElementsOf)
	}
	if !scanCached(core, 1) {
		t.Error("three walks earned no scan cache")
	}
}

func TestSmallSetIsGatheredOffTheCoreWithTheWritesThatOvertakeIt(t *testing.T) {
	core := storetest.Cold(t, records.Options{}, func(core *storetest.Core) { storetest.Fill(core, 0, "set", values.TypeSet, 500) })
	storetest.Read(core, 0, "set", (*values.Key).Len)
	core.Await(func(done func()) {
		p := core.Store.Partition(0)
		p.Load([]byte("set"), values.Hint{Whole: true}, done)
		tx := p.Apply(storetest.Position(9), 1)
		set := tx.Key([]byte("set")).Set()
		set.Remove(storetest.MemberName(7))
		set.Add([]byte("new"))
		tx.End()
	})
	if !scanCached(core, 1) {
		t.Fatal("the set has no scan cache")
	}
	members := storetest.Read(core, 0, "set", storetest.ElementsOf)
	has := func(member []byte) bool {
		return slices.Contains(members, storetest.Describe(values.Element{Member: member}))
	}
	if len(members) != 500 || !has([]byte("new")) || has(storetest.MemberName(7)) {
		t.Errorf("the scan cache has the wrong %d members", len(members))
	}
}

func TestScanCacheIsNotFilledFromACopyThatIsStillBeingWritten(t *testing.T) {
	const size = 40_000
	for _, kind := range storetest.CollectionTypes[:3] {
		core := openWithMemory(t, 256<<20)
		storetest.Fill(core, 0, "k", kind, size)
		release := core.Store.HoldJobs()
		storetest.ApplyAt(core, 0, 1, func(tx *values.Tx) { tx.Key([]byte("k")).CopyTo(tx.Key([]byte("copy"))) })
		core.Do(func() {
			p := core.Store.Partition(0)
			p.EarnScanCache(p.State().LastGeneration)
		})
		time.AfterFunc(100*time.Millisecond, release)
		if got := storetest.Read(core, 0, "copy", storetest.ElementsOf); len(got) != size {
			t.Errorf("the copy of a %s shows %d elements", kind, len(got))
		}
	}
}
