package queues

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/knownbug"
)

func TestKeylessScriptPicksItsKeyAtRandom(t *testing.T) {
	const script, calls = "EVAL return(function(k)redis.call('incr',k)return(k)end)('shard:'..math.random(1e9)) 0", 24
	cluster := startCluster(t)
	gateway, nodes := connect(t, cluster.Gateway), map[string]*plain{}
	for _, node := range cluster.Nodes {
		nodes[node.Addr] = connect(t, node)
	}
	redirects, now := 0, time.Now().UnixMilli()
	for i := range calls {
		atNode := nodes[cluster.Nodes[0].Addr].send(script).read()
		if words := strings.Fields(atNode); words[0] == "-MOVED" {
			atNode, redirects = nodes[words[2]].send(script).read(), redirects+1
		}
		block := multi(fmt.Sprintf("ONCE %d-%d SET a 1", now, i), script)
		inBlock := gateway.send(block...).outcome(block)
		gateway.run(block, inBlock)
		for _, reply := range []string{gateway.send(script).read(), atNode, inBlock} {
			if !strings.Contains(reply, `"shard:`) {
				t.Fatalf("it replied %s", reply)
			}
			gateway.send("GET " + strings.Split(reply, `"`)[1]).expect(`"1"`)
		}
		gateway.send("EVAL return(math.random(2)==1)and(redis.call('incr','sampled'))or(0) 0").expect(":")
	}
	if redirects == 0 {
		t.Error("a node drew only its own keys")
	}
}

// The name changes each microsecond. One that changes each second fails only as the second turns.
func TestOpenBugKeylessScriptNamesItsKeyAfterTheTime(t *testing.T) {
	const script = "EVAL return(redis.call('incr','rate:'..table.concat(redis.call('time')))) 0"
	gateway := connect(t, startCluster(t).Gateway)
	var symptom error
	for range 8 { // two names may share a slot
		if reply := gateway.send(script).read(); strings.Contains(reply, "same slot") {
			symptom = errors.New(reply)
		} else if !strings.HasPrefix(reply, ":") {
			t.Fatalf("it replied %s", reply)
		}
	}
	gateway.send(strings.Replace(script, "rate", "{rate}", 1)).expect(":1")
	knownbug.Expect(t, "L61", symptom)
}
