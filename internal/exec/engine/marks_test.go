package engine_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/resp"
)

func (n *node) markPayload(key string, cursor changes.Cursor) []byte {
	return requestFor("ONCE", fmt.Sprint(n.now, "-m", len(n.log)), "ZCHANGES", key, fmt.Sprint(cursor.Version), fmt.Sprint(cursor.Ticket)).Payload
}

func (n *node) finishPull(reply *call.Reply) resp.Value {
	reply.JoinTail()
	return n.finish(reply)
}

// changeToBoard is mostly a score update. The others shrink, replace or remove the board, or are taken back.
func changeToBoard(random *rand.Rand, members int) string {
	name := playerName(random.IntN(300))
	if members < 150 && random.IntN(4) == 0 {
		line := "ZADD {b}"
		for i := range 200 {
			line += fmt.Sprint(" ", i, " p", i)
		}
		return line
	}
	if random.IntN(150) == 0 {
		return []string{"DEL {b}", "ZREMRANGEBYRANK {b} 3 -1", "DEL {b}; ZADD {b} 1 x", "ZUNIONSTORE {b} 1 {b}", "SET {b} text; DEL {b}"}[random.IntN(5)]
	}
	switch random.IntN(20) {
	case 0:
		return "ZREM {b} " + name
	case 1:
		return "ZINCRBY {b} 1 " + name + "; STRICT LPUSH {b} x"
	case 2:
		return "ZINCRBY {b} 1 " + strings.Repeat("long", 400)
	}
	return "ZINCRBY {b} 1.5 " + name
}

// A testCopy follows a board by its marks alone.
type testCopy struct {
	cursor changes.Cursor
	scores map[string]float64
}

func (c *testCopy) take(n *node, pull changes.Pull) {
	want := n.scores("{b}")
	if c.cursor.Version = pull.Version; pull.Kind > changes.Partial {
		c.scores = want
		return
	}
	n.check(applyChanges(c.scores, pull.List))
	if pull.Kind == changes.Present && (!maps.Equal(c.scores, want) || pull.Members != int64(len(want))) {
		n.t.Fatalf("a pull does not end at its mark, entry %d", len(n.log))
	}
}

func TestNoMarkDependsOnWhereBundlesAreCut(t *testing.T) {
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	alone, primary, backup := newNode(t, engine.Options{}), newNode(t, engine.Options{}), newNode(t, engine.Options{})
	copies, kinds := make([]testCopy, 3), map[changes.Kind]int{}
	var want []string
	var marks [][]byte
	for members := 0; len(want) < 6000; {
		var reply call.Reply
		switch i := random.IntN(len(copies)); {
		case random.IntN(4) > 0:
			var block [][]string
			for line := range strings.SplitSeq(changeToBoard(random, members), ";") {
				block = append(block, strings.Fields(line))
			}
			alone.apply(alone.nextEntry(alone.block(block...).AppendPayload(nil)), &reply)
		case random.IntN(20) == 0 && len(marks) > 0:
			alone.apply(alone.nextEntry(marks[len(marks)-1]), &reply)
		case random.IntN(20) == 0: // a cursor that is far behind, of no state, or of a later one
			cursor := changes.Cursor{Version: changes.Version(len(alone.log) + 5 - random.IntN(min(len(alone.log), 600)+1))}
			alone.apply(alone.nextEntry(alone.markPayload("{b}", cursor)), &reply)
		default:
			copies[i].cursor.Ticket = changes.Ticket(i+1)<<32 | changes.Ticket(uint32(copies[i].cursor.Ticket)+1)
			marks = append(marks, alone.markPayload("{b}", copies[i].cursor))
			alone.apply(alone.nextEntry(marks[len(marks)-1]), &reply)
			pull, err := changes.ParsePull(alone.finishPull(&reply).Bytes)
			alone.check(err)
			copies[i].take(alone, pull)
			members = int(pull.Members)
			kinds[pull.Kind]++
		}
		reply.JoinTail()
		want = append(want, alone.describe(&reply))
	}
	log, replies := alone.log[len(alone.log)-len(want):], make([]call.Reply, len(want))
	for _, n := range []*node{primary, backup} {
		for to := 0; to < len(log); {
			from := to
			to, n.slice.Time = min(from+1+random.IntN(60), len(log)), time.Hour
			if n == backup {
				n.applyInBundles(log[from:to], nil)
			} else {
				n.applyInBundles(log[from:to], replies[from:to])
			}
		}
		if n.digest() != alone.digest() || n.replicatedState() != alone.replicatedState() {
			t.Errorf("seed %d: a replica that bundles differs", *seedFlag)
		}
	}
	for k := range replies { // only now, since what a ring has lent must outlast its later changes
		replies[k].JoinTail()
		if got := primary.describe(&replies[k]); got != want[k] {
			t.Fatalf("seed %d: %.200q\n got %.300q\nwant %.300q", *seedFlag, log[k].Payload, got, want[k])
		}
	}
	if kinds[changes.Present] < len(marks)/2 || kinds[changes.Lost] == 0 || kinds[changes.Whole] == 0 {
		t.Errorf("too little was covered: %v", kinds)
	}
}

// applyMarkedBundle applies updates with a mark behind each, and returns the marks' pulls.
func (n *node) applyMarkedBundle(count int, member string, cursor changes.Cursor, buffers *budget.Budget) (pulls []changes.Pull) {
	var entries []call.Entry
	var replies []call.Reply
	for range count {
		for _, payload := range [][]byte{requestFor("ZINCRBY", "b", "1", member).Payload, n.markPayload("b", cursor)} {
			request := call.Request{Allowance: &call.Allowance{Budget: buffers}}
			request.ReserveReply(1)
			entries, replies = append(entries, n.nextEntry(payload)), append(replies, request.Reply)
			n.log = append(n.log, entries[len(entries)-1])
		}
	}
	n.bundlesTo(testPartition, entries, replies)
	for pair := range slices.Chunk(replies, 2) {
		reply := n.finishPull(&pair[1])
		pull, err := changes.ParsePull(reply.Bytes)
		if n.check(err); reply.Kind != resp.Bulk {
			n.t.Fatal(reply)
		}
		pulls = append(pulls, pull)
	}
	return pulls
}

func TestMarksJoinBundlesWhileTheirRepliesHaveMemory(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.slice.Time = time.Hour
	n.addPlayers("b", 2000)
	n.applyMarkedBundle(1, "x", changes.Cursor{}, budget.New(1<<30)) // which makes the ring, and adds a date of IDs
	for memory, wantBundled := range map[int64]uint64{1 << 30: 20, 1: 0} {
		cursor, before := changes.Cursor{Version: n.pull("b", 0).Version}, n.engine.Stats()
		for i, pull := range n.applyMarkedBundle(10, strings.Repeat("n", 1000), cursor, budget.New(memory)) {
			if pull.Kind != changes.Present || len(pull.List)/1000 != i+1 {
				t.Errorf("with %d bytes, mark %d has kind %d and %d bytes", memory, i, pull.Kind, len(pull.List))
			}
		}
		after := n.engine.Stats()
		if bundled, spilled := after.Bundled-before.Bundled, after.SpilledReplies > before.SpilledReplies; bundled != wantBundled || spilled != (wantBundled == 0) {
			t.Errorf("with %d bytes, %d entries were in bundles, and replies waited on the disk: %t", memory, bundled, spilled)
		}
	}
}

// One entry's changes are never split, so a pull can be far longer than is usual.
func TestLongPullsOfOneBundleKeepToTheMemoryForReplies(t *testing.T) {
	const memory = 8 << 20
	n := newNode(t, engine.Options{})
	n.slice.Time = time.Hour
	n.fill("ZADD", "b", 600, func(i int) []string { return []string{"1", fmt.Sprintf("%050000d", i)} })
	cursor, add := changes.Cursor{Version: n.pull("b", 0).Version}, []string{"ZADD", "b"}
	for i := range 50 {
		add = append(add, "2", fmt.Sprintf("%050000d", i))
	}
	n.call(add...)
	n.applyMarkedBundle(1, "x", cursor, budget.New(memory)) // the first ID of a date ends its bundle
	total, pulls := 0, n.applyMarkedBundle(10, "x", cursor, budget.New(memory))
	for _, pull := range pulls {
		total += len(pull.List)
	}
	if total > memory || pulls[0].Kind != changes.Partial || pulls[9].Kind != changes.Marked {
		t.Errorf("the pulls have %d bytes, and kinds from %d to %d", total, pulls[0].Kind, pulls[9].Kind)
	}
}
