package conn

import (
	"math/bits"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/survey"
)

// LatencyBuckets is the number of bounded buckets in a [Histogram].
const LatencyBuckets = 20

// firstLatencyBound, doubled from bucket to bucket, reaches 16.8 s.
const firstLatencyBound = 32 * time.Microsecond

// LatencyBound returns the upper bound of a bucket.
func LatencyBound(bucket int) time.Duration { return firstLatencyBound << bucket }

// Histogram counts requests by the time from being read to being answered.
type Histogram struct {
	// Buckets are not cumulative. The last one has no upper bound.
	Buckets [LatencyBuckets + 1]uint64
	Count   uint64
	Sum     time.Duration
}

// Stats is what a Server holds now, and what it has counted since it started.
type Stats struct {
	Connections   int64
	BufferedBytes int64

	Accepted       uint64
	Rejected       uint64 // connections beyond the limit
	Evicted        uint64 // connections closed for stalling, or for idling at the connection limit
	ProtocolErrors uint64
	Commands       uint64
	BytesIn        uint64
	BytesOut       uint64

	Reads, Writes Histogram
}

// counters is one event loop's share of Stats, so that loops share no cache line.
type counters struct {
	evicted, protocolErrors, commands, bytesIn, bytesOut atomic.Uint64
	reads, writes                                        latencies
	byCommand                                            []commandCounters // by Spec.Index
	errors                                               errorCounts
}

func newCounters(loops int) []counters {
	all := make([]counters, loops)
	for i := range all {
		all[i].byCommand, all[i].errors.byCode = make([]commandCounters, len(command.All())), map[string]*int64{}
	}
	return all
}

func (c *counters) addTo(stats *Stats) {
	stats.Evicted += c.evicted.Load()
	stats.ProtocolErrors += c.protocolErrors.Load()
	stats.Commands += c.commands.Load()
	stats.BytesIn += c.bytesIn.Load()
	stats.BytesOut += c.bytesOut.Load()
	c.reads.addTo(&stats.Reads)
	c.writes.addTo(&stats.Writes)
}

type latencies struct {
	buckets [LatencyBuckets + 1]atomic.Uint64
	sum     atomic.Int64
}

func (l *latencies) record(took time.Duration) {
	bucket := bits.Len64(uint64(max(took-1, 0) / firstLatencyBound))
	l.buckets[min(bucket, LatencyBuckets)].Add(1)
	l.sum.Add(int64(took))
}

func (l *latencies) addTo(histogram *Histogram) {
	for i := range l.buckets {
		count := l.buckets[i].Load()
		histogram.Buckets[i] += count
		histogram.Count += count
	}
	histogram.Sum += time.Duration(l.sum.Load())
}

// Traffic returns the server's part of a survey.
func (s *Server) Traffic() survey.Traffic {
	stats := s.Stats()
	traffic := survey.Traffic{Commands: s.CommandStats(), Connections: stats.Connections, Since: s.started.UnixNano()}
	for i := range stats.Reads.Buckets {
		traffic.Reads, traffic.Writes = append(traffic.Reads, int64(stats.Reads.Buckets[i])), append(traffic.Writes, int64(stats.Writes.Buckets[i]))
	}
	return traffic
}
