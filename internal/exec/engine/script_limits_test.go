package engine_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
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

func TestScriptsBuildNoReplyThatTheyCouldNotHold(t *testing.T) {
	const limit = 1 << 20
	n := newNode(t, engine.Options{})
	n.call("set", "k", strings.Repeat("x", 10_000))
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = limit })
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reply := n.call("eval", "local t={} for i=1,7000 do t[i]='k' end redis.call('append','k','y') return #redis.pcall('mget',unpack(t))", "1", "k")
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; !strings.HasPrefix(string(reply.Bytes), "OOM") || allocated > 50*limit {
		t.Errorf("it allocated %d bytes, and replied %.100v", allocated, reply)
	}
	if length := n.call("strlen", "k").Int; length != 10_000 {
		t.Errorf("the string has %d bytes", length)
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
