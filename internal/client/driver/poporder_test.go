package driver

import (
	"slices"
	"testing"

	turns "lanternfall.example/tallow/internal/proto/call"
)

func TestEarlyReplyWaitsForTheVeryRunThatItDependsOn(t *testing.T) {
	var order popOrder
	var events []string
	arrive := func(body string, version, after uint64, isAwaited bool) {
		reply := turns.EarlyReply{Partition: 7, Version: version, After: after, Body: []byte(body)}
		order.whenDue(reply, func(body []byte, _ earlyPop, _ bool) bool {
			events = append(events, string(body))
			return isAwaited
		})
		clear(reply.Body)
	}
	deliver := func(partition int64, version uint64) {
		order.noteDelivered(popRun{partition, version}, func() { events = append(events, "verdict") })
	}
	expect := func(want ...string) {
		t.Helper()
		if !slices.Equal(events, want) {
			t.Fatalf("got %q, want %q", events, want)
		}
		events = nil
	}
	arrive("c", 3, 2, false)
	arrive("b", 2, 1, true)
	arrive("a", 1, 0, true)
	expect("a")
	deliver(8, 1)
	expect("verdict")
	deliver(7, 1)
	expect("b") // whose verdict will stand for both
	deliver(7, 2)
	expect("c", "verdict")
	arrive("late", 4, 2, true)
	expect("late")
}

// Block would take the overwritten reply for that of an empty round, pop again, and have the gateway answer its call twice.
func TestGatewayMayReuseTheMemoryOfADeliveredReply(t *testing.T) {
	f := newFakeCluster(t)
	pop := &ProvisionalPop{Provisional: true, Deliver: func(reply Reply) { copy(reply, "+OK\r\n") }}
	popped := block(t.Context(), f.client(Options{QuietAfter: longestRun}).ForPop(pop), "BLPOP q 0")
	receive(t, f.probes).reply(string(turns.EarlyReply{Version: 5}.Header()) + ":777")
	popped.wantReply(t, ":777")
}
