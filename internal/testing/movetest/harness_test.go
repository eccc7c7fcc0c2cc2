package movetest

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

const board = "bench:board"

// These settings make a little data need a snapshot, and make that take a while.
const (
	shortLog = "TALLOW_KEEP_LOG=1MiB"
	slowCopy = "TALLOW_COPY_RATE=1MiB"
)

// rig is a cluster, with a close view of its map.
type rig struct {
	testing.TB
	*testcluster.Cluster
	admin *admin.Client
	// client follows the primary, and waits out an overload.
	client *client.Client
}

func start(t *testing.T, nodes, partitions int, env ...string) *rig {
	t.Helper()
	r := &rig{TB: t, Cluster: testcluster.Start(t, testcluster.Options{Nodes: nodes, Partitions: partitions, Env: env, DefaultTimeouts: true})}
	r.admin = admin.NewClient(strings.Split(r.ControllerList(), ","), peer.Credentials{})
	t.Cleanup(r.admin.Close)
	var err error
	if r.client, err = client.New(client.Options{Seeds: r.Seeds(), Timeout: testcluster.Patience, Patient: true}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = r.client.Close() })
	return r
}

func (r *rig) do(words ...any) {
	r.Helper()
	if _, err := r.client.Do(r.Context(), words...); err != nil {
		r.Fatalf("%s %s: %v", words[0], words[1], err)
	}
}

// untilServed repeats a request that a node has sent elsewhere or put off. Any other error fails the test.
func (r *rig) untilServed(request func() error) {
	r.Helper()
	testcluster.Eventually(r, func() error {
		err := request()
		if putOff := func(code string) bool { return redis.HasErrorPrefix(err, code) }; err != nil &&
			!slices.ContainsFunc([]string{"MOVED", "TRYAGAIN", "CLUSTERDOWN", "UNKNOWN"}, putOff) {
			r.Fatal(err)
		}
		return err
	})
}

func (r *rig) bench(arguments ...string) []string {
	return slices.Concat([]string{"bench"}, arguments, []string{"--seeds", strings.Join(r.Seeds(), ",")})
}

func (r *rig) load(members, players int) {
	r.Helper()
	r.MustRun(r.bench("load", "--members", strconv.Itoa(members), "--players", strconv.Itoa(players))...)
}

// play starts a workload. The result ends it, and fails the test unless it had no error and its ledger is exact.
func (r *rig) play(workload string, rate int) (verify func()) {
	r.Helper()
	game := r.NewProcess("bench")
	game.Args = r.bench(workload, "--rate", strconv.Itoa(rate), "--servers", "8", "--duration", "1h", "--warmup", "0s")
	holder := r.Primary(board)
	applied := r.figure(holder, "entries_applied_total")
	game.Launch()
	r.awaitFigure(holder, "entries_applied_total", applied+100)
	return func() {
		r.Helper()
		if game.Stop(); !strings.Contains(game.Log(), "acknowledged writes: 0 wrong") {
			r.Errorf("the benchmark verified nothing:\n%s", game.Log())
		}
	}
}

// background starts an admin command. The result waits for it.
func (r *rig) background(arguments ...string) (wait func() error) {
	done := make(chan error, 1)
	go func() {
		_, err := r.Run(arguments...)
		done <- err
	}()
	return func() error { return <-done }
}

// await looks at the cluster without pause, since some states last only milliseconds.
func (r *rig) await(what string, reached func(*admin.Cluster) bool) *admin.Cluster {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), testcluster.Patience)
	defer cancel()
	for {
		cluster, err := r.admin.Fetch(ctx)
		if err == nil && reached(cluster) {
			return cluster
		} else if ctx.Err() != nil {
			r.Fatalf("still waiting for %s (last error: %v)", what, err)
		}
	}
}

func (r *rig) awaitStatus(check func(*admin.Status) error) (status *admin.Status) {
	r.Helper()
	testcluster.Eventually(r, func() (err error) {
		if status, err = r.admin.Status(r.Context()); err != nil {
			return err
		}
		return check(status)
	})
	return status
}

func healthy(s *admin.Status) error {
	unready := func(seat controller.SeatStatus) bool {
		return seat.Role != controller.Voter && seat.Role != controller.Leader
	}
	if !s.Healthy || s.Moving+s.Backlog.Partitions > 0 || slices.ContainsFunc(s.Controllers, unready) {
		return fmt.Errorf("%s; %d moving, %+v to move, controllers %v", s.Verdict(), s.Moving, s.Backlog, s.Controllers)
	}
	return nil
}

func partitionOf(c *admin.Cluster, key string) *clustermap.Partition {
	return c.Partitions[clustermap.SlotOf(key).Partition(len(c.Partitions))]
}

// outsider returns a node without a copy of key.
func (r *rig) outsider(key string) *testcluster.Process {
	at := r.Locate(key)
	return r.Nodes[slices.IndexFunc(r.Nodes, func(p *testcluster.Process) bool {
		return p.Name != at.Primary && !slices.Contains(at.Backups, p.Name)
	})]
}

func (r *rig) leadingController() *testcluster.Process {
	seats := r.await("a leader", func(*admin.Cluster) bool { return true }).Seats
	address := seats[slices.IndexFunc(seats, func(s controller.SeatStatus) bool { return s.Role == controller.Leader })].Address
	return r.Controllers[slices.IndexFunc(r.Controllers, func(p *testcluster.Process) bool { return p.Addr == address })]
}

// direct returns a client of one node, which retries nothing and follows no redirection.
func (r *rig) direct(node *testcluster.Process) *redis.Client {
	direct := redis.NewClient(&redis.Options{
		Addr: node.Addr, MaxRetries: -1, ReadTimeout: testcluster.Patience, WriteTimeout: testcluster.Patience,
	})
	r.Cleanup(func() { _ = direct.Close() })
	return direct
}

// figure returns one of a node's figures from INFO.
func (r *rig) figure(node *testcluster.Process, name string) (value int64) {
	r.Helper()
	direct := r.direct(node)
	defer direct.Close()
	testcluster.Eventually(r, func() error {
		info, err := direct.Info(r.Context(), "everything").Result()
		if err == nil {
			_, rest, _ := strings.Cut(info, "\n"+name+":")
			_, err = fmt.Sscan(rest, &value)
		}
		return err
	})
	return value
}

func (r *rig) awaitFigure(node *testcluster.Process, name string, least int64) {
	r.Helper()
	testcluster.Eventually(r, func() error {
		if value := r.figure(node, name); value < least {
			return fmt.Errorf("%s of %s is %d, not yet %d", name, node.Name, value, least)
		}
		return nil
	})
}

// awaitCopy returns the node that is sending a snapshot, or nil if receiver has already installed more than it had.
func (r *rig) awaitCopy(receiver *testcluster.Process, installedBefore int64) (sender *testcluster.Process) {
	r.Helper()
	sends := func(node *testcluster.Process) bool { return node.Running() && r.figure(node, "copies_running") > 0 }
	testcluster.Eventually(r, func() error {
		switch i := slices.IndexFunc(r.Nodes, sends); {
		case r.figure(receiver, "snapshots_installed_total") > installedBefore:
		case i < 0:
			return fmt.Errorf("%s is not being sent a snapshot", receiver.Name)
		default:
			sender = r.Nodes[i]
		}
		return nil
	})
	return sender
}

// outrunLog overwrites a key until no running node's log reaches back to the present.
// A trimmed log has up to 12 files of 256 KiB, spare ones included. But after a burst of writes its last file
// can have up to 32 MiB, and only more writes end that. So a later round is large enough to outweigh such a file.
func (r *rig) outrunLog(key string) {
	r.Helper()
	value := strings.Repeat("x", 64<<10)
	const firstRound, laterRound, mostWhenTrimmed = 6 << 20, 54 << 20, 40 << 20
	const betweenRounds = 20 * time.Second // by then the store has been flushed
	var round, written int64 = firstRound, 0
	var roundEnded time.Time
	testcluster.Eventually(r, func() error {
		if time.Since(roundEnded) > betweenRounds {
			for end := written + round; written < end; written += int64(len(value)) {
				r.do("SET", key, value)
			}
			round, roundEnded = laterRound, time.Now()
		}
		for _, node := range r.Nodes {
			if node.Running() && r.figure(node, "log_disk_bytes") > min(written*2/3, mostWhenTrimmed) {
				return fmt.Errorf("%s has not trimmed its log of %d bytes", node.Name, r.figure(node, "log_disk_bytes"))
			}
		}
		return nil
	})
}
