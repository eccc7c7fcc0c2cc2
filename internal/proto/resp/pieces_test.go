package resp_test

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/resp"
)

func TestPiecesRenderAsTheWholeReply(t *testing.T) {
	reply := resp.AppendPair(resp.AppendPairs(resp.AppendMap(resp.AppendSet(resp.AppendArray(nil, 300), 1), 2), 3))
	reply = resp.AppendNullArray(resp.AppendNull(resp.AppendOK(resp.AppendDouble(resp.AppendInt(reply, math.MinInt64), 0.1))))
	reply = resp.AppendVerbatim(resp.AppendError(resp.AppendStatus(reply, "PONG"), "ERR no"), "text")
	reply = resp.AppendBulks(reply, "", "short", strings.Repeat("long\r\n", 100), strings.Repeat("x", 64))
	for _, protocol := range []resp.Protocol{resp.RESP2, resp.RESP3} {
		for size := 1; size < 100; size++ {
			var wire []byte
			for piece := range resp.Pieces(reply, size) {
				if wire = resp.Render(wire, piece, protocol); len(piece) > 2*size+12 {
					t.Fatalf("a piece of about %d bytes has %d", size, len(piece))
				}
			}
			if want := resp.Render(nil, reply, protocol); !bytes.Equal(wire, want) {
				t.Fatalf("pieces of %d bytes give %q, want %q", size, wire, want)
			}
		}
	}
}
