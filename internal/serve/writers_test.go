package serve

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A wrong yes sends a read through the log, and a wrong no lets it pass its own connection's write.
func TestWriterIndexIsExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var index writerIndex
	var writes []pending
	at := clustermap.Position{Epoch: 1}
	for range 20_000 {
		switch roll := random.IntN(400); {
		case roll == 0:
			at.Epoch++
		case roll == 1:
			writes, at = nil, clustermap.Position{Epoch: at.Epoch + 1, Seq: at.Seq / 2}
		case roll < 40:
			writes = writes[min(len(writes), random.IntN(80)):]
		}
		request := &call.Request{Conn: random.Uint64N(300)}
		for range random.IntN(10) {
			at.Seq++
			writes = append(writes, pending{Request: request, at: at})
		}
		conn := random.Uint64N(300)
		want := slices.ContainsFunc(writes, func(p pending) bool { return p.Conn == conn })
		if index.has(writes, conn) != want {
			t.Fatalf("of %d writes up to %v, one is from %d: %v", len(writes), at, conn, want)
		}
	}
}
