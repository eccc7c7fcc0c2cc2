package importer_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
	"lanternfall.example/tallow/internal/tools/importer"
)

// A following is an import with --follow that is under way.
type following struct {
	t            *testing.T
	finish, done chan struct{}
	report       *importer.Report
	err          error
	mutex        sync.Mutex
	said         string
}

func follow(t *testing.T, address string, target *client.Client, otherPSYNCNames ...string) *following {
	f := &following{t: t, finish: make(chan struct{}), done: make(chan struct{})}
	from, err := importer.ParseAddress(address)
	if err != nil {
		t.Fatal(err)
	}
	options := importer.Options{From: from, Target: target, Progress: func(line string) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.said += line + "\n"
	}}
	go func() {
		defer close(f.done)
		allow := importer.Allowances{Partial: true}
		if f.report, f.err = importer.Follow(t.Context(), importer.FollowOptions{Options: options, Allow: allow, Finish: f.finish, OtherPSYNCNames: otherPSYNCNames}); f.err == nil {
			f.err = f.report.Verdict(allow)
		}
	}()
	t.Cleanup(func() { <-f.done })
	return f
}

// awaitEndOr reports whether the import has ended. It forgets what has been said up to the phrase.
func (f *following) awaitEndOr(phrase string) (ended bool) {
	f.t.Helper()
	testcluster.Eventually(f.t, func() error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if _, after, found := strings.Cut(f.said, phrase); found {
			f.said = after
			return nil
		}
		select {
		case <-f.done:
			ended = true
			return nil
		default:
			return fmt.Errorf("waiting for %q:\n%s", phrase, f.said)
		}
	})
	return ended
}

func (f *following) await(phrase string) {
	f.t.Helper()
	if f.awaitEndOr(phrase) {
		f.t.Fatalf("the import ended before it said %q: %v", phrase, f.err)
	}
}

func (f *following) awaitSuccess() {
	f.t.Helper()
	if f.awaitEndOr("the end"); f.err != nil {
		f.t.Fatalf("%v\n%v", f.err, f.report)
	}
}

func (f *following) cutOver() {
	f.t.Helper()
	close(f.finish)
	f.awaitSuccess()
}

func (f *following) awaitFailure(phrase string) {
	f.t.Helper()
	if f.awaitEndOr("the end"); f.err == nil || !strings.Contains(f.err.Error(), phrase) {
		f.t.Fatalf("the import ended with %v, which lacks %q", f.err, phrase)
	}
}

const verified = "; verified"

func words(line string) (args client.Command) {
	for word := range strings.FieldsSeq(line) {
		args = append(args, word)
	}
	return args
}

// In gameWrites, each # becomes a digit, and @ a hash tag.
var gameWrites = strings.Split(`SET @s# v#,SET @s# # PX 1#0,SET @s# # EX 90#0 NX,SETEX @s# 10# v,GETEX @s# PERSIST,GETDEL @s#,APPEND @s# x,INCR @n#,INCRBYFLOAT @f# 0.#,`+
	`MSET @s# a @s# b,MSETEX 2 @s# a @s# b EX 6#,PEXPIRE @n# 1#0,EXPIRE @h# 5# GT,EXPIRE @h# 5# LT,PERSIST @n#,RENAME @n# @n#,COPY @n# @n# REPLACE,`+
	`HSET @h# f# #,HINCRBYFLOAT @h# g# 1.#,HDEL @h# f#,HGETDEL @h# FIELDS 1 f#,SADD @t# # m#,SPOP @t#,SUNIONSTORE @t# @t# @t#,SMOVE @t# @t# #,`+
	`HSETEX @h# PX 1#0 FIELDS 2 f# # g# #,HSETEX @h# EX 9# FIELDS 1 f# #,HEXPIRE @h# 1#0# GT FIELDS 2 f# g#,HEXPIRE @h# 1#0 LT FIELDS 2 f# g#,`+
	`HEXPIRE @h# 6# NX FIELDS 2 f# g#,HGETEX @h# PERSIST FIELDS 1 f#,HINCRBY @h# f# 1,`+
	`RPUSH @l# # #,LPOP @l#,LMOVE @l# @l# LEFT RIGHT,LTRIM @l# 0 2#,SORT @l# STORE @l#,ZADD @z# GT # m#,ZINCRBY @z# 0.# m#,ZMPOP 1 @z# MIN,ZRANGESTORE @z# @z# 0 #,`+
	`XADD @x# MAXLEN ~ # LIMIT 50# * f #,XTRIM @x# MINID ~ # LIMIT 9,XGROUP CREATE @x# g 0 MKSTREAM,XREADGROUP GROUP g c# COUNT 2 STREAMS @x# >,`+
	`XREADGROUP GROUP g c# NOACK STREAMS @x# >,XAUTOCLAIM @x# g c# 0 0 COUNT 2,XTRIM @x# MAXLEN #,PUBLISH @news #`, ",")

// A game writes to a source. Each turn adds a point to the board in each of three ways, and makes some other writes.
type game struct {
	turns atomic.Int64
	stop  func()
}

func play(t *testing.T, source redis.UniversalClient) *game {
	ctx, cancel := context.WithCancel(t.Context())
	var player sync.WaitGroup
	g := &game{stop: func() { cancel(); player.Wait() }}
	t.Cleanup(g.stop)
	player.Go(func() {
		for random := rand.New(rand.NewPCG(1, 2)); ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if err := playTurn(t.Context(), source, random); err != nil && t.Context().Err() == nil {
				t.Error(err)
			}
			g.turns.Add(1)
		}
	})
	return g
}

func playTurn(ctx context.Context, source redis.UniversalClient, random *rand.Rand) error {
	pipe := source.Pipeline()
	for range 20 {
		line := strings.ReplaceAll(gameWrites[random.IntN(len(gameWrites))], "@", []string{"{a}", "{b}"}[random.IntN(2)])
		for strings.Contains(line, "#") {
			line = strings.Replace(line, "#", strconv.Itoa(random.IntN(4)), 1)
		}
		pipe.Do(ctx, words(line)...)
	}
	_, _ = pipe.Exec(ctx) // many find nothing to do
	_, blockErr := source.TxPipelined(ctx, func(block redis.Pipeliner) error {
		block.ZIncrBy(ctx, "board", 1, "ann")
		return block.RPush(ctx, "{board}:turns", 1).Err()
	})
	return errors.Join(blockErr, source.ZIncrBy(ctx, "board", 1, "ann").Err(),
		source.Eval(ctx, "redis.call('set', KEYS[2], redis.call('time')[2]) return redis.call('zincrby', KEYS[1], 1, 'ann')", []string{"board", "{board}:at"}).Err())
}

func (g *game) goOn(t *testing.T) {
	t.Helper()
	goal := g.turns.Load() + 30
	testcluster.Eventually(t, func() error {
		if g.turns.Load() < goal {
			return errors.New("the game is stuck")
		}
		return nil
	})
}

func (g *game) check(t *testing.T, c *client.Client) {
	t.Helper()
	if score, _ := sample.Do(t, c, "ZSCORE", "board", "ann").Int(); score != 3*g.turns.Load() {
		t.Errorf("the score is %d after %d turns of 3 points", score, g.turns.Load())
	}
}

func TestFollowThroughADroppedLinkAndAFailover(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{Password: "secret"}, "--requirepass", "secret", "--stream-node-max-entries", "3")
	keys := sample.Keys(6, "", 30, 6000)
	for _, key := range keys {
		do(t, source, key.Commands()...)
	}
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 4})
	c, g := sample.Connect(t, cluster), play(t, source)
	g.goOn(t)
	f := follow(t, "secret@"+source.Options().Addr, c)
	f.await(verified)

	do(t, source, words("CLIENT KILL TYPE replica"))
	f.await("connecting again")
	cluster.Primary("board").Kill()
	g.goOn(t)
	close(f.finish)
	f.await("finishing once")
	f.await("following: lag") // it goes on while the game does
	do(t, source, words("MSET here 1 there 2 x 3 y 4"), words("DEL x y"), words("SADD x 1 2"), words("SMOVE x y 1"),
		words("RENAME here elsewhere"), words("MOVE there 1"), words("COPY elsewhere copy DB 1"),
		client.Command{"RESTORE", "restored", sample.FarFuture, source.Dump(t.Context(), "large zset").Val(), "ABSTTL"})
	g.stop()
	f.awaitSuccess()
	g.check(t, c)
	sample.CheckEach(t, c, keys)
	if stats := source.Info(t.Context(), "stats").Val(); !strings.Contains(stats, "sync_full:1\r") {
		t.Errorf("the link did not go on from where it was:\n%s", stats)
	}
}

func TestFollowLetsOnlyTheSourceExpireKeys(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, "--repl-diskless-sync", "no", "--import-mode", "yes")
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 2}))
	// In import mode the source keeps overdue keys for this connection, as if the importer lagged behind their expiry.
	late := redis.NewClient(&redis.Options{Addr: source.Options().Addr, OnConnect: func(ctx context.Context, conn *redis.Conn) error {
		return conn.Do(ctx, "CLIENT", "IMPORT-SOURCE", "ON").Err()
	}})
	defer late.Close()
	do(t, late, words("SET saved 1 PX 1"))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	soon := time.Now().Add(170 * time.Second).UnixMilli()
	do(t, late, words("SET {a}renewed 1 PX 1"), words("SET doomed 1 PX 1"), words("SET marker 1"))
	testcluster.Eventually(t, func() error { _, err := sample.Do(t, c, "GET", "marker").Text(); return err })
	do(t, late, words("PERSIST saved"), client.Command{"PEXPIREAT", "{a}renewed", soon}, words("RENAME {a}renewed {a}renamed"), words("DEL marker"), words("CONFIG SET import-mode no"))
	f.cutOver()
	one := []string{"1"}
	sample.Check(t, c, []sample.Key{{Name: "saved", Type: "string", Items: one}, {Name: "{a}renamed", Type: "string", Items: one, ExpiresAt: soon}})
}

func TestFollowEndsAtWhatItCannotFollow(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, "--enable-debug-command", "local")
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 2}))
	begin := func() *following {
		do(t, source, words("DEBUG SET-ACTIVE-EXPIRE 0"), words("FLUSHALL"), words("SET gold 1"))
		if err := c.FlushAll(t.Context()); err != nil {
			t.Fatal(err)
		}
		f := follow(t, source.Options().Addr, c)
		f.await(verified)
		return f
	}
	for phrase, commands := range map[string][]client.Command{
		"another database":             {words("SWAPDB 0 1")},
		`cannot apply ["SADD" "long"]`: {{"SADD", "long", strings.Repeat("m", 300_000)}},
		"restarted or failed over":     {words("DEBUG CHANGE-REPL-ID"), words("CLIENT KILL TYPE replica")},
	} {
		f := begin()
		do(t, source, commands...)
		f.awaitFailure(phrase)
		sample.CheckCount(t, c, 1)
	}
	follow(t, source.Options().Addr, c).awaitFailure("needs an empty Tallow")
	for _, stray := range []string{"gold", "extra"} {
		f := begin()
		sample.Do(t, c, "INCR", stray)
		close(f.finish)
		f.awaitFailure("some keys differ")
	}
}

func TestFollowComparesBeforeTheCutover(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, client.Command{"EVAL", "for i = 1, 9000 do redis.call('zadd', KEYS[1], i, i) end return 1", 1, "board"})
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 2}))
	play(t, source)
	spoil := func() error {
		_, err := c.Do(t.Context(), "ZUNIONSTORE", "board", 1, "board", "WEIGHTS", 2)
		return err
	}
	follow(t, interruptedAt(t, source, "ZSCAN", 2, spoil)[1], c).awaitFailure(`key "board": it differs`)
}

func TestFollowACluster(t *testing.T) {
	t.Parallel()
	const shards = 2
	servers := startValkeyCluster(t, shards+1, shards)
	first, heir := servers[0], servers[shards]
	testcluster.Eventually(t, func() error { return heir.ClusterReplicate(t.Context(), first.ClusterMyID(t.Context()).Val()).Err() })
	awaitInfo(t, heir, "master_link_status:up")
	source := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{first.Options().Addr}, MaxRedirects: 100, ReadTimeout: testcluster.Patience})
	t.Cleanup(func() { _ = source.Close() })
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 3}))
	f := follow(t, first.Options().Addr, c)
	f.await(verified)

	// One master's flush, and the snapshot that it sends after a gap, leave the other's keys alone.
	do(t, servers[1], words("SET {a}kept 1"))
	do(t, first, words("SET {b}flushed 1"), words("FLUSHALL"), words("SET {b}kept 1"))
	do(t, servers[1], words("SET {a}missed 1"), words("CONFIG SET repl-backlog-size 16384"))
	testcluster.Eventually(t, func() error { _, err := sample.Do(t, c, "GET", "{a}missed").Text(); return err })
	do(t, servers[1], words("ACL SETUSER default -psync"), words("CLIENT KILL TYPE replica"), words("DEL {a}missed"))
	for range 20 {
		do(t, servers[1], client.Command{"SET", "{a}filler", strings.Repeat("x", 20_000)})
	}
	do(t, servers[1], words("ACL SETUSER default +psync"))
	g := play(t, source)
	f.await("Copying its keys again")

	testcluster.Eventually(t, func() error { // a failover that is slow is called off
		if info := heir.Info(t.Context(), "replication").Val(); !strings.Contains(info, "role:master") {
			heir.ClusterFailover(t.Context())
			time.Sleep(time.Second)
			return errors.New(info)
		}
		return nil
	})
	g.goOn(t)
	g.stop()
	f.cutOver()
	g.check(t, c)
	if count, _ := sample.Do(t, c, "EXISTS", "{a}kept", "{a}missed").Int(); count != 1 {
		t.Errorf("%d of a kept and a deleted key exist", count)
	}

	if err := c.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	f = follow(t, heir.Options().Addr, c)
	f.await(verified)
	do(t, heir, client.Command{"CLUSTER", "SETSLOT", int(clustermap.SlotOf("b")), "MIGRATING", servers[1].ClusterMyID(t.Context()).Val()})
	f.awaitFailure("slots are moving")
}

func TestFollowEndsAtAKeyThatAnAbandonedMoveLeftBehind(t *testing.T) {
	t.Parallel()
	servers := startValkeyCluster(t, 2, 2)
	owner, other, slot := servers[0], servers[1], int(clustermap.SlotOf("b"))
	do(t, owner, words("ZADD b 2 ann"))
	if _, err := other.Pipelined(t.Context(), func(pipe redis.Pipeliner) error {
		pipe.Do(t.Context(), "CLUSTER", "SETSLOT", slot, "IMPORTING", owner.ClusterMyID(t.Context()).Val())
		pipe.Do(t.Context(), "ASKING")
		pipe.Do(t.Context(), words("ZADD b 1 ann")...)
		return pipe.Do(t.Context(), "CLUSTER", "SETSLOT", slot, "STABLE").Err()
	}); err != nil {
		t.Fatal(err)
	}
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 2}))
	follow(t, owner.Options().Addr, c).awaitFailure("a key of another's slot")
}

func awaitInfo(t *testing.T, server *redis.Client, phrase string) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		if info := server.Info(t.Context()).Val(); !strings.Contains(info, phrase) {
			return errors.New(info)
		}
		return nil
	})
}
