package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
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
	"TRYAGAIN":    func(b *fakeBackend) { b.full[partitionOf("a")].Store(true) },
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
