package engine_test

import (
	"fmt"
	"testing"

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
		{"INCR board", "committed *[:3 :7]", twophase.Step{Span: passed, Time: passed.From, MayLag: true}},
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

func TestStepsHaveNoTimesBelowLevel5(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level4)
	a := n.attempt("match", "INCR board; INCR wallet")
	if span := a.prepare("INCR wallet", "agreed *[:1]").Span; span != (twophase.Span{}) {
		t.Errorf("the span is %+v", span)
	}
	a.step.Span.From = n.now
	a.decide("INCR board", "-TRYAGAIN...")
}
