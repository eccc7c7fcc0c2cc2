package node

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"lanternfall.example/tallow/internal/front/server"
	"lanternfall.example/tallow/internal/front/stats"
)

const (
	metricPrefix = "tallow_"
	// figurePatience is far less than a scrape's usual timeout of 10 s.
	figurePatience = time.Second
)

func newSyncHistogram() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "log_sync_seconds", Help: "Time to write and sync a batch of the shared log.",
		Buckets: prometheus.ExponentialBuckets(stats.LatencyBound(0).Seconds(), 2, stats.LatencyBuckets),
	})
}

func (n *Node) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), n.syncTimes,
		&collector{node: n, figures: figureReader{read: n.figures}})
	return registry
}

// collector reads the node's figures at each scrape, so the hot path pays nothing for them.
type collector struct {
	node    *Node
	figures figureReader
}

// Describe sends nothing, since a node has no figures until it has started.
func (*collector) Describe(chan<- *prometheus.Desc) {}

func (c *collector) Collect(metrics chan<- prometheus.Metric) {
	n := c.node
	figures, age := c.figures.get(figurePatience)
	if figures == nil {
		return
	}
	clients := n.server.Stats()
	stalled := figure{"stalled_seconds", int64(age.Seconds()), "How long the node has been too busy to update these figures."}
	for _, f := range slices.Concat(figures, clientFigures(clients), []figure{stalled}) {
		metrics <- f.metric()
	}
	metrics <- latencyMetric("read", clients.Reads)
	metrics <- latencyMetric("write", clients.Writes)
	metrics <- prometheus.MustNewConstMetric(slowCallsDesc, prometheus.CounterValue, float64(n.slowLog.Total()))
	for name, stats := range n.server.Recorder().Commands() {
		for desc, value := range map[*prometheus.Desc]float64{
			commandCallsDesc: float64(stats.Calls), commandErrorsDesc: float64(stats.Rejected + stats.Failed),
			commandRunDesc: stats.Ran.Seconds(), commandWaitDesc: stats.Waited.Seconds(),
		} {
			metrics <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, value, name)
		}
	}
	if busiest := n.busiest.Load(); busiest != nil {
		for _, p := range *busiest {
			metrics <- prometheus.MustNewConstMetric(hotPartitionDesc, prometheus.GaugeValue, float64(p.OpsPerSecond), strconv.Itoa(int(p.Partition)))
		}
	}
}

// metric gives a time in seconds, as Prometheus's conventions demand.
func (f figure) metric() prometheus.Metric {
	name, value, kind := f.name, float64(f.value), prometheus.GaugeValue
	if stem, found := strings.CutSuffix(name, "_milliseconds"); found {
		name, value = stem+"_seconds", value/1000
	} else if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	return prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, f.help, nil, nil), kind, value)
}

var (
	latencyDesc = prometheus.NewDesc(metricPrefix+"request_seconds",
		"Time from reading a request to answering it.", []string{"kind"}, nil)
	hotPartitionDesc = prometheus.NewDesc(metricPrefix+"hot_partition_requests_per_second",
		"Load of the busiest partitions led here.", []string{"partition"}, nil)
	slowCallsDesc = prometheus.NewDesc(metricPrefix+"slow_calls_total", "Calls that have entered the slow log.", nil, nil)

	commandCallsDesc  = commandDesc("calls_total", "Commands that have run, or been queued in a block.")
	commandErrorsDesc = commandDesc("errors_total", "Commands answered with an error, refusals and redirects included.")
	commandRunDesc    = commandDesc("run_seconds_total", "Time for which commands have had their partitions to themselves.")
	commandWaitDesc   = commandDesc("wait_seconds_total", "Time from reading commands to answering them.")
)

// commandDesc describes a counter with a series for each row of the command table that has been used, so clients can add no others.
func commandDesc(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+"command_"+name, help, []string{"command"}, nil)
}

func latencyMetric(kind string, histogram stats.Histogram) prometheus.Metric {
	buckets := map[float64]uint64{}
	var below uint64
	for i := range stats.LatencyBuckets {
		below += histogram.Buckets[i]
		buckets[stats.LatencyBound(i).Seconds()] = below
	}
	return prometheus.MustNewConstHistogram(latencyDesc, below+histogram.Buckets[stats.LatencyBuckets], histogram.Sum.Seconds(), buckets, kind)
}

func clientFigures(stats server.Stats) []figure {
	return []figure{
		{"connections", stats.Connections, "Open client connections."},
		{"client_buffer_bytes", stats.BufferedBytes, "Requests and replies held for clients."},
		{"connections_rejected_total", int64(stats.Rejected), "Connections beyond the limit."},
		{"connections_evicted_total", int64(stats.Evicted), "Connections closed for stalling or for holding too much."},
		{"replies_moved_total", int64(stats.Moved), "Requests answered with MOVED."},
		{"replies_clusterdown_total", int64(stats.Unavailable), "Requests answered with CLUSTERDOWN."},
		{"replies_tryagain_total", int64(stats.Overloaded), "Requests answered with TRYAGAIN."},
		{"replies_unknown_total", int64(stats.Unknown), "Writes answered with UNKNOWN."},
	}
}
