package release

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A process takes a user whose rules it can't read for one without rights. Gateways are upgraded after the level has risen.
func TestUsersSurviveAMixedCluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Binary: release04.program(t), Gateway: true})
	var users []string
	addUsers := func(prefix string, known clustermap.Level) {
		direct := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].Addr, ReadTimeout: -1})
		defer direct.Close()
		for _, spec := range command.All() {
			if spec.Level < release04.level || spec.Level > known {
				continue
			}
			for _, rule := range []string{"+" + spec.Name, "-" + spec.Name, "(+" + spec.Name + "|key)"} {
				users = append(users, prefix+rule)
				check(t, direct.Do(t.Context(), "ACL", "SETUSER", prefix+rule, "on", ">secret", "+@all").Err())
				if err := direct.Do(t.Context(), "ACL", "SETUSER", prefix+rule, rule).Err(); err != nil && spec.Level == release04.level {
					t.Errorf("the rule %s got %v", rule, err)
				}
			}
		}
	}
	addUsers("old", release04.level)
	restartAs(cluster, testcluster.Binary(t), members(cluster)...)
	testcluster.Eventually(t, func() error { return expectLevel(cluster, clustermap.NewestLevel) })
	addUsers("new", clustermap.NewestLevel)

	cluster.Gateway.Restart() // so that it has the users as they are now
	for _, p := range []*testcluster.Process{cluster.Gateway, cluster.Nodes[1]} {
		for _, user := range users {
			c := redis.NewClient(&redis.Options{Addr: p.Addr, Username: user, Password: "secret"})
			testcluster.Eventually(t, func() error { return c.Ping(t.Context()).Err() })
			check(t, c.Close())
		}
	}
}

// Whichever node takes a change stores all the users anew.
func TestOldNodeKeepsTheRulesThatANewNodeHasStored(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2, Binary: release04.program(t)})
	restartAs(cluster, testcluster.Binary(t), cluster.Nodes[0])
	change := func(node *testcluster.Process, user, rules string) []string {
		direct := redis.NewClient(&redis.Options{Addr: node.Addr, ReadTimeout: -1})
		defer direct.Close()
		check(t, direct.ACLSetUser(t.Context(), user, strings.Fields(rules)...).Err())
		users, err := direct.ACLList(t.Context()).Result()
		check(t, err)
		return users
	}
	grant := "on >secret +@" + strings.Join(command.Categories, " +@")
	for _, spec := range command.All() {
		if spec.Level <= release04.level {
			grant += strings.Join(append([]string{" +" + spec.Name}, spec.Subcommands()...), " +"+spec.Name+"|")
		}
	}
	want := change(cluster.Nodes[0], "game", grant)
	if got := change(cluster.Nodes[1], "other", "on"); got[1] != want[1] {
		t.Errorf("an old node has rewritten the user as %.200q", got[1])
	}
}
