package coordinator

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// runAmidExpiry runs a block whose first key is a hot board, and whose votes always expire before its decision. Each command replies 1.
func runAmidExpiry(lines ...string) Result {
	var request Request
	for _, line := range lines {
		request.Commands = append(request.Commands, *parse(bytes.Fields([]byte(line))))
	}
	host := new(hastyHost)
	New(host, request).Start()
	for ; len(host.sent) > 0; host.sent = host.sent[1:] {
		m, s := host.sent[0], host.sent[0].share
		answer := twophase.Answer{Outcome: twophase.Done, Reply: ones(len(s.calls))}
		place := slices.IndexFunc(s.keys(), func(key []byte) bool { return bytes.Equal(key, request.Commands[0].Key) })
		switch {
		case m.Kind == twophase.Prepare && place >= 0:
			answer = twophase.Answer{Outcome: twophase.Hot, FailedAt: place, Reply: resp.AppendError(nil, hotRefusal)}
		case m.Kind == twophase.Prepare && s.attempt.isOpen:
			answer.Outcome, answer.Span = twophase.Opened, twophase.Span{From: 100}
		case m.Kind == twophase.Prepare:
			answer.Outcome, answer.Span = twophase.Agreed, twophase.Span{From: 100, Until: 101}
		case m.Kind == twophase.Decide && s.attempt.isOpen:
			receipt := twophase.Receipt{Attempt: s.attempt.name, Replies: answer.Reply}
			answer = twophase.Answer{Outcome: twophase.Ordered, Reply: receipt.Append(nil), Order: twophase.Order{Time: 105}}
		case m.Kind == twophase.Decide:
			answer = twophase.Answer{Outcome: twophase.Mistimed}
		}
		m.Receive(Delivery{Answer: answer.AppendTrailer(answer.Reply)})
	}
	return host.result
}

func TestBlockBesideAHotBoardCommitsAmidExpiry(t *testing.T) {
	for _, lines := range [][]string{
		{"ZINCRBY {p}board 1 m", "EVAL script 1 {p}declared", "HLEN online"},
		{"ZCARD board", "INCR lease"},
	} {
		if result := runAmidExpiry(lines...); !bytes.Equal(result.Reply, ones(len(lines))) {
			t.Errorf("%q got %q (error: %v)", lines, result.Reply, result.Err)
		}
	}
}

func TestOpenBugBlockThatVotesBesideAHotBoardFindsNoInstant(t *testing.T) {
	result := runAmidExpiry("ZINCRBY board 1 m", "STRICT HLEN online")
	var symptom error
	if outcome := fmt.Sprintf("%q (error: %v)", result.Reply, result.Err); strings.Contains(outcome, "TRYAGAIN") {
		symptom = fmt.Errorf("the block got %s", outcome)
	}
	knownbug.Expect(t, "U20", symptom)
}
