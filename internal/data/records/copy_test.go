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

func TestNothingIsFetchedOfAGenerationUntilItIsWritten(t *testing.T) {
	size := records.Extent{Count: copiedMembers}
	for name, ask := range map[string]func(*records.Needs, *records.Partition, records.Generation){
		"record": func(n *records.Needs, p *records.Partition, g records.Generation) {
			n.Record(p, p.State().Area.HeaderKey(nil, []byte("another")), records.Uncounted)
			n.Record(p, p.State().Area.MemberKey(nil, g, storetest.MemberName(1)), records.Uncounted)
		},
		"filter": func(n *records.Needs, p *records.Partition, g records.Generation) {
			n.Filter(p, p.State().Area.Members(g), size.Count)
		},
		"scan cache": func(n *records.Needs, p *records.Partition, g records.Generation) {
			n.Members(p, g, records.Extent{Count: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			core := openWithMemory(t, 128<<20)
			storetest.Fill(core, 0, "board", values.TypeHash, size.Count)
			release := core.Store.HoldJobs()
			copyBoard(core, "copy")
			core.Await(func(done func()) {
				var missing records.Needs
				p := core.Store.Partition(0).Partition
				copied := p.State().LastGeneration
				ask(&missing, p, copied)
				p.Fetch(missing, func() {
					if r, known := p.Peek(p.State().Area.MemberKey(nil, copied, storetest.MemberName(1)), int64(size.Count)); known && !r.Found {
						t.Error("a field of the copy is taken for absent")
					}
					done()
				})
				release()
			})
		})
	}
}

func TestAReplyWaitsForEveryCopyOfItsEntry(t *testing.T) {
	core := openWithMemory(t, 128<<20)
	storetest.Fill(core, 0, "large", values.TypeHash, 5*copiedMembers)
	storetest.Fill(core, 0, "small", values.TypeHash, copiedMembers)
	var whenWritten func(done func())
	release := core.Store.HoldJobs()
	storetest.ApplyAt(core, 0, 1, func(tx *values.Tx) {
		for _, name := range []string{"large", "small"} {
			tx.Key([]byte(name)).CopyTo(tx.Key([]byte(name + " copy")))
		}
		whenWritten = tx.WhenWritten()
	})
	core.Await(func(done func()) {
		whenWritten(func() {
			if core.Store.Partition(0).HasJobs() {
				t.Error("a copy is still under way")
			}
			done()
		})
		release()
	})
}
