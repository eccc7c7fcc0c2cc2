package queues

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/command"
)

func TestAScriptsMessageIsNotPassedFromAnotherSlot(t *testing.T) {
	cluster := startCluster(t)
	cluster.MustRun("move", "--key", "a", "--to", cluster.Nodes[0].Name)
	cluster.MustRun("move", "--key", "b", "--to", cluster.Nodes[1].Name)
	subscriber, publisher := connect(t, cluster.Gateway).send("SUBSCRIBE order").expect("*"), connect(t, cluster.Gateway)
	const slow = "EVAL string.rep('x',4e6):gsub('y','z');redis.call('PUBLISH','order',1) 1 a"
	const quick = "EVAL redis.call('publish','order',2) 1 b"
	const built = "EVAL string.rep('x',4e6):gsub('y','z');redis.call('pub'..'lish','order',1) 1 a"
	for range 10 {
		publisher.send(slow, quick).expect("_", "_")
		subscriber.expect(message("order", "1"), message("order", "2"))
		publisher.send("MULTI", slow, "EXEC", quick).expect("+OK", "+QUEUED", "*", "_")
		subscriber.expect(message("order", "1"), message("order", "2"))
	}
	for range 3 {
		publisher.send(built, quick).expect("_", "_")
		subscriber.expect(message("order", "1"), message("order", "2"))
	}
	c, digest := dialClient(t, cluster), command.DigestOf([]byte(strings.Fields(built)[1]))
	for _, lines := range [][]string{
		{"EVAL string.rep('x',4e6):gsub('y','z') 1 order", "PUBLISH order 1", quick}, // the write holds the plain message back
		{built, "PUBLISH order 2"},
		{built, quick},
		{"EVALSHA " + string(digest[:]) + " 1 a", quick},
	} {
		var pipeline []client.Command
		for _, line := range lines {
			pipeline = append(pipeline, client.Command{strings.Fields(line)})
		}
		for _, result := range c.Pipeline(t.Context(), pipeline...) {
			if result.Err != nil {
				t.Fatal(result.Err)
			}
		}
		subscriber.expect(message("order", "1"), message("order", "2"))
	}
}
