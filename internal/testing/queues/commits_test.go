package queues

import (
	"slices"
	"time"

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
