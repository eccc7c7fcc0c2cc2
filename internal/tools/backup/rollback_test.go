package backup_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
	"lanternfall.example/tallow/internal/tools/admin"
)

func Map(t *testing.T, cluster *testcluster.Cluster) (m *clustermap.Map) {
	t.Helper()
	controllers := admin.NewClient(strings.Split(cluster.ControllerList(), ","), peer.Credentials{})
	defer controllers.Close()
	found, err := controllers.Fetch(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return found.Map
}

// raiseMapTo changes a user until the map has a version.
func raiseMapTo(t *testing.T, cluster *testcluster.Cluster, version clustermap.Version) {
	t.Helper()
	for at := Map(t, cluster).Version; at < version; at = Map(t, cluster).Version {
		askNode(t, cluster.Nodes[0], "ACL", "SETUSER", "counter", "resetkeys", fmt.Sprint("~", at))
	}
}

func TestRunningArchiverFollowsARollback(t *testing.T) {
	t.Parallel()
	for name, overtakes := range map[string]bool{"to a lower map version": false, "to a higher map version": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			followRollback(t, overtakes)
		})
	}
}

func followRollback(t *testing.T, overtakes bool) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	cluster.KillAll()
	var rollBacks []func()
	for _, member := range slices.Concat(cluster.Controllers, cluster.Nodes) {
		rollBacks = append(rollBacks, member.SaveDisk())
	}
	cluster.StartAll()
	cluster.WaitHealthy()
	raiseMapTo(t, cluster, Map(t, cluster).Version+40)
	archiver, dir := startArchive(t, cluster)
	sample.Do(t, sample.Connect(t, cluster), "RPUSH", "story", "given up")
	before, givenUp := awaitCut(t, cluster), Map(t, cluster)

	archiver.Pause()
	cluster.KillAll()
	for _, rollBack := range rollBacks {
		rollBack()
	}
	cluster.StartAll()
	recoverIfHeld(t, cluster)
	if overtakes {
		raiseMapTo(t, cluster, givenUp.Version+1)
	}
	c := sample.Connect(t, cluster)
	sample.Do(t, c, "RPUSH", "story", "new")
	checkNodesPutOff(t, cluster, givenUp.Stamp())
	archiver.Resume()

	awaitLog(t, archiver, "every partition is copied again")
	after := awaitCut(t, cluster)
	cluster.MustRun("restore", dir, "--until", before, "--match", "story", "--prefix", "before:", "--yes")
	cluster.MustRun("restore", dir, "--until", after, "--match", "story", "--prefix", "after:", "--yes")
	sample.CheckEach(t, c, []sample.Key{
		{Name: "before:story", Type: "list", Items: []string{"given up"}},
		{Name: "after:story", Type: "list", Items: []string{"new"}},
	})
}

func recoverIfHeld(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		if healthy, _ := cluster.Status(new(struct{})); healthy {
			return nil
		}
		_, err := cluster.Run("recover", "--accept-data-loss")
		return errors.Join(errors.New("the cluster is not healthy"), err)
	})
}

// checkNodesPutOff asks for entries as an archiver would that has yet to hear from the controllers.
func checkNodesPutOff(t *testing.T, cluster *testcluster.Cluster, known clustermap.Stamp) {
	t.Helper()
	for _, node := range cluster.Nodes {
		hello := peer.Hello{Purpose: transfer.Purpose, Era: uint64(known.Era), Version: uint64(known.Version)}
		if reply, err := askPeerPortAs(t, node, hello, transfer.Request{Verb: transfer.VerbEntries}); err != nil || reply.Outcome != transfer.Again {
			t.Errorf("%s answered a command of the other history with %+v, %v", node.Name, reply, err)
		}
	}
}
