package queues

import (
	"errors"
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

func TestOpenBugABlocksMessageIsUncountedAndOvertaken(t *testing.T) {
	primary := startCluster(t).Primary("q")
	subscriber, publisher := connect(t, primary).send("SUBSCRIBE news").expect("*"), connect(t, primary)
	var uncounted, overtaken error
	for range 20 {
		publisher.send("MULTI", "SET q 1", "PUBLISH news first", "EXEC", "PUBLISH news second").expect("+OK", "+QUEUED", "+QUEUED")
		if got := publisher.read(); got != "*[+OK :1]" {
			uncounted = fmt.Errorf("with one subscriber, EXEC gave %s", got)
		}
		if publisher.expect(":1"); subscriber.read() == message("news", "second") {
			overtaken = errors.New("the second message came first")
		}
		subscriber.expect(`*["message"`)
	}
	knownbug.Expect(t, "Q1", uncounted)
	knownbug.ExpectSometimes(t, "Q1", overtaken)
}
