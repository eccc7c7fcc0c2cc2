package stats

import (
	"fmt"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/front/session"
)

// Stages returns the table of sampled requests.
func (r *Recorder) Stages() *stages.Table { return &r.stages }

func (r *Recorder) stageSections() []session.Section {
	table, slow := session.Section{Name: "Stages", OnRequest: true}, session.Section{Name: "Slowwaits", OnRequest: true}
	for _, s := range r.stages.Summaries() {
		name := "stages_" + s.Command
		table.Fields = append(table.Fields,
			session.Field{Name: name, Value: fmt.Sprintf("samples=%d,seconds=%.1f,age=%.0f", s.Samples, s.To.Sub(s.From).Seconds(), time.Since(s.To).Seconds())},
			session.Field{Name: name + "_typical", Value: microseconds(&s.Typical)},
			session.Field{Name: name + "_slowest", Value: microseconds(&s.Slowest)})
	}
	for i, wait := range r.stages.SlowWaits() {
		slow.Fields = append(slow.Fields, session.Field{Name: fmt.Sprint("slowwait_", i), Value: fmt.Sprintf(
			"time=%d,command=%s,cause=%v,%s", wait.Ended.UnixMilli(), wait.Command, wait.Spent.Longest(), microseconds(&wait.Spent))})
	}
	return []session.Section{table, slow}
}

// microseconds lists the total, and the stages that took any time.
func microseconds(times *stages.Times) string {
	parts := []string{fmt.Sprint("usec=", times.Total().Microseconds())}
	for stage, spent := range times {
		if spent >= time.Microsecond {
			parts = append(parts, fmt.Sprintf("%v=%d", stages.Stage(stage), spent.Microseconds()))
		}
	}
	return strings.Join(parts, ",")
}
