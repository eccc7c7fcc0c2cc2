package queues

import (
	"errors"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// overtaking has the messages 1 and 2 sent until they change places.
func overtaking(subscriber *plain, send func()) error {
	for began := time.Now(); time.Since(began) < testcluster.Patience; {
		send()
		if first, _ := subscriber.read(), subscriber.read(); first == message("order", "2") {
			return errors.New("the second message came first")
		}
	}
	return nil
}

func TestAScriptsMessageIsNotPassedFromAnotherSlot(t *testing.T) {
	cluster := startCluster(t)
	cluster.MustRun("move", "--key", "a", "--to", cluster.Nodes[0].Name)
	cluster.MustRun("move", "--key", "b", "--to", cluster.Nodes[1].Name)
	subscriber, publisher := connect(t, cluster.Gateway).send("SUBSCRIBE order").expect("*"), connect(t, cluster.Gateway)
	const slow = "EVAL string.rep('x',4e6):gsub('y','z');redis.call('PUBLISH','order',1) 1 a"
	const quick = "EVAL redis.call('publish','order',2) 1 b"
	for range 10 {
		publisher.send(slow, quick).expect("_", "_")
		subscriber.expect(message("order", "1"), message("order", "2"))
		publisher.send("MULTI", slow, "EXEC", quick).expect("+OK", "+QUEUED", "*", "_")
		subscriber.expect(message("order", "1"), message("order", "2"))
	}
}

func TestOpenBugMessagesOfAPipelineChangePlaces(t *testing.T) {
	cluster := startCluster(t)
	t.Run("that of a script which builds the command's name is passed", func(t *testing.T) {
		subscriber, publisher := connect(t, cluster.Gateway).send("SUBSCRIBE order").expect("*"), connect(t, cluster.Gateway)
		first, second := "a", "b"
		knownbug.Expect(t, "Q1", overtaking(subscriber, func() {
			first, second = second, first
			publisher.send("EVAL redis.call('pub'..'lish','order',1) 1 "+first, "EVAL redis.call('publish','order',2) 1 "+second).expect("_", "_")
		}))
	})
	t.Run("in the Go client a script's passes a plain one", func(t *testing.T) {
		subscriber, c := connect(t, cluster.Gateway).send("SUBSCRIBE order").expect("*"), dialClient(t, cluster)
		// The write holds the plain message back.
		pipeline := []client.Command{{"INCR", "order"}, {"PUBLISH", "order", 1}, {"EVAL", "redis.call('publish','order',2)", 1, "b"}}
		knownbug.Expect(t, "Q1", overtaking(subscriber, func() {
			for _, result := range c.Pipeline(t.Context(), pipeline...) {
				if result.Err != nil {
					t.Fatal(result.Err)
				}
			}
		}))
	})
}
