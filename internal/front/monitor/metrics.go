package monitor

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/front/stats"
)

// A Collector makes its metrics at each scrape, so that requests pay nothing for them.
type Collector func(Metrics)

// Describe sends nothing, since a process may have no figures until it has started.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c Collector) Collect(out chan<- prometheus.Metric) { c(Metrics{out: out, prefix: "tallow_"}) }

// Metrics take those of one scrape.
type Metrics struct {
	out    chan<- prometheus.Metric
	prefix string
}

// Within returns Metrics whose names have a further prefix.
func (m Metrics) Within(prefix string) Metrics { return Metrics{m.out, m.prefix + prefix} }

// Add adds one series, whose labels are pairs of a name and a value. By Prometheus's
// conventions, a name that ends in _total is a counter's, and milliseconds become seconds.
func (m Metrics) Add(name, help string, value float64, labels ...string) {
	kind := prometheus.GaugeValue
	if strings.Contains(name, "_milliseconds") {
		name, value = strings.Replace(name, "_milliseconds", "_seconds", 1), value/1000
	}
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	m.out <- prometheus.MustNewConstMetric(m.describe(name, help, labels), kind, value)
}

func (m Metrics) describe(name, help string, pairs []string) *prometheus.Desc {
	labels := prometheus.Labels{}
	for i := 0; i < len(pairs); i += 2 {
		labels[pairs[i]] = pairs[i+1]
	}
	return prometheus.NewDesc(m.prefix+name, help, nil, labels)
}

// AddClients adds what a server has counted of its clients. Only rows of the
// command table get series, so clients can't make the number grow.
func (m Metrics) AddClients(recorder *stats.Recorder) {
	totals := recorder.Totals()
	m.Add("connections", "Open client connections.", float64(totals.Connections))
	m.Add("client_buffer_bytes", "Requests and replies held for clients.", float64(totals.BufferedBytes))
	m.Add("connections_rejected_total", "Connections beyond the limit.", float64(totals.Rejected))
	m.Add("connections_evicted_total", "Connections closed for stalling or for holding too much.", float64(totals.Evicted))
	m.addLatencies("read", totals.Reads)
	m.addLatencies("write", totals.Writes)
	sampled := recorder.Stages().Totals()
	for stage := range stages.Stage(stages.Count) {
		m.Add("stage_seconds_total", "Time that requests have spent in each stage, from samples.", sampled.Spent[stage].Seconds(), "stage", stage.String())
		m.Add("slow_waits_total", "Requests that took "+stages.SlowWait.String()+" or more, by their longest stage, from samples.", float64(sampled.SlowWaits[stage]), "cause", stage.String())
	}
	for name, c := range recorder.Commands() {
		m.Add("command_calls_total", "Commands that have run, or been queued in a block.", float64(c.Calls), "command", name)
		m.Add("command_errors_total", "Commands answered with an error, refusals and redirects included.", float64(c.Rejected+c.Failed), "command", name)
		m.Add("command_wait_seconds_total", "Time from the arrival of commands to their answers.", c.Waited.Seconds(), "command", name)
	}
}

func (m Metrics) addLatencies(kind string, histogram stats.Histogram) {
	buckets := map[float64]uint64{}
	var below uint64
	for i := range stats.LatencyBuckets {
		below += histogram.Buckets[i]
		buckets[stats.LatencyBound(i).Seconds()] = below
	}
	description := m.describe("request_seconds", "Time from the arrival of a request to its answer.", []string{"kind", kind})
	m.out <- prometheus.MustNewConstHistogram(description, histogram.Count, histogram.Sum.Seconds(), buckets)
}
