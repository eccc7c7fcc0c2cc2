package call

import (
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// StuckAfter is how long one partition may hold up the others on a connection that many callers share.
const StuckAfter = 200 * time.Millisecond

// Shares divides what an Allowance has been charged by partition. A partition that can't confirm its reads or commit
// its writes keeps their memory for seconds, and that must not count against the other partitions.
type Shares struct {
	// Now is a monotonic clock.
	Now func() time.Duration
	// LookAgain is called on the core when a request finds no memory. It must soon lead to Allowance.Wake, even if no reply leaves.
	LookAgain func()

	mu sync.Mutex
	of map[clustermap.PartitionID]share
}

type share struct {
	bytes, streams int64
	movedAt        time.Duration // when it began, or was last refunded anything
}

// add takes a charge, or with a sign of -1 a refund. Like stuckBeside, it may be called on nil.
func (s *Shares) add(partition clustermap.PartitionID, c charge, sign int64) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	held, known := s.of[partition]
	if !known || sign < 0 {
		held.movedAt = s.Now()
	}
	held.bytes += sign * c.bytes
	held.streams += sign * c.streams
	if held.bytes == 0 && held.streams == 0 {
		delete(s.of, partition)
		return
	}
	if s.of == nil {
		s.of = map[clustermap.PartitionID]share{}
	}
	s.of[partition] = held
}

// stuckBeside sums the shares of the other partitions that have not moved for StuckAfter.
func (s *Shares) stuckBeside(partition clustermap.PartitionID) (stuck share) {
	if s == nil {
		return stuck
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.Now()
	for other, held := range s.of {
		if other != partition && now-held.movedAt >= StuckAfter {
			stuck.bytes += held.bytes
			stuck.streams += held.streams
		}
	}
	return stuck
}
