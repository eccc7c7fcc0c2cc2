package adapters

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// besideHotBoard: a request ID costs a call nothing that it could do without one.
var besideHotBoard = []scene{
	{name: "a block that starts elsewhere", only: "gateway|go-client", play: func(b bench) {
		match := func() order { return b.order("block", "INCR @wins", "ZINCRBY "+board+" 10 @") }
		b.expect(match(), `1\D+10(\.0)?\D*`)
		b.expectDespite(proxy.Fault{Marker: "wins"}, match(), `2\D+20(\.0)?\D*`)
		event := match()
		event.ID = client.NewRequestID(time.Now(), "match")
		b.expect(event, `3\D+30(\.0)?\D*`)
		b.expect(event, `3\D+30(\.0)?\D*`)
		rival := b.order("block", "INCR @losses", "ZINCRBY "+board+" 10 @")
		rival.ID = event.ID
		b.expect(rival, `1\D+40(\.0)?\D*`)
	}},
	{name: "a block that its watch has stopped keeps its ID", only: "gateway", play: func(b bench) {
		stopped := b.order("watched", "SET @ 1", "INCRBY @wins 1", "ZINCRBY "+board+" 1 @")
		again := b.order("watched", "STRLEN @", "INCRBY @wins 2", "ZINCRBY "+board+" 2 @")
		stopped.ID = client.NewRequestID(time.Now(), "match")
		again.ID = stopped.ID
		b.expect(stopped, "conflict")
		b.expect(again, `2 2(\.0)?`)
		b.expect(again, `2 2(\.0)?`)
	}},
	{name: "a block in another order", only: "gateway|go-client", play: func(b bench) {
		match := b.order("block", "ZINCRBY "+board+" 10 @", "INCR @wins")
		reversed := b.order("block", "INCR @wins", "ZINCRBY "+board+" 10 @")
		match.ID = client.NewRequestID(time.Now(), b.expand("@"))
		reversed.ID = match.ID
		b.expect(match, `\D*10(\.0)?\D+1\D*`)
		b.obey(reversed)
		b.expectStored("@wins", "1")
	}},
	{name: "a pop across slots", only: "gateway|go-client", play: func(b bench) {
		b.expectPopsOnce("BZPOPMIN @none "+board+" 0", `.*season.*\d.*`)
		b.expectPopsOnce("BZPOPMIN "+board+" @none 0", `.*season.*\d.*`)
	}},
}

func TestBesideAHotBoard(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	players := dialWitness(t, cluster)
	const members, batch = 101_000, 1000
	for first := 0; first < members; first += batch {
		add := client.Command{"ZADD", board}
		for member := range batch {
			add = append(add, 0, first+member)
		}
		if _, err := players.Do(t.Context(), add...); err != nil {
			t.Fatal(err)
		}
	}
	var playing sync.WaitGroup
	defer playing.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	playing.Go(func() {
		for pace := time.Tick(100 * time.Millisecond); ctx.Err() == nil; <-pace {
			players.Pipeline(ctx, slices.Repeat([]client.Command{{"ZINCRBY", board, 1, "leader"}}, batch)...)
		}
	})
	for _, s := range besideHotBoard {
		t.Run(s.name, func(t *testing.T) { s.playAll(t, cluster) })
	}
}
