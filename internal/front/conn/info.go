package conn

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"lanternfall.example/tallow/internal/front/session"
)

// info answers INFO on a goroutine of its own, since a node's figures come from its core.
func (c *Conn) info(op *Call, args [][]byte) {
	host, sections := c.worker.server.sessions, session.Words(args[1:])
	op.Go(false, func(context.Context) ([]byte, error) { return host.AppendInfo(nil, sections), nil })
}

// info returns the connections' part of INFO, under Redis's names, and then the service's.
func (s *Server) info() []session.Section {
	stats, latest := s.Stats(), s.rates.Load()
	return slices.Concat([]session.Section{
		{Name: "Clients", Fields: []session.Field{{Name: "maxclients", Value: s.mostConnections()}, {Name: "blocked_clients", Value: s.parked.Load()}}},
		{Name: "Memory", Fields: []session.Field{{Name: "mem_clients_normal", Value: stats.BufferedBytes}}},
		s.scriptsSection(),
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
		s.denialsSection(),
		cpuSection(),
		s.commandsSection(),
	}, s.errorSections(), s.service.Info())
}

func cpuSection() session.Section {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	seconds := func(t syscall.Timeval) string { return fmt.Sprintf("%d.%06d", t.Sec, t.Usec) }
	return session.Section{Name: "CPU", Fields: []session.Field{{Name: "used_cpu_sys", Value: seconds(usage.Stime)}, {Name: "used_cpu_user", Value: seconds(usage.Utime)}}}
}

// rates are those of the last second.
type rates struct{ commands, bytesIn, bytesOut float64 }

func (s *Server) measureRates(ctx context.Context) {
	for {
		before, began := s.Stats(), time.Now()
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		now, seconds := s.Stats(), time.Since(began).Seconds()
		s.rates.Store(&rates{float64(now.Commands-before.Commands) / seconds, float64(now.BytesIn-before.BytesIn) / seconds, float64(now.BytesOut-before.BytesOut) / seconds})
	}
}
