package main

import (
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestEdgeLosesItsLoginsWithItsSecret(t *testing.T) {
	t.Parallel()
	r := &rotation{t: t, dir: t.TempDir()}
	r.write("secret", "old-secret")
	r.Cluster = testcluster.Start(t, testcluster.Options{Nodes: 4, Partitions: 1, Env: []string{"TALLOW_CLUSTER_SECRET_FILE=" + r.path("secret")}})
	r.await("a board", func() bool {
		return strings.HasPrefix(converse(t, r.Primary("board").Addr, nil, "ZADD board 1 ann"), ":")
	})
	r.MustRun("hot", "board", "--edges", "1")
	logins := func() (all []string) {
		for _, node := range r.Nodes {
			for client := range strings.SplitSeq(converse(t, node.Addr, nil, "CLIENT LIST"), `\n`) {
				if strings.Contains(client, "user=(edge)") {
					all = append(all, node.Name+strings.Fields(strings.TrimPrefix(client, `"`))[0])
				}
			}
		}
		return all
	}
	var old []string
	r.await("the edge's login", func() bool { old = logins(); return len(old) > 0 })

	members := slices.Concat(r.Nodes, r.Controllers)
	r.step(members, "reloaded credentials", "secret", func() { r.write("secret", "old-secret", "new-secret") })
	r.step(members, "reloaded credentials", "secret", func() { r.write("secret", "new-secret") })
	r.await("logins by the new secret alone", func() bool {
		now := logins()
		return len(now) > 0 && !slices.ContainsFunc(now, func(login string) bool { return slices.Contains(old, login) })
	})
}
