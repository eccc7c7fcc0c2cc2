package feeds

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestExportLeavesTheStreamsOfFeedsBehind(t *testing.T) {
	r := start(t, testcluster.Options{})
	port := strconv.Itoa(testcluster.Ports(t, 1))
	testcluster.Valkey(t, "--bind", "127.0.0.1", "--port", port)
	valkey := "127.0.0.1:" + port
	r.MustRun("feed", "create", "timers", "--match", "timer:*", "--only", "expired")
	r.do("SET timer:1 tower EX 9000")
	r.MustRun("export", "--to", valkey, "--seeds", r.Nodes[0].Addr)
	connect(t, valkey).expect("KEYS *", `*["timer:1"]`)
}

func TestRebuiltClusterHasItsFeedsAndFiresTheTimersThatFellDue(t *testing.T) {
	const stream = "tallow-feed:{timers.0}"
	old := start(t, testcluster.Options{})
	old.MustRun("feed", "create", "timers", "--match", "timer:*", "--only", "expired")
	old.do("XGROUP CREATE " + stream + " workers $")
	old.do("SET timer:1 tower PX 2000")
	backup := filepath.Join(t.TempDir(), "backup")
	old.MustRun("backup", backup)
	old.follow(patiently(t), stream, "0", func(record) bool { return false })
	old.KillAll()

	rebuilt := testcluster.Start(t, testcluster.Options{Partitions: 4, Gateway: true})
	rebuilt.MustRun("restore", backup)
	worker := connect(t, rebuilt.Gateway.Addr)
	worker.expect("SET timer:2 wall PX 1", "+OK")
	// A slow backup may have the first timer in its stream already, and then the worker finds it there.
	for jobs := []string(nil); !slices.Contains(jobs, `"tower"`) || !slices.Contains(jobs, `"wall"`); {
		for _, record := range recordsIn(worker.do("XREADGROUP GROUP workers w BLOCK 0 STREAMS " + stream + " >")) {
			jobs = append(jobs, record.reply)
		}
	}
}

func TestPartsOfACommandShowTheClientsRequestID(t *testing.T) {
	r := start(t, testcluster.Options{Gateway: true})
	r.MustRun("feed", "create", "all", "--match", "*")
	game, long := connect(t, r.Gateway.Addr), "keep-600-"+strings.Repeat("x", 100)
	for range 2 {
		game.expect("ONCE "+long+" MSET a 1 b 2", "+OK")
		game.expect("ONCE keep-600-receipt DEL a b", ":2")
	}
	var ids []string
	r.follow(patiently(t), "tallow-feed:{all.0}", "0", func(record record) bool {
		ids = append(ids, record.id)
		return len(ids) < 4
	})
	if slices.Sort(ids); !slices.Equal(ids, []string{"keep-600-receipt", "keep-600-receipt", long, long}) {
		t.Fatalf("the records have the IDs %q", ids)
	}
}

func TestOpenBugReferredPopShowsADerivedRequestID(t *testing.T) {
	r := start(t, testcluster.Options{})
	r.do("RPUSH b job" + strings.Repeat(".", 5<<20)) // which is too long for a block across slots
	r.MustRun("feed", "create", "all", "--match", "*")
	id := client.NewRequestID(time.Now(), "receipt")
	r.do("ONCE " + id + " BLPOP a b 0")
	symptom := errors.New("the pop has left no record")
	r.follow(patiently(t), "tallow-feed:{all.0}", "0", func(record record) bool {
		if symptom = nil; record.id != id {
			symptom = fmt.Errorf("the pop's record has the ID %s", record.id)
		}
		return false
	})
	knownbug.Expect(t, "feed-shows-a-derived-id", symptom)
}
