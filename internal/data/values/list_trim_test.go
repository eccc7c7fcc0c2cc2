package values_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/storetest"
)

func pushElements(core *storetest.Core, count int, size func(i int) int) {
	for start := 0; start < count; start += 1000 {
		storetest.Write(core, 0, "k", func(k *values.Key) {
			for i := start; i < min(start+1000, count); i++ {
				k.List().Push(values.Tail, make([]byte, size(i)))
			}
		})
		storetest.AwaitRelief(core)
	}
}

// sizeError compares the list's recorded size with that of its elements.
func sizeError(core *storetest.Core) error {
	return storetest.Read(core, 0, "k", func(k *values.Key) error {
		var size int64
		for element := range k.List().Range(0, k.Len()) {
			size += int64(len(element))
		}
		if k.Bytes() != size {
			return fmt.Errorf("a list of %d bytes is recorded as %d", size, k.Bytes())
		}
		return nil
	})
}

func TestTrimLeavesTheExactSize(t *testing.T) {
	const count = 60_000
	longWithin := func(start, stop int) func(int) int {
		return func(i int) int {
			if i >= start && i < stop && i%1000 == 7 {
				return 1 << 20
			}
			return i % 5
		}
	}
	for name, test := range map[string]struct {
		size        func(i int) int
		start, stop int
	}{
		"the fewer stay, in several turns":  {longWithin(0, count), 20_000, 40_000},
		"the fewer go, in several turns":    {longWithin(0, count), 10_000, 50_000},
		"the fewer stay, and are heavier":   {longWithin(20_000, 40_000), 20_000, 40_000},
		"the fewer go, and are heavier":     {longWithin(0, 20_000), 20_000, count},
		"a turn ends with the head's range": {longWithin(0, count), 7008, 50_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			core := storetest.Cold(t, records.Options{}, func(core *storetest.Core) { pushElements(core, count, test.size) })
			storetest.Write(core, 0, "k", func(k *values.Key) { k.List().Trim(test.start, test.stop) })
			if err := sizeError(core); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestSizeOfACappedListDoesNotDrift(t *testing.T) {
	t.Parallel()
	const limit, batch = 20_000, 17_000
	core, random := storetest.Open(t, records.Options{}), rand.New(rand.NewPCG(1, 2))
	size := func(int) int { return random.IntN(10) + random.IntN(1000)/999*10_000 }
	pushElements(core, limit, size)
	for round := range 5 {
		pushElements(core, batch, size)
		storetest.Write(core, 0, "k", func(k *values.Key) { k.List().Trim(batch, k.Len()) })
		if err := sizeError(core); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
	}
}

// oldList has 10 MB, which an older build has recorded as 10 KB.
func oldList(t *testing.T, settings clustermap.Settings) *storetest.Core {
	core := storetest.Open(t, records.Options{})
	pushElements(core, 10_000, func(int) int { return 1000 })
	storetest.Write(core, 0, "k", func(k *values.Key) {
		k.SetRecordedBytes(10_000)
		settings.LastOldVersion = 1
		k.Tx().SetSettings(settings)
	})
	return core
}

// removeAt removes an element as LREM does, and returns what that is charged for the disk.
func removeAt(core *storetest.Core, index int) (charge int64) {
	storetest.Write(core, 0, "k", func(k *values.Key) {
		k.List().Put(index, []byte("x"))
		k.List().Remove([]byte("x"), values.Head, 1)
		charge = k.Tx().DiskCharge()
	})
	return charge
}

func TestEditThatMayRewriteAListWithAWrongSizeMendsItAndIsChargedForIt(t *testing.T) {
	t.Parallel()
	core := oldList(t, clustermap.Settings{Level: clustermap.Level4})
	if charge := removeAt(core, 4500); charge < 10_000_000 {
		t.Errorf("the edit is charged %d bytes", charge)
	}
	if err := sizeError(core); err != nil {
		t.Error(err)
	}
}

func TestEditsNearAnEndNeverRewriteAListWithAWrongSize(t *testing.T) {
	t.Parallel()
	core := oldList(t, clustermap.Settings{Level: clustermap.Level3})
	for i := range 64 { // which fills its header
		if charge := removeAt(core, 4500+2*i); charge > 1000 {
			t.Fatalf("at level 3 an edit is charged %d bytes", charge)
		}
	}
	for i := range 100 {
		removeAt(core, 100+2*i)
	}
	if rewrites := storetest.StatsOf(core).StreamedResults; rewrites > 0 {
		t.Errorf("the list was rewritten %d times", rewrites)
	}
	storetest.Install(t, core, 0, storetest.StreamOf(t, core, 0))
	if err := sizeError(core); err != nil {
		t.Errorf("after a snapshot: %v", err)
	}
}

func TestCopyOfAListWithAWrongSizeIsChargedItsTrueSize(t *testing.T) {
	t.Parallel()
	const elements, size = 5000, 1000
	core := storetest.Open(t, records.Options{})
	pushElements(core, elements, func(int) int { return size })
	storetest.Write(core, 0, "k", func(k *values.Key) {
		k.SetRecordedBytes(10_000)
		k.Tx().SetSettings(clustermap.Settings{LastOldVersion: 1})
	})
	storetest.Write(core, 0, "k", func(k *values.Key) {
		k.Tx().LimitDisk(1 << 30)
		k.CopyTo(k.Tx().Key([]byte("copy")))
		if charge := k.Tx().DiskCharge(); charge < elements*size || charge > elements*size*1.1 {
			t.Errorf("a copy of %d bytes is charged %d", elements*size, charge)
		}
	})
}
