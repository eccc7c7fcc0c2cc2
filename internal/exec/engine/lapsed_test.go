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

// withMassExpiry returns a node that knows the time, at which thousands of fields of {t}h have just expired.
func withMassExpiry(t *testing.T, thousands int) *node {
	n := newNode(t, engine.Options{})
	n.onCore(func() { n.engine.Now = func() int64 { return n.now } })
	n.expect("HSET {t}h lasting 1", ":1")
	n.addLapsingFields("{t}h", thousands)
	n.now += 1000
	return n
}

// countWaits returns how often a call kept its partition while it waited.
func (n *node) countWaits(line, reply string) (waits int) {
	n.slice.Time, n.betweenSlices = patience, func() { waits++ }
	n.expect(line, reply)
	n.betweenSlices = nil
	return waits
}

func TestFirstWriteAfterAMassExpiryDoesNotCountTheFields(t *testing.T) {
	const write = "HSET {t}h lasting 2; HLEN {t}h"
	few, n := withMassExpiry(t, 1).countWaits(write, "*[:0 :1]"), withMassExpiry(t, 80)
	for round := range 2 { // the second adds fields that the first count knew nothing of
		if many := n.countWaits(write, "*[:0 :1]"); many > few+4 {
			t.Errorf("in round %d it waited for the disk %d times, against %d after a small expiry", round, many, few)
		}
		if round == 0 {
			n.addLapsingFields("{t}h", 80)
			n.now += 1000
		}
	}
}

func TestCountAheadGivesWhatAReplicaFindsWithoutIt(t *testing.T) {
	for _, between := range []string{"HLEN other", "HPERSIST {t}h FIELDS 1 " + playerName(7)} {
		n := withMassExpiry(t, 70)
		n.now -= 1000
		n.do("HSETEX {t}h PX 1500 FIELDS 1 later 1; HSETEX {t}h PX 9000 FIELDS 1 last 1")
		n.now += 1000
		c := call.New(payloadOf(n, "HLEN {t}h"))
		n.await(func(done func()) bool { return n.engine.Prepare(testPartition, c, done) })
		n.now -= 1000
		n.do(between) // as an entry that was logged before the expiry
		n.now += 2000
		n.do("HSET {t}h lasting 2")
		backup := newNode(t, engine.Options{})
		for _, entry := range n.log {
			backup.apply(entry, nil)
		}
		if backup.digest() != n.digest() {
			t.Errorf("the replicas differ after %s", between)
		}
	}
}

func TestFirstWalkAfterAMassExpiryWaitsForTheSweep(t *testing.T) {
	n := withMassExpiry(t, 80)
	c := call.New(n.block(words("HGETALL", "{t}h"), words("INCR", "{t}n")).AppendPayload(nil))
	n.await(func(done func()) bool { return n.engine.Prepare(testPartition, c, done) })
	swept := make(chan struct{})
	var prepared bool
	if n.onCore(func() { prepared = n.engine.Prepare(testPartition, c, func() { close(swept) }) }); prepared {
		t.Fatal("it would walk the hash")
	}
	n.tickIfDue(true)
	<-swept
}

func TestOpenBugFirstScriptAfterAMassExpiryWalksTheFields(t *testing.T) {
	n := withMassExpiry(t, 80)
	n.call("eval", "redis.call('hkeys',KEYS[1]) return redis.call('hincrby',KEYS[1],'lasting',1)", "1", "{t}h")
	var symptom error
	if passed := n.storeStats().LapsedPassed; passed > 1<<16 {
		symptom = fmt.Errorf("it kept its partition while it passed %d expired fields", passed)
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
