package queues

import (
	"fmt"
	"strings"
	"testing"
	"time"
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

// The name changes each microsecond, so no rehearsal can tell its slot.
func TestKeylessScriptNamesItsKeyAfterTheTime(t *testing.T) {
	const script = "EVAL return(function(k)redis.call('incr',k)return(k)end)('rate:'..table.concat(redis.call('time'))) 0"
	gateway := connect(t, startCluster(t).Gateway)
	keyIn := func(reply string) string {
		if !strings.Contains(reply, `"rate:`) {
			t.Fatalf("it replied %s", reply)
		}
		return strings.Split(reply, `"`)[1]
	}
	for range 8 {
		gateway.send("GET " + keyIn(gateway.send(script).read())).expect(`"1"`)
		block := multi("INCR a", script)
		gateway.send("GET " + keyIn(gateway.send(block...).outcome(block))).expect(`"1"`)
	}
}
