package driver

import (
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

func TestWriteWaitsForTheEndOfAReadInPieces(t *testing.T) {
	for _, end := range []string{"whole", "dropped", "cut off", "closed"} {
		t.Run(end, func(t *testing.T) {
			f := newFakeCluster(t)
			c := f.client(Options{QuietAfter: time.Hour})
			stream := c.Stream().InPieces()
			read, removed := send(t, stream, "LRANGE", "k", 0, -1), send(t, stream, "DEL", "k")
			f.nodes[0].expect("LRANGE k 0 -1").reply("-LONG fetch it")
			receive(t, f.probes).reply(bulk(strings.Repeat("x", gatheredBytes)))
			long := read.wantLong(t)
			send(t, c.Caller, "GET", "first")
			f.nodes[0].expect("GET first").reply("_")
			f.setHandler(func(c call) {
				switch {
				case c.args[0] != "TALLOW":
					c.reply(":1")
				case end == "whole":
					c.reply("$-1")
				case end == "dropped":
					c.reply("-ERR dropped")
				default:
					c.hangUp()
				}
			})
			if end == "closed" {
				long.Close()
			} else if _, err := readToEnd(t, long); (err == nil) != (end == "whole") {
				t.Fatalf("the read ended with %v", err)
			}
			if end == "whole" {
				removed.wantReply(t, ":1")
			} else {
				_ = removed.wantError(t, "TRYAGAIN")
			}
			send(t, stream, "DEL", "k").wantReply(t, ":1")
		})
	}
}

func TestNoWriteRunsBehindDataThatWasWithheld(t *testing.T) {
	for refusal, first := range map[string]Command{
		"OOM the reply is too long":      {"LPOP", "k", 100},
		string(command.ErrReplyTooLarge): {"MGET", "k"},
	} {
		f := newFakeCluster(t)
		stream := f.client(Options{QuietAfter: time.Hour}).Stream()
		refused, removed := send(t, stream, first...), send(t, stream, "DEL", "k")
		receive(t, f.nodes[0].calls).reply("-" + refusal)
		_, _ = refused.wantError(t, refusal), removed.wantError(t, "TRYAGAIN")
		send(t, stream, "GET", "next")
		f.nodes[0].expect("GET next")
	}
}

// A read that is too long to store is streamed, and its retry is refused.
func TestWriteWaitsForTheEndOfAReadUnderARequestID(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{QuietAfter: time.Hour}).Stream().InPieces()
	read := send(t, stream, "ONCE", idNow("read"), "LRANGE", "k", 0, -1)
	removed := send(t, stream, "DEL", "k")
	f.nodes[0].expect("LRANGE k 0 -1").reply("-LONG fetch it")
	receive(t, f.probes).reply(bulk(strings.Repeat("x", gatheredBytes)))
	long := read.wantLong(t)
	f.setHandler(func(c call) { c.reply("-OOM") })
	if _, err := readToEnd(t, long); err == nil {
		t.Fatal("the read did not break off")
	}
	_ = removed.wantError(t, "TRYAGAIN")
}
