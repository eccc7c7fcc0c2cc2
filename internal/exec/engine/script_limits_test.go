package engine_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

func TestScriptsFollowTheLevelOfTheirEntry(t *testing.T) {
	n := newBlankNode(t, engine.Options{})
	for _, level := range []clustermap.Level{clustermap.Level4, clustermap.Level5} {
		n.changeSettings(func(s *clustermap.Settings) { s.Level = level })
		if reply := n.call("eval", "--[== title\nreturn 1", "1", "k"); (reply.Int == 1) != (level == clustermap.Level5) {
			t.Errorf("at level %d it replied %v", level, reply)
		}
	}
}

func TestScriptsOfOneBlockShareALimit(t *testing.T) {
	n := newBlankNode(t, engine.Options{})
	script := []string{"eval", "for i=1,1e5 do end return redis.call('incr',KEYS[1])", "1", "k"}
	for _, step := range []struct {
		level         clustermap.Level
		scripts, want int
	}{{clustermap.Level4, 40, 40}, {clustermap.Level5, 2, 42}, {clustermap.Level5, 40, 42}} {
		n.changeSettings(func(s *clustermap.Settings) { s.Level, s.CallVisits = step.level, 100_000 })
		reply := n.finish(n.submitBlock(slices.Repeat([][]string{script}, step.scripts)...))
		if got := n.call("incrby", "k", "0").Int; got != int64(step.want) {
			t.Errorf("after %+v the count is %d, and the reply %.100v", step, got, reply)
		}
	}
}

// Each long value counts as visits as it is added, so a reply that were built whole would meet that limit first.
func TestScriptsBuildNoReplyThatTheyCouldNotHold(t *testing.T) {
	n := newBlankNode(t, engine.Options{})
	n.changeSettings(func(s *clustermap.Settings) { s.Level = clustermap.Level4 })
	n.call("eval", "for i=1,1000 do redis.call('hset','k',i,('x'):rep(10240)) end", "1", "k")
	for i, limit := range []string{"5000 elements", "1048576 bytes"} {
		level := clustermap.Level4 + clustermap.Level(i)
		n.changeSettings(func(s *clustermap.Settings) { s.Level, s.CallBytes, s.CallVisits = level, 1<<20, 5000 })
		reply := n.call("eval", "redis.call('hset','k','y',1) return #redis.pcall('hvals','k')", "1", "k")
		if length := n.call("hlen", "k").Int; !strings.Contains(string(reply.Bytes), limit) || length != 1000 {
			t.Errorf("at level %d it replied %v, and left %d elements", level, reply, length)
		}
	}
}

func TestScriptMayBeCancelledAtAnyOfItsWaits(t *testing.T) {
	const source = `local s=('x'):rep(2e6) redis.call('incr',KEYS[1])
		pcall(coroutine.wrap(function() local same=s==s error() end)) return redis.call('incrby',KEYS[1],s<=s and 1 or 0)+(s<s and 1 or 0)`
	n := newNode(t, engine.Options{})
	cmd, err := parse([]string{"eval", source, "1", "k"})
	n.check(err)
	entry := n.nextEntry(cmd.AppendPayload(nil))
	for waits, isFinished := 1, false; !isFinished; waits++ {
		c, reply := n.prepare(entry.Payload), &call.Reply{}
		n.onCore(func() {
			for left := waits; ; {
				progress, err := n.engine.Apply(testPartition, &entry, c, reply, &n.slice)
				n.check(err)
				if progress == call.Waiting {
					left--
				}
				if isFinished = !progress.Unfinished(); isFinished || left == 0 {
					n.engine.Cancel(testPartition)
					return
				}
				n.leaveCore(progress)
			}
		})
	}
	if count := n.call("get", "k"); string(count.Bytes) != "2" {
		t.Errorf("the count is %v", count)
	}
}

// litteredNode has a hash most of whose fields have just expired, and a set.
func litteredNode(t *testing.T) *node {
	n := newNode(t, engine.Options{})
	n.call("eval", `for i=1,3000 do redis.call('hset',KEYS[1],i,('v'):rep(i%300)) redis.call('sadd','{t}s',i%700)
		if i%5>0 then redis.call('hpexpire',KEYS[1],1000,'fields',1,i) end end`, "1", "{t}h")
	n.now += 2000
	return n
}

func TestScriptPassesLapsedFieldsOnlyAFewTimes(t *testing.T) {
	const turns = 500
	for _, walk := range []string{"'hkeys',KEYS[1]", "'hscan',KEYS[1],0,'count',1", "'hrandfield',KEYS[1]"} {
		n, waits := litteredNode(t), 0
		n.slice.Time, n.betweenSlices = patience, func() { waits++ }
		reply := n.call("eval", fmt.Sprintf("for i=1,%d do redis.call(%s) end return 1", turns, walk), "1", "{t}h")
		if reply.Int != 1 || waits >= turns {
			t.Errorf("with %s it waited for the disk %d times, and replied %v", walk, waits, reply)
		}
	}
}

func TestWalksInOneCallSeeWhatSeparateCallsDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	number := func(below int) string { return fmt.Sprint(random.IntN(below)) }
	var commands [][]string
	for range 150 {
		hset, hdel, srem := []string{"hset", "{t}h"}, []string{"hdel", "{t}h"}, []string{"srem", "{t}s"}
		for range 12 {
			hset, hdel, srem = append(hset, number(9000), number(99)), append(hdel, number(3000)), append(srem, number(700))
		}
		commands = append(commands, hset, hdel, srem, []string{"sadd", "{t}s", number(900)},
			[]string{"hpexpire", "{t}h", fmt.Sprint(1000 * random.IntN(2)), "fields", "2", number(3000), number(3000)},
			[]string{"rename", "{t}h", "{t}other"}, []string{"hincrby", "{t}other", number(3000), "1"}, []string{"rename", "{t}other", "{t}h"},
			[]string{"hgetall", "{t}h"}, []string{"hscan", "{t}h", number(1 << 32)},
			[]string{"smembers", "{t}s"}, []string{"sscan", "{t}s", number(1 << 32)})
	}
	const source = `local replies={} for i,words in ipairs(cjson.decode(ARGV[1])) do
		replies[i]=redis.sha1hex(cjson.encode(redis.pcall(unpack(words)))) end return replies`
	run := func(n *node, commands [][]string) []resp.Value {
		encoded, err := json.Marshal(commands)
		n.check(err)
		reply := n.call("eval", source, "1", "{t}h", string(encoded))
		if len(reply.Elements) != len(commands) {
			t.Fatal(reply)
		}
		return reply.Elements
	}
	separate := litteredNode(t)
	for i, got := range run(litteredNode(t), commands) {
		if want := run(separate, commands[i:i+1])[0]; got.String() != want.String() {
			t.Fatalf("command %d, %q, has another reply", i, commands[i])
		}
	}

	// Walks of a huge hash use up a call's memory for lists, and it indexes the gaps of the others.
	var picking [][]string
	for batch := range slices.Chunk(commands, 12) {
		picking = append(append(picking, batch...), []string{"hrandfield", "{t}h", "-9"}, []string{"spop", "{t}s"})
	}
	const firstWalks = 4
	afterWalksOf := func(key string) []resp.Value {
		n := litteredNode(t)
		n.now -= 2000
		n.addLapsingFields("{t}huge", 1)
		n.call("eval", hugeFields, "1", "{t}huge")
		n.now += 2000
		return run(n, append(slices.Repeat([][]string{{"hscan", key, "0", "count", "1"}}, firstWalks), picking...))[firstWalks:]
	}
	listed := afterWalksOf("{t}absent")
	for i, got := range afterWalksOf("{t}huge") {
		if got.String() != listed[i].String() {
			t.Fatalf("command %d, %q, has another reply without a list", i, picking[i])
		}
	}
}

// After each wait, a call queues behind the turns of all the others.
func TestScriptLeavesTheCoreOnlyForMuchWork(t *testing.T) {
	const beneathClosures = "local function f(n) local a,b=n,n local function g() return a,b end if n>0 then f(n-1) else %s end end f(450)"
	n := newNode(t, engine.Options{})
	for source, mostWaits := range map[string]int{
		fmt.Sprintf(beneathClosures, "for i=1,1e5 do end"):                            10,
		fmt.Sprintf(beneathClosures, "for i=1,5000 do redis.call('get',KEYS[1]) end"): 10,
		"local t={[('x'):rep(9e6)]=1} for i=1,5e4 do t[-i]=1 end":                     500,
	} {
		cmd, err := parse([]string{"eval", source + " return 1", "1", "k"})
		n.check(err)
		entry := n.nextEntry(cmd.AppendPayload(nil))
		c, reply, waits := n.prepare(entry.Payload), &call.Reply{}, 0
		n.onCore(func() {
			for {
				progress, err := n.engine.Apply(testPartition, &entry, c, reply, &n.slice)
				if n.check(err); !progress.Unfinished() {
					return
				} else if progress == call.Waiting {
					waits++
				}
				n.leaveCore(progress)
			}
		})
		if waits > mostWaits {
			t.Errorf("%s\nwaited %d times", source, waits)
		}
	}
}
