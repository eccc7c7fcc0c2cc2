package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
)

func (n *node) newPopName() []byte {
	return requestid.MarkProvisional(attemptNames.Append(nil, requestid.Dating{Time: n.now}))
}

// take runs a command or a block, as a provisional pop if it has a name.
func (n *node) take(name []byte, line string) string {
	return n.finish(n.submit(n.payloadOfPop(name, line), true)).String()
}

// offer is take for one that may be put off, and then returns nothing.
func (n *node) offer(name []byte, line string) string {
	if reply := n.submit(n.payloadOfPop(name, line), true); !reply.PutOff {
		return n.finish(reply).String()
	}
	return ""
}

func (n *node) payloadOfPop(name []byte, line string) []byte {
	payload := n.block(splitBlock(line)...).AppendPayload(nil)
	if !strings.Contains(line, ";") {
		cmd, err := parse(strings.Fields(line))
		n.check(err)
		payload = cmd.AppendPayload(nil)
	}
	if name != nil {
		payload = command.NamePop(payload, name, nil)
	}
	return payload
}

func (n *node) conclude(name []byte, delivered bool) {
	n.t.Helper()
	(&attempt{node: n}).send(twophase.FinishOfPop(name, clustermap.SlotOf("q"), delivered), nil, "done")
}

func TestProvisionalTakeRemovesWhatItRepliedOrLeavesNoTrace(t *testing.T) {
	for _, c := range []struct{ fill, take, look string }{
		{"RPUSH q a b c", "LPOP q", "LRANGE q 0 -1"},
		{"RPUSH q a b c", "BLMPOP 0 2 {q}none q RIGHT COUNT 3", "LRANGE q 0 -1"},
		{"RPUSH q a b c", "LRANGE q 0 1; LTRIM q 2 -1", "LRANGE q 0 -1"},
		{"SADD q a b c", "SPOP q", "SORT_RO q ALPHA"},
		{"ZADD q 1 a 2 b 3 c", "ZPOPMAX q 2", "ZRANGE q 0 -1"},
		{"HSET q 1 a 2 b 3 c", "HGETDEL q FIELDS 1 2", "HMGET q 1 2 3"},
	} {
		for _, delivered := range []bool{false, true} {
			n := newSteppingNode(t)
			n.take(nil, c.fill+"; EXPIRE q 100")
			look, name := c.look+"; PEXPIRETIME q; VERSION q", n.newPopName()
			before, reply := n.take(nil, look), n.take(name, c.take)
			if n.progressOf("EXISTS q") != call.Locked {
				t.Fatalf("%s has not locked its key", c.take)
			}
			n.conclude(name, delivered)
			after := n.take(nil, look)
			for _, job := range []string{`"a"`, `"b"`, `"c"`} {
				if wasTaken := delivered && strings.Contains(reply, job); wasTaken == strings.Contains(after, job) || delivered == (after == before) {
					t.Errorf("%s replied %s (delivered: %t), and made %s of %s", c.take, reply, delivered, after, before)
				}
			}
			n.expectSameOnBackup()
		}
	}
}

func TestTakeThatFindsNothingOrIsOvertakenByItsVerdictLocksNothing(t *testing.T) {
	n := newSteppingNode(t)
	late := n.newPopName()
	n.conclude(late, false)
	got := fmt.Sprint(n.take(n.newPopName(), "LPOP q"), n.take(nil, "RPUSH q a"), n.take(n.newPopName(), "SPOP q")[:10],
		n.take(late, "ONCE "+string(late)+" LPOP q")[:9], n.take(nil, "LPOP q"))
	if want := `_:1-WRONGTYPE-TRYAGAIN"a"`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	n.expectSameOnBackup()
}

// The worker has waited for longer than request IDs are kept, and its pop was named as it began.
func TestLateWithdrawalLearnsWhetherANodesPopWasRunWithoutIt(t *testing.T) {
	for _, c := range []struct {
		isSwept, runs, isFull bool
		answer, left          string
	}{{true, true, false, "ended", ":0"}, {true, true, true, "ended", ":0"}, {true, false, false, "done", ":1"}, {false, false, false, "done", ":1"}} {
		n := newSteppingNode(t)
		name := attemptNames.Append(nil, requestid.Dating{Time: n.now})
		n.wait(24 * time.Hour)
		n.take(nil, "RPUSH q a")
		n.take(name, "BLPOP q 0")
		var inquiry twophase.Step
		n.onCore(func() { inquiry = twophase.InquiryOfPop(n.engine.Blocks(testPartition).Locks()[0]) })
		if sweep := twophase.FinishOfPop(name, inquiry.Slot, c.runs); c.isSwept {
			sweep.Swept = true
			if c.isFull {
				n.apply(n.nextEntry(call.GrantPayload(clustermap.DiskGrant{Spare: 1 << 20})), nil)
			}
			n.apply(n.nextEntry(sweep.AppendPayload(nil, nil)), new(call.Reply))
		}
		n.wait(time.Minute)
		n.reopen()
		for range 2 {
			(&attempt{node: n}).send(inquiry, nil, c.answer)
		}
		n.expect("LLEN q", c.left)
		n.expectSameOnBackup()
	}
}

func TestLockOfATakeIsStored(t *testing.T) {
	n := newSteppingNode(t)
	n.take(nil, "RPUSH q a")
	name := n.newPopName()
	n.take(name, "LPOP q")
	var stored []byte
	n.onCore(func() { stored = n.engine.Blocks(testPartition).Append(nil) })
	records, err := twophase.ParseRecords(stored)
	n.check(err)
	if lock := records.LockOf(new(twophase.FinishOfPop(name, clustermap.SlotOf("q"), true))); lock == nil || !lock.Writes || !lock.IsPop || lock.Work == 0 || records.Confirms(lock) {
		t.Errorf("the lock was read as %+v", lock)
	}
}

// Each take is asked for again before and after its verdict. The stored reply is that of its real run.
func TestStackedTakesRemoveWhatEachReplied(t *testing.T) {
	for _, size := range []int{8, 3000} {
		var members, pairs string
		for i := range size {
			members, pairs = members+fmt.Sprint(" job", i), pairs+fmt.Sprint(" ", i, " job", i)
		}
		for take, fill := range map[string]string{
			"LPOP q":                    "RPUSH q" + members,
			"BRPOP {q}none q 0":         "RPUSH q" + members,
			"BLPOP {q}few q 0":          "RPUSH {q}few JOBa JOBb JOBc;RPUSH q" + members,
			"RPOP q":                    "RPUSH q" + members,
			"LPOP q 2":                  "RPUSH q" + members + strings.ToUpper(members),
			"LRANGE q 0 0;LTRIM q 1 -1": "RPUSH q" + members,
			"SPOP q":                    "SADD q" + members,
			"SPOP q 2":                  "SADD q" + members + strings.ToUpper(members),
			"ZPOPMIN q":                 "ZADD q" + pairs,
			"EVAL return(redis.call('spop',KEYS[1])) 1 q":     "SADD q" + members,
			"XREADGROUP GROUP g me COUNT 1 NOACK STREAMS q >": "XGROUP CREATE q g $ MKSTREAM" + strings.Repeat(";XADD q * f job", 8),
		} {
			n := newSteppingNode(t)
			n.take(nil, fill)
			ask := func(name []byte) string { return n.take(name, "ONCE "+string(name)+" "+take) }
			var names [][]byte
			var replies []string
			for i := range 8 {
				names = append(names, n.newPopName())
				reply := ask(names[i])
				if !strings.Contains(strings.ToLower(reply), "job") || slices.Contains(replies, reply) {
					t.Fatalf("%s replied %s after %s", take, reply, replies)
				}
				replies = append(replies, reply)
			}
			for i, name := range names {
				open := ask(name)
				n.conclude(name, true)
				if stored := ask(name); open != replies[i] || stored != replies[i] {
					t.Fatalf("%s of %d replied %s, then %s, and ran with %s", take, size, replies[i], open, stored)
				}
			}
			n.expectSameOnBackup()
		}
	}
}

func TestWithdrawalDropsTheTakesOverItAndLeavesTheirIDsUnused(t *testing.T) {
	n := newSteppingNode(t)
	n.take(nil, "RPUSH q a b c")
	ask := func(name []byte, line string) string { return n.take(name, "ONCE "+string(name)+" "+line) }
	first, second, third := n.newPopName(), n.newPopName(), n.newPopName()
	got := ask(first, "LPOP q") + ask(second, "LPOP q") + ask(third, "LPOP q") + n.take(nil, "ONCE "+string(third)+" EXISTS q")[:9]
	n.conclude(second, false)
	n.conclude(first, true)
	got += ask(second, "LPOP q")[:9] + ask(third, "LPOP q")
	if want := `"a""b""c"-IDREUSED-TRYAGAIN"b"`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	n.expectSameOnBackup()
}

// Its Finish must be able to run it again, or the job would be delivered twice.
func TestTakeThatUsesAKeyWhichItDoesNotNameRunsOnce(t *testing.T) {
	for _, stray := range []string{"EVAL return(redis.call('incr','{q}n')) 1 q", "SORT q BY {q}*"} {
		n := newSteppingNode(t)
		n.take(nil, "RPUSH q 1 2")
		name := n.newPopName()
		n.take(name, "LPOP q;"+stray)
		n.conclude(name, true)
		if got := n.take(nil, "LLEN q"); got != ":1" {
			t.Errorf("after a pop beside %s, the length is %s", stray, got)
		}
	}
}

// A rehearsal is one call to the store, so all its takes would see the version that the first gave.
func TestTakeThatReadsAVersionIsNotStacked(t *testing.T) {
	for _, take := range []string{"LPOP q;VERSION q", "EVAL return{redis.call('lpop',KEYS[1]),redis.call('version',KEYS[1])} 1 q"} {
		n := newSteppingNode(t)
		n.take(nil, "RPUSH q a b c")
		first, second := n.newPopName(), n.newPopName()
		n.take(first, take)
		early := n.offer(second, take)
		n.conclude(first, true)
		if early == "" {
			early = n.take(second, take)
		}
		n.conclude(second, true)
		if want := `*["b" ` + n.take(nil, "VERSION q") + "]"; early != want {
			t.Errorf("%s replied %s, and ran with %s", take, early, want)
		}
		n.expectSameOnBackup()
	}
}

// Each take runs all those under it again.
func TestCostlyTakesFormShortStacks(t *testing.T) {
	for take, want := range map[string]struct{ least, most int }{
		"LPOP q": {twophase.MostStacked, twophase.MostStacked},
		"EVAL return(redis.call('lpop',KEYS[1])) 1 q":                                  {16, 48},
		"EVAL redis.call('lrange',KEYS[1],0,-1)return(redis.call('lpop',KEYS[1])) 1 q": {1, 8},
	} {
		n := newSteppingNode(t)
		n.take(nil, "RPUSH q"+strings.Repeat(" job", 20_000))
		stacked := 0
		for n.offer(n.newPopName(), take) != "" {
			stacked++
		}
		if stacked < want.least || stacked > want.most {
			t.Errorf("%d of %s are stacked, want %v", stacked, take, want)
		}
		n.expectSameOnBackup()
	}
}

// The first pop of a stack has not locked the other keys of the later ones.
func TestStackedTakeBringsNoExpiredKeyBack(t *testing.T) {
	for _, take := range []string{"BLPOP {q}old q 0", "LPOP q;PERSIST {q}old"} {
		n := newSteppingNode(t)
		n.take(nil, "RPUSH q a b c;RPUSH {q}old stale staler;PEXPIRE {q}old 50")
		first, second := n.newPopName(), n.newPopName()
		n.take(first, "LPOP q")
		n.now += 100
		n.expect("EXISTS {q}old", ":0")
		reply := n.offer(second, take)
		n.conclude(first, true)
		if reply == "" {
			reply = n.take(second, take)
		}
		n.conclude(second, true)
		if exists := n.take(nil, "EXISTS {q}old"); !strings.Contains(reply, `"b"`) || exists != ":0" {
			t.Errorf("%s replied %s, and EXISTS of the expired key then %s", take, reply, exists)
		}
		n.expectSameOnBackup()
	}
}

// New pops could otherwise keep a stack going, and its key from expiring, for ever.
func TestPopJoinsNoStackWhoseKeyHasExpired(t *testing.T) {
	for _, c := range []struct{ fill, first, second string }{
		{"RPUSH q a b c;PEXPIRE q 50", "LPOP q", "LPOP q"},
		{"RPUSH {q}2 z;RPUSH q a b c;PEXPIRE q 50", "BLPOP q {q}2 0", "BLPOP q {q}2 0"},
		{"RPUSH q a b c", "LPOP q;PEXPIRE q 50", "LPOP q"},
		{"HSET q 1 a 2 b 3 c;HPEXPIRE q 50 FIELDS 1 2", "HGETDEL q FIELDS 1 1", "HGETDEL q FIELDS 2 2 3"},
	} {
		for wait, mayStack := range map[int64]bool{10: true, 100: false} {
			n := newSteppingNode(t)
			n.take(nil, c.fill)
			first, second := n.newPopName(), n.newPopName()
			n.take(first, c.first)
			n.now += wait
			if reply := n.offer(second, c.second); strings.Contains(reply, `"b"`) != mayStack || !mayStack && reply != "" {
				t.Errorf("%d ms after %s, %s replied %q", wait, c.first, c.second, reply)
			}
			n.conclude(first, true)
			n.conclude(second, true)
			n.expectSameOnBackup()
		}
	}
}

func TestStackedPopCountsFromItsOwnTime(t *testing.T) {
	n := newSteppingNode(t)
	n.take(nil, "RPUSH q a b c")
	first, second := n.newPopName(), n.newPopName()
	n.take(first, "LPOP q")
	n.now += 100
	n.take(second, "LPOP q;PEXPIRE q 1000")
	want := fmt.Sprint(":", n.now+1000)
	n.conclude(first, true)
	n.conclude(second, true)
	n.expect("PEXPIRETIME q", want)
	n.expectSameOnBackup()
}

func TestPopRunsOnlyIfTheOneThatItFollowsDoes(t *testing.T) {
	for fate, want := range map[string]string{"delivered": `*[:0 :0]`, "withdrawn": `*[:1 :1]`, "missing": `*[:1 :1]`} {
		n := newSteppingNode(t)
		n.take(nil, "RPUSH q a;RPUSH {q}2 b")
		first, second := n.newPopName(), n.newPopName()
		if fate != "missing" {
			n.take(first, "LPOP q")
		}
		reply := n.submit(command.NamePop(n.payloadOfPop(nil, "LPOP {q}2"), second, first), true)
		if reply.PutOff != (fate == "missing") {
			t.Errorf("behind a pop that is to be %s, it is put off: %t", fate, reply.PutOff)
		}
		n.onCore(func() {
			stored, err := twophase.ParseRecords(n.engine.Blocks(testPartition).Append(nil))
			if locks := stored.Locks(); err != nil || len(locks) == 2 && stored.Followed(locks[1]) != locks[0] {
				t.Errorf("the stored locks have lost their order: %v", err)
			}
		})
		n.conclude(first, fate == "delivered")
		n.conclude(second, true)
		if got := n.take(nil, "LLEN q;LLEN {q}2"); got != want {
			t.Errorf("behind a pop that was %s, the lengths are %s", fate, got)
		}
		n.expectSameOnBackup()
	}
}

// Workers that poll would otherwise lock the empty key for each other, and get one reply in each commit.
func TestPopThatAnswersAnEmptyArrayLocksNothing(t *testing.T) {
	for _, pop := range []string{"ZPOPMIN q", "ZPOPMAX q 2", "SPOP q 2"} {
		n := newSteppingNode(t)
		if n.take(n.newPopName(), pop); n.progressOf("EXISTS q") == call.Locked {
			t.Errorf("%s has locked its key", pop)
		}
		n.expectSameOnBackup()
	}
}
