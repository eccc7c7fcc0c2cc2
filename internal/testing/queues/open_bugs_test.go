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

func TestOpenBugADeposedPrimaryCannotPutAnElementBack(t *testing.T) {
	cluster := startCluster(t)
	primary, c := cluster.Primary("q"), dialClient(t, cluster)
	leaver := connect(t, primary).send(once("RPUSH q a")).expect(":1")
	withoutCommits(cluster, primary, func() {
		leaver.send("BLPOP q 0")
		time.Sleep(sendingTime)
		_ = leaver.Close()
		primary.Pause()
	})
	cluster.Primary("q", primary)
	primary.Resume()
	var symptom error
	testcluster.Eventually(t, func() error {
		reply, err := c.Do(t.Context(), "BLPOP", "q", 2)
		if err == nil && reply.IsNull() {
			symptom = errors.New("the element was popped for a client that had hung up, and is gone")
		}
		return err
	})
	knownbug.ExpectSometimes(t, "Q2", symptom)
}
