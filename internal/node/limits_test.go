package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func requireRefusal(t *testing.T, plain *redis.Client, want string, command ...any) {
	t.Helper()
	if err := plain.Do(t.Context(), command...).Err(); err == nil || !strings.HasPrefix(err.Error(), want) {
		t.Fatalf("%s got %v, want %q", command[0], err, want)
	}
}

func requireReply(t *testing.T, plain *redis.Client, want string, command ...any) {
	t.Helper()
	if got, err := plain.Do(t.Context(), command...).Result(); err != nil || fmt.Sprint(got) != want {
		t.Fatalf("%s got %.100v, %v; want %s", command[0], got, err, want)
	}
}

const membersPerAdd = 1000

// memberName pads names, so that few members make a large set.
func memberName(i, size int) string { return fmt.Sprintf("%0*d", size, i) }

// addMembers adds members with a score of 100 until there are count, or one ZADD fails.
func addMembers(ctx context.Context, plain *redis.Client, key string, count, nameSize int) (added int, err error) {
	members := make([]redis.Z, membersPerAdd)
	for ; added < count; added += len(members) {
		for i := range members {
			members[i] = redis.Z{Score: 100, Member: memberName(added+i, nameSize)}
		}
		if err := plain.ZAdd(ctx, key, members...).Err(); err != nil {
			return added, err
		}
	}
	return added, nil
}

func mustAddMembers(t *testing.T, plain *redis.Client, key string, count, nameSize int) {
	t.Helper()
	if _, err := addMembers(t.Context(), plain, key, count, nameSize); err != nil {
		t.Fatal(err)
	}
}

func TestOversizedCommandsAreRefusedAndChangeNothing(t *testing.T) {
	cluster, _ := startSmall(t)
	plain := plainClient(t, cluster, "{k}")
	requireReply(t, plain, "OK", "SET", "{k}kept", "value")

	requireRefusal(t, plain, "ERR", "SET", "{k}"+strings.Repeat("x", 64<<10), "value")
	requireRefusal(t, plain, "ERR", "SETRANGE", "{k}kept", 32*mebibyte, "x")
	requireRefusal(t, plain, "ERR", "ONCE", "1-"+strings.Repeat("x", 128), "DEL", "{k}kept")
	for _, request := range []string{"*3\r\n$3\r\nSET\r\n$7\r\n{k}kept\r\n$33554433\r\n", "*1048577\r\n"} {
		reply := make([]byte, 100)
		size, err := sendRaw(t, plain.Options().Addr, request).Read(reply)
		if !strings.HasPrefix(string(reply[:size]), "-ERR Protocol error") {
			t.Fatalf("%q got %q, %v", request, reply[:size], err)
		}
	}

	const elements = 20
	for i := range elements {
		requireReply(t, plain, fmt.Sprint(i+1), "RPUSH", "{k}list", noise(i, mebibyte))
	}
	requireRefusal(t, plain, "OOM", "SORT", "{k}list", "ALPHA", "STORE", "{k}kept")
	requireReply(t, plain, fmt.Sprint(elements), "LLEN", "{k}list")

	requireReply(t, plain, "value", "GET", "{k}kept")
	requireReply(t, plain, "2", "DEL", "{k}kept", "{k}list")
}

// sendRaw writes a request on a new connection, and reads nothing.
func sendRaw(t *testing.T, address, request string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testcluster.Patience))
	if _, err := conn.Write([]byte(request)); err != nil {
		t.Fatal(err)
	}
	return conn
}

func TestFullDiskRefusesGrowthButNotReadsDeletesOrRetries(t *testing.T) {
	cluster, _ := startSmall(t)
	id := fmt.Sprint(time.Now().UnixMilli(), "-first")
	plain := plainClient(t, cluster, "{k}")
	requireReply(t, plain, "5", "ONCE", id, "INCRBY", "{k}coins", 5)
	requireReply(t, plain, "3", "RPUSH", "{k}list", "a", "b", "c")

	cluster.KillAll()
	for _, node := range cluster.Nodes {
		node.Env = append(node.Env, "TALLOW_DISK_RESERVE=1000TiB")
	}
	cluster.StartAll()
	cluster.WaitHealthy()

	plain = plainClient(t, cluster, "{k}")
	requireRefusal(t, plain, "OOM", "INCRBY", "{k}coins", 5)
	requireRefusal(t, plain, "OOM", "RPUSH", "{k}list", "d")
	requireReply(t, plain, "5", "ONCE", id, "INCRBY", "{k}coins", 5)
	requireReply(t, plain, "OK", "LTRIM", "{k}list", 0, 1)
	requireReply(t, plain, "[a b]", "LRANGE", "{k}list", 0, -1)
	requireReply(t, plain, "2", "DEL", "{k}coins", "{k}list")
}

func TestSortedSetStopsGrowingAtWhatTheSmallestNodeHolds(t *testing.T) {
	const nameSize = 500
	cluster := testcluster.New(t, testcluster.Options{Env: []string{"TALLOW_MEMORY=1GiB"}})
	cluster.Nodes[0].Env = append(cluster.Nodes[0].Env, fmt.Sprint("TALLOW_MEMORY=", smallBudget))
	cluster.StartAll()
	cluster.Init()
	cluster.MustRun("move", "--key", "board", "--to", "n2")
	cluster.WaitHealthy()
	plain := plainClient(t, cluster, "board")

	added, err := addMembers(t.Context(), plain, "board", smallBudget/nameSize, nameSize)
	if err == nil || !strings.HasPrefix(err.Error(), "OOM") || added*nameSize < smallBudget/4 {
		t.Fatalf("after %d members: %v", added, err)
	}
	requireRefusal(t, plain, "OOM", "ZINCRBY", "board", 1, "newcomer")
	requireReply(t, plain, fmt.Sprint(added), "ZCARD", "board")
	requireReply(t, plain, "101", "ZINCRBY", "board", 1, memberName(7, nameSize))
	requireReply(t, plain, "2000", "ZREMRANGEBYRANK", "board", 0, 1999)
	requireReply(t, plain, "1", "ZINCRBY", "board", 1, "newcomer")

	cluster.MustRun("move", "--key", "board", "--to", "n1")
	requireReply(t, plainClient(t, cluster, "board"), "0", "ZREVRANK", "board", memberName(7, nameSize))
	requireWithinBudget(t, cluster.Nodes[0])
}

func TestSortedSetsThatDoNotFitTogetherTakeTurns(t *testing.T) {
	const boards, members, nameSize, rounds = 4, 50_000, 500, 3
	cluster, store := startSmall(t)
	for board := range boards {
		key := fmt.Sprint("board", board)
		mustAddMembers(t, plainClient(t, cluster, key), key, members, nameSize)
	}
	awaitAtMost(t, cluster, "apply_lag_entries", 0)
	turns := func(node *testcluster.Process) float64 {
		return metric(node, "sorted_set_loads_total") + metric(node, "blocking_reads_total")
	}
	turnsBefore, appliedBefore := map[*testcluster.Process]float64{}, map[*testcluster.Process]float64{}
	for _, node := range cluster.Nodes {
		turnsBefore[node], appliedBefore[node] = turns(node), metric(node, "entries_applied_total")
	}
	forEach(t, boards*rounds, func(i int) error {
		_, err := store.Do(t.Context(), "ZINCRBY", fmt.Sprint("board", i%boards), 1, memberName(i%boards, nameSize))
		return err
	})
	for board := range boards {
		key := fmt.Sprint("board", board)
		// On slow cores a board's turn can come after a node has stopped holding the read. The Go client then asks again.
		rank := mustDo(t, store, "ZREVRANK", key, memberName(board, nameSize), "WITHSCORE")
		got, want := fmt.Sprint(rank, " of ", mustDo(t, store, "ZCARD", key)), fmt.Sprintf(`*[:0 "%d"] of :%d`, 100+rounds, members)
		if got != want {
			t.Errorf("%s has its leader at %s, want %s", key, got, want)
		}
	}
	for _, node := range cluster.Nodes {
		awaitMetric(t, node, "entries_applied_total", appliedBefore[node]+boards*rounds) // a backup hears of the last commits late
		if held := metric(node, "cached_sorted_set_bytes"); held >= boards*members*nameSize {
			t.Errorf("%s holds all the boards, in %.0f bytes", node.Name, held)
		}
		// Retries must not hide a turn that is wasted: each load serves a write, or a board's reads.
		if taken, most := turns(node)-turnsBefore[node], float64(boards*rounds+boards); taken < 1 || taken > most {
			t.Errorf("%s loaded boards %.0f times, want 1 to %.0f", node.Name, taken, most)
		}
	}
	requireWithinBudget(t, cluster.Nodes...)
}

// transfer moves points between random members, in MULTI blocks, until ctx ends.
func transfer(ctx context.Context, plain *redis.Client, random *rand.Rand, members, nameSize int) (err error) {
	for ctx.Err() == nil && err == nil {
		_, err = plain.TxPipelined(context.WithoutCancel(ctx), func(block redis.Pipeliner) error {
			for range 10 {
				points := float64(1 + random.IntN(200))
				block.ZIncrBy(ctx, "board", -points, memberName(random.IntN(members), nameSize))
				block.ZIncrBy(ctx, "board", points, memberName(random.IntN(members), nameSize))
			}
			return nil
		})
	}
	return err
}

func TestFullReadsSeeOneInstantBesideWritersAndStalledReaders(t *testing.T) {
	const members, nameSize, stalledReaders, wantedReads = 100_000, 100, 50, 5
	cluster, _ := startSmall(t)
	plain := plainClient(t, cluster, "board")
	mustAddMembers(t, plain, "board", members, nameSize)
	// Together these ask for over three times the budget.
	for range stalledReaders {
		sendRaw(t, plain.Options().Addr, "ZRANGE board 0 -1 WITHSCORES\r\n")
	}

	writing, stop := context.WithCancel(t.Context())
	defer stop()
	writer, writing := errgroup.WithContext(writing)
	writer.Go(func() error { return transfer(writing, plain, rand.New(rand.NewPCG(1, 2)), members, nameSize) })
	// A read counts only if the board has changed since the last.
	for reads, lastMoved := 0, 0; reads < wantedReads && writing.Err() == nil; {
		board, err := plain.ZRangeWithScores(t.Context(), "board", 0, -1).Result()
		if err != nil {
			t.Fatal(err)
		}
		total, moved, seen := 0.0, 0, map[any]bool{}
		for _, entry := range board {
			if total, seen[entry.Member] = total+entry.Score, true; entry.Score != 100 {
				moved++
			}
		}
		if len(board) != members || len(seen) != members || total != 100*members {
			t.Fatalf("a read has %d entries, %d members and %.0f points", len(board), len(seen), total)
		}
		if moved != lastMoved {
			reads, lastMoved = reads+1, moved
		}
	}
	stop()
	if err := writer.Wait(); err != nil {
		t.Fatal(err)
	}
	requireWithinBudget(t, cluster.Nodes...)
}
