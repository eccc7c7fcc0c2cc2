package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// longText differs in every part, so that a misplaced one shows.
func longText(size int) string {
	var text strings.Builder
	for text.Len() < size {
		fmt.Fprint(&text, text.Len(), " ")
	}
	return text.String()[:size]
}

func (n *node) expectText(want string, args ...string) {
	n.t.Helper()
	if got := n.call(args...).Text(); got != want {
		n.t.Fatalf("%.40q gave %d bytes, %.40q, want %d", args, len(got), got, len(want))
	}
}

func TestLongRepliesAreRepeatedWholeUntilTheyAreDropped(t *testing.T) {
	const framing = 4 // of a string's reply
	for _, size := range []int{idtable.PartBytes - framing, 2*idtable.PartBytes - framing, 3*idtable.PartBytes + 17} {
		n := newNode(t, engine.Options{})
		text, pop := longText(size), strings.Fields(once("a", "LPOP list"))
		n.call("RPUSH", "list", text, "next")
		n.now += 1000
		for range 2 {
			n.expectText(text, pop...)
		}
		n.reopen()
		n.expectText(text, pop...)
		n.expect("LLEN list", ":1")
		replayed := newNode(t, engine.Options{})
		for _, entry := range n.log {
			replayed.apply(entry, nil)
		}
		if replayed.digest() != n.digest() {
			t.Error("a backup remembers another reply")
		}

		n.expect("DROPREPLY list "+pop[1], "+OK")
		n.expect(once("a", "LPOP list"), "-DROPPED")
		n.reopen()
		n.expect(once("a", "LPOP list"), "-DROPPED")
		var stream strings.Builder
		snapshot := n.snapshotOf(testPartition)
		_, err := snapshot.WriteTo(&stream)
		n.check(err)
		n.check(snapshot.Close())
		if stream.Len() > 1000 {
			t.Errorf("%d bytes are left of a dropped reply", stream.Len())
		}
	}
}

func TestLongElementsKeepTheirBytes(t *testing.T) {
	n := newNode(t, engine.Options{})
	first, second := longText(3<<20), longText(200_000)
	n.call("RPUSH", "{t}list", "short", first)
	n.call("LINSERT", "{t}list", "BEFORE", "short", second)
	n.call("HSET", "{t}hash", "short", "1", "long", first)
	n.expect("HSET {t}hash other 2", ":1")
	for range 2 {
		n.expectText(first, "HGET", "{t}hash", "long")
		n.expectText(first, "LMOVE", "{t}list", "{t}list", "RIGHT", "RIGHT")
		var got []string
		for _, element := range n.call("LRANGE", "{t}list", "0", "-1").Elements {
			got = append(got, element.Text())
		}
		if !slices.Equal(got, []string{second, "short", first}) {
			t.Fatal("the list has other elements")
		}
		n.reopen()
	}
	// The popped element lies in the block's own changes, at the slot that the push then takes.
	replies := n.finish(n.submitBlock([]string{"RPUSH", "{t}list", second}, []string{"RPOPLPUSH", "{t}list", "{t}other"}, []string{"RPUSH", "{t}list", "x"}))
	if replies.Elements[1].Text() != second {
		t.Error("the block moved another element")
	}
	n.expectText(second, "LPOP", "{t}other")
}

func TestPopOfManyMembersIsFairAndNeedsLittleMemory(t *testing.T) {
	const members, popped = 100_000, 40_000
	n := newNode(t, engine.Options{})
	n.fill("SADD", "set", members, func(i int) []string { return []string{fmt.Sprint(i)} })
	n.expect("EXPIRE set 1000", ":1")
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 1 << 20 })
	taken := n.do(fmt.Sprint("SPOP set ", popped)).Elements
	backup := newNode(t, engine.Options{})
	for _, entry := range n.log {
		backup.apply(entry, nil)
	}
	n.reopen()
	if len(taken) != popped || backup.digest() != n.digest() {
		t.Fatalf("%d members were popped, or a backup popped others", len(taken))
	}
	n.expect("TTL set", ":1000")
	seen := map[string]bool{}
	for _, member := range slices.Concat(taken, n.do("SMEMBERS set").Elements) {
		seen[member.Text()] = true
	}
	n.expect("SCARD set", fmt.Sprint(":", members-popped))
	if len(seen) != members {
		t.Errorf("the reply and the rest have %d members of %d", len(seen), members)
	}
	early := 0 // of the popped members, in the first half of the order in which ranks count
	for _, member := range taken {
		if records.CursorOf(member.Bytes) < 1<<31 {
			early++
		}
	}
	if early < popped*48/100 || early > popped*52/100 {
		t.Errorf("%d of %d popped members were in the first half", early, popped)
	}
}

func TestRandomKeyAfterAMassExpiryIndexesNoSmallPartition(t *testing.T) {
	const keys = 10_000
	n := newNode(t, engine.Options{})
	args := []string{"MSETEX", fmt.Sprint(keys)}
	for i := range keys {
		args = append(args, "{t}"+playerName(i), "1")
	}
	n.call(append(args, "EX", "1")...)
	n.now += 5000
	n.expect("SET survivor 1", "+OK")
	n.expect("RANDOMKEY", `"survivor"`)
	n.onCore(func() {
		if stats := n.engine.Store().Stats(); stats.RankIndexLoads+stats.BlockingReads > 0 {
			t.Errorf("it had %d indexes counted, and waited for %d reads", stats.RankIndexLoads, stats.BlockingReads)
		}
	})
}

func TestRandomKeyAmongExpiredOnesDoesNotKeepItsPartition(t *testing.T) {
	const keys = 20_000
	n := newNode(t, engine.Options{})
	args := []string{"MSETEX", fmt.Sprint(keys)}
	for i := range keys {
		args = append(args, "{t}"+playerName(i), "1")
	}
	n.call(append(args, "EX", "1")...)
	n.expect("SET survivor 1", "+OK")
	n.now += 2000
	cmd, err := parse([]string{"RANDOMKEY"})
	n.check(err)
	for range 3 { // a draw may find the survivor, with a chance of one in 2,500
		reply := &call.Reply{}
		n.apply(n.nextEntry(cmd.AppendPayload(nil)), reply)
		if reply.More == nil {
			continue
		}
		n.expect("DEL survivor", ":1")
		if got := n.finish(reply).Text(); got != "survivor" {
			t.Errorf("RANDOMKEY gave %q", got)
		}
		n.expect("RANDOMKEY", "_")
		return
	}
	t.Error("RANDOMKEY walked the keys in its call")
}

func TestLongBlockHoldsTheMemoryOfOnlyOneIntersection(t *testing.T) {
	n := newNode(t, engine.Options{})
	for _, key := range []string{"{t}a", "{t}b"} {
		n.fill("SADD", key, 2000, func(i int) []string { return []string{fmt.Sprint(i)} })
	}
	var most int64
	n.betweenSlices = func() { most = max(most, n.storeStats().CallBytes) }
	n.finish(n.submitBlock(slices.Repeat([][]string{{"SINTERCARD", "2", "{t}a", "{t}b"}}, 100)...))
	if most == 0 || most > 1<<20 {
		t.Errorf("it was taken to hold %d bytes", most)
	}
}
