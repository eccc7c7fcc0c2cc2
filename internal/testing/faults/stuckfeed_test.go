package faults

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/faults/inject"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

const stuckTimers, timerShards = 100, 8

func startWithFaults(t *testing.T, nodes int, env ...string) *region {
	env = append(env, "TALLOW_MEMORY=512MiB", "TALLOW_CLUSTER_SECRET="+regionSecret)
	r := startRig(t, testcluster.Options{Binary: faultyBinary(t), Nodes: nodes, Partitions: 64, Env: env})
	r.client = r.newClient()
	return &region{rig: r}
}

// fireTimersIntoAStuckFeed fills a disk of its first stream. Other streams get some timers, which their outboxes must keep all the same.
func (r *region) fireTimersIntoAStuckFeed() {
	r.MustRun("feed", "create", "timers", "--match", "timer:*", "--only", "expired", "--shards", fmt.Sprint(timerShards))
	for i := range stuckTimers {
		r.expect("+OK", "SET", fmt.Sprint("timer:", i), "job", "EX", 9000)
	}
	r.inject(r.Primary(feed.StreamKey("timers", 0)), inject.Faults{DiskLow: true})
	r.await("the stream's partition is full", func() bool {
		_, err := r.client.Do(r.t.Context(), "SET", "{timers.0}probe", 1)
		return errors.Is(err, client.ErrOutOfMemory)
	})
	for i := range stuckTimers {
		r.expect(":1", "PEXPIRE", fmt.Sprint("timer:", i), 0)
	}
	r.awaitProblem("delivered nothing to the feeds")
}

// expectEachTimerOnce fires a last one in every partition, behind any repeat.
func (r *region) expectEachTimerOnce() {
	r.t.Helper()
	want := map[string]int{}
	for i := range stuckTimers {
		last := fmt.Sprintf("timer:{timer:%d}last", i)
		r.await("the disks have room", func() bool {
			_, err := r.client.Do(r.t.Context(), "SET", last, "job", "PX", 1)
			return !errors.Is(err, client.ErrOutOfMemory)
		})
		want[fmt.Sprint("timer:", i)], want[last] = 1, 1
	}
	testcluster.Eventually(r.t, func() error {
		fired := map[string]int{}
		for shard := range timerShards {
			reply, _ := r.client.Do(r.t.Context(), "XRANGE", feed.StreamKey("timers", shard), "-", "+")
			entries, _ := resp.ParseValue(reply)
			for _, entry := range entries.Elements {
				if record := entry.Elements[1]; record.Field("reply").Text() == `"job"` {
					fired[record.Field("key").Text()]++
				}
			}
		}
		if !maps.Equal(fired, want) {
			return fmt.Errorf("these timers have fired: %v", fired)
		}
		return nil
	})
}

func TestRestoreFiresOnceTheTimersThatWereOnTheirWay(t *testing.T) {
	t.Parallel()
	old, backup := startWithFaults(t, 4), filepath.Join(t.TempDir(), "backup")
	old.fireTimersIntoAStuckFeed()
	old.MustRun("backup", backup)
	for _, node := range old.Nodes {
		old.inject(node, inject.Faults{})
	}
	old.expectEachTimerOnce()
	old.WaitHealthy()
	old.KillAll()

	rebuilt := startWithFaults(t, 3)
	for _, share := range []string{"1/2", "2/2"} {
		rebuilt.MustRun("restore", backup, "--share", share)
	}
	rebuilt.expectEachTimerOnce()
}

func TestFormerSourceGivesUpWhatItCouldNotDeliver(t *testing.T) {
	t.Parallel()
	east, west := startWithFaults(t, 3), startWithFaults(t, 3)
	west.follow(east)
	east.fireTimersIntoAStuckFeed()
	west.awaitInstant()
	west.MustRun("standby", "promote", "--accept-data-loss")
	west.expectEachTimerOnce()
	east.awaitMap(func(m *clustermap.Map) bool { return !m.Standby.Role.ServesClients() })
	east.awaitStatus("silent about the feeds", func(s *admin.Status) bool {
		return !strings.Contains(strings.Join(slices.Concat(s.Problems, s.Notices), " "), "the feeds")
	})
}

func TestFeedGivesWayOnAShortDisk(t *testing.T) {
	t.Parallel()
	const saves = 200
	r, stream := startWithFaults(t, 3, "TALLOW_DISK_RESERVE=16MiB"), feed.StreamKey("saves", 0)
	r.MustRun("feed", "create", "saves", "--match", "save")
	for range saves {
		r.expect("+OK", "SET", "save", strings.Repeat("x", 200_000))
	}
	awaitReply := func(what, text string, command ...any) {
		r.await(what, func() bool {
			reply, _ := r.client.Do(t.Context(), command...)
			return strings.Contains(string(reply), text)
		})
	}
	awaitReply("the stream has every save", fmt.Sprint(":", saves), "XLEN", stream)
	r.inject(r.Nodes[0], inject.Faults{DiskCramped: true})
	awaitReply("the stream has been trimmed", "trimmed", "XRANGE", stream, "-", "+", "COUNT", 1)
}
