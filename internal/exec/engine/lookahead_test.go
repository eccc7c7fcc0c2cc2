package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

// someHotEntries runs mostly lone increments, and returns their replies.
func (n *node) someHotEntries(random *rand.Rand, count int) (replies []string) {
	for len(replies) < count {
		calls := hotBoardCalls(random)
		isPlain := len(calls) == 1 && strings.Count(calls[0], "board") == 1
		if !isPlain && random.IntN(10) != 0 {
			continue
		}
		for _, lines := range calls {
			payload := n.block(splitBlock(lines)...).AppendPayload(nil)
			if isPlain {
				payload = requestFor(strings.Fields(lines)...).Payload
			}
			var reply call.Reply
			n.apply(n.nextEntry(payload), &reply)
			if replies = append(replies, n.describe(&reply)); strings.Contains(lines, "PEXPIRE") {
				n.now += 2
			}
		}
	}
	return replies
}

func (n *node) preview(entries []call.Entry) {
	calls := make([]call.Previewed, len(entries))
	for i := range entries {
		calls[i] = call.Previewed{Partition: testPartition, Call: call.New(entries[i].Payload)}
		calls[i].Committed = true
	}
	n.onCore(func() { n.engine.Preview(calls) })
}

func TestLookingAheadChangesNoReply(t *testing.T) {
	const largeBoard, enough, mostRounds = 70_000, 5000, 200
	plain, ahead, random := newHotBoard(t), newHotBoard(t), rand.New(rand.NewPCG(*seedFlag, 1))
	for _, n := range []*node{plain, ahead} {
		n.fill("ZADD", "board", largeBoard, func(i int) []string { return []string{fmt.Sprint(i % 999), playerName(i)} })
	}
	for round, found := 0, uint64(0); found < enough; round++ {
		if round == mostRounds {
			t.Fatalf("only %d members were found ahead", found)
		}
		first := len(plain.log)
		want := plain.someHotEntries(random, 3000)
		entries, replies := plain.log[first:], make([]call.Reply, len(want))
		for from, to := 0, 0; to < len(entries); from = to {
			to = min(from+1+random.IntN(64), len(entries))
			ahead.share("board")
			ahead.onCore(func() { ahead.engine.LookAhead(testPartition, entries[from:min(from+random.IntN(1500), len(entries))]) })
			time.Sleep(time.Duration(random.IntN(100*(round+1))) * time.Microsecond) // the helper may be early or late
			ahead.preview(entries[from:to])
			ahead.applyInBundles(entries[from:to], replies[from:to])
		}
		for i := range replies {
			if got := ahead.describe(&replies[i]); got != want[i] {
				t.Fatalf("seed %d: %.200q\n got %s\nwant %s", *seedFlag, entries[i].Payload, got, want[i])
			}
		}
		ahead.onCore(func() { found = ahead.engine.Store().FoundAhead() })
	}
	if plain.digest() != ahead.digest() {
		t.Error("the digests differ")
	}
	ahead.expect("ZRANGE board -3000 -1 WITHSCORES", plain.do("ZRANGE board -3000 -1 WITHSCORES").String())
}
