package engine_test

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

const stockOfPops = "RPUSH q a b; SET {q}s old; HSET {q}h f v; ZADD {q}z 1 a 2 b; XGROUP CREATE {q}x g 0 MKSTREAM; XADD {q}x * f v"

// scriptOnQ returns the payload of a script that declares only q, and in which r is redis.call.
func (n *node) scriptOnQ(text string) []byte {
	cmd, err := parse([]string{"EVAL", "local r = redis.call " + text, "1", "q"})
	n.check(err)
	return cmd.AppendPayload(nil)
}

func (n *node) lockCount() (count int) {
	n.onCore(func() { count = len(n.engine.Blocks(testPartition).Locks()) })
	return count
}

func (n *node) lookAtStock() string {
	return n.take(nil, "LRANGE q 0 -1; GET {q}s; HGETALL {q}h; ZRANGE {q}z 0 -1 WITHSCORES; XINFO GROUPS {q}x; EXISTS {q}new")
}

func TestOnlyItsRunSaysWhetherAScriptHasPopped(t *testing.T) {
	for text, pops := range map[string]bool{
		"return r('l' .. 'pop', 'q')":                                                true,
		"r('zincrby', '{q}z', 1, 'a') return r('zpopmax', '{q}z')":                   true,
		"return #r('lpop', 'q')":                                                     true,
		"return r('set', '{q}s', 'new', 'get')":                                      true,
		"return r('xreadgroup', 'group', 'g', 'c', 'noack', 'streams', '{q}x', '>')": true,
		"local all = r('lrange', 'q', 0, 0) r('ltrim', 'q', 1, -1) return all":       true,
		"local v = r('get', '{q}s') r('expire', '{q}s', 0) return v":                 true,
		"local job = r('lpop', 'q') r('rpush', '{q}new', job) return job":            true,

		"r('incr', '{q}new') return r('lpop', '{q}none') or 'idle'":                                false,
		"r('incr', '{q}new') return r('hgetdel', '{q}h', 'fields', 1, 'none')":                     false,
		"r('lpush', 'q', r('hget', '{q}h', 'f')) r('ltrim', 'q', 0, 0) return 'logged'":            false,
		"r('lpush', 'q', 'c') local all = r('lrange', 'q', 0, 9) r('ltrim', 'q', 0, 9) return all": false,
		"if r('get', '{q}s') == 'old' then return r('del', '{q}s') end":                            false,
		"r('rpush', '{q}new', r('lpop', 'q'))":                                                     false,
		"return r('lmove', 'q', '{q}new', 'left', 'left')":                                         false,
		"r('set', '{q}s', 'get') return {r('set', '{q}s', 'new', 'ifeq', 'get')}":                  false,
		"r('zincrby', '{q}z', 1, 'a') return r('zrange', '{q}z', 0, -1)":                           false,
	} {
		for _, isOnTrial := range []bool{true, false} {
			n := newSteppingNode(t)
			n.take(nil, stockOfPops)
			before, name := n.lookAtStock(), n.newPopName()
			payload := command.NamePop(n.scriptOnQ(text), name, nil)
			if isOnTrial {
				payload = command.PutOnTrial(n.scriptOnQ(text))
			}
			if reply := n.submit(payload, true); (reply.Conduct == call.Popped) != pops || (n.lockCount() == 1) != (pops && !isOnTrial) {
				t.Errorf("%s (on trial: %t) has conduct %d, the reply %q and %d locks", text, isOnTrial, reply.Conduct, reply.Body, n.lockCount())
			}
			n.conclude(name, false)
			if after := n.lookAtStock(); (after == before) != pops {
				t.Errorf("%s (on trial: %t) made %s of %s", text, isOnTrial, after, before)
			}
			n.expectSameOnBackup()
		}
	}
}

func TestWritesBehindAScriptThatPopsOnTrialAreSkipped(t *testing.T) {
	n := newSteppingNode(t)
	n.take(nil, stockOfPops)
	n.submit(command.PutOnTrial(n.scriptOnQ("return r('lpop', 'q')")), true)
	if progress := n.progressOf("DEL q"); progress != call.OverGrant {
		t.Errorf("the write behind it has progress %d", progress)
	}
	n.expect("LLEN q", ":2")
	n.expectSameOnBackup()
}

func TestBlockThatReadsAndDeletesIsAPopOnlyIfThatIsOneKey(t *testing.T) {
	for block, locks := range map[string]int{"LRANGE q 0 0; LTRIM q 1 -1": 1, "HGET {q}h f; LPUSH q c; LTRIM q 0 0": 0, "LPOP q; UNWATCH": 1} {
		n := newSteppingNode(t)
		n.take(nil, stockOfPops)
		if n.take(n.newPopName(), block); n.lockCount() != locks {
			t.Errorf("%s has %d locks", block, n.lockCount())
		}
	}
}

func TestPopLocksTheUndeclaredKeysThatItUsesFromLevel7(t *testing.T) {
	for level, locks := range map[clustermap.Level]int{clustermap.Level6: 0, clustermap.Level7: 1} {
		n := newSteppingNodeAt(t, level)
		n.take(nil, stockOfPops)
		name := n.newPopName()
		n.submit(command.NamePop(n.scriptOnQ("local job = r('lpop', 'q') r('rpush', '{q}new', job) return job"), name, nil), true)
		n.reopen()
		if isLocked := n.progressOf("EXISTS {q}new") == call.Locked; n.lockCount() != locks || isLocked != (locks == 1) {
			t.Errorf("at level %d it has %d locks, and the key is locked: %t", level, n.lockCount(), isLocked)
		}
		n.conclude(name, true)
		if got := n.take(nil, "LRANGE q 0 -1; LRANGE {q}new 0 -1"); strings.Count(got, `"a"`) != 1 || strings.Index(got, `"a"`) < strings.Index(got, `"b"`) {
			t.Errorf("at level %d the lists are %s", level, got)
		}
		n.expectSameOnBackup()
	}
}

func TestGetSetOfAnAbsentKeyCanBeWithdrawnFromLevel7(t *testing.T) {
	for level, want := range map[clustermap.Level]string{clustermap.Level6: ":1", clustermap.Level7: ":0"} {
		for _, line := range []string{"GETSET q new", "SET q new GET"} {
			n := newSteppingNodeAt(t, level)
			name := n.newPopName()
			n.take(name, line)
			n.conclude(name, false)
			n.expect("EXISTS q", want)
		}
	}
}
