package measure

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// Past these limits, latencies of a few milliseconds are not the store's alone.
const (
	tolerableLateness = time.Millisecond
	tolerableBusy     = 0.8
	tolerableStolen   = 0.01
)

// Strained reports whether the latencies may be the generator's doing.
func (g *Generator) Strained() bool {
	return g.Lateness.Percentile(99) > tolerableLateness || g.Busy > tolerableBusy
}

// Void says why a run's latencies should not be quoted. It is empty if they may be.
func (g *Generator) Void() string {
	switch {
	case g.Stolen > tolerableStolen:
		return fmt.Sprintf("the host withheld over %g%% of the machine", 100*tolerableStolen)
	case g.Strained():
		return fmt.Sprintf("the generator was over %v late at p99, or over %g%% busy", tolerableLateness, 100*tolerableBusy)
	}
	return ""
}

// Printf writes to a report. A report that nobody can read any longer is no
// reason to stop a run and leave its ledger open, so errors are dropped.
func Printf(w io.Writer, format string, args ...any) { _, _ = fmt.Fprintf(w, format, args...) }

// Print writes the latency table and what else a reader must know to trust it.
func (f *Figures) Print(w io.Writer) {
	PrintHeading(w)
	for kind := range workload.Kind(workload.Kinds) {
		if latency := f.Operations[kind.String()]; latency != nil {
			PrintRow(w, kind.String(), latency, f.Seconds)
		}
	}
	PrintRow(w, "all", f.All(), f.Seconds)
	if f.Generator.Lateness.Count() > 0 {
		PrintRow(w, "generator lateness", &f.Generator.Lateness, f.Seconds)
	}
	gap, from := f.LongestGap()
	Printf(w, "longest gap in acknowledged score updates: %d ms, from %.3f s\n", gap.Milliseconds(), from.Seconds())
	f.printSlow(w)
	Printf(w, "generator: %.0f%% busy, %.1f µs of CPU an operation; the host withheld %.2f%% of its machine\n",
		100*f.Generator.Busy, 1e6*f.Generator.CPUSeconds/float64(max(f.All().Count()+f.Failed(), 1)), 100*f.Generator.Stolen)
	if reason := f.Generator.Void(); reason != "" {
		Printf(w, "the latencies are void: %s\n", reason)
	}
	Printf(w, "errors: %d\n", f.Failed())
	for _, text := range slices.Sorted(maps.Keys(f.Errors)) {
		Printf(w, "%9d  %q\n", f.Errors[text], text)
	}
}

// PrintHeading begins a table of latencies.
func PrintHeading(w io.Writer) {
	Printf(w, "%-20s %11s %9s %9s %9s %9s %9s\n", "operation", "count", "per s", "p50 ms", "p99 ms", "p99.9 ms", "max ms")
}

// PrintRow writes a line of that table, for a run of so many seconds.
func PrintRow(w io.Writer, name string, h *Histogram, seconds float64) {
	Printf(w, "%-20s %11d %9.0f %9.2f %9.2f %9.2f %9.2f\n", name, h.Count(), h.PerSecond(seconds),
		Milliseconds(h.Percentile(50)), Milliseconds(h.Percentile(99)), Milliseconds(h.Percentile(99.9)), Milliseconds(h.Max()))
}

func (s *Second) print(w io.Writer, index int) {
	Printf(w, "%4d s %8d ops | score p99 %7.2f max %7.2f | other p99 %7.2f max %7.2f | late %6.2f ms | errors %d | within 1 s %d | stolen %.1f%%\n",
		index+1, s.ScoreUpdates.Count()+s.Others.Count(),
		Milliseconds(s.ScoreUpdates.Percentile(99)), Milliseconds(s.ScoreUpdates.Max()),
		Milliseconds(s.Others.Percentile(99)), Milliseconds(s.Others.Max()), s.MaxLateness, s.Errors, s.Prompt, 100*s.Stolen)
}
