// Package monitor serves the health checks and metrics of a node or gateway.
// Its port needs no password, so nothing here may show a key, a value or a user.
package monitor

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lanternfall.example/tallow/internal/sys/openfiles"
)

// Config says what to serve.
type Config struct {
	// Alive answers /healthz and Ready /readyz, with nil or the reason for a 503. One that takes longer than Patience fails.
	Alive, Ready func() error
	Patience     time.Duration
	// Collectors give /metrics, beside those of the process and of Go.
	Collectors []prometheus.Collector
	// Connections bounds those that are open at once.
	Connections int
}

// Serve returns nil once ctx has ended, and closes the listener.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	const hung = "the process is hung\n"
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(config.Collectors...)
	routes := http.NewServeMux()
	routes.Handle("GET /healthz", http.TimeoutHandler(check(config.Alive), config.Patience, hung))
	routes.Handle("GET /readyz", http.TimeoutHandler(check(config.Ready), config.Patience, hung))
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute}
	openfiles.LimitHTTP(server, config.Connections)
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// check answers 200, or 503 with the reason.
func check(test func() error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if err := test(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(w, "ok")
	})
}
