package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// once wraps a line in a request ID from the start of the test's clock.
func once(name, line string) string { return fmt.Sprintf("ONCE %d-%s %s", startTime, name, line) }

func TestRetryGetsTheFirstReplyAndChangesNothing(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect(once("a", "ZINCRBY board 25 alice"), ",25")
	n.expect("ZINCRBY board 1 alice", ",26")
	n.expect(once("a", "zincrby board 25 alice"), ",25")
	n.protocol = resp.RESP2
	n.expect(once("a", "ZINCRBY board 25 alice"), `"25"`)
	n.reopen()
	n.expect(once("a", "ZINCRBY board 25 alice"), `"25"`)
	n.expect("ZSCORE board alice", `"26"`)
	if retries := n.engine.Stats().Retries; retries != 1 {
		t.Errorf("%d retries since reopening, want 1", retries)
	}
}

func TestRequestIDIsScopedToItsKeyAndOutlivesIt(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect(once("a", "INCR {t}x"), ":1")
	n.expect(once("a", "INCRBY {t}y 5"), ":5")
	n.expect(once("a", "INCRBY {t}y 6"), "-IDREUSED")
	n.expect(once("a", "DECR {t}x"), "-IDREUSED")
	n.expect(once("a", "INCR {t}x;"), "-IDREUSED")
	n.expect("RENAME {t}x {t}z", "+OK")
	n.expect("FLUSHALL", "+OK")
	n.expect(once("a", "INCR {t}x"), ":1")
	n.expect("DBSIZE", ":0")
}

func TestErrorsThatDependOnDataAreRemembered(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("RPUSH k x", ":1")
	n.expect(once("type", "INCR k"), "-WRONGTYPE")
	n.expect(once("version", "IFVERSION 0 SET k 1"), "-CONFLICT")
	n.expect("DEL k", ":1")
	n.expect(once("type", "INCR k"), "-WRONGTYPE")
	n.expect(once("version", "IFVERSION 0 SET k 1"), "-CONFLICT")
	n.expect("EXISTS k", ":0")
}

func TestRequestIDCoversABlockAndARead(t *testing.T) {
	n := newNode(t, engine.Options{})
	for range 2 {
		n.expect(once("block", "INCR {t}a; RPUSH {t}b x; INCR {t}b; GET {t}a"),
			`*[:1 :1 -WRONGTYPE Operation against a key holding the wrong kind of value "1"]`)
	}
	n.expect(once("read", "LLEN {t}b"), ":1")
	n.expect("RPUSH {t}b y", ":2")
	n.expect(once("read", "LLEN {t}b"), ":1")
}

func TestOldAndFutureIDsNeverRun(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect(once("a", "INCR k"), ":1")
	n.now += (engine.DefaultIDRetention - time.Second).Milliseconds()
	n.expect(once("a", "INCR k"), ":1")
	n.now += time.Hour.Milliseconds()
	n.tickIfDue(true)
	n.tickIfDue(false)
	n.expect(once("a", "INCR k"), "-IDEXPIRED")
	n.expect(once("never-sent", "INCR k"), "-IDEXPIRED")

	early := fmt.Sprintf("ONCE %d-early INCR k", n.now+61_000)
	n.expect(early, "-ERR this request ID is more than a minute ahead of the server's clock")
	n.now += 1000
	n.expect(early, ":2")
}

func TestBackupAnswersARetryAfterPromotion(t *testing.T) {
	primary, backup := newNode(t, engine.Options{}), newNode(t, engine.Options{})
	primary.expect("SADD s a b c d e f g h", ":8")
	first := primary.do(once("pop", "SPOP s 3; SMEMBERS s"))
	for _, entry := range primary.log {
		backup.apply(entry, nil)
	}
	backup.expect(once("pop", "SPOP s 3; SMEMBERS s"), first.String())
	backup.expect("SCARD s", ":5")
}

// scoreUpdates returns a function that takes one fresh ONCE ZINCRBY on a large
// board through every step that a primary would.
func scoreUpdates(n *node, members, count int) func() {
	n.pipeline(space(1<<62), "DEL none") // which logs the first disk grant
	n.fill("ZADD", "board", members, func(i int) []string { return []string{fmt.Sprint(i % 1000), playerName(i)} })
	entries := make([]call.Entry, count)
	for i := range entries {
		cmd, err := parse([]string{"ONCE", fmt.Sprint(n.now, "-", i), "ZINCRBY", "board", "5", playerName(i * 7919 % members)})
		n.check(err)
		entries[i] = n.nextEntry(cmd.AppendPayload(nil))
		n.log = append(n.log, entries[i])
	}
	var reply call.Reply
	c := new(call.Call)
	relieved := make(chan struct{}, 1)
	ready := func() { relieved <- struct{}{} }
	return func() {
		n.core.Lock()
		defer n.core.Unlock()
		c.Reset(entries[0].Payload)
		for !n.engine.Prepare(testPartition, c, ready) {
			n.core.Unlock()
			<-relieved
			n.core.Lock()
		}
		reply.Body = reply.Body[:0]
		if !n.engine.Admit(testPartition, c, n.now, &reply) ||
			n.applyWhole(testPartition, &entries[0], c, &reply) != nil || resp.IsError(reply.Body) {
			n.t.Fatalf("update failed: %q", reply.Body)
		}
		entries = entries[1:]
	}
}

func TestScoreUpdateDoesNotAllocate(t *testing.T) {
	const runs = 20_000
	// The average is rounded down, which forgives buffers that grow and background flushes.
	if allocations := testing.AllocsPerRun(runs, scoreUpdates(newNode(t, engine.Options{}), 5000, runs+1)); allocations != 0 {
		t.Errorf("ONCE ZINCRBY allocates %v times", allocations)
	}
}

func TestDroppedReplyIsGoneAndItsWriteStillRunsOnce(t *testing.T) {
	for _, fromDisk := range []bool{false, true} {
		n := newNode(t, engine.Options{})
		n.expect("RPUSH jobs "+strings.Repeat("x", 5000)+" second", ":2")
		n.do(once("a", "LPOP jobs"))
		if fromDisk {
			n.reopen()
		}
		n.expect(fmt.Sprintf("DROPREPLY jobs %d-a", startTime), "+OK")
		n.expect("DROPREPLY jobs nonsense", "-ERR")
		for range 2 {
			n.expect(once("a", "LPOP jobs"), "-DROPPED")
			n.reopen()
		}
		n.expect("LLEN jobs", ":1")
	}
}

func TestOnlyAnAppliedWriteIsRecalled(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect(once("a", "INCR k"), ":1")
	for line, want := range map[string]bool{once("a", "INCR k"): true, once("a", "DECR k"): false, once("b", "INCR k"): false, "INCR k": false} {
		parsed, err := parse(strings.Fields(line))
		n.check(err)
		c, reply := n.prepare(parsed.AppendPayload(nil)), new(call.Reply)
		n.onCore(func() {
			if got := n.engine.Recall(testPartition, c, startTime+1000, reply); got != want || got == (len(reply.Body) == 0) {
				t.Errorf("%s: recalled is %v, with the reply %q", line, got, reply.Body)
			}
		})
	}
}

func TestUndoneBlockDropsNoReply(t *testing.T) {
	n := newSteppingNode(t)
	job := strings.Repeat("j", 2000)
	n.do("SET {q}name bo; RPUSH {q}jobs " + job)
	pop, drop := fmt.Sprintf("ONCE %d-a LPOP {q}jobs", n.now), fmt.Sprintf("DROPREPLY {q}jobs %d-a", n.now)
	popped := n.do(pop).String()
	n.expect(drop+"; STRICT INCR {q}name", "-ERR")
	n.expect(pop, popped)
	a := n.attempt("match", drop+"; STRICT INCR wallet")
	a.step.Refusal = resp.AppendError(nil, "ERR in another slot")
	a.decide(drop, "aborted -ERR in another slot")
	n.expect(pop, popped)
	n.expect(drop+"; STRICT STRLEN {q}name", "*[+OK :2]")
	n.expect(pop, "-DROPPED")
	n.expectSameOnBackup()
}

func TestResendsCountOnceHoweverLateThePromotion(t *testing.T) {
	const buy = "ONCEKEY {t}gems receipt KEEP 60; INCR {t}gems"
	n, retention := newNode(t, engine.Options{}), engine.DefaultIDRetention.Milliseconds()
	n.expect(once("ran", "INCR k"), ":1")
	n.expect(buy, "*[+OK :1]")
	promoted := clustermap.Map{IDRetention: engine.DefaultIDRetention}
	promoted.Standby.Promotion = clustermap.Promotion{Instant: n.now + 1000, At: n.now + 6*retention}
	n.now = promoted.Standby.Promotion.At
	n.changeSettings(func(s *clustermap.Settings) { s.IDHold = promoted.Settings().IDHold })

	fresh := fmt.Sprintf("ONCE %d-fresh INCR other", n.now)
	for range 2 {
		n.tickIfDue(false)
		n.expect(once("ran", "INCR k"), ":1")
		n.expect(once("lost", "INCR k"), ":2")
		n.expect(buy, "*[+OK :1]")
		n.expect(fresh, ":1")
		n.now = promoted.Standby.Promotion.At + retention - 1
		n.reopen()
	}
	n.now++
	n.expect(fresh, ":1")
	n.expect(once("ran", "INCR k"), "-IDEXPIRED")
	n.expect(once("never-sent", "INCR k"), "-IDEXPIRED")
	n.expectSameOnBackup()
}
