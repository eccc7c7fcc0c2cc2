package engine_test

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// addLapsingFields gives a hash thousands of fields that expire in 50 ms.
func (n *node) addLapsingFields(key string, thousands int) {
	for batch := range thousands {
		args := words("HSETEX", key, "PX", "50", "FIELDS", "1000")
		for i := range 1000 {
			args = append(args, playerName(1000*batch+i), "v")
		}
		n.call(args...)
	}
}

func TestWalkThatWouldHoldThePartitionAfterAMassExpiryWaitsForTheSweep(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("HSET {t}h lasting 1", ":1")
	n.addLapsingFields("{t}h", 80)
	calls := map[string][][]string{
		"walk in a write": {{"HGETALL", "{t}h"}, {"INCR", "{t}n"}},
		"repeated picks":  {{"HRANDFIELD", "{t}h", "-2"}},
		"plain walk":      {{"HGETALL", "{t}h"}},
		"write":           {{"HSET", "{t}h", "f", "v"}},
	}
	waits, judged := map[string]bool{}, make(chan struct{})
	n.onCore(func() {
		n.aroundPosted = func(work func()) {
			work()
			if p := n.engine.Store().Partition(testPartition); len(waits) > 0 || !p.SweepIsBehind() {
				return
			}
			for name, commands := range calls {
				c := call.New(n.block(commands...).AppendPayload(nil))
				waits[name] = !n.engine.Prepare(testPartition, c, func() {}) && c.Loads.Last
			}
			close(judged)
		}
	})
	n.now += 1000
	n.tickIfDue(true)
	<-judged
	if got := fmt.Sprint(waits); got != "map[plain walk:false repeated picks:true walk in a write:true write:false]" {
		t.Errorf("after the sweep's first step these wait for it: %s", got)
	}
	n.expect("HKEYS {t}h; INCR {t}n", `*[*["lasting"] :1]`)
}

// hugeFields is a script that makes KEYS[1] too large for a call to list.
const hugeFields = "for i=1,170 do redis.call('hset',KEYS[1],('n'):rep(2e5)..i,1) end"

func TestScriptPassesLapsedFieldsOfAHugeHashOnlyAFewTimes(t *testing.T) {
	const thousands = 20
	for walk, turns := range map[string]int{"'hscan',KEYS[1],0,'count',1,'match','x'": 1500, "'hrandfield',KEYS[1]": 60} {
		n := newNode(t, engine.Options{})
		n.addLapsingFields("{t}h", thousands)
		n.call("eval", hugeFields, "1", "{t}h")
		n.now += 1000
		reply := n.call("eval", fmt.Sprintf("for i=1,%d do redis.call(%s) end return 1", turns, walk), "1", "{t}h")
		if passed := int(n.storeStats().LapsedPassed); reply.Int != 1 || passed < 1000*thousands || passed > 5000*thousands+64*turns {
			t.Errorf("with %s it passed %d of them, and replied %v", walk, passed, reply)
		}
	}
}

func TestOpenBugFirstWriteAfterAMassExpiryCountsTheFields(t *testing.T) {
	waitsAfter := func(thousands int) (waits int) {
		n := newNode(t, engine.Options{})
		n.expect("HSET {t}h lasting 1", ":1")
		n.addLapsingFields("{t}h", thousands)
		n.now += 1000
		n.slice.Time, n.betweenSlices = patience, func() { waits++ }
		n.expect("HSET {t}h lasting 2", ":0")
		return waits
	}
	var symptom error
	if few, many := waitsAfter(1), waitsAfter(80); many > few+4 {
		symptom = fmt.Errorf("it waited for the disk %d times, against %d after a small expiry", many, few)
	}
	knownbug.Expect(t, "U13", symptom)
}

func TestSecondWalkingScriptWaitsAlthoughTheSweepHasEndedNoStep(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("HSET {t}h lasting 1", ":1")
	n.addLapsingFields("{t}h", 80)
	walk := []string{"eval", "redis.call('hkeys',KEYS[1]) return redis.call('hincrby',KEYS[1],'lasting',1)", "1", "{t}h"}
	waits := make(chan bool, 1)
	n.onCore(func() {
		n.aroundPosted = func(work func()) {
			if p := n.engine.Store().Partition(testPartition); p.SweepWasHeldUp() && !p.Busy() {
				c := call.New(n.block(walk).AppendPayload(nil))
				n.aroundPosted = nil
				waits <- !n.engine.Prepare(testPartition, c, func() {}) && c.Loads.Last
			}
			work()
		}
	})
	n.now += 1000
	if n.call(walk...); !<-waits {
		t.Error("it would walk the hash again")
	}
}
