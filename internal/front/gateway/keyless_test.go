package gateway

import (
	"errors"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestOpenBugKeylessScriptCannotUseARandomKey(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 4})
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}}))
	var symptom error
	for range 32 {
		if reply := u.last("EVAL return(redis.call('incr','shard:'..math.random(16))) 0"); reply.Kind == resp.Error {
			symptom = errors.New(reply.String())
		}
	}
	knownbug.Expect(t, "L15", symptom)
}
