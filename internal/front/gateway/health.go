package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/client_golang/prometheus"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/monitor"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/survey"
)

const (
	// hungAfter is how long an event loop may take before the gateway counts as hung.
	hungAfter = 3 * time.Second
	// longestSilence leaves time for several reports to fail, as in a failover.
	longestSilence = 5 * survey.GatewayInterval
)

// serveHTTP answers health checks and metrics until ctx ends. Stopping ends when the gateway begins to stop.
func (g *gateway) serveHTTP(ctx, stopping context.Context, listener net.Listener, connections int) error {
	return monitor.Serve(ctx, listener, monitor.Config{
		Alive: g.checkAlive, Ready: func() error { return g.checkReady(stopping) }, Patience: hungAfter,
		Collectors: []prometheus.Collector{monitor.Collector(g.collect)}, Connections: connections,
	})
}

// checkAlive returns once each event loop that has had clients has had another turn.
func (g *gateway) checkAlive() error {
	var turns sync.WaitGroup
	g.mu.Lock()
	for loop := range g.shards {
		if loop != nil {
			turns.Add(1)
			loop.Post(turns.Done)
		}
	}
	g.mu.Unlock()
	turns.Wait()
	return nil
}

// checkReady passes while new clients should be sent here.
func (g *gateway) checkReady(stopping context.Context) error {
	g.users.directory.CheckLease()
	switch heardAt, doubt := g.heardAt.Load(), g.users.directory.Current().Doubt; {
	case stopping.Err() != nil:
		return errors.New("stopping")
	case heardAt == nil || time.Since(*heardAt) > longestSilence:
		return errors.New("no node answers")
	case doubt != nil:
		return errors.New("the cluster's users are not known; see the gateway's log")
	}
	return cmp.Or(g.copies.check(g.copyKeys), g.checkAlive())
}

// collect names its metrics apart from a node's, since a sum over both would count each request twice.
func (g *gateway) collect(m monitor.Metrics) {
	m = m.Within("gateway_")
	m.AddClients(g.server.Recorder())
	retries := g.retries()
	m.Add("resends_total", "Requests sent to a node again.", float64(retries.Resends))
	m.Add("redirects_total", "Requests that a node has answered with MOVED.", float64(retries.Redirects))
	m.Add("overloads_total", "Requests that a node has refused for overload.", float64(retries.Overloads))
	for _, count := range g.copies.Counts() {
		m.Add(count.Name, count.Help, float64(count.Value))
	}
}

func (g *gateway) retries() (sum driver.Stats) {
	for c := range g.clients {
		stats := c.Stats()
		sum.Resends += stats.Resends
		sum.Redirects += stats.Redirects
		sum.Overloads += stats.Overloads
	}
	return sum
}

// reportTraffic leaves the latest traffic at one node, until ctx ends. `tallow top` knows only the nodes, and finds it there.
func (g *gateway) reportTraffic(ctx context.Context, name string) {
	recorder := g.server.Recorder()
	before, began := recorder.Traffic(), time.Now()
	for {
		now, ended := recorder.Traffic(), time.Now()
		if g.sendReport(ctx, survey.Gateway{Name: name, Traffic: now.Minus(before), Span: ended.Sub(began)}) != nil {
			g.pickSurveyor()
		} else {
			g.heardAt.Store(&ended)
		}
		before, began = now, ended
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(ended.Add(survey.GatewayInterval))):
		}
	}
}

func (g *gateway) sendReport(ctx context.Context, report survey.Gateway) error {
	ctx, cancel := context.WithTimeout(ctx, survey.GatewayInterval)
	defer cancel()
	encoded, err := cbor.Marshal(report)
	if err != nil {
		return fmt.Errorf("encode a report: %w", err)
	}
	return g.model.ReportGateway(ctx, clustermap.Slot(g.surveySlot.Load()), encoded)
}
