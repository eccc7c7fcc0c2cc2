package locktest

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func numbered(prefix string, count int) (keys []string) {
	for i := range count {
		keys = append(keys, prefix+strconv.Itoa(i))
	}
	return keys
}

func TestNodesSettleWhatADeadCoordinatorLeaves(t *testing.T) {
	r := startRig(t, testcluster.Options{})
	won := r.abandon(true, numbered("won", 6)...)
	lost := r.abandon(false, numbered("lost", 6)...)
	for i := range won.keys {
		r.expect("1", "GET", won.keys[i])
		r.expect("<nil>", "GET", lost.keys[i])
	}
	if got := lost.decide(); got != twophase.Aborted {
		t.Errorf("a decision after the sweep was answered %v", got)
	}
	r.awaitNoRecords()
	if swept := r.figure("block_locks_swept_total"); swept < 5 {
		t.Errorf("%d locks were swept", swept)
	}

	for name, fault := range map[string]func(){
		"restart":  func() { r.KillAll(); r.StartAll() },
		"failover": func() { r.Nodes[0].Restart() },
	} {
		r.WaitHealthy()
		a := r.abandon(true, numbered(name, 6)...)
		fault()
		for _, key := range a.keys {
			r.expect("1", "GET", key)
		}
		r.awaitNoRecords()
	}
}

func TestPipelineKeepsItsOrderAroundAKeyThatItDoesNotName(t *testing.T) {
	r := startRig(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	r.do("RPUSH", "{p}names", "gold")
	pool, ctx := r.pools[r.Primary("{p}")], t.Context()
	byPattern := &redis.Sort{By: "nosort", Get: []string{"{p}*"}}
	var finisher sync.WaitGroup
	defer finisher.Wait()
	lockUntilAwaited := func() {
		finisher.Wait()
		a := r.abandon(true, "board", "{p}gold")
		a.step.Commit = true
		finish := a.command(twophase.Finish, 1)
		finisher.Go(func() {
			for r.figure("held_requests") == 0 && r.figure("block_locks") > 0 {
				time.Sleep(time.Millisecond)
			}
			pool.Do(ctx, finish...) // or else a sweep does it
		})
	}

	lockUntilAwaited()
	pipeline := pool.Pipeline()
	pipeline.SortStore(ctx, "{p}names", "{p}copy", byPattern)
	pipeline.RPush(ctx, "{p}copy", "later")
	copied := pipeline.LRange(ctx, "{p}copy", 0, -1)
	if _, err := pipeline.Exec(ctx); err != nil || fmt.Sprint(copied.Val()) != "[1 later]" {
		t.Errorf("the copy is %v, %v", copied.Val(), err)
	}

	lockUntilAwaited()
	if got, err := pool.SortRO(ctx, "{p}names", byPattern).Result(); err != nil || fmt.Sprint(got) != "[2]" {
		t.Errorf("SORT_RO = %v, %v", got, err)
	}

	lockUntilAwaited()
	const script = "redis.call('INCR', KEYS[1]); return {redis.pcall('INCR', '{p}gold'), redis.call('GET', KEYS[1])}"
	if got, err := pool.Eval(ctx, script, []string{"{p}runs"}).Result(); err != nil || fmt.Sprint(got) != "[4 1]" {
		t.Errorf("EVAL = %v, %v", got, err)
	}

	lockUntilAwaited()
	if err := pool.FlushAll(ctx).Err(); err != nil {
		t.Fatal(err)
	}
	r.awaitNoRecords()
	r.expect("0", "EXISTS", "{p}gold")
}

// Only a sweep frees these locks. A scan may be refused until then, but must not pass them, however old they are.
func TestScanShowsACommittedBlock(t *testing.T) {
	r := startRig(t, testcluster.Options{Gateway: true})
	gateway := redis.NewClient(&redis.Options{Addr: r.Gateway.Addr, ReadTimeout: -1})
	defer gateway.Close()
	r.abandon(true, "board", "{p}new")
	keys, err := gateway.Keys(t.Context(), "{p}ne*").Result()
	if err != nil || len(keys) != 1 {
		t.Errorf("KEYS = %v, %v", keys, err)
	}

	r.abandon(true, "board", "{p}old")
	r.KillAll()
	time.Sleep(time.Second)
	r.StartAll()
	testcluster.Eventually(t, func() (err error) {
		keys, err = gateway.Keys(t.Context(), "{p}ol*").Result()
		return err
	})
	if len(keys) != 1 {
		t.Errorf("after an outage, KEYS = %v", keys)
	}
}

func TestMisusedStepsAreRefused(t *testing.T) {
	r := startRig(t, testcluster.Options{Gateway: true, Env: []string{testcluster.SteadyPrimaries}})
	node := r.pools[r.Primary("wallet")]
	gateway := redis.NewClient(&redis.Options{Addr: r.Gateway.Addr})
	defer gateway.Close()
	a := r.newAttempt("board", "wallet")
	sound, elsewhere := a.command(twophase.Prepare, 1), a.command(twophase.Prepare, 0)
	a.step.Attempt = []byte("99999999999999-late")
	for _, c := range []struct {
		to   *redis.Client
		args []any
		want string
	}{
		{gateway, sound, "ERR BLOCKSTEP is for"},
		{node, []any{twophase.Command, "wallet", "INCR"}, "ERR BLOCKSTEP is for"},
		{node, []any{twophase.Command, "wallet", elsewhere[2]}, "CROSSSLOT"},
		{node, append([]any{"ONCE", names.Next()}, sound...), "ERR ONCE"},
		{node, a.command(twophase.Peek, 1), "ERR BLOCKSTEP is for"},
		{node, a.command(twophase.Prepare, 1), "ERR this request ID is more than a minute ahead"},
	} {
		if err := c.to.Do(t.Context(), c.args...).Err(); err == nil || !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %s", c.args, err, c.want)
		}
	}
	if prepared := r.figure("block_shares_prepared_total"); prepared != 0 {
		t.Errorf("%d shares were prepared", prepared)
	}
}

func TestBackupTearsNoBlockAndRestoresNoLock(t *testing.T) {
	source := startRig(t, testcluster.Options{})
	var blocks [][]string
	var backup sync.WaitGroup
	dir, done := filepath.Join(t.TempDir(), "backup"), make(chan error, 1)
	abandon := func() {
		keys := numbered(fmt.Sprintf("block%d:", len(blocks)), 3)
		source.abandon(len(blocks)%4 != 3, keys...)
		blocks = append(blocks, keys)
	}
	abandon()
	backup.Go(func() {
		_, err := source.Run("backup", dir)
		done <- err
	})
	for len(done) == 0 {
		abandon()
	}
	if err := <-done; err != nil {
		t.Fatal(err)
	}

	target := startRig(t, testcluster.Options{Partitions: 16, Gateway: true})
	target.MustRun("restore", dir)
	if locks := target.figure("block_locks") + target.figure("block_commit_records"); locks != 0 {
		t.Errorf("%d records were restored", locks)
	}
	gateway := redis.NewClient(&redis.Options{Addr: target.Gateway.Addr, ReadTimeout: -1})
	defer gateway.Close()
	for i, keys := range blocks {
		found, err := gateway.Exists(t.Context(), keys...).Result()
		if whole := found == 3 && i%4 != 3 || found == 0 && i > 0; err != nil || !whole {
			t.Fatalf("block %d has %d of its 3 keys, %v", i, found, err)
		}
	}
}
