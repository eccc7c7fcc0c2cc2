package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// leadAll gives node 1 every partition, as while node 2 is down. The result gives them back.
func (b *fakeBackend) leadAll() (failBack func()) {
	before, layout := b.Map(), *b.Map()
	layout.Partitions = slices.Clone(layout.Partitions)
	for id, partition := range layout.Partitions {
		led := *partition
		led.Leader = clustermap.Member{Node: 1}
		layout.Partitions[id] = &led
	}
	b.layout.Store(&layout)
	return func() { b.layout.Store(before) }
}

// The client fetches the slots on one connection, and walks on another.
func TestWalkFailsForAClientThatLacksANode(t *testing.T) {
	table, err := acl.Table{}.Decode(clustermap.Users{})
	must(t, err)
	must(t, table.Set("informed", []string{"on", ">pw", "+@all", "~*"}, ""))
	edition := users.Edition{Users: table.Encode(), Era: 1}
	edition.Changed = 1
	for walk, reply := range map[string]string{"SCAN 0": `*["0"`, "KEYS *": "*[]", "DBSIZE": ":0", "FLUSHALL": "+OK"} {
		directory := users.NewDirectory("")
		_, err := directory.Adopt(edition, true)
		must(t, err)
		directory.Renew(time.Now().Add(time.Hour))
		f := start(t, variants[0], conn.Config{Users: directory}, newFakeBackend())
		first := f.dial()
		first.converse("CLUSTER SLOTS", "*", walk, reply)
		informed := f.dial()
		informed.converse("AUTH informed pw", "+OK", "CLUSTER SLOTS", "*")
		failBack := f.backend.leadAll()
		first.converse("CLUSTER SLOTS", "*")
		failBack()
		f.letPass(longestRound)
		informed.converse(walk, reply) // which leaves the refusal to the client that needs it
		f.dial().converse(walk, "-CLUSTERDOWN", "CLUSTER SLOTS", "*", walk, reply)
	}
}

func TestOpenBugFreshClientUsesUpTheRefusalOfAStaleOne(t *testing.T) {
	f, stale := startPlain(t)
	failBack := f.backend.leadAll()
	stale.converse("CLUSTER SLOTS", "*")
	failBack()
	f.letPass(longestRound)
	f.dial().converse("CLUSTER SLOTS", "*", "KEYS *", "-CLUSTERDOWN", "KEYS *", "*[]")
	var symptom error
	if stale.send("KEYS *"); stale.read().Kind != resp.Error {
		symptom = errors.New("a client that lacks node 2 has walked the keys with no error")
	}
	knownbug.Expect(t, "B21", symptom)
}

func TestOpenBugKeysOfAHotSlotFailsAtItsEdge(t *testing.T) {
	f, c := startPlain(t)
	f.backend.lead("b", false)
	f.openEdges(map[string][]clustermap.NodeID{"b": {1}})
	f.letPass(longestScan)
	var symptom error
	c.send("KEYS {b}*")
	if reply := c.read(); reply.Kind == resp.Error {
		symptom = errors.New(reply.Text())
	}
	knownbug.Expect(t, "tagged-scan-at-an-edge", symptom)
}

func TestScanFailsOnceAPartitionHasChangedHands(t *testing.T) {
	f, c := startPlain(t)
	for i := range 50 {
		c.converse(fmt.Sprint("SET key", i, " v"), "+OK")
	}
	c.send("SCAN 0 COUNT 1")
	cursor := c.read().Elements[0].Text()
	if number, err := strconv.ParseUint(cursor, 10, 53); number == 0 || err != nil {
		t.Fatalf("the cursor is %s", cursor)
	}
	f.backend.lead("b", true) // it leads that already
	c.converse("SCAN "+cursor, "*[")
	f.backend.lead("b", false)
	c.converse("SCAN "+cursor, "-CLUSTERDOWN partitions have changed hands", "SCAN 0", "*[")
}

// ScanElsewhere finds one key in each partition.
func (*fakeBackend) ScanElsewhere(_ context.Context, id clustermap.PartitionID, _ []byte) ([]byte, error) {
	return resp.AppendBulks(resp.AppendArray(resp.AppendBulk(resp.AppendArray(nil, 2), "0"), 1), fmt.Sprint("of", id)), nil
}

// letPass makes the changes of the node's partitions older.
func (f *fixture) letPass(passed time.Duration) {
	f.updateTenure()
	f.tenure.mu.Lock()
	defer f.tenure.mu.Unlock()
	f.tenure.changedAt = f.tenure.changedAt.Add(-passed)
	for id, at := range f.tenure.lostAt {
		f.tenure.lostAt[id] = at.Add(-passed)
	}
}

// go-redis and Jedis send a pattern with a hash tag only to the node that they are shown for its slot.
func TestEdgeWalksItsSlotForAPatternWithItsTag(t *testing.T) {
	f, c := startPlain(t)
	f.backend.lead("b", false)
	f.letPass(longestScan)
	const none = `*["0" *[]]`
	c.converse("SCAN 0 MATCH {b}*", none)

	before := f.backend.Map()
	hot, keys := *before, fmt.Sprintf(`*["of%d"]`, partitionOf("b"))
	hot.Hot = []*clustermap.HotSlot{{Slot: clustermap.SlotOf("b"), Edges: []clustermap.Edge{{Node: 1, Stage: clustermap.EdgeOpen}}}}
	for _, layout := range []*clustermap.Map{&hot, before} { // a client may keep its slots after the edge has gone
		f.backend.layout.Store(layout)
		c.converse("SCAN 0 COUNT 100 MATCH {b}*", `*["0" `+keys+"]")
		c.converse("KEYS user:{b}:*", "-"+f.movedError(clustermap.SlotOf("b"), 2))
		c.converse("SCAN 0", none, "SCAN 0 MATCH {a}*", none, "KEYS b", "*[]", "DBSIZE", ":0")
	}
	f.tenure.mu.Lock()
	f.tenure.edgeUntil[partitionOf("b")] = time.Now().Add(-longestScan)
	f.tenure.mu.Unlock()
	c.converse("SCAN 0 MATCH {b}*", none)
}

var unsettled = "-" + errUnsettled.Error()

// The client has walked node 2 already. Nothing tells node 1 that its walk began before the move.
func TestWalkMissesNoPartitionThatMovesBetweenTwoNodesTurns(t *testing.T) {
	f, c := startPlain(t)
	f.NoteMap(nil, f.backend.Map())
	f.backend.lead("b", false)
	c.converse("KEYS *", unsettled, "DBSIZE", unsettled, "FLUSHALL", unsettled, "RANDOMKEY", "_")
	withLost := fmt.Sprintf(`*["0" *["of%d"]]`, partitionOf("b"))
	c.converse("SCAN 0", withLost)
	f.letPass(longestRound)
	c.converse("DBSIZE", ":0", "SCAN 0", withLost)
	f.letPass(longestScan)
	c.converse("SCAN 0", `*["0" *[]]`)
	f.backend.lead("b", true) // node 2 may have counted it
	c.converse("DBSIZE", unsettled)
}

func TestWalkNoticesAPartitionThatCameAndWent(t *testing.T) {
	f, c := startPlain(t)
	for _, own := range []bool{false, true, false} {
		f.backend.lead("b", own)
		f.NoteMap(nil, f.backend.Map())
	}
	c.converse("DBSIZE", unsettled)
}

func TestWalkNoticesAPartitionThatLeftDuringARestart(t *testing.T) {
	for own, reply := range map[bool]string{true: ":0", false: unsettled} {
		f, c := startPlain(t)
		saved := f.backend.Map()
		f.backend.lead("b", own)
		f.NoteRestart(saved, f.backend.Map(), nil)
		c.converse("DBSIZE", reply)
	}
}

func TestWalksAreServedOnceARestartedClusterHasItsPrimariesBack(t *testing.T) {
	f, c := startPlain(t)
	saved := f.backend.Map()
	sealed := *saved
	sealed.Partitions = nil
	for _, p := range saved.Partitions {
		sealed.Partitions = append(sealed.Partitions, &clustermap.Partition{ID: p.ID, Changed: p.Changed, InSync: p.InSync})
	}
	f.NoteRestart(saved, &sealed, nil)
	f.backend.layout.Store(&sealed)
	c.converse("DBSIZE", unsettled)
	f.backend.layout.Store(saved)
	c.converse("DBSIZE", ":0", "SCAN 0", `*["0" *[]]`)
}

// missesLost returns an error if the node's turn in a walk passes for complete, and names no key.
func (c *testClient) missesLost(walk string) error {
	c.send(walk)
	if reply := c.read().String(); reply == "*[]" || reply == `*["0" *[]]` {
		return fmt.Errorf("%s gets %s, without the partition that has left", walk, reply)
	}
	return nil
}

// No cursor is open at the move, so nothing marks the walk as older than that.
func TestOpenBugLongWalkMissesAPartitionThatMoves(t *testing.T) {
	for walk, window := range map[string]time.Duration{"KEYS *": longestRound, "SCAN 0": longestScan} {
		f, c := startPlain(t)
		f.NoteMap(nil, f.backend.Map())
		f.backend.lead("b", false)
		if err := c.missesLost(walk); err != nil {
			t.Fatal(err)
		}
		f.letPass(window)
		knownbug.Expect(t, "F2", c.missesLost(walk))
	}
}

// The folder's map is from after the move, so the restart seems to change nothing.
func TestWalkNoticesAPartitionThatLeftBeforeARestart(t *testing.T) {
	withLost := fmt.Sprintf(`*["0" *["of%d"]]`, partitionOf("b"))
	for age, replies := range map[time.Duration][2]string{0: {withLost, unsettled}, longestRound: {withLost, ":0"}, longestScan: {`*["0" *[]]`, ":0"}} {
		f, c := startPlain(t)
		f.backend.lead("b", false)
		lost := map[clustermap.PartitionID]int64{partitionOf("b"): time.Now().Add(-age).UnixMilli()}
		f.NoteRestart(f.backend.Map(), f.backend.Map(), lost)
		c.converse("SCAN 0", replies[0], "DBSIZE", replies[1])
	}
}

func TestScanFailsOnceAPartitionHasMovedBetweenOtherNodes(t *testing.T) {
	f, c := startPlain(t)
	for i := range 50 {
		c.converse(fmt.Sprint("SET key", i, " v"), "+OK")
	}
	f.backend.lead("b", false)
	c.send("SCAN 0 COUNT 1")
	cursor := c.read().Elements[0].Text()
	before := f.backend.Map()
	after, moved := *before, *before.Partitions[partitionOf("b")]
	after.Nodes = append(slices.Clone(before.Nodes), &clustermap.Node{ID: clustermap.NodeID(len(before.Nodes) + 1)})
	moved.Leader = after.Nodes[len(before.Nodes)].Member()
	after.Partitions = slices.Clone(before.Partitions)
	after.Partitions[moved.ID] = &moved
	for i := range mostTag { // as many moves as there are tags
		f.backend.layout.Store([]*clustermap.Map{&after, before}[i%2])
		f.updateTenure()
	}
	c.converse("SCAN "+cursor, "-CLUSTERDOWN partitions have changed hands since")
}
