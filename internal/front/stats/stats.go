// Package stats counts what a node or gateway does for its clients, for INFO, the metrics and `tallow top`.
//
// Each event loop adds to a [Shard] of its own, so that loops share no cache line. A [Recorder] sums them when asked.
package stats

import (
	"math/bits"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/survey"
)

// LatencyBuckets is the number of bounded buckets in a [Histogram].
const LatencyBuckets = 20

// firstLatencyBound, doubled from bucket to bucket, reaches 16.8 s.
const firstLatencyBound = 32 * time.Microsecond

// LatencyBound returns the upper bound of a bucket.
func LatencyBound(bucket int) time.Duration { return firstLatencyBound << bucket }

// Histogram counts requests by the time from their arrival to their answer.
type Histogram struct {
	// Buckets are not cumulative. The last one has no upper bound.
	Buckets [LatencyBuckets + 1]uint64
	Count   uint64
	Sum     time.Duration
}

// Gauges are the figures that a server keeps elsewhere.
type Gauges struct {
	Connections, MostConnections int64
	// Blocked counts the commands that wait by their clients' choice, such as BLPOP.
	Blocked       int64
	BufferedBytes int64
	Accepted      uint64
	Rejected      uint64 // connections beyond the limit
}

// Totals are what a server holds now, and what it has counted since it started.
type Totals struct {
	Gauges
	Evicted        uint64 // connections closed for stalling, or for idling at the connection limit
	ProtocolErrors uint64
	Commands       uint64
	Joined         uint64 // see Shard
	Receives       uint64 // reads of a socket that brought input
	BytesIn        uint64
	BytesOut       uint64

	Reads, Writes Histogram
}

// A Shard is one event loop's share of the counts.
type Shard struct {
	Evicted, ProtocolErrors, Commands, Receives, BytesIn, BytesOut atomic.Uint64
	// Joined counts the commands that were refused for overload unparsed, and that NoteError is not told of.
	Joined atomic.Uint64
	// Stages is the whole server's.
	Stages *stages.Table

	reads, writes latencies
	byCommand     []commandCounters // by Spec.Index
	errors        errorCounts
}

// NoteLatency adds a request to the histogram of reads or of writes.
func (s *Shard) NoteLatency(isWrite bool, took time.Duration) {
	if isWrite {
		s.writes.record(took)
	} else {
		s.reads.record(took)
	}
}

// A Recorder holds all of a server's counts. Any goroutine may use it.
type Recorder struct {
	shards  []Shard
	stages  stages.Table
	gauges  func() Gauges
	started time.Time
	rates   atomic.Pointer[rates]
}

// NewRecorder returns one with a shard for each event loop.
func NewRecorder(loops int, gauges func() Gauges) *Recorder {
	r := &Recorder{shards: make([]Shard, loops), gauges: gauges, started: time.Now()}
	for i := range r.shards {
		r.shards[i].Stages = &r.stages
		r.shards[i].byCommand, r.shards[i].errors.byCode = make([]commandCounters, len(command.All())), map[string]*int64{}
	}
	r.rates.Store(new(rates))
	return r
}

// Shard returns that of one event loop.
func (r *Recorder) Shard(loop int) *Shard { return &r.shards[loop] }

// Totals sums the shards.
func (r *Recorder) Totals() Totals {
	totals := Totals{Gauges: r.gauges()}
	for i := range r.shards {
		s := &r.shards[i]
		totals.Evicted += s.Evicted.Load()
		totals.ProtocolErrors += s.ProtocolErrors.Load()
		totals.Commands += s.Commands.Load()
		totals.Joined += s.Joined.Load()
		totals.Receives += s.Receives.Load()
		totals.BytesIn += s.BytesIn.Load()
		totals.BytesOut += s.BytesOut.Load()
		s.reads.addTo(&totals.Reads)
		s.writes.addTo(&totals.Writes)
	}
	return totals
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
func (r *Recorder) Traffic() survey.Traffic {
	totals := r.Totals()
	traffic := survey.Traffic{Commands: r.Commands(), Connections: totals.Connections, Since: r.started.UnixNano()}
	for i := range totals.Reads.Buckets {
		traffic.Reads, traffic.Writes = append(traffic.Reads, int64(totals.Reads.Buckets[i])), append(traffic.Writes, int64(totals.Writes.Buckets[i]))
	}
	return traffic
}
