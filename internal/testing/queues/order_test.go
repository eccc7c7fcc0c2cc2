package queues

import (
	"fmt"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestWaitersComeBeforeLaterScriptsAndMatches(t *testing.T) {
	cluster := startCluster(t, testcluster.SteadyPrimaries)
	atEachDoor(t, cluster, "scripts that share a commit", func(t *testing.T, open func() *plain) {
		const count, push, drop = "EVAL redis.call('incr',KEYS[2]) 2 q {q}n", "EVAL redis.call('rpush',KEYS[1],'job') 1 q", "EVAL redis.call('del',KEYS[1]) 1 q"
		idle := slices.Repeat([]string{count}, 30)
		for round := range 5 {
			waiter := open().send("BLPOP q 0")
			awaitWaiters(t, cluster, 1)
			lines := slices.Concat(idle, []string{push, drop}, idle)
			open().send(lines...).expect(make([]string, len(lines))...)
			open().send("GET {q}n", "RPUSH q late").expect(fmt.Sprintf(`"%d"`, 60*(round+1)), ":1")
			waiter.expect(`*["q" "job"]`)
			open().send("DEL q").expect(":1")
		}
	})
}
