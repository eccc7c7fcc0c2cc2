package server

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/pubsub"
)

// runPipeline has go-redis send commands as one pipeline, and returns the first error.
func runPipeline(t *testing.T, f *fixture, options redis.Options, commands ...string) error {
	options.Addr, options.ReadTimeout = f.address, patience
	c := redis.NewClient(&options)
	defer c.Close()
	pipeline := c.Pipeline()
	for _, line := range commands {
		var args []any
		for word := range strings.FieldsSeq(line) {
			args = append(args, word)
		}
		pipeline.Do(t.Context(), args...)
	}
	_, err := pipeline.Exec(t.Context())
	return err
}

func (b *fakeBackend) changesOf(key string) (count int64) {
	b.OnCore(func() { count = b.changes[key] })
	return count
}

var waysToRefuse = map[string]func(*fakeBackend){
	"CLUSTERDOWN": func(b *fakeBackend) { b.endWith("a", call.Unavailable) },
	"TRYAGAIN":    func(b *fakeBackend) { b.endWith("a", call.Overloaded) },
}

func TestGoRedisRepeatsNoWriteBehindARefusedFirstCommand(t *testing.T) {
	t.Parallel()
	for code, refuse := range waysToRefuse {
		for _, options := range []redis.Options{{}, {DisableIdentity: true}} {
			f := start(t, variants[0], conn.Config{}, newFakeBackend())
			f.backend.lead("a", true)
			refuse(f.backend)
			err := runPipeline(t, f, options, "SET a 1", "SET a 2", "SET b 1")
			if runs := f.backend.changesOf("b"); runs != 1 || !strings.HasPrefix(fmt.Sprint(err), "UNKNOWN") {
				t.Errorf("behind a %s, the last write ran %d times, and the first got %v", code, runs, err)
			}
		}
	}
}

func TestGoRedisMayRetryAPipelineThatIsSafeToRepeat(t *testing.T) {
	t.Parallel()
	for code, refuse := range waysToRefuse {
		f := start(t, variants[0], conn.Config{}, newFakeBackend())
		f.backend.lead("a", true)
		refuse(f.backend)
		once := fmt.Sprintf("ONCE %d-event SET b 1", time.Now().UnixMilli())
		if err := runPipeline(t, f, redis.Options{MaxRetries: -1}, "SET a 1", "GET b", once); !strings.HasPrefix(fmt.Sprint(err), code) {
			t.Errorf("got %v, want %s", err, code)
		}
	}
}

// newsOnly is a cluster in which only the channel "news" has a hub.
type newsOnly struct{ life context.Context }

func (newsOnly) Locate(context.Context, string)     {}
func (newsOnly) Hubs(slot clustermap.Slot) []string { return []string{fmt.Sprint(slot)} }

func (c newsOnly) Dial(_ context.Context, address string) (net.Conn, error) {
	if address != c.Hubs(clustermap.SlotOf("news"))[0] {
		return nil, net.ErrClosed
	}
	layout := &clustermap.Map{
		Level: clustermap.Level4, Nodes: []*clustermap.Node{{ID: 1, ClientAddr: address}},
		Partitions: []*clustermap.Partition{{InSync: []clustermap.Member{{Node: 1}}}},
	}
	ours, theirs := net.Pipe()
	go pubsub.NewHub(1, func() *clustermap.Map { return layout }, nil, 1<<20).Serve(c.life, theirs)
	return ours, nil
}

func TestGoRedisRepeatsNoMessageBehindARefusedFirstCommand(t *testing.T) {
	t.Parallel()
	relay := pubsub.NewRelay(t.Context(), newsOnly{t.Context()})
	f := start(t, variants[0], conn.Config{Relay: relay, PlainWriteTimeout: patience}, newFakeBackend())
	err := runPipeline(t, f, redis.Options{MaxRetries: -1}, "PUBLISH hubless 1", "PUBLISH news 1")
	if !strings.HasPrefix(fmt.Sprint(err), "UNKNOWN this command was refused") {
		t.Errorf("the first got %v, for which go-redis sends both again", err)
	}

	f.backend.lead("a", true)
	f.backend.endWith("a", call.Unavailable)
	c := f.dial()
	c.send("SET a 1", "PUBLISH news 1")
	c.expect("-CLUSTERDOWN", "-TRYAGAIN")
}

// The write to b is still unread when the refusal leaves, so it must not run: go-redis will send it again.
func TestPlainWriteThatIsUnreadBehindARefusedFirstCommandIsRefused(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{MaxPipeline: 1}, newFakeBackend())
	f.backend.lead("a", true)
	f.backend.endWith("a", call.Unavailable)
	c := f.dial()
	c.send("SET a 1", "GET c", once("SET c 1"), "SET b 1")
	c.expect("-CLUSTERDOWN", "_", "+OK", outOfTurn)
	c.converse("SET b 1", "+OK")
}
