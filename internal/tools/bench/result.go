package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"lanternfall.example/tallow/internal/tools/bench/ledger"
	"lanternfall.example/tallow/internal/tools/bench/measure"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// resultVersion numbers the JSON form of a Result.
const resultVersion = 1

// Result is the outcome of a run or a search, and the contents of its JSON file.
type Result struct {
	Version  int              `json:"version"`
	Target   Target           `json:"target"`
	Dataset  workload.Dataset `json:"dataset"`
	Servers  int              `json:"servers"`
	Pipeline int              `json:"pipeline,omitempty"`
	// Echo means that the operations were sent back unread: see Plan.Echo.
	Echo bool `json:"echo,omitempty"`
	// Overloaded means that the run ended at Plan.MaxBacklog.
	Overloaded bool `json:"overloaded,omitempty"`
	// Resends counts the attempts after each request's first.
	Resends uint64 `json:"resends"`
	// Faults counts the operations that ended in an error which no overload excuses.
	Faults int64 `json:"faults,omitempty"`
	// Settled counts the writes that were in doubt when the run ended, and were then sent again.
	Settled int            `json:"settled,omitempty"`
	Shape   workload.Shape `json:"shape"`
	// Surge is nil if the run had none.
	Surge      *measure.Surge `json:"surge,omitempty"`
	Breakdowns []Breakdown    `json:"breakdowns,omitempty"`
	// Verdict is nil until the store has been verified.
	Verdict *ledger.Verdict  `json:"verdict,omitempty"`
	Search  *Search          `json:"search,omitempty"`
	Ledgers []ledger.Ledger  `json:"ledgers"`
	Figures *measure.Figures `json:"figures,omitempty"`
}

func (r *Result) judgeSurge() {
	if shape := r.Shape; shape.Surge != 0 {
		r.Surge = r.Figures.Surge(shape.SurgeAt, shape.SurgeAt+shape.SurgeFor)
	}
}

// wrong returns all that is known to be wrong. A verdict includes the ledgers' findings.
func (r *Result) wrong() (all ledger.Findings) {
	if r.Verdict != nil {
		return r.Verdict.Wrong
	}
	for _, entry := range r.Ledgers {
		all.Add(entry.Wrong)
	}
	return all
}

// Err says why the benchmark failed: a wrong answer, or an operation with none.
func (r *Result) Err() error {
	switch {
	case r.wrong().Count > 0:
		return fmt.Errorf("wrong answers: %d", r.wrong().Count)
	case r.Search != nil && r.Search.HighestRate == 0:
		return errors.New("no rate passed")
	case r.Overloaded:
		return errors.New("the store fell too far behind")
	case r.Surge != nil && r.Faults > 0:
		return fmt.Errorf("operations that ended in an error other than a refusal or a timeout: %d", r.Faults)
	case r.Surge == nil && r.Figures != nil && r.Figures.Failed() > 0:
		return fmt.Errorf("operations that ended in an error: %d", r.Figures.Failed())
	}
	return nil
}

// Print writes the report. Its last line is the headline figure.
func (r *Result) Print(w io.Writer) {
	if r.Figures != nil {
		measure.Printf(w, "\n%s on %s: %d game servers, %d members, %d players, %.0f s\n",
			r.Ledgers[0].Schedule.Mix, r.Target, r.Servers, r.Dataset.Members, r.Dataset.Players, r.Figures.Seconds)
		if r.Echo {
			measure.Printf(w, "echo only: no operation reached the store\n")
		}
		r.Figures.Print(w)
		measure.Printf(w, "requests sent again: %d\n", r.Resends)
	}
	for i := range r.Breakdowns {
		r.Breakdowns[i].print(w)
	}
	if r.Settled > 0 {
		measure.Printf(w, "doubtful writes settled after the run: %d\n", r.Settled)
	}
	r.printVerdict(w)
	switch {
	case r.Search != nil:
		if r.Search.GeneratorLimited {
			measure.Printf(w, "warning: the generator was strained at the lowest rate that failed\n")
		}
		measure.Printf(w, "highest rate with p99 of %g ms at most: %d ops/s\n", r.Search.LimitP99, r.Search.HighestRate)
	case r.Surge != nil:
		r.Surge.Print(w)
	case r.Figures != nil:
		measure.Printf(w, "p99 %.2f ms at %.0f ops/s\n", measure.Milliseconds(r.Figures.WorstP99()), r.Figures.Rate())
	}
}

func (r *Result) printVerdict(w io.Writer) {
	wrong := r.wrong()
	for _, example := range wrong.Examples {
		measure.Printf(w, "WRONG: %q\n", example)
	}
	v := r.Verdict
	if v == nil {
		measure.Printf(w, "not verified; wrong replies: %d\n", wrong.Count)
		return
	}
	measure.Printf(w, "verified %d members, %d rank look-ups and %d player keys against %d acknowledged writes: %d wrong\n",
		v.Members, v.Ranks, v.Keys, v.Acknowledged, wrong.Count)
	if v.Doubtful > 0 {
		measure.Printf(w, "warning: %d writes have no known outcome, so the check allowed for either\n", v.Doubtful)
	}
}

// Save writes the result as JSON.
func (r *Result) Save(path string) error {
	encoded, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}

func readResult(path string) (*Result, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var r Result
	if err := json.Unmarshal(encoded, &r); err != nil {
		return nil, fmt.Errorf("%q is not a result file: %w", path, err)
	}
	if r.Version != resultVersion || r.Figures == nil || len(r.Ledgers) == 0 || r.Search != nil {
		return nil, fmt.Errorf("%q is not the version %d result of a run", path, resultVersion)
	}
	return &r, nil
}

// Merge reads the result files of one run, which must hold each shard once.
func Merge(first string, others ...string) (*Result, error) {
	merged, err := readResult(first)
	if err != nil {
		return nil, err
	}
	for _, path := range others {
		next, err := readResult(path)
		if err != nil {
			return nil, err
		}
		merged.Figures.Add(next.Figures)
		merged.Breakdowns = append(merged.Breakdowns, next.Breakdowns...)
		merged.Resends += next.Resends
		merged.Faults += next.Faults
		merged.Settled += next.Settled
		merged.Ledgers = append(merged.Ledgers, next.Ledgers...)
	}
	run, shards := merged.Ledgers[0], map[int]bool{}
	for _, entry := range merged.Ledgers {
		if !entry.Start.Equal(run.Start) || entry.Schedule != run.Schedule || entry.Shards != run.Shards || shards[entry.Shard] {
			return nil, fmt.Errorf("%s is given twice, or is not of the same run as %s", entry.Name(), run.Name())
		}
		shards[entry.Shard] = true
	}
	if len(shards) != run.Shards {
		return nil, fmt.Errorf("the files hold %d of the run's %d shards", len(shards), run.Shards)
	}
	merged.judgeSurge()
	return merged, nil
}
