package release

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A process takes a user whose rules it can't read for one without rights. Gateways are upgraded after the level has risen.
func TestUsersSurviveAMixedCluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Binary: lastRelease.program(t), Gateway: true})
	var users []string
	addUsers := func(prefix string, known clustermap.Level) {
		direct := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].Addr, ReadTimeout: -1})
		defer direct.Close()
		for _, spec := range command.All() {
			if spec.Level < lastRelease.level || spec.Level > known {
				continue
			}
			for _, rule := range []string{"+" + spec.Name, "-" + spec.Name, "(+" + spec.Name + "|key)"} {
				users = append(users, prefix+rule)
				check(t, direct.Do(t.Context(), "ACL", "SETUSER", prefix+rule, "on", ">secret", "+@all").Err())
				if err := direct.Do(t.Context(), "ACL", "SETUSER", prefix+rule, rule).Err(); err != nil && spec.Level == lastRelease.level {
					t.Errorf("the rule %s got %v", rule, err)
				}
			}
		}
	}
	addUsers("old", lastRelease.level)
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
