package release

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestFunctionsNameTheLevelWhileAnOldNodeKeepsTheLibraries(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: partitions, Binary: release04.program(t)})
	upgraded := cluster.Nodes[0]
	restartAs(cluster, testcluster.Binary(t), cluster.Controllers...)
	restartAs(cluster, testcluster.Binary(t), upgraded)
	cluster.MustRun("move", "--key", string(command.CatalogKey()), "--to", cluster.Nodes[1].Name)
	conn := redis.NewClient(&redis.Options{Addr: upgraded.Addr, MaxRetries: -1, ReadTimeout: testcluster.Patience})
	defer conn.Close()
	for _, args := range [][]any{{"FUNCTION", "LIST"}, {"FCALL", "f", 0}} {
		if err := conn.Do(t.Context(), args...).Err(); err == nil || !strings.Contains(err.Error(), "needs feature level 6") {
			t.Errorf("%v gave %v", args, err)
		}
	}
}
