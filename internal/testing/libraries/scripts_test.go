package libraries

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// plain returns a stock client of one server. It repeats nothing by itself.
func plain(t *testing.T, server *testcluster.Process) *redis.Client {
	c := redis.NewClient(&redis.Options{Addr: server.Addr, MaxRetries: -1, ReadTimeout: testcluster.Patience, PoolSize: 32})
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func dial(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	c, err := client.Dial(t.Context(), client.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// expect sends a command again only after a refusal that invites it.
func expect(t *testing.T, c redis.UniversalClient, want string, args ...any) {
	t.Helper()
	var got any
	testcluster.Eventually(t, func() (err error) {
		if got, err = c.Do(t.Context(), args...).Result(); err != nil {
			got = err
		}
		if err != nil && command.Error(err.Error()).Refusal().InvitesRetry() {
			return err
		}
		return nil
	})
	if text := fmt.Sprint(got); text != want && !strings.HasPrefix(text, want+" ") {
		t.Fatalf("%.80q: got %.200s, want %s", args, text, want)
	}
}

// counter returns a script that nobody has used yet, with its digest.
func counter(name string) (source, digest string) {
	source = "return redis.call('incr',KEYS[1]) --" + strings.Repeat(name, 50)
	return source, redis.NewScript(source).Hash()
}

func TestLoadedScriptIsKnownEverywhere(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	source, digest := counter("loaded")
	expect(t, plain(t, cluster.Nodes[0]), digest, "SCRIPT", "LOAD", source)
	round := 0
	runEverywhere := func(c redis.UniversalClient) {
		t.Helper()
		round++
		for key := range 20 {
			expect(t, c, fmt.Sprint(round), "EVALSHA", digest, 1, key)
		}
	}
	runEverywhere(plain(t, cluster.Gateway))

	cluster.KillAll() // which empties every cache
	cluster.StartAll()
	cluster.WaitHealthy()
	nodes := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.Seeds(), ReadTimeout: testcluster.Patience})
	defer nodes.Close()
	runEverywhere(nodes)

	added := cluster.AddNode()
	testcluster.Eventually(t, func() error {
		if report, _ := cluster.Run("status", "--json"); !strings.Contains(string(report), `"`+added.Name+`"`) {
			return errors.New("the new node has not joined")
		}
		return nil
	})
	for _, key := range []string{string(command.DigestOf([]byte(source)).ShelfKey()), "0"} {
		cluster.MustRun("move", "--key", key, "--to", added.Name)
	}
	gateway := plain(t, cluster.AddGateway())
	runEverywhere(gateway)
	expect(t, gateway, "[1 0]", "SCRIPT", "EXISTS", digest, "other")
	expect(t, gateway, source, "SCRIPT", "SHOW", digest)

	uninformed := plain(t, cluster.AddGateway())
	added.Kill()
	runEverywhere(uninformed)
}

func TestANodeThatMissedAFlushIsToldAgain(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	source, digest := counter("flushed")
	absent, other := plain(t, cluster.Nodes[0]), plain(t, cluster.Nodes[1])
	expect(t, absent, digest, "SCRIPT", "LOAD", source)
	cluster.Nodes[0].Pause()
	testcluster.Eventually(t, func() error { // so that the flush passes it over
		if nodes, err := other.ClusterNodes(t.Context()).Result(); !strings.Contains(nodes, "fail") {
			return errors.Join(err, errors.New("the node does not count as down"))
		}
		return nil
	})
	testcluster.Eventually(t, func() error { return other.ScriptFlush(t.Context()).Err() })
	cluster.Nodes[0].Resume()
	testcluster.Eventually(t, func() error {
		if known, err := absent.ScriptExists(t.Context(), digest).Result(); err != nil || known[0] {
			return errors.Join(err, errors.New("the node still has the script"))
		}
		return nil
	})
}

func TestScriptsThroughEveryWayIn(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	gateway, ctx := plain(t, cluster.Gateway), t.Context()

	t.Run("a flush reaches every node", func(t *testing.T) {
		const source = "return KEYS[1]"
		digest := redis.NewScript(source).Hash()
		expect(t, gateway, digest, "SCRIPT", "LOAD", source)
		expect(t, gateway, "ERR Error compiling script", "SCRIPT", "LOAD", "return +")
		expect(t, plain(t, cluster.Nodes[1]), "OK", "SCRIPT", "FLUSH")
		expect(t, gateway, "[0]", "SCRIPT", "EXISTS", digest)
		for key := range 20 {
			expect(t, gateway, "NOSCRIPT", "EVALSHA_RO", digest, 1, key)
		}
	})
	t.Run("a pipeline or block may name what it has just sent", func(t *testing.T) {
		for name, batch := range map[string]redis.Pipeliner{"pipeline": gateway.Pipeline(), "{block}": gateway.TxPipeline()} {
			source, digest := counter(name)
			batch.Eval(ctx, source, []string{name})
			for key := range 20 {
				batch.EvalSha(ctx, digest, []string{fmt.Sprint(name, key)})
			}
			if _, err := batch.Exec(ctx); err != nil {
				t.Fatal(name, err)
			}
			expect(t, gateway, "1", "GET", name+"19")
		}
	})
	t.Run("a script need declare no key", func(t *testing.T) {
		for key := range 10 {
			expect(t, gateway, "[0 1 1]", "EVAL", "return {#KEYS,#ARGV,redis.call('incr','free:'..ARGV[1])}", 0, key)
			expect(t, gateway, "1", "GET", fmt.Sprint("free:", key))
		}
		for _, node := range cluster.Nodes {
			expect(t, plain(t, node), "PONG", "EVAL", "return redis.call('ping')", 0)
		}
	})
	t.Run("the types of RESP3 pass the gateway", func(t *testing.T) {
		expect(t, gateway, "[true 12 1.5 map[a:1]]", "EVAL", "redis.setresp(3) return {true,{big_number='12'},{double=1.5},{map={a=1}}}", 1, "k")
	})
	t.Run("the Go client", func(t *testing.T) {
		source, _ := counter("go")
		c, script, keys, id := dial(t, cluster), client.NewScript(source), []string{"go"}, fmt.Sprint(time.Now().UnixMilli(), "-go")
		var replies []string
		note := func(reply client.Reply, err error) {
			replies = append(replies, fmt.Sprintf("%q %v", []byte(reply), err))
		}
		note(c.Once(id).Eval(ctx, script, keys))
		note(c.Once(id).Do(ctx, script.Command(keys)...))
		note(c.Multi(ctx, script.Command(keys), client.Command{"INCR", "go"}))
		note(c.EvalReadOnly(ctx, client.NewScript("return redis.call('get',KEYS[1])..ARGV[1]"), keys, 0.5))
		want := []string{`":1\r\n" <nil>`, `":1\r\n" <nil>`, `"*2\r\n:2\r\n:3\r\n" <nil>`, `"$4\r\n30.5\r\n" <nil>`}
		if !slices.Equal(replies, want) {
			t.Errorf("got %s, want %s", replies, want)
		}
		if _, err := c.Eval(ctx, client.NewScript("return ('x'):rep(2^31)"), keys); !errors.Is(err, client.ErrOutOfMemory) {
			t.Errorf("a script past its limit got %v", err)
		}
	})
}

// A backup replays the entries that were logged while it ran, on an engine that has never seen their scripts.
func TestBackupAndReplicasAgreeWithWhatScriptsReplied(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	c, folder := dial(t, cluster), filepath.Join(t.TempDir(), "backup")
	draw := client.NewScript(`local drawn=math.random(1e9)..' at '..redis.call('time')[2] redis.call('rpush',KEYS[1]..'drawn',drawn) return drawn`)
	var drawn []string
	drawOne := func() {
		reply, err := c.Eval(t.Context(), draw, []string{"{raffle}"})
		text, _ := reply.Text()
		if drawn = append(drawn, text); err != nil {
			t.Fatal(err)
		}
	}
	drawOne()
	backedUp := make(chan error, 1)
	go func() {
		_, err := cluster.Run("backup", folder)
		backedUp <- err
	}()
	for len(backedUp) == 0 {
		drawOne()
	}
	if err := <-backedUp; err != nil {
		t.Fatal(err)
	}
	stored := func(c *client.Client) []string {
		reply, err := c.Do(t.Context(), "LRANGE", "{raffle}drawn", 0, -1)
		list, _ := reply.Strings()
		if err != nil || len(list) == 0 || len(list) > len(drawn) || !slices.Equal(list, drawn[:len(list)]) {
			t.Fatalf("%d draws are stored, %v, which are not the first of the %d that were replied", len(list), err, len(drawn))
		}
		return list
	}
	cluster.Primary("{raffle}").Kill()
	if kept := stored(c); len(kept) != len(drawn) {
		t.Errorf("the new primary has %d draws of %d", len(kept), len(drawn))
	}
	restored := testcluster.Start(t, testcluster.Options{})
	restored.MustRun("restore", folder)
	stored(dial(t, restored))
}
