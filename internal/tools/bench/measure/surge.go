package measure

import (
	"io"
	"math"
	"slices"
	"time"
)

// PromptWithin is how soon an answer must come to be of use in an overload.
const PromptWithin = time.Second

// A Surge sums up how a store took a spell of overload. Its times are whole seconds of the timeline.
type Surge struct {
	// Prompt is the mean number of answers a second that came within PromptWithin, and Fewest that of the worst second.
	Prompt int64 `json:"prompt_per_second"`
	Fewest int64 `json:"fewest_prompt"`
	// Served is the mean number of answers a second however late, and ServedUpdates that of score updates.
	Served        int64 `json:"served_per_second"`
	ServedUpdates int64 `json:"served_updates_per_second"`
	// UsualP99 is that of score updates before the surge.
	UsualP99 float64 `json:"usual_p99_ms"`
	// RecoverySeconds run from the surge's end to the first second without an error in which the
	// p99 of score updates is at most twice the usual one. They are -1 if the run ended first.
	RecoverySeconds int `json:"recovery_seconds"`
}

// Surge judges the part of the run between two of its moments.
func (f *Figures) Surge(from, to time.Duration) *Surge {
	first, end := int(math.Ceil(from.Seconds())), int(math.Ceil(to.Seconds()))
	f.second(end) // a store that has stopped answering leaves the timeline short
	var usual Histogram
	for _, second := range f.Timeline[:int(from.Seconds())] {
		usual.Add(&second.ScoreUpdates)
	}
	surge := &Surge{UsualP99: Milliseconds(usual.Percentile(99))}
	if during := f.Timeline[first:max(first, int(to.Seconds()))]; len(during) > 0 {
		surge.Fewest = math.MaxInt64
		for _, second := range during {
			surge.Prompt += second.Prompt
			surge.Served += second.ScoreUpdates.Count() + second.Others.Count()
			surge.ServedUpdates += second.ScoreUpdates.Count()
			surge.Fewest = min(surge.Fewest, second.Prompt)
		}
		seconds := int64(len(during))
		surge.Prompt, surge.Served, surge.ServedUpdates = surge.Prompt/seconds, surge.Served/seconds, surge.ServedUpdates/seconds
	}
	surge.RecoverySeconds = slices.IndexFunc(f.Timeline[end:], func(second *Second) bool {
		scores := &second.ScoreUpdates
		return second.Errors == 0 && scores.Count() > 0 && scores.Percentile(99) <= 2*usual.Percentile(99)
	})
	return surge
}

// Print writes the summary in two lines.
func (s *Surge) Print(w io.Writer) {
	Printf(w, "served in the surge, however late: %d a second, of which %d score updates\n", s.Served, s.ServedUpdates)
	Printf(w, "surge: %d answers a second within %v, and %d in the worst second; ", s.Prompt, PromptWithin, s.Fewest)
	if s.RecoverySeconds < 0 {
		Printf(w, "score p99 never came back to twice its %.2f ms\n", s.UsualP99)
		return
	}
	Printf(w, "score p99 was back within twice its %.2f ms after %d s\n", s.UsualP99, s.RecoverySeconds)
}
