package adapters

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/adapters/goredis"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// An order is work for an adapted client. A script reads each as a line of JSON, and writes the replies as another.
// An error is a minus and its text, or "unknown" and its request ID, and a block that WATCH stopped is "conflict".
type order struct {
	// Kind is one of:
	//   - calls, pipeline or block, which run the commands
	//   - wholePipeline: a pipeline that gives only one error, if the library has such a thing
	//   - behind: starts the first command, and without a wait runs the rest as a whole pipeline
	//   - stream: the Go client's other way to keep commands in order
	//   - watched: watches Key, runs the first command, and then the rest as a block
	//   - watchedAtNode: the same through the client of Key's node, for node-redis in cluster mode
	//   - watchedAtNodeOnly: the same, but the block goes through the cluster's client
	//   - delete: deletes the keys that the first command lists, by the library's own method
	//   - script, scriptInBlock: run the first command's second word as a script on Key, by the library's own helper
	//   - reuse: pushes A, B and C to Key, from one value that changes after each call or whenever it is encoded
	//   - derived: increments Key through each kind of client that the adapted one makes
	//   - worker: duplicates the client or a node's, with the first command as user and password. That tries to set Key,
	//     pops a job that the first client pushes, and is disconnected during its next pop
	//   - race: starts the commands at once, and returns the first reply
	//   - cancel: repeats the commands, and cancels that once Key is gone
	//   - burst: increments Key in 50 tasks at once
	//   - crowded: increments Key on a new connection, while the event loop is slow, and counts the handshakes
	//   - endDuringPing: has a BLPOP on Key end while the adapter checks its server, and counts the checks that go on
	//   - pid: returns that of redis-py's driver, in which SIGALRM and SIGUSR1 raise an exception: "interrupted" and its request ID
	//   - timeouts: subscribes to Key, and returns the three timeouts of that connection, and its number of retries
	//   - disconnect: increments Key through a new client, and disconnects that without a wait
	//   - blockAsSocketFails: runs a block while ioredis reconnects, and has the new socket fail after the block's first command
	//   - blockBeforeReady: runs a block while ioredis checks that its new connection is ready
	//   - subscribeBehind: increments Key in RESP2, and subscribes without a wait
	//   - resubscribe: subscribes to Key and waits in BLPOP on it, and returns the next message
	//   - walk: counts the keys by SCAN, KEYS and DBSIZE
	//   - flush
	//   - scripts: runs the first command's second word as a script on Key, by the library's own helper: by itself, and twice in a pipeline
	//   - compare: tours the library's own methods under several options. Each bare result is followed by the adapted one
	Kind string
	Key  string
	ID   string
	// IDs has those under which the first commands of a pipeline or block are queued. One may be empty.
	IDs      []string
	Commands [][]string
	// ctx replaces the target's timeout in Go, where that bounds even a call that has not failed.
	ctx context.Context
}

func (o order) context(t *testing.T, to target) (context.Context, context.CancelFunc) {
	if o.ctx != nil {
		return context.WithCancel(o.ctx)
	}
	return context.WithTimeout(t.Context(), to.timeout)
}

func newOrder(kind string, commands ...string) order {
	o := order{Kind: kind}
	for _, command := range commands {
		o.Commands = append(o.Commands, strings.Fields(command))
	}
	return o
}

type driver func(order) []string

// A target says how a driver connects.
type target struct {
	library string
	mode    string // cluster or gateway
	seed    string
	proxies map[string]string
	timeout time.Duration
	// user, if set, logs in with userPassword.
	user string
}

const userPassword = "a-password-for-the-tests"

func newTarget(library, mode, seed string) target {
	return target{library: library, mode: mode, seed: seed, proxies: map[string]string{}, timeout: testcluster.Patience}
}

func (to target) password() string {
	if to.user == "" {
		return ""
	}
	return userPassword
}

func (to target) String() string { return to.library + "/" + to.mode }

// targets returns each library in each mode.
func targets(cluster *testcluster.Cluster, seed string) (all []target) {
	for _, library := range []string{"go-redis", "ioredis", "node-redis", "redis-py", "redis-py-asyncio"} {
		all = append(all, newTarget(library, "cluster", seed), newTarget(library, "gateway", cluster.Gateway.Addr))
	}
	return all
}

func (to target) connect(t *testing.T) driver {
	switch to.library {
	case "go-client":
		return newOwnDriver(t, to)
	case "go-redis":
		return newGoDriver(t, to)
	case "ioredis", "node-redis":
		if _, err := os.Stat("node/node_modules"); err != nil {
			testcluster.Missing(t, "ioredis and node-redis (run npm ci in adapters/node)")
		}
		return startScript(t, to, testcluster.Program(t, "node"), "node/driver.mjs")
	}
	return startScript(t, to, pythonWithRedis(t), "python/drive_redis_py.py")
}

func pythonWithRedis(t *testing.T) string {
	python := testcluster.Program(t, "python3")
	if exec.CommandContext(t.Context(), python, "-c", "import redis").Run() != nil {
		testcluster.Missing(t, "redis-py")
	}
	return python
}

func startScript(t *testing.T, to target, interpreter, script string) driver {
	proxies, err := json.Marshal(to.proxies)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*testcluster.Patience)
	process := exec.CommandContext(ctx, interpreter, script,
		to.library, to.mode, cmp.Or(to.proxies[to.seed], to.seed), string(proxies), fmt.Sprint(to.timeout.Milliseconds()), to.user, to.password())
	var log bytes.Buffer
	process.Stderr = &log
	stdin, inErr := process.StdinPipe()
	stdout, outErr := process.StdoutPipe()
	if err := errors.Join(inErr, outErr, process.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cancel()
		if _ = process.Wait(); t.Failed() {
			t.Logf("%s wrote:\n%.4000s", to, &log)
		}
	})
	orders, results := json.NewEncoder(stdin), json.NewDecoder(stdout)
	return func(o order) (replies []string) {
		if err := cmp.Or(orders.Encode(o), results.Decode(&replies)); err != nil {
			return []string{"the driver has ended: " + err.Error()}
		}
		return replies
	}
}

type goDriver struct {
	t      *testing.T
	to     target
	client redis.UniversalClient
}

func newGoDriver(t *testing.T, to target) driver {
	d := goDriver{t: t, to: to}
	d.client = goredis.Adapt(d.dial(3))
	return func(o order) []string {
		ctx, cancel := o.context(t, to)
		defer cancel()
		if o.ID != "" {
			ctx = goredis.WithRequestID(ctx, o.ID)
		}
		return d.obey(ctx, o)
	}
}

func (d goDriver) dial(protocol int) redis.UniversalClient {
	client := redis.NewUniversalClient(&redis.UniversalOptions{
		Addrs: []string{d.to.seed}, IsClusterMode: d.to.mode == "cluster", Dialer: proxy.Dialer(d.to.proxies), Protocol: protocol,
		Username: d.to.user, Password: d.to.password(),
	})
	d.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (d goDriver) obey(ctx context.Context, o order) (replies []string) {
	c := d.client
	switch o.Kind {
	case "calls":
		for _, command := range o.Commands {
			replies = append(replies, show(c.Do(ctx, toArgs(command)...).Result()))
		}
	case "pipeline":
		return runQueued(ctx, c.Pipeline(), o.Commands, o.IDs...)
	case "wholePipeline":
		pipeline := c.Pipeline()
		for _, command := range o.Commands {
			pipeline.Do(ctx, toArgs(command)...)
		}
		cmds, err := pipeline.Exec(ctx)
		if err != nil {
			return []string{show(nil, err)}
		}
		for _, cmd := range cmds {
			replies = append(replies, show(cmd.(*redis.Cmd).Result()))
		}
	case "block":
		return runQueued(ctx, c.TxPipeline(), o.Commands, o.IDs...)
	case "watched":
		err := c.Watch(ctx, func(tx *redis.Tx) error {
			err := c.Do(ctx, toArgs(o.Commands[0])...).Err()
			replies = runQueued(ctx, tx.TxPipeline(), o.Commands[1:])
			return err
		}, o.Key)
		if err != nil {
			return []string{show(nil, err)}
		}
	case "walk":
		scanned, scan := map[string]bool{}, c.Scan(ctx, 0, "", 7).Iterator()
		for key := range scan.Vals(ctx) {
			scanned[key] = true
		}
		keys, err := c.Keys(ctx, "*").Result()
		return []string{show(len(scanned), scan.Err()), show(len(keys), err), show(c.DBSize(ctx).Result())}
	case "scripts":
		script, keys := redis.NewScript(o.Commands[0][1]), []string{o.Key}
		queued := []string{"evalsha", script.Hash(), "1", o.Key}
		return append([]string{show(script.Run(ctx, c, keys).Result())}, runQueued(ctx, c.Pipeline(), [][]string{queued, queued}, o.IDs...)...)
	case "script":
		return []string{show(redis.NewScript(o.Commands[0][1]).Run(ctx, c, []string{o.Key}).Result())}
	case "scriptInBlock":
		block := c.TxPipeline()
		redis.NewScript(o.Commands[0][1]).Eval(ctx, block, []string{o.Key})
		return runQueued(ctx, block, nil)
	case "delete":
		return []string{show(c.Del(ctx, o.Commands[0]...).Result())}
	case "reuse":
		var next letters
		for range 3 {
			replies = append(replies, show(c.Do(ctx, "RPUSH", o.Key, &next).Result()))
		}
	case "derived":
		derived, isPlain := c.(*redis.Client)
		if isPlain {
			return []string{show(derived.WithTimeout(time.Minute).Conn().Incr(ctx, o.Key).Result())}
		}
		derived, err := c.(*redis.ClusterClient).MasterForKey(ctx, o.Key)
		if err != nil {
			return []string{show(nil, err)}
		}
		return []string{show(derived.Incr(ctx, o.Key).Result())}
	case "flush":
		return []string{show(c.FlushAll(ctx).Result())}
	case "compare":
		for _, protocol := range []int{2, 3} {
			replies = append(replies, tour(ctx, d.dial(protocol), o.Key), tour(ctx, goredis.Adapt(d.dial(protocol)), o.Key))
		}
	}
	return replies
}

// letters is encoded as the next letter each time.
type letters byte

func (l *letters) MarshalBinary() ([]byte, error) {
	*l++
	return []byte{'A' - 1 + byte(*l)}, nil
}

func tour(ctx context.Context, c redis.UniversalClient, key string) string {
	text, fields, board, items, count := key+"a", key+"b", key+"c", key+"d", key+"e"
	c.Del(ctx, text, fields, board, items, count)
	cmds := []redis.Cmder{
		c.Set(ctx, text, []byte{255, 0}, time.Hour), c.Get(ctx, text), c.HSet(ctx, fields, "level", 3), c.HGetAll(ctx, fields),
		c.ZAdd(ctx, board, redis.Z{Score: 1.5, Member: "alice"}, redis.Z{Score: 2, Member: "bob"}), c.ZIncrBy(ctx, board, 1, "alice"),
		c.ZPopMax(ctx, board), c.ZMPop(ctx, "min", 1, board), c.Incr(ctx, fields), c.LPop(ctx, items), c.Ping(ctx),
	}
	piped, pipelineErr := c.Pipelined(ctx, func(p redis.Pipeliner) error {
		p.RPush(ctx, items, "a", "b")
		p.Ping(ctx)
		p.LRange(ctx, items, 0, -1)
		p.Incr(ctx, items)
		return p.LPop(ctx, items).Err()
	})
	block, blockErr := c.TxPipelined(ctx, func(p redis.Pipeliner) error {
		p.Incr(ctx, count)
		p.HGetAll(ctx, fields)
		p.ZScore(ctx, board, "nobody")
		return p.Incr(ctx, fields).Err()
	})
	_, abortedErr := c.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Do(ctx, "INCR", count, "extra").Err() })
	return fmt.Sprint(cmds, piped, pipelineErr, block, blockErr, redis.IsExecAbortError(abortedErr), c.Get(ctx, count))
}

func runQueued(ctx context.Context, pipeline redis.Pipeliner, commands [][]string, ids ...string) (replies []string) {
	for i, command := range commands {
		scope := ctx
		if i < len(ids) && ids[i] != "" {
			scope = goredis.WithRequestID(ctx, ids[i])
		}
		pipeline.Do(scope, toArgs(command)...)
	}
	cmds, err := pipeline.Exec(ctx)
	if errors.Is(err, redis.TxFailedErr) {
		return []string{"conflict"}
	}
	for _, cmd := range cmds {
		replies = append(replies, show(cmd.(*redis.Cmd).Result()))
	}
	return replies
}

func toArgs(words []string) (args []any) {
	for _, word := range words {
		args = append(args, word)
	}
	return args
}

func show(reply any, err error) string {
	if unknown, isUnknown := errors.AsType[*goredis.UnknownError](err); isUnknown {
		return "unknown " + unknown.RequestID
	}
	if err != nil {
		return "-" + err.Error()
	}
	if elements, isList := reply.([]any); isList {
		return strings.ReplaceAll(strings.Trim(fmt.Sprint(elements), "[]"), " ", ",")
	}
	return fmt.Sprint(reply)
}
