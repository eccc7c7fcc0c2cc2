package match

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/tools/bench/measure"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// A Result is the outcome of a run.
type Result struct {
	Plan    Plan
	Dataset workload.Dataset
	// Seconds run from the end of the warm-up to the last reply.
	Seconds                float64
	Matches, Trades, Reads measure.Histogram
	// Gets are single reads of an account. Scores are single updates of the first board, and OtherScores of the last, if there are several.
	Gets, Scores, OtherScores measure.Histogram
	// Conflicts counts the trades that were refused, since the buyer's wallet had changed.
	Conflicts int
	// Halves counts the reads that saw a part of a match.
	Halves int
	// The operations that waited for a long time began at SlowFrom, and had ended by SlowUntil.
	SlowFrom, SlowUntil time.Duration
	// Overloaded says that the run was ended for its backlog.
	Overloaded bool
	// Errors counts the operations that failed, by their errors.
	Errors map[string]int
	// Gold is the total in all wallets at the end. GoldDue is that at the start, and all that matches have awarded.
	Gold, GoldDue int64
	// WrongPlayers counts those whose score, experience or gold differs from what was acknowledged.
	WrongPlayers int
	WrongExample string
}

const longWait = 200 * time.Millisecond

func (r *Result) noteWait(began, took time.Duration) {
	if took < longWait {
		return
	}
	if r.SlowUntil == 0 || began < r.SlowFrom {
		r.SlowFrom = began
	}
	r.SlowUntil = max(r.SlowUntil, began+took)
}

// Err says why the benchmark failed.
func (r *Result) Err() error {
	switch {
	case r.Halves > 0 && !r.Plan.Separate:
		return fmt.Errorf("reads that saw half a match: %d", r.Halves)
	case len(r.Errors) > 0:
		return errors.New("some operations ended in an error")
	case r.WrongPlayers > 0 || r.Gold != r.GoldDue:
		return fmt.Errorf("wrong players: %d", r.WrongPlayers)
	case r.Overloaded:
		return errors.New("the store fell too far behind")
	}
	return nil
}

// Print writes the report. Its last line is the headline figure.
func (r *Result) Print(w io.Writer) {
	form := "atomic matches"
	if r.Plan.Separate {
		form = "matches as separate blocks"
	}
	measure.Printf(w, "\n%s: %d game servers, %d members, %d players, %.0f s\n", form, r.Plan.Servers, r.Dataset.Members, r.Dataset.Players, r.Seconds)
	measure.PrintHeading(w)
	measure.PrintRow(w, "match", &r.Matches, r.Seconds)
	measure.PrintRow(w, "trade", &r.Trades, r.Seconds)
	measure.PrintRow(w, "read", &r.Reads, r.Seconds)
	for i, times := range []*measure.Histogram{&r.Gets, &r.Scores, &r.OtherScores} {
		if times.Count() > 0 {
			measure.PrintRow(w, []string{"get", "score", "other"}[i], times, r.Seconds)
		}
	}
	if r.SlowUntil != 0 {
		measure.Printf(w, "waits over %v: from %.1f s to %.1f s\n", longWait, r.SlowFrom.Seconds(), r.SlowUntil.Seconds())
	}
	measure.Printf(w, "trades refused since the wallet had changed: %d\n", r.Conflicts)
	measure.Printf(w, "reads that saw half a match: %d\n", r.Halves)
	for _, text := range slices.Sorted(maps.Keys(r.Errors)) {
		measure.Printf(w, "%9d errors  %q\n", r.Errors[text], text)
	}
	if r.WrongPlayers > 0 {
		measure.Printf(w, "WRONG: %s\n", r.WrongExample)
	}
	measure.Printf(w, "verified %d players: %d wrong. Gold: %d of %d\n", r.Dataset.Players, r.WrongPlayers, r.Gold, r.GoldDue)
	measure.Printf(w, "p99 %.2f ms at %.0f matches/s\n", measure.Milliseconds(r.Matches.Percentile(99)), r.Matches.PerSecond(r.Seconds))
}
