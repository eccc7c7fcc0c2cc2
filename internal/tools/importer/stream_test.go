package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func TestImportOfStreams(t *testing.T) {
	t.Parallel()
	port := testcluster.Ports(t, 1)
	source := startValkey(t, port, redis.Options{})
	do(t, source,
		client.Command{"EVAL", "for i = 1, 4500 do redis.call('xadd', KEYS[1], i, 'n', i, '', 'x') end return 1", 1, "events"},
		client.Command{"XADD", "events", 5000, "long", strings.Repeat("l", 5<<20)},
		client.Command{"XGROUP", "CREATE", "events", "g", 0}, client.Command{"XGROUP", "CREATECONSUMER", "events", "g", "idle"},
		client.Command{"XREADGROUP", "GROUP", "g", "ann", "COUNT", 4200, "STREAMS", "events", ">"},
		client.Command{"XCLAIM", "events", "g", "bob", 0, 7, "IDLE", 9_000_000, "RETRYCOUNT", 5}, client.Command{"XDEL", "events", 7},
		client.Command{"XGROUP", "CREATE", "empty", "g", 0, "MKSTREAM"}, client.Command{"XSETID", "empty", 9})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	c, flags := sample.Connect(t, cluster), []string{"--from", fmt.Sprint("127.0.0.1:", port)}
	expect := func(command string, parts ...string) {
		t.Helper()
		reply, err := c.Do(t.Context(), strings.Fields(command))
		for _, part := range parts {
			if err != nil || !strings.Contains(reply.String(), part) {
				t.Fatalf("%s: %.300v, %v lacks %s", command, reply, err, part)
			}
		}
	}

	runImport(t, cluster, flags, true, "copied 2 keys", "verified 2 keys")
	expect("XLEN events", ":4500")
	expect("XINFO GROUPS events", `"consumers" :3 "pending" :4200 "last-delivered-id" "4200-0" "entries-read" :4200`)
	expect("XPENDING events g IDLE 8000000 - + 9", `*[*["7-0" "bob" `, " :5]]")
	expect("XINFO STREAM empty", `"last-generated-id" "9-0"`)

	expect("XACK events g 4100", ":1")
	runImport(t, cluster, append(flags, "--verify-only"), false, "verified 1 key", `"events"`)
	runImport(t, cluster, append(flags, "--replace"), true, "copied 1 key", "verified 2 keys")
}

func TestImportOfAStreamWithOneLongEntry(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{ReadTimeout: testcluster.Patience})
	do(t, source, client.Command{"XADD", "x", 1, "replay", strings.Repeat("x", 30<<20)})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Env: []string{"TALLOW_MEMORY=512MiB"}})
	runImport(t, cluster, []string{"--from", source.Options().Addr}, true, "verified 1 key")
}

func TestExportKeepsATrimmedStreamsCounters(t *testing.T) {
	t.Parallel()
	valkey := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.Connect(t, cluster)
	for line := range strings.SplitSeq("XADD x 1 a 1,XADD x 2 a 1,XADD x 3 a 1,XGROUP CREATE x g 0,XREADGROUP GROUP g ann STREAMS x >,XTRIM x MAXLEN 1", ",") {
		sample.Do(t, c, words(line)...)
	}
	cluster.MustRun("export", "--seeds", cluster.Seeds()[0], "--to", valkey.Options().Addr)
	if info, err := valkey.XInfoStream(t.Context(), "x").Result(); err != nil || info.MaxDeletedEntryID != "0-0" || info.EntriesAdded != 3 {
		t.Errorf("the stream is %+v: %v", info, err)
	}
}

func TestExportOfStreamsWhosePendingEntriesHaveGone(t *testing.T) {
	t.Parallel()
	valkey := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.Connect(t, cluster)
	endings := map[string]string{
		"undercounted": "XDEL @ 6,XSETID @ 7 ENTRIESADDED 2",
		"setback":      "XTRIM @ MAXLEN 0,XSETID @ 1",
		"refilled":     "XTRIM @ MAXLEN 0,XSETID @ 1,XADD @ 2 b 1",
	}
	for key, ending := range endings {
		for line := range strings.SplitSeq("XADD @ 5 a 1,XADD @ 6 a 1,XADD @ 7 a 1,XGROUP CREATE @ g 0,XREADGROUP GROUP g ann COUNT 2 STREAMS @ >,"+ending, ",") {
			sample.Do(t, c, words(strings.Replace(line, "@", key, 1))...)
		}
	}
	cluster.MustRun("export", "--seeds", cluster.Seeds()[0], "--to", valkey.Options().Addr) // which compares entries, groups and pending IDs
	for key := range endings {
		info, err := valkey.XInfoStreamFull(t.Context(), key, 0).Result()
		if err != nil {
			t.Fatal(err)
		}
		counters := fmt.Sprintf(`"max-deleted-entry-id" %q "entries-added" :%d`, info.MaxDeletedEntryID, info.EntriesAdded)
		if want := sample.Do(t, c, "XINFO", "STREAM", key).String(); !strings.Contains(want, counters) || info.Groups[0].PelCount != 2 || info.Groups[0].EntriesRead != 2 {
			t.Errorf("%s is %+v, and was %s", key, info, want)
		}
	}
}
