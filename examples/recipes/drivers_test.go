package recipes

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A driver is one stock client, connected with its recipe's options.
type driver interface {
	// tour runs everyday commands through the library's own methods, on keys that start with prefix.
	tour(ctx context.Context, prefix string) (any, error)
	// addPoints runs the library's recipe.
	addPoints(ctx context.Context, id, board string, points int64, member string) (float64, error)
}

// tourResult is what every tour must return, as JSON: GET, GET of an absent key, HGETALL,
// the top member and its score, a pipeline's replies, and those of a MULTI block.
const tourResult = `["hello",null,3,"bob",2,[1,2],[1,2]]`

// A target says where a driver connects.
type target struct {
	mode    string // cluster or gateway
	seed    string
	proxies map[string]string
}

func (t target) dial(ctx context.Context, network, address string) (net.Conn, error) {
	return proxy.Dialer(t.proxies)(ctx, network, address)
}

var libraries = map[string]func(*testing.T, target) driver{
	"go-redis":   newGoRedis,
	"rueidis":    newRueidis,
	"ioredis":    func(t *testing.T, to target) driver { return newNodeScript(t, "ioredis", to) },
	"node-redis": func(t *testing.T, to target) driver { return newNodeScript(t, "node-redis", to) },
	"redis-py":   newPythonScript,
}

type goRedisDriver struct{ client redis.UniversalClient }

func newGoRedis(t *testing.T, to target) driver {
	options := &redis.UniversalOptions{Addrs: []string{to.seed}, IsClusterMode: to.mode == "cluster"}
	if to.proxies != nil {
		options.Dialer = to.dial // with any Dialer of ours, go-redis no longer reloads its routes when dialling fails
	}
	client := redis.NewUniversalClient(options)
	t.Cleanup(func() { _ = client.Close() })
	return goRedisDriver{client}
}

func (d goRedisDriver) addPoints(ctx context.Context, id, board string, points int64, member string) (float64, error) {
	return GoRedis(ctx, d.client, id, board, points, member)
}

func (d goRedisDriver) tour(ctx context.Context, prefix string) (any, error) {
	c := d.client
	setErr := errors.Join(
		c.Set(ctx, prefix+":text", "hello", 10*time.Minute).Err(),
		c.HSet(ctx, prefix+":fields", "level", 3).Err(),
		c.ZAdd(ctx, prefix+":board", redis.Z{Score: 1.5, Member: "alice"}, redis.Z{Score: 2, Member: "bob"}).Err())
	top, topErr := c.ZRevRangeWithScores(ctx, prefix+":board", 0, 0).Result()
	pipeline, block := c.Pipeline(), c.TxPipeline()
	pushed, added := pipeline.RPush(ctx, prefix+":list", "a"), pipeline.SAdd(ctx, prefix+":set", "a", "b")
	first, second := block.Incr(ctx, prefix+":count"), block.Incr(ctx, prefix+":count")
	_, pipelineErr := pipeline.Exec(ctx)
	_, blockErr := block.Exec(ctx)
	if err := errors.Join(setErr, topErr, pipelineErr, blockErr); err != nil || len(top) == 0 {
		return nil, err
	}
	var absent any
	if err := c.Get(ctx, prefix+":absent").Err(); !errors.Is(err, redis.Nil) {
		absent = "not null"
	}
	return []any{
		c.Get(ctx, prefix+":text").Val(), absent, json.Number(c.HGetAll(ctx, prefix+":fields").Val()["level"]),
		top[0].Member, top[0].Score, []int64{pushed.Val(), added.Val()}, []int64{first.Val(), second.Val()},
	}, nil
}

type rueidisDriver struct{ client rueidis.Client }

func newRueidis(t *testing.T, to target) driver {
	client, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: []string{to.seed}, DisableCache: true,
		DialCtxFn: func(ctx context.Context, address string, _ *net.Dialer, _ *tls.Config) (net.Conn, error) {
			return to.dial(ctx, "tcp", address)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	if isCluster := client.Mode() == rueidis.ClientModeCluster; isCluster != (to.mode == "cluster") {
		t.Fatalf("rueidis took the %s for a %s", to.mode, client.Mode())
	}
	return rueidisDriver{client}
}

func (d rueidisDriver) addPoints(ctx context.Context, id, board string, points int64, member string) (float64, error) {
	return Rueidis(ctx, d.client, id, board, points, member)
}

func (d rueidisDriver) tour(ctx context.Context, prefix string) (any, error) {
	c, b := d.client, d.client.B()
	replies := c.DoMulti(ctx,
		b.Set().Key(prefix+":text").Value("hello").ExSeconds(600).Build(),
		b.Hset().Key(prefix+":fields").FieldValue().FieldValue("level", "3").Build(),
		b.Zadd().Key(prefix+":board").ScoreMember().ScoreMember(1.5, "alice").ScoreMember(2, "bob").Build(),
		b.Rpush().Key(prefix+":list").Element("a").Build(),
		b.Sadd().Key(prefix+":set").Member("a", "b").Build())
	pushed, pushErr := replies[3].AsInt64()
	added, addErr := replies[4].AsInt64()
	text, textErr := c.Do(ctx, b.Get().Key(prefix+":text").Build()).ToString()
	fields, fieldsErr := c.Do(ctx, b.Hgetall().Key(prefix+":fields").Build()).AsIntMap()
	top, topErr := c.Do(ctx, b.Zrevrange().Key(prefix+":board").Start(0).Stop(0).Withscores().Build()).AsZScores()
	block := c.DoMulti(ctx, b.Multi().Build(), b.Incr().Key(prefix+":count").Build(), b.Incr().Key(prefix+":count").Build(), b.Exec().Build())
	counts, blockErr := block[3].AsIntSlice()
	if err := errors.Join(pushErr, addErr, textErr, fieldsErr, topErr, blockErr); err != nil || len(top) == 0 {
		return nil, err
	}
	var absent any
	if !rueidis.IsRedisNil(c.Do(ctx, b.Get().Key(prefix+":absent").Build()).Error()) {
		absent = "not null"
	}
	return []any{text, absent, fields["level"], top[0].Member, top[0].Score, []int64{pushed, added}, counts}, nil
}

// A scriptDriver runs driver.py or driver.mjs with the arguments library, mode, seed and proxies (as JSON).
// Each line to it is ["tour", prefix] or ["add", id, board, points, member], and each line back is the result.
type scriptDriver struct {
	requests *json.Encoder
	results  *json.Decoder
}

func newPythonScript(t *testing.T, to target) driver {
	python := testcluster.Program(t, "python3")
	if exec.CommandContext(t.Context(), python, "-c", "import redis").Run() != nil {
		testcluster.Missing(t, "redis-py")
	}
	return startScript(t, to, python, "driver.py", "redis-py")
}

func newNodeScript(t *testing.T, library string, to target) driver {
	if _, err := os.Stat("node_modules/tallow-redis"); err != nil {
		testcluster.Missing(t, "ioredis and node-redis (run npm ci in examples/recipes)")
	}
	return startScript(t, to, testcluster.Program(t, "node"), "driver.mjs", library)
}

func startScript(t *testing.T, to target, interpreter, script, library string) driver {
	if to.proxies == nil {
		to.proxies = map[string]string{}
	}
	proxies, err := json.Marshal(to.proxies)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	process := exec.CommandContext(ctx, interpreter, script, library, to.mode, cmp.Or(to.proxies[to.seed], to.seed), string(proxies))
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
			t.Logf("%s %s wrote:\n%s", library, to.mode, &log)
		}
	})
	return scriptDriver{json.NewEncoder(stdin), json.NewDecoder(stdout)}
}

func (d scriptDriver) call(result any, request ...any) error {
	if err := d.requests.Encode(request); err != nil {
		return err
	}
	return d.results.Decode(result)
}

func (d scriptDriver) tour(_ context.Context, prefix string) (result any, err error) {
	err = d.call(&result, "tour", prefix)
	return result, err
}

func (d scriptDriver) addPoints(_ context.Context, id, board string, points int64, member string) (score float64, err error) {
	err = d.call(&score, "add", id, board, points, member)
	return score, err
}
