package release

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestNewNodeStoresOnlyRulesThatOldNodesRead(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2, Binary: release03.program(t)})
	restartAs(cluster, testcluster.Binary(t), cluster.Nodes[0])
	change := func(node int, line string) (users []string, err error) {
		direct := redis.NewClient(&redis.Options{Addr: cluster.Nodes[node].Addr, ReadTimeout: -1})
		defer direct.Close()
		var args []any
		for word := range strings.FieldsSeq(line) {
			args = append(args, word)
		}
		if err := direct.Do(t.Context(), args...).Err(); err != nil {
			return nil, err
		}
		return direct.ACLList(t.Context()).Result()
	}
	grant := "ACL SETUSER game on >secret +@" + strings.Join(command.Categories, " +@")
	for _, spec := range command.All() {
		if spec.Level <= release03.level {
			grant += strings.Join(append([]string{" +" + spec.Name}, spec.Subcommands()...), " +"+spec.Name+"|")
		}
	}
	want, err := change(0, grant)
	check(t, err)
	for _, rule := range []string{"+writeversion", "-WriteVersion", "+writeversion|key", "(+writeversion)"} {
		if _, err := change(0, "ACL SETUSER game "+rule); err == nil || !strings.Contains(err.Error(), "needs feature level 5") {
			t.Errorf("the rule %s got %v", rule, err)
		}
	}
	got, err := change(1, "ACL SETUSER other on")
	if check(t, err); got[1] != want[1] {
		t.Errorf("an old node has rewritten the user as %.200q", got[1])
	}
	restartAs(cluster, testcluster.Binary(t), members(cluster)...)
	testcluster.Eventually(t, func() error { return expectLevel(cluster, clustermap.NewestLevel) })
	_, err = change(0, "ACL SETUSER game +writeversion")
	check(t, err)
}
