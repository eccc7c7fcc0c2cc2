// Package measure collects the latencies of a benchmark run and reports them.
// Everything that it keeps can be merged exactly across shards.
package measure

import (
	"encoding/json"
	"time"

	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// Figures is what was measured in one run, by one shard or by all.
type Figures struct {
	// Start is the end of the warm-up, from which all other times count.
	Start time.Time `json:"start"`
	// Seconds is how long operations kept falling due.
	Seconds float64 `json:"seconds"`
	// Operations holds each kind's latency, from when it was due to its reply.
	Operations map[string]*Histogram `json:"operations"`
	// Errors counts the operations that ended in each error.
	Errors    map[string]int64 `json:"errors"`
	Generator Generator        `json:"generator"`
	Timeline  []*Second        `json:"timeline"`
	// ScoreAcks has a bit for each millisecond, lowest first, set if a score
	// update was acknowledged in it.
	ScoreAcks []byte `json:"score_acks"`
}

// Generator describes the load generator's own share of the latencies.
type Generator struct {
	// Lateness is the time from when a burst was due to when it was sent.
	Lateness Histogram `json:"lateness"`
	// Busy is the share of its cores that the busiest shard used.
	Busy float64 `json:"busy"`
	// CPUSeconds is the processor time of all shards.
	CPUSeconds float64 `json:"cpu_seconds"`
	// Stolen is the share of a generator's machine that its host withheld, at the worst shard.
	Stolen float64 `json:"stolen"`
}

// Second holds the operations that ended in one second.
type Second struct {
	ScoreUpdates Histogram `json:"score_updates"`
	Others       Histogram `json:"others"`
	Errors       int64     `json:"errors"`
	// Prompt counts the answers that came within PromptWithin.
	Prompt int64 `json:"prompt"`
	// MaxLateness is the generator's, in milliseconds.
	MaxLateness float64 `json:"max_lateness_ms"`
	// Stolen is Generator.Stolen for this second.
	Stolen float64 `json:"stolen"`
	// Slow holds the operations that took SlowAfter or more, by the node that they were first sent to.
	Slow map[string]Slow `json:"slow,omitempty"`
}

// NewFigures returns the figures of a run in which nothing has happened yet.
func NewFigures(start time.Time) *Figures {
	return &Figures{Start: start, Operations: map[string]*Histogram{}, Errors: map[string]int64{}}
}

func (f *Figures) operation(name string) *Histogram {
	if f.Operations[name] == nil {
		f.Operations[name] = &Histogram{}
	}
	return f.Operations[name]
}

func (f *Figures) second(index int) *Second {
	for len(f.Timeline) <= index {
		f.Timeline = append(f.Timeline, &Second{})
	}
	return f.Timeline[index]
}

func (f *Figures) markScoreAcks(index int, bits byte) {
	for len(f.ScoreAcks) <= index {
		f.ScoreAcks = append(f.ScoreAcks, 0)
	}
	f.ScoreAcks[index] |= bits
}

// Add merges in the figures of another shard with the same start.
func (f *Figures) Add(other *Figures) {
	f.Seconds = max(f.Seconds, other.Seconds)
	for name, latency := range other.Operations {
		f.operation(name).Add(latency)
	}
	for text, count := range other.Errors {
		f.Errors[text] += count
	}
	f.Generator.Lateness.Add(&other.Generator.Lateness)
	f.Generator.Busy = max(f.Generator.Busy, other.Generator.Busy)
	f.Generator.Stolen = max(f.Generator.Stolen, other.Generator.Stolen)
	f.Generator.CPUSeconds += other.Generator.CPUSeconds
	for index, theirs := range other.Timeline {
		ours := f.second(index)
		ours.ScoreUpdates.Add(&theirs.ScoreUpdates)
		ours.Others.Add(&theirs.Others)
		ours.Errors += theirs.Errors
		ours.Prompt += theirs.Prompt
		ours.MaxLateness = max(ours.MaxLateness, theirs.MaxLateness)
		ours.Stolen = max(ours.Stolen, theirs.Stolen)
		for node, slow := range theirs.Slow {
			ours.addSlow(node, slow)
		}
	}
	for index, bits := range other.ScoreAcks {
		f.markScoreAcks(index, bits)
	}
}

// All returns the latency over every kind of operation.
func (f *Figures) All() *Histogram {
	var all Histogram
	for _, latency := range f.Operations {
		all.Add(latency)
	}
	return &all
}

// Rate is the number of operations answered for each second of the run.
func (f *Figures) Rate() float64 { return f.All().PerSecond(f.Seconds) }

// WorstP99 is the higher of the p99 of all operations and that of score
// updates, which matter most and would hide among a game's reads.
func (f *Figures) WorstP99() time.Duration {
	return max(f.All().Percentile(99), f.operation(workload.ScoreUpdate.String()).Percentile(99))
}

// Failed is the number of operations that ended in an error.
func (f *Figures) Failed() (total int64) {
	for _, count := range f.Errors {
		total += count
	}
	return total
}

// LongestGap finds the longest time, to the millisecond, in which no score
// update was acknowledged. A silence that lasts to the end of the run counts.
func (f *Figures) LongestGap() (length, from time.Duration) {
	last := 0
	note := func(now int) {
		if gap := time.Duration(now-last) * time.Millisecond; gap > length {
			length, from = gap, time.Duration(last)*time.Millisecond
		}
		last = now
	}
	for now := range 8 * len(f.ScoreAcks) {
		if f.ScoreAcks[now/8]>>(now%8)&1 != 0 {
			note(now)
		}
	}
	note(int(f.Seconds * 1000))
	return length, from
}

// MarshalJSON adds the derived figures, so that scripts need not work them out.
func (f *Figures) MarshalJSON() ([]byte, error) {
	type stored Figures
	gap, from := f.LongestGap()
	return json.Marshal(struct {
		Rate    float64    `json:"rate"`
		Gap     float64    `json:"longest_gap_ms"`
		GapFrom float64    `json:"longest_gap_from_ms"`
		Void    string     `json:"void,omitempty"`
		All     *Histogram `json:"all"`
		*stored
	}{f.Rate(), Milliseconds(gap), Milliseconds(from), f.Generator.Void(), f.All(), (*stored)(f)})
}
