package engine_test

import (
	"fmt"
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

func TestPiecesOfAHashSetItsVersionsAsideOnce(t *testing.T) {
	const pieces, fields = 20, 100
	n := newNode(t, engine.Options{})
	n.expect("RPUSH list a", ":1")
	before, mode := n.listVersion(), "new"
	for i := range pieces {
		var items transfer.Builder
		items.Start(transfer.Place{})
		items.Key(nil, values.TypeHash)
		for field := range fields {
			items.Element(values.Element{Member: fmt.Append(nil, i*fields+field), ExpiresAt: n.now + 60_000})
		}
		if i == pieces-1 {
			items.EndKey(0, false)
		}
		piece := command.Command{Spec: command.FillKey, Args: [][]byte{nil, fmt.Append(nil, "{t}", i+1), fmt.Append(nil, "{t}", i), []byte(mode), items.Payload()}}
		n.finish(n.submit(piece.AppendPayload(nil), true))
		mode = "more"
	}
	n.expect("RPUSH list b", ":2")
	if spent := n.listVersion() - before; spent < pieces*fields || spent > 2*pieces*fields {
		t.Errorf("%d fields took %d versions", pieces*fields, spent)
	}
}
