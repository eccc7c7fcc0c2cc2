package stages

import (
	"math/rand/v2"
	"time"
)

// A Sampler aims at samplesInPeriod. Each costs about a microsecond.
const (
	samplePeriod    = 100 * time.Millisecond
	samplesInPeriod = 200
)

// A Sampler picks among the requests of one goroutine. The zero value is ready.
//
// Each sample stands for as many requests as it was picked from, so a peak counts in full although it is sampled more thinly.
type Sampler struct {
	skip   int64 // requests before the next sample
	oneIn  int64
	began  time.Duration
	seen   int64 // since then
	picked int
}

// Pick is called for each request, and reports whether to Start a trace.
func (s *Sampler) Pick() bool {
	s.skip--
	return s.skip < 0
}

// Start returns the trace of the request just picked, in the stage Connection. Now may be from any steady clock.
func (s *Sampler) Start(command string, now time.Duration) *Trace {
	s.oneIn = max(s.oneIn, 1)
	trace := &Trace{Command: command, weight: s.oneIn, stage: Connection, since: time.Now()}
	s.seen += s.oneIn
	if s.picked++; s.picked >= samplesInPeriod || now-s.began >= samplePeriod {
		wanted := s.seen * int64(samplePeriod) / int64(max(now-s.began, 1)) / samplesInPeriod
		s.oneIn = min(max(wanted, 1), 4*s.oneIn) // one burst must not blind it for long
		s.began, s.seen, s.picked = now, 0, 0
	}
	s.skip = rand.Int64N(2*s.oneIn - 1)
	return trace
}
