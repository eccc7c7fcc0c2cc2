package client

import (
	"errors"
	"math"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/resp"
)

func TestReplyReadsBothProtocols(t *testing.T) {
	pairs := resp.AppendScoredPair(resp.AppendScoredPair(resp.AppendPairs(nil, 2), "a", 1.5), "b", math.Inf(1))
	for _, protocol := range []resp.Protocol{resp.RESP2, resp.RESP3} {
		render := func(neutral []byte) Reply { return resp.Render(nil, neutral, protocol) }
		if texts, err := render(pairs).Strings(); err != nil || !slices.Equal(texts, []string{"a", "1.5", "b", "inf"}) {
			t.Errorf("RESP%d pairs: %q, %v", protocol, texts, err)
		}
		if score, err := render(resp.AppendDouble(nil, 2.5)).Float(); score != 2.5 || err != nil {
			t.Errorf("RESP%d double: %v, %v", protocol, score, err)
		}
		if _, err := render(resp.AppendNull(nil)).Int(); !errors.Is(err, ErrNull) {
			t.Errorf("RESP%d null: %v", protocol, err)
		}
		if _, err := render(resp.AppendNullArray(nil)).Strings(); !errors.Is(err, ErrNull) {
			t.Errorf("RESP%d null array: %v", protocol, err)
		}
		if _, err := render(resp.AppendError(nil, "WRONGTYPE no")).Text(); !errors.Is(err, ErrWrongType) {
			t.Errorf("RESP%d error: %v", protocol, err)
		}
		if _, err := render(pairs).Int(); err == nil {
			t.Errorf("RESP%d: an array passed for an integer", protocol)
		}
	}
}
