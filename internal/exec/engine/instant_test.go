package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

func TestVoteSaysWhenItHolds(t *testing.T) {
	n := newSteppingNode(t)
	n.do("SET {p}ticket 1 PX 70; HSETEX {p}buffs PX 50 FIELDS 1 haste 1; SET {p}name bo")
	for share, want := range map[string]twophase.Span{
		"GET {p}name":                        {},
		"PERSIST {p}ticket":                  {Until: n.now + 70},
		"GET {p}ticket; HLEN {p}buffs":       {Until: n.now + 50},
		"GET {p}ticket; STRICT INCR {p}name": {Until: n.now + 70},
		"IFVERSION 0 GET {p}ticket":          {Until: n.now + 70},
		"SET {p}new 1 PX 3; DEL {p}new":      {Until: n.now + 3, Clock: n.now},
		"XADD {p}log * a 1":                  {Clock: n.now},
		"PTTL {p}ticket":                     {Until: n.now + 70, Clock: n.now, ShowsClock: true},
	} {
		a := n.attempt("match", "INCR board; "+share)
		want.From = n.now
		if got := a.prepare(share, "...").Span; got != want {
			t.Errorf("%s: the span is %+v, want %+v", share, got, want)
		}
		a.finish(false)
	}
}

func TestShareFollowsItsBlocksTimeNoFurtherThanItsPartitions(t *testing.T) {
	n := newSteppingNode(t)
	n.do("SET {p}ticket 1 PX 10")
	const share = "EXISTS {p}ticket; SET {p}new 1 PX 100"
	a := n.attempt("match", "INCR board; "+share)
	a.prepare(share, "agreed *[:1 +OK]")
	a.step.Time = n.now + 20
	for _, want := range []string{"agreed *[:1 +OK]", "agreed *[:0 +OK]"} {
		n.now += 6
		a.step.Round++
		a.prepare(share, want)
	}
	n.reopen()
	a.finish(true)
	n.expect("PEXPIRETIME {p}new", fmt.Sprint(":", a.step.Time+100))
	n.expectSameOnBackup()
}

func TestPivotNeedsAnInstantInCommonWithTheVotes(t *testing.T) {
	n := newSteppingNode(t)
	n.fill("HSET", "buffs", 2000, func(i int) []string { return []string{playerName(i), "1"} })
	n.do("HSETEX buffs PX 5 FIELDS 1 cured 1; HSETEX buffs PX 9 FIELDS 1 haste 1; HDEL buffs cured")
	n.do("SET ticket 1 PX 5")
	n.do("SET board 1")
	passed := twophase.Span{From: n.now - 2, Until: n.now}
	for i, c := range []struct {
		line, want string
		step       twophase.Step
	}{
		{"INCR board", "mistimed", twophase.Step{Span: passed}},
		{"INCR board", "mistimed", twophase.Step{Span: passed, Refusal: resp.AppendError(nil, "ERR failed")}},
		{"INCR board", "committed *[:2 :7]", twophase.Step{Span: twophase.Span{From: n.now - 2, Until: n.now + 1}}},
		{"INCR board", "mistimed", twophase.Step{Span: passed, Time: passed.From, MayLag: true}},
		{"INCR absent", "mistimed", twophase.Step{Span: passed, Time: passed.From, MayLag: true}},
		{"INCR ticket", "mistimed", twophase.Step{Span: twophase.Span{From: n.now + 5}}},
		{"SET new 1 PX 2", "mistimed", twophase.Step{Span: twophase.Span{From: n.now - 2}, Time: n.now - 2}},
		{"PTTL ticket", "mistimed", twophase.Step{Span: twophase.Span{From: n.now - 2}, Time: n.now - 2}},
		{"HLEN buffs", "committed *[:2001 :7]", twophase.Step{Span: twophase.Span{From: n.now + 8}}},
		{"HLEN buffs", "mistimed", twophase.Step{Span: twophase.Span{From: n.now + 9}}},
	} {
		a := n.attempt(fmt.Sprint("match", i), c.line+"; INCR wallet")
		a.step.Span, a.step.Time, a.step.MayLag, a.step.Refusal = c.step.Span, c.step.Time, c.step.MayLag, c.step.Refusal
		a.decide(c.line, c.want)
		if c.want == "mistimed" {
			a.decide(c.line, "aborted") // it is barred, and its request ID has no reply
		}
	}
	n.expectSameOnBackup()
}

func TestVotesHaveNoSpansBelowLevel5(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level4)
	a := n.attempt("match", "INCR board; INCR wallet")
	if span := a.prepare("INCR wallet", "agreed *[:1]").Span; span != (twophase.Span{}) {
		t.Errorf("the span is %+v", span)
	}
}

func TestLaggingPivotLosesNothingToAnExpiryThatItSets(t *testing.T) {
	n := newSteppingNode(t)
	n.do("SET ticket 1")
	a := n.attempt("match", "PEXPIRE ticket 2; INCR wallet")
	a.step.Span.From, a.step.Time, a.step.MayLag = n.now-2, n.now-2, true
	a.decide("EVAL redis.call('pexpire',KEYS[1],2)return(redis.call('persist',KEYS[1])) 1 ticket", "mistimed")
	n.expect("PTTL ticket", ":-1")
	n.expectSameOnBackup()
}

func TestVoteHeedsOnlyTheFieldsThatItUses(t *testing.T) {
	for _, size := range []int{1, 2000} {
		n := newSteppingNode(t)
		n.fill("HSET", "{p}online", size, func(i int) []string { return []string{playerName(i), "1"} })
		n.do("HSETEX {p}online PX 2 FIELDS 1 al 1; HSETEX {p}online PX 50 FIELDS 1 bo 1; RPUSH {p}list online")
		n.do("HSETEX {p}party PX 3 FIELDS 1 al 1; PEXPIRE {p}party 90")
		for share, life := range map[string]int64{
			"HGET {p}online bo":                    50,
			"HINCRBY {p}online bo 1":               50,
			"HSETEX {p}online PX 70 FIELDS 1 cy 1": 70,
			"HSET {p}online bo 2 al 2":             2,
			"HSETEX {p}online XX FIELDS 1 bo 1":    2,
			"HGET {p}online bo; HLEN {p}online":    2,
			"HGET {p}online bo; DEL {p}online":     2,
			"IFVERSION 0 HGET {p}online bo":        2,
			"HSET {p}party bo 1":                   3,

			"EVAL return(redis.call('hdel',KEYS[1],'bo')) 1 {p}online": 50,
			"EVAL return(redis.call('hlen',KEYS[1])) 1 {p}online":      2,
			"HGET {p}online bo; SORT {p}list BY {p}*->al":              2,
		} {
			a := n.attempt("match", "INCR board; "+share)
			if got := a.prepare(share, "...").Span.Until - n.now; got != life {
				t.Errorf("%s, among %d fields: the vote holds for %d ms, want %d", share, size, got, life)
			}
			a.finish(false)
		}
	}
}

// hold locks some keys of the pivot, and readies a decision whose votes last for that millisecond alone.
func (a *attempt) hold(keys string) {
	a.prepare("EXISTS "+keys, "agreed...")
	a.step.Span, a.step.Time, a.step.MayLag = twophase.Span{From: a.now, Until: a.now + 1}, a.now, true
}

func TestPivotUsesItsHeldKeysAsOfTheBlocksTime(t *testing.T) {
	t.Run("beside a quiet board", func(t *testing.T) { testHeldKeys(t, false) })
	t.Run("after a trial beside a busy one", func(t *testing.T) { testHeldKeys(t, true) })
}

func testHeldKeys(t *testing.T, isBusy bool) {
	for _, c := range []struct{ line, want, after, wantAfter string }{
		{"INCR {p}absent", ":1", "GET {p}absent", `"1"`},
		{"PERSIST {p}ticket", ":1", "GET {p}ticket", `"1"`},
		{"INCR {p}ticket", ":2", "EXISTS {p}ticket", ":0"},
		{"HLEN {p}online", ":2001", "HLEN {p}online", ":2000"},
		{"HPERSIST {p}online FIELDS 1 al", "*[:1]", "HLEN {p}online", ":2001"},
		{"HSETEX {p}online PX 1 FIELDS 1 bo 1", ":1", "HLEN {p}online", ":2000"},
		{"ZADD {p}board 1 bo", ":1", "ZCARD {p}board", ":2"},
		{"EVAL redis.call('pexpire',KEYS[1],1)return(redis.call('persist',KEYS[1])) 1 {p}ticket", ":1", "PTTL {p}ticket", ":-1"},
	} {
		n := newSteppingNodeAt(t, clustermap.Level5)
		n.fill("HSET", "{p}online", 2000, func(i int) []string { return []string{playerName(i), "1"} })
		n.do("HSETEX {p}online PX 2 FIELDS 1 al 1; SET {p}ticket 1 PX 2; ZADD {p}board 1 al")
		a := n.attempt("match", c.line+"; INCR wallet")
		a.hold("{p}absent {p}ticket {p}online")
		scored := "{p}other"
		if isBusy {
			a.try(c.line)
			scored = "{p}board"
		}
		n.now += 500
		n.do("ZINCRBY " + scored + " 1 al")
		n.reopen()
		a.decide(c.line, "committed *["+c.want+" :7]")
		a.finish(true)
		n.expect(c.after, c.wantAfter)
		n.expectSameOnBackup()
	}
}

func TestHoldRevivesNoKeyThatItLacks(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level5)
	for i, line := range []string{"PERSIST {p}ticket", "HPERSIST {p}online FIELDS 1 al"} {
		n.do("HSET {p}online bo 1; HSETEX {p}online PX 2 FIELDS 1 al 1; SET {p}ticket 1 PX 2")
		a := n.attempt(fmt.Sprint("match", i), line+"; INCR wallet")
		a.hold("{p}other")
		n.now += 2
		a.expectToLack(line, strings.Fields(line)[1])
	}
	n.expectSameOnBackup()
}

// expectToLack sends a Decide that must end the attempt and name a key.
func (a *attempt) expectToLack(line, key string) {
	a.t.Helper()
	step := a.step
	step.Kind, step.Slot, step.Around = twophase.Decide, step.Pivot, [][]byte{resp.AppendArray(nil, 2), resp.AppendInt(nil, 2)}
	if word := a.send(step, a.block(splitBlock(line)...), "..."); word.Outcome != twophase.LacksKey || string(word.Reply) != key {
		a.t.Errorf("%s is %v with %q, want it to lack %s", line, word.Outcome, word.Reply, key)
	}
	a.finish(false)
}

func TestPivotNamesAnUndeclaredKeyThatMayHaveChangedSinceItsHold(t *testing.T) {
	const line = "EVAL redis.call('incr','{p}undeclared')return(redis.call('incr','{p}undeclared')) 1 {p}declared"
	n := newSteppingNodeAt(t, clustermap.Level5)
	holding := func(name, keys string) *attempt {
		a := n.attempt(name, line+"; HLEN online")
		a.hold(keys)
		n.now++
		return a
	}
	holding("absent", "{p}declared").expectToLack(line, "{p}undeclared")
	a := holding("written", "{p}declared")
	n.do("SET {p}undeclared 1")
	a.expectToLack(line, "{p}undeclared")
	for i, keys := range []string{"{p}declared {p}undeclared", "{p}declared"} {
		a = holding(fmt.Sprint("match", i), keys)
		a.decide(line, fmt.Sprintf("committed *[:%d :7]", 3+2*i))
		a.finish(true)
	}
	n.expectSameOnBackup()
}

// try sends a trial, and readies a decision whose votes last for that millisecond alone.
func (a *attempt) try(line string) {
	a.t.Helper()
	step := twophase.Step{Kind: twophase.Decide, Slot: a.step.Pivot, Attempt: a.step.Attempt, IsTrial: true, MayLag: true, Span: twophase.Span{From: a.now}}
	in := wire.NewReader(a.send(step, a.block(splitBlock(line)...), "tried...").Reply)
	a.step.Span, a.step.Time, a.step.MayLag, a.step.Trace = twophase.Span{From: a.now, Until: a.now + 1}, a.now, true, in.Uint()
}

// The votes have found a lease elsewhere, after whose end somebody writes.
func TestHotPivotSeesNoWriteFromAfterItsVotesExpired(t *testing.T) {
	const scoring = "ZADD {p}board 2 second"
	for _, c := range []struct{ line, write, want string }{
		{"ZRANGE {p}board 0 -1", scoring, "mistimed"},
		{"ZINCRBY {p}board 1 second", scoring, "mistimed"},
		{"COPY {p}board {p}declared", scoring, "mistimed"},
		{"EVAL redis.call('set',KEYS[1],redis.call('zcard','{p}board')) 1 {p}declared", scoring, "mistimed"},
		{"ZINCRBY {p}board 1 first", scoring, "committed..."},
		{"EVAL return(redis.call('zincrby',KEYS[1],math.random(),'first')) 1 {p}board", scoring, "committed..."},
	} {
		for _, way := range []string{"hold", "trial", "hold and trial"} {
			n := newSteppingNodeAt(t, clustermap.Level5)
			n.do("ZADD {p}board 1 first")
			a, want := n.attempt("match", c.line+"; EXISTS lease"), "mistimed"
			if strings.Contains(way, "hold") {
				a.hold("{p}declared")
			}
			if strings.Contains(way, "trial") {
				a.try(c.line)
				want = c.want
			}
			n.expect("ZCOUNT {p}board 1 1", ":1")
			n.now += 2
			n.do(c.write)
			a.decide(c.line, want)
			n.expectSameOnBackup()
		}
	}
}

// A reader in between has seen the board after the lease ended, so a block that had found the lease can no longer go before it.
func TestHotBoardGetsNoScoreAfterItsVotesExpired(t *testing.T) {
	const line = "ZADD {p}board 2 second"
	n := newSteppingNode(t)
	n.do("ZADD {p}board 1 first")
	a := n.attempt("match", line+"; EXISTS lease")
	a.try(line)
	n.now += 2
	n.expect("ZCARD {p}board", ":1")
	a.decide(line, "mistimed")
	n.expect("ZCARD {p}board", ":1")
}

func TestLockedShareDropsAReplyOnlyIfItCommits(t *testing.T) {
	n := newSteppingNode(t)
	n.do("RPUSH jobs " + strings.Repeat("j", 2000))
	pop, drop := fmt.Sprintf("ONCE %d-a LPOP jobs", n.now), fmt.Sprintf("DROPREPLY jobs %d-a", n.now)
	popped := n.do(pop).String()
	for _, commits := range []bool{false, true} {
		n.expect(pop, popped)
		a := n.attempt("match", drop+"; PTTL session")
		a.prepare(drop, "agreed *[+OK]")
		a.finish(commits)
	}
	n.expect(pop, "-DROPPED")
	n.expectSameOnBackup()
}

func TestStepForwardAgesNoLockedKey(t *testing.T) {
	n := newSteppingNode(t)
	n.stepClock(0)
	n.do("SET {p}score 7 EX 10")
	const share = "INCR {p}score"
	a := n.attempt("match", "INCR board; "+share)
	a.prepare(share, "agreed *[:8]")
	n.stepClock(20 * time.Second)
	a.step.Time = n.now
	a.step.Round++
	if span := a.prepare(share, "agreed *[:8]").Span; span.Suits(n.now) {
		t.Errorf("a vote from before the step holds after it: %+v", span)
	}
}

func TestBlocksTimeFromBeyondAStepSetsNoExpiry(t *testing.T) {
	n := newSteppingNode(t)
	const share, own = "SET {p}lock 1 EX 30", "SET lock 1 EX 30"
	a := n.attempt("match", own+"; "+share)
	a.step.Time = n.now + time.Hour.Milliseconds()
	if span := a.prepare(share, "...").Span; span.Suits(a.step.Time) {
		t.Errorf("the vote holds an hour ahead of its partition: %+v", span)
	}
	a.step.Span.From = a.step.Time
	a.decide(own, "mistimed")
}
