package queues

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestABlocksMessageOutlivesThePrimary(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	primary, publisher := cluster.Primary("q"), connect(t, cluster.Gateway)
	subscriber := connect(t, cluster.Gateway).send("SUBSCRIBE q").expect("*")
	publish := func(payload string) {
		publisher.send("MULTI", "SET q 1", "PUBLISH q "+payload, "EXEC").expect("+OK", "+QUEUED", "+QUEUED")
	}
	publish("before")
	publisher.expect("*")
	withoutCommits(cluster, primary, func() {
		publish("during")
		time.Sleep(sendingTime)
		primary.Kill()
	})
	publisher.expect("*")
	publish("after")
	for _, payload := range []string{"before", "during", "after"} {
		subscriber.expect(message("q", payload))
	}
}

func TestAMessageOutlivesItsHub(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	hub, publisher := cluster.Primary("news"), connect(t, cluster.Gateway)
	subscriber := connect(t, cluster.Gateway).send("SUBSCRIBE news").expect("*")
	publisher.send("PUBLISH news 0").expect(":1")
	subscriber.expect(message("news", "0"))
	hub.Pause()
	publisher.send("PUBLISH news 1", "PUBLISH news 2")
	time.Sleep(sendingTime)
	hub.Kill()
	publisher.expect(":1", ":1")
	subscriber.expect(message("news", "1"), message("news", "2"))
}

func TestAMessageThatAWokenHubFindsReachesTheSubscribersWhoHaveLeftIt(t *testing.T) {
	cluster := startCluster(t)
	hub := cluster.Primary("news")
	subscriber := connect(t, cluster.Gateway).send("SUBSCRIBE news").expect("*")
	publisher := connect(t, hub).send("PUBLISH news before").expect(":1")
	subscriber.expect(message("news", "before"))
	hub.Pause()
	time.Sleep(6 * time.Second) // by which the node is down, and its links have ended
	publisher.send("PUBLISH news after")
	hub.Resume()
	publisher.expect(":1")
	subscriber.expect(message("news", "after"))
}
