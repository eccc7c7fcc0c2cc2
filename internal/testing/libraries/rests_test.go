package libraries

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// starve lets a process run only now and then, until the test ends. It is never silent for long enough to be closed for that.
func starve(t *testing.T, p *testcluster.Process) {
	var starving sync.WaitGroup
	starving.Go(func() {
		for t.Context().Err() == nil {
			p.Pause()
			time.Sleep(500 * time.Millisecond)
			p.Resume()
			time.Sleep(100 * time.Millisecond)
		}
	})
	t.Cleanup(starving.Wait)
}

func edgeRests(cluster *testcluster.Cluster, edge *testcluster.Process) error {
	var status admin.Status
	if _, err := cluster.Status(&status); len(status.HotSlots) != 1 {
		return fmt.Errorf("the hot slots are %v: %w", status.HotSlots, err)
	}
	if !slices.ContainsFunc(status.HotSlots[0].Edges, func(e admin.EdgeStatus) bool { return e.Node == edge.Name && e.State == "resting" }) {
		return errors.New(status.HotSlots[0].Summary())
	}
	return nil
}

func TestStockLibrariesLeaveAStarvedEdgeAndKeepTheirWatch(t *testing.T) {
	t.Parallel()
	const wallet, list = "{event}wallet", "{event}list"
	cluster, ctx := testcluster.Start(t, testcluster.Options{Nodes: 6, Partitions: 2}), t.Context()
	own := dial(t, cluster)
	deposit := func() {
		if _, err := own.Do(ctx, "INCRBY", wallet, 100); err != nil {
			t.Fatal(err)
		}
	}
	deposit()
	cluster.MustRun("hot", hotKey, "--edges", "3")
	host, port, _ := net.SplitHostPort(cluster.Nodes[0].Addr)
	scorers := map[string]carrier{
		"go-redis":   goRedisScorer(t, cluster),
		"redis-py":   startProgram(t, []string{"python3", "-c", "import redis"}, "edges.py", host, port),
		"ioredis":    startProgram(t, hasNodeLibraries, "edges.mjs", "ioredis", host, port),
		"node-redis": startProgram(t, hasNodeLibraries, "edges.mjs", "node-redis", host, port),
	}
	watchers := map[string]carrier{
		"redis-py": startProgram(t, []string{"python3", "-c", "import redis"}, "watch.py", host, port),
		"ioredis":  startProgram(t, hasNodeLibraries, "watch.mjs", host, port),
	}
	members := 0
	scoresAt := func(scorer carrier, edge *testcluster.Process) bool {
		counter := plain(t, edge)
		before := callsAt(t, counter, "zadd")
		members++
		if err := scorer.take(t, fmt.Sprint("m", members)); err == nil || err.Error() != fmt.Sprint("m", members) {
			t.Fatalf("the answer for member %d is %v", members, err)
		}
		return callsAt(t, counter, "zadd") > before
	}

	var edge *testcluster.Process
	var watching *redis.Conn
	testcluster.Eventually(t, func() error {
		address, err := masterOf(ctx, plain(t, cluster.Nodes[0]).Conn())
		edges := openEdges(t, cluster)
		i := slices.IndexFunc(edges, func(edge *testcluster.Process) bool { return edge.Addr == address })
		if i < 0 {
			return fmt.Errorf("the host is shown %q (%w)", address, err)
		}
		edge, watching = edges[i], plain(t, edges[i]).Conn()
		for library, scorer := range scorers {
			if !scoresAt(scorer, edge) {
				return fmt.Errorf("%s does not use %s", library, edge.Name)
			}
		}
		for _, watcher := range watchers {
			err = errors.Join(err, watcher.take(t, "watch"), watcher.take(t, "read"))
		}
		return errors.Join(err, watching.Do(ctx, "WATCH", "{event}calm").Err())
	})

	// Pipelines run at the edge until it sends their client on. None may have a gap, or the rest would pass it on the way.
	starve(t, edge)
	pusher := plain(t, edge)
	testcluster.Eventually(t, func() error {
		pushes, _ := pusher.Pipelined(ctx, func(p redis.Pipeliner) error {
			for i := range 1000 {
				p.RPush(ctx, list, strconv.Itoa(i))
			}
			return nil
		})
		isMoved := func(push redis.Cmder) bool { return redis.HasErrorPrefix(push.Err(), "MOVED") }
		first := slices.IndexFunc(pushes, isMoved)
		if first < 0 {
			return errors.New("the edge keeps its clients")
		}
		if slices.ContainsFunc(pushes[first:], func(push redis.Cmder) bool { return push.Err() == nil }) {
			t.Fatal("a push has run behind one that was sent on")
		}
		return edgeRests(cluster, edge)
	})
	for library, scorer := range scorers {
		testcluster.Eventually(t, func() error {
			if scoresAt(scorer, edge) {
				return fmt.Errorf("%s stays", library)
			}
			return nil
		})
	}

	deposit()
	for library, watcher := range watchers {
		if watcher.take(t, "commit") == nil {
			t.Errorf("%s has committed over a deposit", library)
		}
		testcluster.Eventually(t, func() error {
			return errors.Join(watcher.take(t, "watch"), watcher.take(t, "read"), watcher.take(t, "commit"))
		})
	}
	if err := errors.Join(watching.Do(ctx, "MULTI").Err(), watching.Do(ctx, "EXISTS", "{event}calm").Err()); err != nil {
		t.Errorf("a transaction that had begun got %v", err)
	}
}

// A backup takes its place meanwhile, and gives that up again.
func TestAnEdgeThatIsClosedForAPauseKeepsItsCopy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Partitions: 1})
	own := dial(t, cluster)
	for member := range 5000 {
		own.Send(t.Context(), func(client.Reply, error) {}, "ZADD", hotKey, member, member)
	}
	if _, err := own.Do(t.Context(), "ZADD", hotKey, 0, "last"); err != nil {
		t.Fatal(err)
	}
	testcluster.Eventually(t, func() error {
		cluster.MustRun("hot", hotKey, "--edges", "1")
		edge := openEdges(t, cluster)[0]
		fills := figureAt(t, plain(t, edge), "copies", "copy_fills:")
		edge.Pause()
		testcluster.Eventually(t, func() error {
			if openEdges(t, cluster)[0] == edge {
				return errors.New("the edge is still open")
			}
			return nil
		})
		edge.Resume()
		testcluster.Eventually(t, func() error {
			cluster.MustRun("hot", hotKey, "--edges", "1")
			if openEdges(t, cluster)[0] != edge {
				return errors.New("the edge is not open again")
			}
			return nil
		})
		if now := figureAt(t, plain(t, edge), "copies", "copy_fills:"); now != fills || fills == 0 {
			return fmt.Errorf("it has filled %d times, and %d before its pause", now, fills)
		}
		return nil
	})
}
