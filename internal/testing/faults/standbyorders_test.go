package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

func (r *region) expectError(want string, arguments ...string) {
	r.t.Helper()
	if output, err := r.Run(arguments...); err == nil || !strings.Contains(err.Error()+string(output), want) {
		r.t.Fatalf("%q printed %q (%v); want an error with %q", arguments, output, err, want)
	}
}

// order gives one step of a switch, as a command does that is then killed.
func (r *region) order(order failover.StandbyOrder) *clustermap.Map {
	r.t.Helper()
	cluster, err := r.controllers().Submit(r.t.Context(), &failover.Order{Standby: &order})
	r.must(err)
	return cluster.Map
}

func (r *region) controllers() *admin.Client {
	client := admin.NewClient(strings.Split(r.ControllerList(), ","), peer.Credentials{Secret: regionSecret})
	r.t.Cleanup(client.Close)
	return client
}

func (r *region) awaitMap(wanted func(*clustermap.Map) bool) *clustermap.Map {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), testcluster.Patience)
	defer cancel()
	cluster, err := r.controllers().Await(ctx, func(string) {}, func(c *admin.Cluster) (string, error) {
		if wanted(c.Map) {
			return "", nil
		}
		return "waiting", nil
	})
	r.must(err)
	return cluster.Map
}

// yieldTo returns the standby's map once it has the source's last cut.
func (r *region) yieldTo(standby *region) *clustermap.Map {
	r.t.Helper()
	own, theirs := r.awaitMap(func(m *clustermap.Map) bool { return m.Standby.Role == clustermap.Serves }), standby.awaitMap((*clustermap.Map).Created)
	own = r.order(failover.StandbyOrder{Yield: &failover.Succession{Source: own.Cluster, Successor: theirs.Cluster, Seeds: theirs.Controllers, Basis: own.Standby.Changed}})
	return standby.awaitMap(func(m *clustermap.Map) bool { return m.Standby.Instant.Yield == own.Standby.Changed })
}

func TestWrongOrdersLoseNothingAndAnInterruptedSwitchResumes(t *testing.T) {
	east, west := startRegions(t, 3, 3)
	east.expect("+OK", "SET", "gold", "1")
	west.expect("+OK", "SET", "own", "1")
	west.expectError("holds 1 key", "standby", "follow", east.ControllerList())
	west.expectError("can't follow itself", "standby", "follow", west.ControllerList())
	west.expectError("is no standby", "standby", "promote", "--accept-data-loss")
	west.expect(":1", "DEL", "own")
	west.follow(east)
	for _, at := range append(slices.Clone(west.Nodes), west.AddGateway()) {
		for _, command := range [][]string{{"SCAN", "0"}, {"SCRIPT", "LOAD", "return 1"}, {"SCRIPT", "FLUSH"}} {
			testcluster.Eventually(t, func() error { // a process that has yet to hear of the role gives another error
				reply, err := ask(at, testcluster.Patience, command...)
				if err == nil && reply.Kind != resp.Error {
					t.Fatalf("%s has served %q, with %s", at.Name, command, reply)
				} else if text := string(reply.Bytes); !strings.HasPrefix(text, "CLUSTERDOWN") || !strings.Contains(text, "is a standby") {
					return fmt.Errorf("%s answers %q with %s (%v)", at.Name, command, reply, err) //nolint:errorlint // It may be nil.
				}
				return nil
			})
		}
	}
	east.expectError(`its role is "follows"`, "standby", "follow", west.ControllerList())

	east.yieldTo(west)
	east.MustRun("standby", "forget")
	east.expect(":2", "INCR", "gold")

	east.expect("+OK", "ACL", "SETUSER", "game", "on", ">secret", "~*", "+@all")
	east.expect(`"e0e1f9fabfc9d4800c877a703b823ac0578ff8db"`, "SCRIPT", "LOAD", "return 1")
	east.yieldTo(west)
	east.leader().Restart()
	west.MustRun("standby", "promote")
	west.expect(":1", "EVALSHA", "e0e1f9fabfc9d4800c877a703b823ac0578ff8db", "1", "gold")
	if reply, err := ask(west.Nodes[0], testcluster.Patience, "AUTH", "game", "secret"); string(reply.Bytes) != "OK" {
		t.Fatalf("the source's user gets %s (%v)", reply, err)
	}
	west.expect(":3", "INCR", "gold")

	east.awaitInstant()
	last := west.yieldTo(east)
	west.order(failover.StandbyOrder{Follow: &failover.Follow{Source: failover.SourceMapOf(last), Seeds: last.Controllers, Last: last.Standby.Instant}})
	west.expectError("a switch was interrupted", "standby", "promote")
	east.leader().Restart()
	east.MustRun("standby", "promote")
	east.expect(":4", "INCR", "gold")

	west.awaitInstant()
	west.MustRun("standby", "forget")
	west.expect(":5", "INCR", "gold")
	east.expect(":5", "INCR", "gold")
}
