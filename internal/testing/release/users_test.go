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
		if _, err := change(0, "ACL SETUSER game "+rule); err == nil || !strings.Contains(err.Error(), "with 'version'") {
			t.Errorf("the rule %s got %v", rule, err)
		}
	}
	got, err := change(1, "ACL SETUSER other on")
	if check(t, err); got[1] != want[1] {
		t.Errorf("an old node has rewritten the user as %.200q", got[1])
	}
}

// Gateways are upgraded after the level has risen.
func TestNoRuleLocksItsUserOutOfOldGateways(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Gateway: true})
	testcluster.Eventually(t, func() error { return expectLevel(cluster, clustermap.NewestLevel) })
	direct := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].Addr, ReadTimeout: -1})
	defer direct.Close()
	var users []string
	for _, spec := range command.All() {
		if spec.Level <= release03.level {
			continue
		}
		for _, rule := range []string{"+" + spec.Name, "-" + spec.Name, "(+" + spec.Name + "|key)"} {
			check(t, direct.Do(t.Context(), "ACL", "SETUSER", rule, "on", ">secret", "+@all").Err())
			if err := direct.Do(t.Context(), "ACL", "SETUSER", rule, rule).Err(); err != nil && !strings.Contains(err.Error(), "is allowed or refused with") {
				t.Errorf("the rule %s got %v", rule, err)
			}
			users = append(users, rule)
		}
	}
	restartAs(cluster, release03.program(t), cluster.Gateway)
	logIn := func(user string) error {
		c := redis.NewClient(&redis.Options{Addr: cluster.Gateway.Addr, Username: user, Password: "secret"})
		defer c.Close()
		return c.Ping(t.Context()).Err()
	}
	check(t, direct.Do(t.Context(), "ACL", "SETUSER", "last", "on", ">secret", "+@all").Err())
	testcluster.Eventually(t, func() error { return logIn("last") })
	for _, user := range users {
		if err := logIn(user); err != nil {
			t.Errorf("the user %s got %v", user, err)
		}
	}
}
