package records_test

import (
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

const copiedMembers = 40_000

func copyBoard(core *storetest.Core, to string) {
	storetest.ApplyAt(core, 0, 1, func(tx *values.Tx) { tx.Key([]byte("board")).CopyTo(tx.Key([]byte(to))) })
}

// churnBoard changes, removes or brings back a thousand members.
func churnBoard(core *storetest.Core, round int) {
	storetest.Write(core, 0, "board", func(k *values.Key) {
		for i := round * 700; i < round*700+1000; i++ {
			if member := storetest.MemberName(i % (copiedMembers + 500)); (i+round)%7 == 0 {
				k.SortedSet().Remove(member)
			} else {
				k.SortedSet().Increment(member, 1)
			}
		}
	})
}

func isCongested(core *storetest.Core, id records.PartitionID) (congested bool) {
	core.Do(func() { congested = core.Store.Partition(id).Congested() })
	return congested
}

func TestChangesBehindACopyHaveTheirOwnAllowance(t *testing.T) {
	const memory = 128 << 20
	core := openWithMemory(t, memory)
	storetest.Fill(core, 0, "board", values.TypeSortedSet, copiedMembers)
	core.Await(core.Store.Flush)
	release := core.Store.HoldJobs()
	copyBoard(core, "copy")
	for round := 0; !isCongested(core, 0) && round < 1000; round++ {
		churnBoard(core, round)
	}
	if held := storetest.StatsOf(core).BacklogBytes; held < memory/16 || held > memory/8 {
		t.Errorf("writers first waited with %d bytes behind the copy", held)
	}
	if isCongested(core, 1) {
		t.Error("a partition of another stripe waits too")
	}
	core.Await(func(done func()) {
		core.Store.Partition(0).WhenRelieved(done)
		release()
	})
}

func TestCopyOfAnySizeLetsItsEntryEndFirst(t *testing.T) {
	core := openWithMemory(t, 128<<20)
	storetest.Fill(core, 0, "board", values.TypeSortedSet, copiedMembers)
	core.Do(func() {
		var tx records.Tx
		p := core.Store.Partition(0).Partition
		tx.Begin(p)
		board := tx.Area.Scores(tx.LastGeneration)
		defer core.Store.HoldJobs()()
		tx.StreamCopy(board, 2<<30, tx.NewGeneration())
		tx.Commit()
		if !p.IsBeingWritten(p.State().LastGeneration) {
			t.Error("the copy has ended without a turn")
		}
	})
}

func TestCopiesThatOverlapEachShowTheirOwnInstant(t *testing.T) {
	core := openWithMemory(t, 128<<20)
	storetest.Fill(core, 0, "board", values.TypeSortedSet, copiedMembers)
	release := core.Store.HoldJobs()
	want := map[string][]string{}
	for i, name := range []string{"first", "second", "third", "board"} {
		for round := range 15 {
			churnBoard(core, i*10+round)
		}
		want[name] = storetest.Read(core, 0, "board", storetest.ElementsOf)
		copyBoard(core, name)
	}
	release()
	for name, elements := range want {
		if !slices.Equal(storetest.Read(core, 0, name, storetest.ElementsOf), elements) {
			t.Errorf("%s is not the board as it was", name)
		}
	}
}

func TestReadersShareTheChangesBehindACopyUpToALimit(t *testing.T) {
	core := openWithMemory(t, 128<<20)
	storetest.Fill(core, 0, "board", values.TypeSortedSet, copiedMembers)
	var open []*values.View
	closeAll := func() {
		for _, view := range open {
			core.Do(view.Close)
		}
		open = nil
	}
	defer closeAll()
	// chargedShare opens readers behind a new copy, and returns what the last pays for, as a share of the changes.
	chargedShare := func() (share float64) {
		core.Await(core.Store.Flush)
		defer core.Store.HoldJobs()()
		copyBoard(core, "copy")
		for round := 0; !isCongested(core, 0) && round < 1000; round++ {
			churnBoard(core, round)
		}
		changes := storetest.StatsOf(core).BacklogBytes
		for range 8 {
			share = storetest.Read(core, 0, "board", func(k *values.Key) float64 {
				view := k.SortedSet().View(0, k.Len(), false)
				open = append(open, view)
				return float64(view.Held()) / float64(changes)
			})
		}
		return share
	}
	if share := chargedShare(); share > 0.25 {
		t.Errorf("each reader pays for %.2f of the changes", share)
	}
	if share := chargedShare(); share < 0.75 {
		t.Errorf("while stalled readers keep an earlier copy's changes, a reader pays for only %.2f of the next one's", share)
	}
	closeAll()
	if share := chargedShare(); share > 0.25 {
		t.Errorf("after the others have closed, a reader pays for %.2f of the changes", share)
	}
}
