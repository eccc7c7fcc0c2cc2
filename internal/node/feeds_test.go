package node

import (
	"fmt"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

func TestGapGoesToTheStreamsThatItConcernsAndNoOthers(t *testing.T) {
	events := &clustermap.Events{Feeds: []clustermap.Feed{{ID: 1, Name: "all", Shards: 63}}}
	gap := feed.Change{End: 1, Feeds: []byte{1}, Record: feed.Flushed.Record().Append(nil)}
	for _, partitions := range []int{1, 300, 4096} {
		for id := range clustermap.PartitionID(partitions) {
			s, want := sorting{partitions: partitions, deliveries: map[shardOfFeed]*delivery{}}, map[int]bool{}
			s.deal(gap, feed.Source{Partition: id}, events)
			for slot, last := id.Slots(partitions); slot <= last; slot++ {
				want[int(slot)%63] = true
			}
			size := 0
			for shard := range 63 {
				d, isHere := s.deliveries[shardOfFeed{1, shard}], clustermap.SlotOf(feed.StreamKey("all", shard)).Partition(partitions) == id
				if (d != nil) != (want[shard] || isHere) {
					t.Fatalf("partition %d of %d gives shard %d %v", id, partitions, shard, d)
				} else if d != nil {
					size += len(d.batch.Bytes)
				}
			}
			if s.bytes != size {
				t.Fatalf("a round counts %d of its %d bytes", s.bytes, size)
			}
		}
	}
}

func TestFeedsGiveWayOnlyWhereThatMakesRoom(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		why  string
		room int64
		want []string
	}{
		{"the disk has room", 64 * mib, nil},
		{"the largest outbox makes enough", 60 * mib, []string{"1 30"}},
		{"a stream gives only what is missing", 29 * mib, []string{"1 30", "2 5"}},
		{"a stream gives one entry's worth at a time", -10 * mib, []string{"1 30", "2 8", "3 2"}},
		{"something else has filled the disk", -200 * mib, nil},
	} {
		var got []string
		for _, h := range surplusOf([]feedHolding{{3, "", 2 * mib, c.room}, {1, "", 30 * mib, c.room}, {2, "stream", 20 * mib, c.room}}, 3, 0) {
			got = append(got, fmt.Sprint(h.partition, h.bytes/mib))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s, but %q go, want %q", c.why, got, c.want)
		}
	}
	if got := surplusOf([]feedHolding{{1, "", keptFeedBytes, 0}}, 3, 0); got != nil {
		t.Errorf("%v goes, though it is too little to matter", got)
	}
	if got := surplusOf([]feedHolding{{1, "", 30 * mib, 60 * mib}}, 3, 4*mib); got != nil {
		t.Errorf("%v goes, though enough is being freed", got)
	}
}

func TestOpenBugFeedIsTrimmedInVain(t *testing.T) {
	const mib = 1 << 20
	var symptom error
	if got := surplusOf([]feedHolding{{1, "the only stream", 100 * mib, -250 * mib}}, 3, 0); got != nil {
		symptom = fmt.Errorf("%v goes, though the disk would be full without the whole stream", got)
	}
	knownbug.Expect(t, "feed-trimmed-in-vain", symptom)
}
