package node

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestPartitionsShareOneWindowOfExpiries(t *testing.T) {
	const partitions = 1000
	line, now := reapLine{turns: map[clustermap.PartitionID]*reapTurn{}}, time.Unix(1, 0)
	start := func() (turns []*reapTurn, keys int) {
		for turn := line.next(now); turn != nil; turn = line.next(now) {
			turns, keys = append(turns, turn), keys+turn.share
		}
		return turns, keys
	}
	line.age(now)
	for id := range clustermap.PartitionID(partitions) {
		line.lineUp(id, true)
	}
	served := map[clustermap.PartitionID]bool{}
	for range partitions * leastShare / leastWindow {
		turns, keys := start()
		if keys != leastWindow {
			t.Fatalf("%d keys are under way", keys)
		}
		for _, turn := range turns {
			served[turn.partition] = true
			line.end(turn, true)
		}
	}
	if len(served) != partitions {
		t.Errorf("only %d partitions have had a turn", len(served))
	}
	start() // and these never end
	now = now.Add(time.Hour)
	line.age(now)
	if _, keys := start(); keys != mostWindow {
		t.Errorf("after an hour's backlog, and beside turns that are stuck, %d keys are under way", keys)
	}
}
