package coordinator

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// runAmidExpiry runs a script beside a hot board, in a block whose votes always expire before its decision.
func runAmidExpiry(decide func(*attempt) twophase.Answer) Result {
	var request Request
	for _, line := range []string{"ZINCRBY {p}board 1 m", "EVAL script 1 {p}declared", "HLEN online"} {
		request.Commands = append(request.Commands, *parse(bytes.Fields([]byte(line))))
	}
	host := new(hastyHost)
	New(host, request).Start()
	for ; len(host.sent) > 0; host.sent = host.sent[1:] {
		switch m := host.sent[0]; m.Kind {
		case twophase.Prepare:
			vote := twophase.Answer{Outcome: twophase.Agreed, Reply: resp.AppendInt(resp.AppendArray(nil, 1), 0), Span: twophase.Span{From: 100, Until: 101}}
			if place := indexOfKey(m.share.keys(), "{p}board"); place >= 0 {
				vote = twophase.Answer{Outcome: twophase.Hot, FailedAt: place, Reply: resp.AppendError(nil, hotRefusal)}
			}
			m.share.attempt.takeVote(m.share, vote, Delivery{})
		case twophase.Decide:
			answer := decide(m.share.attempt)
			if m.IsTrial {
				answer = twophase.Answer{Outcome: twophase.Tried, Reply: resp.AppendArray([]byte{1}, 0), Span: twophase.Span{From: 100}}
			}
			m.Receive(Delivery{Answer: answer.AppendTrailer(answer.Reply)})
		default:
		}
	}
	return host.result
}

// decideLate stands in for a pivot whose script uses absent keys, which only a hold or a trial shows at the votes' time.
func decideLate(a *attempt, undeclaredKeys int) twophase.Answer {
	if a.hold == nil && a.trace == 0 {
		return twophase.Answer{Outcome: twophase.Mistimed}
	}
	for i := range undeclaredKeys {
		if key := fmt.Sprint("{p}", i); a.hold != nil && indexOfKey(a.hold.keys(), key) < 0 {
			return twophase.Answer{Outcome: twophase.LacksKey, Reply: []byte(key)}
		}
	}
	return twophase.Answer{Outcome: twophase.Committed, Reply: resp.AppendOK(nil)}
}

func indexOfKey(keys [][]byte, name string) int {
	return slices.IndexFunc(keys, func(key []byte) bool { return string(key) == name })
}

func TestHotPivotCommitsWithAnyNumberOfUndeclaredKeys(t *testing.T) {
	for _, keys := range []int{mostUnnamedInHold, mostUnnamedInHold + 1} {
		result := runAmidExpiry(func(a *attempt) twophase.Answer { return decideLate(a, keys) })
		if !bytes.Equal(result.Reply, resp.AppendOK(nil)) {
			t.Errorf("with %d, the block got %q (error: %v)", keys, result.Reply, result.Err)
		}
	}
}

// The pivot never repeats its trial's replies, as when others change a rank that the block reads.
func TestOpenBugHotPivotWhoseRepliesKeepChangingFindsNoInstant(t *testing.T) {
	result := runAmidExpiry(func(*attempt) twophase.Answer { return twophase.Answer{Outcome: twophase.Mistimed} })
	var symptom error
	if outcome := fmt.Sprintf("%q (error: %v)", result.Reply, result.Err); strings.Contains(outcome, "TRYAGAIN") {
		symptom = fmt.Errorf("the block got %s", outcome)
	}
	knownbug.Expect(t, "U20", symptom)
}

func TestHotPivotThatOnlyReadsKeepsItsTrialsReplies(t *testing.T) {
	host := new(hastyHost)
	New(host, Request{Commands: []command.Command{*parse(bytes.Fields([]byte("ZCARD board"))), *parse(bytes.Fields([]byte("INCR lease")))}}).Start()
	integers := func(value int64) []byte { return resp.AppendInt(resp.AppendArray(nil, 1), value) }
	for ; len(host.sent) > 0; host.sent = host.sent[1:] {
		m, answer := host.sent[0], twophase.Answer{Outcome: twophase.Mistimed}
		var checker twophase.Checker
		_, _ = checker.Check(m.Payload, m.Slot)
		switch share, step := checker.Checked(); {
		case m.Kind == twophase.Prepare && string(m.Key) == "board":
			answer = twophase.Answer{Outcome: twophase.Hot, Reply: resp.AppendError(nil, hotRefusal)}
		case m.Kind == twophase.Prepare: // its reply is its time
			now := max(step.Time, 100)
			answer = twophase.Answer{Outcome: twophase.Agreed, Reply: integers(now), Span: twophase.Span{From: now, Until: now + 1}}
		case m.IsTrial:
			answer = twophase.Answer{Outcome: twophase.Tried, Reply: append([]byte{1}, integers(105)...), Span: twophase.Span{From: 105}}
		case m.Kind == twophase.Decide && len(share.Commands) == 0:
			answer = twophase.Answer{Outcome: twophase.Committed, Reply: bytes.Clone(step.Around[0])}
		}
		m.Receive(Delivery{Answer: answer.AppendTrailer(answer.Reply)})
	}
	if want := resp.AppendInt(resp.AppendInt(resp.AppendArray(nil, 2), 105), 105); !bytes.Equal(host.result.Reply, want) {
		t.Errorf("the block got %q (error: %v)", host.result.Reply, host.result.Err)
	}
}
