package backup

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func at(seq clustermap.Seq) clustermap.Position { return clustermap.Position{Epoch: 1, Seq: seq} }

type testTrack struct {
	track
	t       *testing.T
	segment segmentNumber // the last
}

// newTestTrack has a base at entry 10, in segment 1.
func newTestTrack(t *testing.T) *testTrack {
	k := &testTrack{track: track{waitingBytes: new(atomic.Int64)}, t: t}
	k.beginBase(at(10)).finish(&storedBase{Name: "first"})
	k.expect(at(10), true, "first")
	return k
}

func (k *testTrack) beginBase(position clustermap.Position) *renewal {
	r := k.renew(k.segment + 1)
	if err := r.begin(position); err != nil {
		k.t.Fatal(err)
	}
	return r
}

func (k *testTrack) receive(after, count clustermap.Seq) {
	if err := k.Add(chunkAfter(at(after), 1, count)); err != nil {
		k.t.Fatal(err)
	}
}

func (k *testTrack) expect(end clustermap.Position, atCut bool, base string) portion {
	k.t.Helper()
	k.segment++
	taken, name := k.take(0, &header{Number: k.segment, Checkpoint: k.segment}, end), ""
	if taken.Base != nil {
		name = taken.Base.Name
	}
	if taken.atCut != atCut || name != base {
		k.t.Errorf("segment %d ends at %d on base %q, and atCut is %v", k.segment, taken.Seq, name, taken.atCut)
	}
	return taken
}

func TestSegmentStopsExactlyAtItsCut(t *testing.T) {
	k := newTestTrack(t)
	k.receive(10, 10)
	k.expect(at(13), true, "first")
	k.expect(clustermap.Position{Epoch: 2, Seq: 15}, false, "first")
	k.expect(at(21), false, "first")
	if left := k.waitingBytes.Load(); left != 0 {
		t.Errorf("%d bytes still count as waiting", left)
	}
}

func TestNewBaseWaitsForItsEntriesAndKeepsThoseAfterIt(t *testing.T) {
	k := newTestTrack(t)
	k.receive(10, 30)
	k.beginBase(at(15)).finish(&storedBase{Name: "second"})
	k.expect(at(14), true, "first")
	k.expect(at(20), true, "second")

	slow := k.beginBase(at(22))
	k.expect(at(25), true, "second")
	slow.finish(&storedBase{Name: "slow"})
	if from := k.expect(at(30), true, "slow").From; from != 4 {
		t.Errorf("entry 23 is in segment 4, and the chain starts at %d", from)
	}
	k.beginBase(at(27)).finish(&storedBase{Name: "behind"})
	if from := k.expect(at(35), true, "behind").From; from > 5 {
		t.Errorf("entry 28 is in segment 5, and the chain starts at %d", from)
	}
	k.beginBase(clustermap.Position{Epoch: 2, Seq: 36}).finish(&storedBase{Name: "of another history"})
	k.expect(at(40), true, "behind")
}

func TestLostLogGivesNoCutUntilThereIsANewBase(t *testing.T) {
	k := newTestTrack(t)
	overtaken := k.beginBase(at(10))
	k.receive(10, 0)
	if base, _ := k.newestBase(); base != nil {
		t.Error("no new base is wanted")
	}
	fresh := k.beginBase(at(50))
	overtaken.finish(&storedBase{Name: "overtaken"})
	k.expect(at(50), false, "")
	fresh.finish(&storedBase{Name: "fresh"})
	k.expect(at(10), false, "fresh")
	k.expect(at(50), true, "fresh")
}

func TestWrongClockIsKeptNearTheClusters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for skew, want := range map[int64]int64{300: 0, -60_000: -59_000, 60_000: 59_000} {
			var clock clusterClock
			clock.hear(time.Now().UnixMilli()+skew, time.Now())
			time.Sleep(time.Hour)
			if got := clock.now() - time.Now().UnixMilli(); got != want {
				t.Errorf("with the cluster %d ms ahead, labels are %d ms ahead", skew, got)
			}
		}
	})
}

func TestSelectionNamesThePartitionOfEveryKeyThatItHas(t *testing.T) {
	const count = 4096
	for _, test := range []struct {
		pattern, key string
		partitions   int
	}{
		{"season:7", "season:7", 1}, {"a{tag}*", "a{tag}{other}", 1}, {"{}{tag}*", "{}{tag}x", count},
		{"*{tag}", "{other}{tag}", count}, {"{ta?}", "{tag}", count}, {`a\*`, "a*", count},
	} {
		s := selection{[]byte(test.pattern)}
		found := s.partitions(count)
		if !s.has([]byte(test.key)) || len(found) != test.partitions || !slices.Contains(found, int(clustermap.SlotOf(test.key).Partition(count))) {
			t.Errorf("%q names %d partitions, or misses %q", test.pattern, len(found), test.key)
		}
	}
}
