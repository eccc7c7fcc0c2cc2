package server

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

func TestOpenBugGoRedisRepeatsAPipelineWhoseFirstCommandIsRefused(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{}, newFakeBackend())
	f.backend.endWith("a", call.Unavailable)
	c := redis.NewClient(&redis.Options{Addr: f.address, ReadTimeout: patience})
	defer c.Close()
	pipeline := c.Pipeline()
	pipeline.Set(t.Context(), "a", 1, 0)
	pipeline.Set(t.Context(), "b", 1, 0)
	if _, err := pipeline.Exec(t.Context()); err == nil {
		t.Fatal("the first write was not refused")
	}
	var symptom error
	f.backend.OnCore(func() {
		if runs := f.backend.changes["b"]; runs > 1 {
			symptom = fmt.Errorf("the second write ran %d times", runs)
		}
	})
	knownbug.Expect(t, "B33", symptom)
}
