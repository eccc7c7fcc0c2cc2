package stats

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"lanternfall.example/tallow/internal/front/session"
)

// Sections returns the recorder's part of INFO, under Redis's names. RunsCommands tells a node from a gateway.
func (r *Recorder) Sections(runsCommands bool) []session.Section {
	stats, latest := r.Totals(), r.rates.Load()
	return slices.Concat([]session.Section{
		{Name: "Clients", Fields: []session.Field{{Name: "maxclients", Value: stats.MostConnections}, {Name: "blocked_clients", Value: stats.Blocked}}},
		{Name: "Memory", Fields: []session.Field{{Name: "mem_clients_normal", Value: stats.BufferedBytes}}},
		{Name: "Stats", Fields: []session.Field{
			{Name: "total_connections_received", Value: stats.Accepted},
			{Name: "rejected_connections", Value: stats.Rejected},
			{Name: "evicted_clients", Value: stats.Evicted},
			{Name: "total_commands_processed", Value: stats.Commands},
			{Name: "total_net_input_bytes", Value: stats.BytesIn},
			{Name: "total_net_output_bytes", Value: stats.BytesOut},
			{Name: "instantaneous_ops_per_sec", Value: fmt.Sprintf("%.0f", latest.commands)},
			{Name: "instantaneous_input_kbps", Value: fmt.Sprintf("%.2f", latest.bytesIn/1024)},
			{Name: "instantaneous_output_kbps", Value: fmt.Sprintf("%.2f", latest.bytesOut/1024)},
		}},
		cpuSection(),
		r.commandsSection(runsCommands),
	}, r.errorSections(), r.stageSections())
}

func cpuSection() session.Section {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	seconds := func(t syscall.Timeval) string { return fmt.Sprintf("%d.%06d", t.Sec, t.Usec) }
	return session.Section{Name: "CPU", Fields: []session.Field{{Name: "used_cpu_sys", Value: seconds(usage.Stime)}, {Name: "used_cpu_user", Value: seconds(usage.Utime)}}}
}

// rates are those of the last second.
type rates struct{ commands, bytesIn, bytesOut float64 }

// MeasureRates keeps the rates in INFO current, until ctx ends.
func (r *Recorder) MeasureRates(ctx context.Context) {
	for {
		before, began := r.Totals(), time.Now()
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		now, seconds := r.Totals(), time.Since(began).Seconds()
		r.rates.Store(&rates{float64(now.Commands-before.Commands) / seconds, float64(now.BytesIn-before.BytesIn) / seconds, float64(now.BytesOut-before.BytesOut) / seconds})
	}
}
