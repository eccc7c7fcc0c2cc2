package gateway

import (
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// The pops come before the primary has noticed that its backups are gone. One client waits for its error, and one hangs up.
func TestPopThatComesInAnOutageRemovesNothing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: time.Second}})
	patient, hasty, pusher := connect(t, address), connect(t, address), connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}}))
	pusher.script("RPUSH {n}jobs a b c => :3")
	for _, u := range []*user{patient, hasty} {
		u.awaitValue("n", "_")
	}
	_, backups := pauseControllers(t, cluster, "n")
	for _, node := range backups {
		node.Pause()
	}
	time.Sleep(20 * time.Millisecond) // a signal takes a moment
	patient.send("LPOP {n}jobs")
	hasty.send("LPOP {n}jobs")
	time.Sleep(clientTimeout)
	_ = hasty.socket.Close()
	if got := patient.read().String(); !strings.HasPrefix(got, "-CLUSTERDOWN") {
		t.Errorf("the pop got %s", got)
	}
	time.Sleep(time.Second) // the hasty one's time is up too

	for _, node := range backups {
		node.Resume()
	}
	resumeControllers(cluster)
	cluster.WaitHealthy()
	pusher.script("LLEN {n}jobs => :3")
}
