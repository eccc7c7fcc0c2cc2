package coordinator

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A stillHost runs no timer.
type stillHost struct{ queueHost }

func (*stillHost) After(time.Duration, func()) {}

// askPivot takes a block as far as its Decide, which it returns.
func (h *stillHost) askPivot(lines ...string) *Message {
	var request Request
	for _, line := range lines {
		request.Commands = append(request.Commands, *parse(bytes.Fields([]byte(line))))
	}
	New(h, request).Start()
	for ; h.sent[0].Kind != twophase.Decide; h.sent = h.sent[1:] {
		s := h.sent[0].share
		s.attempt.takeVote(s, twophase.Answer{Outcome: twophase.Agreed, Reply: ones(len(s.calls))}, Delivery{})
	}
	return h.sent[0]
}

// No Finish is answered, so the reply of a block that may publish is still withheld at the end.
func TestACommittedBlockIsNeverRefused(t *testing.T) {
	const errLate command.Error = "CLUSTERDOWN late"
	for _, second := range []string{"INCR b", "EVAL script 1 b"} {
		for place, when := range []string{"before Stop", "before Abandon", "after Abandon"} {
			for _, repeated := range []bool{false, true} {
				host := new(stillHost)
				decide := host.askPivot("INCR a", second)
				a := decide.share.attempt
				commit := func() {
					a.takeWord(decide, twophase.Answer{Outcome: twophase.Committed, Reply: ones(2)}, Delivery{Repeated: repeated})
				}
				for _, event := range slices.Insert([]func(){func() { a.Stop(errLate) }, a.Abandon}, place, commit) {
					event()
				}
				got, isKnown := host.result, when != "after Abandon"
				if bytes.Equal(got.Reply, ones(2)) != isKnown || got.InDoubt == isKnown {
					t.Errorf("%s, committed %s (repeated: %t): got %q and %v, in doubt: %t", second, when, repeated, got.Reply, got.Err, got.InDoubt)
				}
			}
		}
	}
}

// Whatever the pivot and the network do once the Decide has left, the caller gets the block's reply or doubt, and there is no second attempt.
func TestABlockThatMayHaveCommittedIsNeitherRefusedNorRepeated(t *testing.T) {
	const errDown command.Error = "CLUSTERDOWN no primary"
	committed := func(reply []byte) twophase.Answer { return twophase.Answer{Outcome: twophase.Committed, Reply: reply} }
	for name, event := range map[string]func(*attempt, *Message){
		"a commit without its reply": func(a *attempt, m *Message) { a.takeWord(m, committed(nil), Delivery{Repeated: true}) },
		"a commit whose ID has expired": func(a *attempt, m *Message) {
			a.takeWord(m, committed(errorReply(command.Error("IDEXPIRED too old"))), Delivery{Repeated: true})
		},
		"a commit whose ID is taken": func(a *attempt, m *Message) {
			a.takeWord(m, committed(errorReply(command.Error("IDREUSED by others"))), Delivery{Repeated: true})
		},
		"no word": func(a *attempt, m *Message) {
			a.takeWord(m, twophase.Answer{}, Delivery{Err: errDown, Repeated: true})
			a.takeWord(&Message{Kind: twophase.GiveUp}, twophase.Answer{}, Delivery{Err: errDown})
		},
		"a stray failure": func(a *attempt, _ *Message) { a.fail(errDown) },
		"a stray refusal": func(a *attempt, _ *Message) { a.refuse(errorReply(errDown)) },
		"a stray retry":   func(a *attempt, _ *Message) { a.retry(0) },
	} {
		host := new(stillHost)
		decide := host.askPivot("INCR a", "INCR b")
		a := decide.share.attempt
		if event(a, decide); !host.result.InDoubt || host.result.Reply != nil || a.current != a {
			t.Errorf("after %s: got %q and %v, in doubt: %t, tried again: %t", name, host.result.Reply, host.result.Err, host.result.InDoubt, a.current != a)
		}
	}
}
