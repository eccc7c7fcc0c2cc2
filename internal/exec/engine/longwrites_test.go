package engine_test

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
)

// Nothing is applied here, as while commits are slow, so the disks look the same to each write.
func TestLongWritesAreAdmittedOnlyAsTheyFit(t *testing.T) {
	t.Parallel()
	n, _ := newSmallNode(t, 1<<30)
	backups := call.Capacity{Growth: 20 << 20, Spare: 60 << 20}
	set := func(bytes int) *call.Call {
		c := n.prepare(payloadOf(n, "SET {t}k "+strings.Repeat("v", bytes)))
		c.Backups = &backups
		return c
	}
	first, second, tooLong, short := set(10<<20-200), set(10<<20-200), set(11<<20), set(100)
	n.onCore(func() { // in one turn, so that no time passes to speak of
		admits := func(c *call.Call) bool { return n.engine.Admit(testPartition, c, n.now, new(call.Reply)) }
		if n.engine.AwaitsDiskSpace(testPartition, tooLong) || admits(tooLong) {
			t.Error("a write that does not fit by itself is not refused at once")
		}
		if !admits(first) || !admits(short) {
			t.Error("a write that fits is refused")
		}
		if !n.engine.AwaitsDiskSpace(testPartition, second) || admits(second) {
			t.Error("a write does not wait for the space that another is about to take")
		}
	})
}
