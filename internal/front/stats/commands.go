package stats

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/survey"
)

// Scripts can invent error codes, so only so many plain ones are told apart.
const (
	maxErrorCodes, maxErrorCodeBytes = 128, 32
	otherErrors                      = "OTHER"
)

// commandCounters are one event loop's share of a survey.CommandStats.
type commandCounters struct{ calls, rejected, failed, ran, waited atomic.Int64 }

// NoteRun counts a command that has been run, with or without an error.
// Ran is its time on the core, and waited that until its answer.
func (s *Shard) NoteRun(spec *command.Spec, failed bool, ran, waited time.Duration) {
	counters := &s.byCommand[spec.Index]
	if failed {
		counters.failed.Add(1)
	}
	counters.calls.Add(1)
	counters.ran.Add(int64(ran))
	counters.waited.Add(int64(waited))
}

// NoteRejection counts a command that was refused without being run.
func (s *Shard) NoteRejection(spec *command.Spec) { s.byCommand[spec.Index].rejected.Add(1) }

// NoteError counts an error reply by the first word of its message.
func (s *Shard) NoteError(message []byte) { s.errors.add(firstWord(message)) }

func firstWord(text []byte) []byte {
	if end := bytes.IndexAny(text, " \r"); end >= 0 {
		return text[:end]
	}
	return text
}

// errorCounts are one event loop's error replies, by code.
type errorCounts struct {
	mu     sync.Mutex
	byCode map[string]*int64
}

func (e *errorCounts) add(code []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	count := e.byCode[string(code)]
	if count == nil {
		count = e.open(code)
	}
	*count++
}

func (e *errorCounts) open(code []byte) *int64 {
	name := otherErrors
	isPlain := len(code) > 0 && len(code) <= maxErrorCodeBytes && !bytes.ContainsFunc(code, func(r rune) bool { return r < 'A' || r > 'Z' })
	if isPlain && len(e.byCode) < maxErrorCodes {
		name = string(code)
	}
	if e.byCode[name] == nil {
		e.byCode[name] = new(int64)
	}
	return e.byCode[name]
}

// Commands returns the totals of the commands that have been sent, by name.
func (r *Recorder) Commands() map[string]survey.CommandStats {
	totals := map[string]survey.CommandStats{}
	for i := range r.shards {
		for _, spec := range command.All() {
			if c := &r.shards[i].byCommand[spec.Index]; c.calls.Load() > 0 || c.rejected.Load() > 0 {
				totals[spec.Name] = totals[spec.Name].Plus(survey.CommandStats{
					Calls: c.calls.Load(), Rejected: c.rejected.Load(), Failed: c.failed.Load(),
					Ran: time.Duration(c.ran.Load()), Waited: time.Duration(c.waited.Load()),
				}, 1)
			}
		}
	}
	return totals
}

// commandsSection gives a node's time for running commands, and a gateway's for awaiting them.
func (r *Recorder) commandsSection(runsCommands bool) session.Section {
	section, totals := session.Section{Name: "Commandstats", OnRequest: true}, r.Commands()
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		stats := totals[name]
		took := stats.Waited
		if runsCommands {
			took = stats.Ran
		}
		section.Fields = append(section.Fields, session.Field{Name: "cmdstat_" + name, Value: fmt.Sprintf(
			"calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=%d,failed_calls=%d",
			stats.Calls, took.Microseconds(), 1e6*took.Seconds()/float64(max(stats.Calls, 1)), stats.Rejected, stats.Failed)})
	}
	return section
}

func (r *Recorder) errorSections() []session.Section {
	counts := map[string]int64{}
	for i := range r.shards {
		errors := &r.shards[i].errors
		errors.mu.Lock()
		for code, count := range errors.byCode {
			counts[code] += *count
		}
		errors.mu.Unlock()
		if joined := r.shards[i].Joined.Load(); joined > 0 {
			counts["TRYAGAIN"] += int64(joined)
		}
	}
	section, total := session.Section{Name: "Errorstats"}, int64(0)
	for _, code := range slices.Sorted(maps.Keys(counts)) {
		section.Fields = append(section.Fields, session.Field{Name: "errorstat_" + code, Value: fmt.Sprintf("count=%d", counts[code])})
		total += counts[code]
	}
	return []session.Section{{Name: "Stats", Fields: []session.Field{{Name: "total_error_replies", Value: total}}}, section}
}
