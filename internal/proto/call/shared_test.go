package call

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestRepliesStuckInOnePartitionTakeNoRoomFromAnother(t *testing.T) {
	const limit = 1 << 20
	for name, reply := range map[string]Reply{"bytes": {Body: make([]byte, limit)}, "streams": {More: endlessStream{}}} {
		t.Run(name, func(t *testing.T) {
			var now time.Duration
			a, looks := &Allowance{Budget: budget.New(16 * limit), Limit: limit}, 0
			a.Shares.Store(&Shares{Now: func() time.Duration { return now }, LookAgain: func() { looks++ }})
			request := func(partition clustermap.PartitionID) *Request {
				return &Request{Allowance: a, Partition: partition, Turn: Turn{Number: 1}, Reply: reply}
			}
			for range maxStreams {
				request(1).ChargeReply()
			}
			if request(2).HasReplyMemory(func() {}) || looks != 1 {
				t.Fatalf("a request has room beside fresh replies, or is looked at %d times", looks)
			}
			now += StuckAfter
			if request(1).HasReplyMemory(func() {}) || !request(2).HasReplyMemory(func() {}) {
				t.Fatal("only the other partition should have room")
			}
			for range maxStreams {
				request(2).ChargeReply()
			}
			if request(3).HasReplyMemory(func() {}) {
				t.Error("stuck replies have lifted the limit for all others")
			}
		})
	}
}
