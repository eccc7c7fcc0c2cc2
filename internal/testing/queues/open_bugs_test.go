package queues

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// withoutCommits runs some steps while a primary can send entries, and can't commit them.
func withoutCommits(cluster *testcluster.Cluster, primary *testcluster.Process, steps func()) {
	others := slices.DeleteFunc(slices.Concat(cluster.Controllers, cluster.Nodes), func(p *testcluster.Process) bool { return p == primary })
	for _, other := range others {
		other.Pause()
	}
	steps()
	for _, other := range slices.Backward(others) {
		other.Resume()
	}
}

// sendingTime is usually enough for an entry to reach the backups' sockets. If not, the bug does not show.
const sendingTime = 100 * time.Millisecond

func TestOpenBugAScriptsMessageIsUncounted(t *testing.T) {
	primary := startCluster(t).Primary("q")
	connect(t, primary).send("SUBSCRIBE news").expect("*")
	var uncounted error
	if got := connect(t, primary).send("EVAL return(redis.call('publish','news','m')) 1 q").read(); got != ":1" {
		uncounted = fmt.Errorf("with one subscriber, the script got %s", got)
	}
	knownbug.Expect(t, "Q1", uncounted)
}
