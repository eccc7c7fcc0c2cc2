package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestChainOfRefusalsSparesOtherPartitionsWhileItsOwnIsDown(t *testing.T) {
	t.Parallel()
	backend := newFakeBackend()
	backend.lead("a", true)
	backend.lead("b", true)
	backend.lead("c", true)
	backend.Map().Partitions[partitionOf("a")].Phase = clustermap.Sealing
	f := start(t, variants[0], conn.Config{PlainWriteTimeout: time.Hour}, backend)
	backend.endWith("a", call.Unavailable)
	c, dispatched := f.dial(), uint64(0)
	// Each batch begins with a read that is held, so that its refusal leaves only once the next has arrived.
	send := func(held string) (release func()) {
		release = backend.hold(held)
		c.send("STRLEN "+held, "STRLEN a")
		dispatched += 2
		f.eventually("the batch has arrived", func() bool { return f.Stats().Commands == dispatched })
		return release
	}
	keys := []string{"b", "c"}
	release := send(keys[0])
	for range 10 {
		time.Sleep(50 * time.Millisecond)
		slices.Reverse(keys)
		next := send(keys[0])
		release()
		c.expect(`"`, "-")
		release = next
	}
	release()
	c.expect(`"`, "-")
}

func TestCommandsThatSpanPartitionsDoNotPassARedirect(t *testing.T) {
	t.Parallel()
	f, c := startPlain(t)
	f.backend.endWith("a", call.Moved)
	c.send("SET a 1", "FLUSHALL")
	c.expect("-MOVED", "-TRYAGAIN")
	c.send("TALLOW PIPELINE 2", "SET a 1")
	c.expect("+OK", "-MOVED")
	f.backend.change(func() { clear(f.backend.outcomes) }) // as at an edge, whose core never hears of a redirect
	c.converse(fmt.Sprint("TALLOW PARTITION ", partitionOf("a"), " DBSIZE"), "-MOVED")
}
