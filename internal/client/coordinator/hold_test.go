package coordinator

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// runAmidExpiry runs a script beside a hot board, in a block whose votes always expire before its decision.
func runAmidExpiry(undeclaredKeys int) Result {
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
			m.share.attempt.takeWord(m, decideLate(m.share.attempt.hold, undeclaredKeys), Delivery{})
		default:
		}
	}
	return host.result
}

// decideLate stands in for a pivot whose script uses absent keys, which only a hold keeps at the votes' time.
func decideLate(hold *share, undeclaredKeys int) twophase.Answer {
	if hold == nil {
		return twophase.Answer{Outcome: twophase.Mistimed}
	}
	for i := range undeclaredKeys {
		if key := fmt.Sprint("{p}", i); indexOfKey(hold.keys(), key) < 0 {
			return twophase.Answer{Outcome: twophase.LacksKey, Reply: []byte(key)}
		}
	}
	return twophase.Answer{Outcome: twophase.Committed, Reply: resp.AppendOK(nil)}
}

func indexOfKey(keys [][]byte, name string) int {
	return slices.IndexFunc(keys, func(key []byte) bool { return string(key) == name })
}

func TestOpenBugHotPivotWithManyUndeclaredKeysFindsNoInstant(t *testing.T) {
	if result := runAmidExpiry(mostUnnamedInHold); !bytes.Equal(result.Reply, resp.AppendOK(nil)) {
		t.Fatalf("with as many keys as a hold takes, the block got %q (error: %v)", result.Reply, result.Err)
	}
	symptom := runAmidExpiry(mostUnnamedInHold + 1).Err
	if symptom != nil && !errors.Is(symptom, errMistimed) {
		t.Fatal(symptom)
	}
	knownbug.Expect(t, "U20", symptom)
}
