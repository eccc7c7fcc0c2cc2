package engine_test

import (
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

func TestScriptsAskNothingBelowLevel5(t *testing.T) {
	n := newBlankNode(t, engine.Options{})
	n.changeSettings(func(s *clustermap.Settings) { s.Level = clustermap.Level4 })
	n.expect("EVAL return(redis.call('publish','news','m')) 1 k", ":0")
	n.expect("EVAL return(redis.pcall('pubsub','numpat').err) 1 k", `"ERR This Valkey command is not allowed from script"`)
}

func TestScriptThatDropsItsCountNeedsNoInputs(t *testing.T) {
	n := newSteppingNode(t)
	n.expect("EVAL redis.call('publish','news','m')return(redis.call('incr','k')) 1 k", ":1")
}

// Copies of a Prepare are briefed apart, and the coordinator may act on the vote of either.
func TestShareKeepsItsFirstAnswers(t *testing.T) {
	const line = "EVAL return(redis.call('incrby','k',redis.call('publish','news','m'))) 1 k"
	n := newSteppingNode(t)
	a := n.attempt("match", "INCR board; "+line)
	step := a.step
	step.Kind, step.Slot = twophase.Prepare, clustermap.SlotOf("k")
	payload := step.AppendPayload(nil, n.block(splitBlock(line)...))
	n.apply(n.nextEntry(payload), nil)
	for _, count := range []int64{3, 4} {
		b := command.ScriptInputs{Answers: command.Answers{}.Append(command.Question{Name: "news"}, resp.AppendInt(nil, count))}
		n.apply(n.nextEntry(b.AppendTo(command.WithCounts(payload, nil))), new(call.Reply))
	}
	n.reopen()
	a.prepare(line, "agreed *[:3]")
	a.step.Round++
	a.prepare(line+"; INCR k", "agreed *[:3 :4]")
	a.finish(true)
	n.expect("GET k", `"4"`)
	n.expectSameOnBackup()
}
