package conn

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
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/survey"
)

// Scripts can invent error codes, so only so many plain ones are told apart.
const (
	maxErrorCodes, maxErrorCodeBytes = 128, 32
	otherErrors                      = "OTHER"
)

// commandCounters are one event loop's share of a survey.CommandStats.
type commandCounters struct{ calls, rejected, failed, ran, waited atomic.Int64 }

// count adds a command that has its final answer to the statistics, once.
func (op *Call) count() {
	w, code := op.worker, op.errorCode()
	if code != nil {
		w.counters.errors.add(code)
	}
	if op.spec == nil {
		return
	}
	counters := &w.counters.byCommand[op.spec.Index]
	waitsByChoice := op.spec.Is(command.Blocks) || op.spec == tallowSpec
	op.spec = nil
	if code != nil && (op.invalid || op.shared != nil || op.wasTurnedAway()) {
		counters.rejected.Add(1)
		return
	} else if code != nil {
		counters.failed.Add(1)
	}
	counters.calls.Add(1)
	counters.ran.Add(int64(op.Ran))
	if !waitsByChoice {
		counters.waited.Add(int64(w.now - op.dispatchedAt))
	}
}

// countShed counts a command that is refused without a call.
func (w *worker) countShed(spec *command.Spec) {
	w.counters.errors.add(codeInWire(overloadedReply))
	if spec != nil {
		w.counters.byCommand[spec.Index].rejected.Add(1)
	}
}

func (op *Call) wasTurnedAway() bool {
	refusal := op.refusal()
	return refusal != command.NotRefused && refusal != command.InDoubt
}

// errorCode returns the first word of the call's reply, or nil if that is no error.
func (op *Call) errorCode() []byte {
	switch {
	case op.shared != nil:
		return codeInWire(op.shared)
	case op.rendered:
		return codeInWire(op.Reply.Body)
	case resp.IsError(op.Reply.Body):
		item, _ := resp.CutNeutral(op.Reply.Body, resp.RESP2)
		return firstWord(item.Bytes)
	}
	return nil
}

func codeInWire(reply []byte) []byte {
	if len(reply) == 0 || reply[0] != '-' {
		return nil
	}
	return firstWord(reply[1:])
}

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

// CommandStats returns the totals of the commands that have been sent, by name.
func (s *Server) CommandStats() map[string]survey.CommandStats {
	totals := map[string]survey.CommandStats{}
	for i := range s.counters {
		for _, spec := range command.All() {
			if c := &s.counters[i].byCommand[spec.Index]; c.calls.Load() > 0 || c.rejected.Load() > 0 {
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
func (s *Server) commandsSection() session.Section {
	section, totals := session.Section{Name: "Commandstats", OnRequest: true}, s.CommandStats()
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		stats := totals[name]
		took := stats.Waited
		if s.service.Cluster {
			took = stats.Ran
		}
		section.Fields = append(section.Fields, session.Field{Name: "cmdstat_" + name, Value: fmt.Sprintf(
			"calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=%d,failed_calls=%d",
			stats.Calls, took.Microseconds(), 1e6*took.Seconds()/float64(max(stats.Calls, 1)), stats.Rejected, stats.Failed)})
	}
	return section
}

func (s *Server) errorSections() []session.Section {
	counts := map[string]int64{}
	for i := range s.counters {
		errors := &s.counters[i].errors
		errors.mu.Lock()
		for code, count := range errors.byCode {
			counts[code] += *count
		}
		errors.mu.Unlock()
	}
	section, total := session.Section{Name: "Errorstats"}, int64(0)
	for _, code := range slices.Sorted(maps.Keys(counts)) {
		section.Fields = append(section.Fields, session.Field{Name: "errorstat_" + code, Value: fmt.Sprintf("count=%d", counts[code])})
		total += counts[code]
	}
	return []session.Section{{Name: "Stats", Fields: []session.Field{{Name: "total_error_replies", Value: total}}}, section}
}
