package adapters

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/adapters/goredis"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestOpenBugAWaitInDoubtOutlastsItsRequestID(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{"TALLOW_ID_RETENTION=3s"}})
	bare := redis.NewClient(&redis.Options{Addr: cluster.Gateway.Addr})
	defer bare.Close()
	worker := goredis.Adapt(redis.NewClient(&redis.Options{Addr: cluster.Gateway.Addr}))
	defer worker.Close()

	ended := make(chan error, 1)
	go func() { ended <- worker.BLPop(t.Context(), 0, "q").Err() }()
	testcluster.Eventually(t, func() error {
		if !strings.Contains(bare.Info(t.Context(), "clients").Val(), "blocked_clients:1") {
			return errors.New("the worker does not wait yet")
		}
		return nil
	})
	youngerID := fmt.Sprintf("%d-younger", time.Now().UnixMilli())
	cluster.Gateway.Kill()
	cluster.Gateway.Start()
	testcluster.Eventually(t, func() error {
		if err := bare.Do(t.Context(), "ONCE", youngerID, "SET", "{q}other", 1).Err(); !redis.HasErrorPrefix(err, "IDEXPIRED") {
			return errors.New("the worker's request ID may still be remembered")
		}
		return bare.RPush(t.Context(), "q", "job").Err()
	})

	err := <-ended
	if err != nil && !errors.As(err, new(*goredis.UnknownError)) {
		t.Fatal(err)
	}
	knownbug.ExpectSometimes(t, "Q3", err)
}
