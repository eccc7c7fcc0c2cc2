package queues

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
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

func TestOpenBugABlocksMessageDiesWithThePrimary(t *testing.T) {
	cluster := startCluster(t)
	primary, c := cluster.Primary("q"), dialClient(t, cluster)
	subscription, err := c.Subscribe(t.Context(), client.Channel("news"))
	if err != nil {
		t.Fatal(err)
	}
	withoutCommits(cluster, primary, func() {
		connect(t, primary).send("MULTI", "SET q 1", "PUBLISH news block", "EXEC")
		time.Sleep(sendingTime)
		primary.Kill()
	})
	var symptom error
	testcluster.Eventually(t, func() error {
		stored, err := c.Do(t.Context(), "GET", "q")
		if err != nil {
			return err
		}
		if _, err := c.Publish(t.Context(), "news", "marker"); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		first, err := subscription.Receive(ctx)
		if !stored.IsNull() && string(first.Payload) == "marker" {
			symptom = errors.New("the block has committed, and its message has not come")
		}
		return err
	})
	knownbug.ExpectSometimes(t, "Q1", symptom)
}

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
