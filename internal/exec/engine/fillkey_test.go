package engine_test

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

func TestRestoredBoardMayBeAsLargeAsClientsMadeIt(t *testing.T) {
	for level, want := range map[clustermap.Level]string{clustermap.Level4: "-OOM a sorted set", clustermap.Level5: ":1"} {
		n := newBlankNode(t, engine.Options{})
		n.changeSettings(func(s *clustermap.Settings) { s.Level, s.SortedSetBytes = level, 1 })
		n.expect("ZADD {t}draft 1 a 2 b", ":2")
		var items transfer.Builder
		items.Start(transfer.Place{})
		items.Key(nil, values.TypeSortedSet)
		items.Element(values.Element{Member: []byte("c"), Score: 3})
		items.EndKey(0, false)
		piece := command.Command{Spec: command.FillKey, Args: [][]byte{nil, []byte("{t}board"), []byte("{t}draft"), []byte("more"), items.Payload()}}
		if got := n.finish(n.submit(piece.AppendPayload(nil), true)).String(); !strings.HasPrefix(got, want) {
			t.Errorf("at level %d the last piece got %s", level, got)
		} else if level == clustermap.Level5 {
			n.expect("ZCARD {t}board", ":3")
			n.expect("ZADD {t}board 4 d", "-OOM a sorted set")
		}
	}
}
