package server

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
)

func TestReplyThatIsSentInPiecesIsNotHeldTwice(t *testing.T) {
	const size = 24 << 20
	allocated := func() uint64 {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return stats.TotalAlloc
	}
	value := strings.Repeat("abc", size/3)
	f := start(t, variants[0], conn.Config{BufferBytes: 8 * size}, newFakeBackend())
	f.dial().converse("SET b "+value, "+OK")
	c := f.dial()
	c.converse("TALLOW PIECES", "+OK", "TALLOW TAGGED", "+OK")
	c.send("GETEX b PERSIST")
	c.expect(":0", "-LONG")
	next := func() string {
		c.send("TALLOW MORE 0")
		c.expect(":")
		return c.read().Text()
	}

	before := allocated()
	pieces := []string{next()}
	if taken := allocated() - before; taken > size/2 {
		t.Errorf("the first piece of a reply of %d MiB took %d MiB", size>>20, taken>>20)
	}
	for piece := next(); piece != ""; piece = next() {
		pieces = append(pieces, piece)
	}
	if strings.Join(pieces, "") != fmt.Sprintf("$%d\r\n%s\r\n", size, value) {
		t.Error("the pieces are not the reply")
	}
}
