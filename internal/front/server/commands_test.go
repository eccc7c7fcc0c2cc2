package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

func startPlain(t *testing.T) (*fixture, *testClient) {
	f := start(t, variants[0], conn.Config{}, newFakeBackend())
	return f, f.dial()
}

func TestOutcomesBecomeErrors(t *testing.T) {
	f, c := startPlain(t)
	f.backend.lead("a", true)
	for outcome, want := range map[call.Outcome]string{
		call.Moved:       "-MOVED 15495 127.0.0.1:2",
		call.Unavailable: "-CLUSTERDOWN",
		call.Overloaded:  "-TRYAGAIN",
		call.Busy:        "-TRYAGAIN the partition is busy",
		call.Unknown:     "-UNKNOWN",
	} {
		f.backend.endWith("a", outcome)
		c.converse("SET a 1", want)
		f.dial().converse("MULTI", "+OK", "SET a 1", "+QUEUED", "EXEC", want, "WATCH a", want)
	}
	if s := f.Stats(); s.Moved != 3 || s.Unavailable != 3 || s.Overloaded != 6 || s.Unknown != 3 || s.Writes.Count != 10 {
		t.Errorf("counted %+v", s)
	}
}

// Valkey writes no brackets, and redis-py would take them for part of a host name.
func TestMovedNamesAnIPv6NodeAsValkeyDoes(t *testing.T) {
	f, c := startPlain(t)
	layout := *f.backend.Map()
	layout.Nodes = []*clustermap.Node{layout.Nodes[0], {ID: 2, ClientAddr: "[::1]:2"}}
	f.backend.layout.Store(&layout)
	f.backend.endWith("a", call.Moved)
	c.converse("GET a", "-MOVED 15495 ::1:2")
}

func TestBeforeTheFirstMap(t *testing.T) {
	f, c := startPlain(t)
	f.backend.layout.Store(nil)
	for _, line := range []string{"GET a", "WATCH a", "DBSIZE", "TALLOW ROUTES 0", "TALLOW PARTITION 0 DBSIZE"} {
		c.converse(line, "-CLUSTERDOWN")
	}
	c.converse("PING", "+PONG", "CLUSTER SLOTS", "*[]", "CLUSTER INFO", `"cluster_state:fail`, "INFO", `"# Server`)
}

func TestMulti(t *testing.T) {
	f, c := startPlain(t)
	f.backend.lead("a", true)
	c.converse("EXEC", "-ERR EXEC without MULTI", "DISCARD", "-ERR DISCARD without MULTI",
		"MULTI", "+OK", "EXEC", "*[]",
		"MULTI", "+OK", "SET a 1", "+QUEUED", "GET {a}b", "+QUEUED", "EXEC", "*[+OK _]",
		"MULTI", "+OK", "SET a 2", "+QUEUED", "DISCARD", "+OK",
		"MULTI", "+OK", "SET a 2", "+QUEUED", "RESET", "+RESET")
	for _, spoiler := range []string{"SET b 1", "NONSENSE", "GET", "ECHO", "MULTI", "WATCH a", "DBSIZE", "HELLO 3"} {
		c.converse("MULTI", "+OK", "SET a 2", "+QUEUED", spoiler, "-", "EXEC", "-EXECABORT")
	}
	c.converse("GET a", `"1"`)
}

func TestWatch(t *testing.T) {
	f, c := startPlain(t)
	f.backend.lead("a", true)
	other := f.dial()
	increment := func(want string) {
		t.Helper()
		c.converse("MULTI", "+OK", "SET a 1", "+QUEUED", "EXEC", want)
	}
	c.converse("WATCH a {a}b", "+OK")
	increment("*[+OK]")

	c.converse("WATCH a {a}b", "+OK")
	other.converse("SET {a}b 1", "+OK")
	increment("_")
	increment("*[+OK]")

	c.converse("WATCH a", "+OK", "SET a 2", "+OK", "UNWATCH", "+OK", "WATCH a b", "-CROSSSLOT")
	increment("*[+OK]")

	c.send("WATCH a", "SET a 3", "MULTI", "SET a 4", "EXEC")
	c.expect("+OK", "+OK", "+OK", "+QUEUED", "_")
}

func TestBlockBehindAFailedWatchDoesNotRun(t *testing.T) {
	f, c := startPlain(t)
	f.backend.lead("a", true)
	f.backend.endWith("b", call.Overloaded)
	c.send("WATCH b", "MULTI", "SET a 1", "EXEC", "GET a")
	c.expect("-TRYAGAIN", "+OK", "+QUEUED", "-EXECABORT", "_")
}

func texts(values []resp.Value) (out []string) {
	for _, value := range values {
		out = append(out, value.Text())
	}
	return out
}

func TestKeyspaceCommandsCoverOwnPartitions(t *testing.T) {
	_, c := startPlain(t)
	c.converse("RANDOMKEY", "_")
	var own []string
	for i := range 300 {
		key := fmt.Sprint("key", i)
		c.converse("SET "+key+" v", "+OK")
		if partitionOf(key) < ownPartitions {
			own = append(own, key)
		}
	}
	slices.Sort(own)
	expectOwn := func(what string, keys []string) {
		t.Helper()
		if slices.Sort(keys); !slices.Equal(keys, own) {
			t.Errorf("%s gave %d keys, want %d", what, len(keys), len(own))
		}
	}

	c.send("KEYS *")
	expectOwn("KEYS", texts(c.read().Elements))
	var scanned []string
	for cursor := "00"; cursor != "0"; {
		c.send("SCAN " + cursor + " COUNT 3")
		page := c.read()
		cursor, scanned = page.Elements[0].Text(), append(scanned, texts(page.Elements[1].Elements)...)
	}
	expectOwn("SCAN", scanned)
	c.converse("DBSIZE", fmt.Sprint(":", len(own)), "RANDOMKEY", `"key`, "SCAN x", "-ERR invalid cursor",
		"SCAN 18446744073709551615", `*["0" *[]]`, "FLUSHALL", "+OK", "DBSIZE", ":0")
}

func TestKeyspaceCommandsNeverSkipAPartition(t *testing.T) {
	f, c := startPlain(t)
	f.backend.endWith("b", call.Moved)
	c.converse("FLUSHALL", "-TRYAGAIN", "DBSIZE", "-TRYAGAIN")
	f.backend.endWith("b", call.Unavailable)
	c.converse("KEYS *", "-CLUSTERDOWN")
}

func TestPartitionExtension(t *testing.T) {
	f, c := startPlain(t)
	dbsize := fmt.Sprintf("TALLOW PARTITION %d DBSIZE", partitionOf("b"))
	c.converse("SET b 1", "+OK", dbsize, ":1", "TALLOW PARTITION 128 DBSIZE", "-ERR", "TALLOW PARTITION 0 GET a", "-ERR")
	f.backend.endWith("b", call.Moved)
	c.converse(dbsize, "-MOVED 3200 127.0.0.1:2")
}

func TestTopologyFollowsTheMap(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		c := f.dial()
		c.converse("CLUSTER KEYSLOT a", ":15495", "CLUSTER SLOTS", `*[*[:0 :12799 *["127.0.0.1" :1 `, "CLUSTER MEET", "-ERR unknown subcommand")

		next := *f.backend.Map()
		next.Version, next.Partitions = 2, nil
		for id := range clustermap.PartitionID(clustermap.SlotCount) {
			leader := clustermap.Member{Node: clustermap.NodeID(1 + id%2)}
			next.Partitions = append(next.Partitions, &clustermap.Partition{ID: id, Changed: 2, Leader: leader, InSync: []clustermap.Member{leader}})
		}
		f.backend.layout.Store(&next)
		c.send("PING", "CLUSTER SLOTS", "TALLOW ROUTES 0")
		c.expect("+PONG")
		if ranges := len(c.read().Elements); ranges != clustermap.SlotCount {
			t.Errorf("got %d ranges", ranges)
		}
		if routes, err := new(clustermap.Routes).Apply(c.read().Bytes); err != nil || routes.Version != 2 {
			t.Errorf("got routes %v, %v", routes, err)
		}
	})
}

func TestInfo(t *testing.T) {
	_, c := startPlain(t)
	c.send("INFO")
	text := c.read().Text()
	for _, line := range []string{"cluster_enabled:1", "connected_clients:1\r\nmaxclients:", "db0:keys=3", "primaries:100"} {
		if !strings.Contains(text, line) {
			t.Errorf("INFO lacks %q:\n%s", line, text)
		}
	}
}

func TestBlockForAnotherNodeIsRedirectedAsItIsQueued(t *testing.T) {
	f, c := startPlain(t)
	const moved = "-MOVED 15495 127.0.0.1:2"
	c.converse("MULTI", "+OK", "PING", "+QUEUED", "SET a 1", moved, "GET a", moved, "EXEC", "-EXECABORT")

	// The write behind the block must not pass it, although the fake core would run it.
	c.send("MULTI", "SET a 1", "EXEC", "SET a 2", "SET b 1")
	c.expect("+OK", moved, "-EXECABORT", moved, "+OK")
	f.backend.lead("a", true)
	c.converse("GET a", "_", "MULTI", "+OK", "SET a 1", "+QUEUED", "EXEC", "*[+OK]")
}

// A block that is held during a handover learns of the move only after its EXEC has been read.
func TestPipelinedBlockIsRedirectedWholeWhenItsSlotMoves(t *testing.T) {
	f, c := startPlain(t)
	const moved = "-MOVED 15495 127.0.0.1:2"
	f.backend.lead("a", true)
	release := f.backend.hold("a")
	c.send("PING", "MULTI", "SET a 1", "GET a", "EXEC", "PING")
	f.eventually("the block is held", func() bool { return f.backend.waiting() == 1 })
	f.backend.endWith("a", call.Moved)
	release()
	c.expect("+PONG", "+OK", moved, moved, "-EXECABORT", "+PONG")
	c.converse("MULTI", "+OK", "SET a 1", "+QUEUED", "EXEC", moved)
}

func TestFailedWatchStopsItsOwnBlockAndNoOther(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(_ *testing.T, f *fixture) {
		f.backend.endWith("c", call.Overloaded)
		c := f.dial()
		for _, watch := range []string{
			"WATCH", "WATCH a b", "WATCH c", "WATCH " + strings.Repeat("k", 1<<20), "IFVERSION 1 WATCH b",
			"WATCH " + strings.Repeat("k", resp.MaxArgumentBytes+1),
		} {
			c.send("SET b old", watch, "PING", "MULTI", "SET b unguarded", "EXEC", "GET b", "MULTI", "EXEC")
			c.expect("+OK", "-", "+PONG", "+OK", "+QUEUED", "-EXECABORT", `"old"`, "+OK", "*[]")
		}
		for _, watch := range []string{"WATCH", "WATCH a b", "WATCH c"} {
			c.send(watch, "GET b")
			c.expect("-", `"`)
			c.send("MULTI", "SET b unrelated", "EXEC")
			c.expect("+OK", "+QUEUED", "*[+OK]")
		}
	})
}

// The error of the WATCH cannot be read while an earlier reply is due.
func TestFailedWatchStopsABlockThatIsSentLater(t *testing.T) {
	f, c := startPlain(t)
	release := f.backend.hold("a")
	c.send("GET a", "WATCH a b")
	time.Sleep(longWait)
	c.send("MULTI", "SET b unguarded", "EXEC")
	release()
	c.expect("_", "-CROSSSLOT", "+OK", "+QUEUED", "-EXECABORT")
}

func TestWatchBeforeThePasswordStopsItsBlock(t *testing.T) {
	c := start(t, variants[0], conn.Config{Password: "secret"}, newFakeBackend()).dial()
	c.send("WATCH b", "AUTH secret", "MULTI", "SET b unguarded", "EXEC")
	c.expect("-NOAUTH", "+OK", "+OK", "+QUEUED", "-EXECABORT")
}
