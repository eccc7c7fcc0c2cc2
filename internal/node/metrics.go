package node

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lanternfall.example/tallow/internal/front/monitor"
	"lanternfall.example/tallow/internal/front/stats"
)

// figurePatience is far less than a scrape's usual timeout of 10 s.
const figurePatience = time.Second

func newSyncHistogram() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "tallow_log_sync_seconds", Help: "Time to write and sync a batch of the shared log.",
		Buckets: prometheus.ExponentialBuckets(stats.LatencyBound(0).Seconds(), 2, stats.LatencyBuckets),
	})
}

func (n *Node) newCollector() monitor.Collector {
	reader := &figureReader{read: n.figures}
	return func(m monitor.Metrics) {
		figures, age := reader.get(figurePatience)
		if figures == nil {
			return
		}
		for _, f := range figures {
			m.Add(f.name, f.help, float64(f.value))
		}
		m.Add("stalled_seconds", "How long the node has been too busy to update these figures.", age.Truncate(time.Second).Seconds())
		m.Add("feed_lag_seconds", "Age of the oldest change that is on its way from here to a feed.", n.feedLag().Seconds())
		m.Add("slow_calls_total", "Calls that have entered the slow log.", float64(n.slowLog.Total()))
		n.addClientMetrics(m)
		for _, count := range n.edge.gateway.Counts() {
			m.Add("edge_"+count.Name, count.Help, float64(count.Value))
		}
		if busiest := n.busiest.Load(); busiest != nil {
			for _, p := range *busiest {
				m.Add("hot_partition_requests_per_second", "Load of the busiest partitions led here.", float64(p.OpsPerSecond), "partition", strconv.Itoa(int(p.Partition)))
			}
		}
	}
}

func (n *Node) addClientMetrics(m monitor.Metrics) {
	m.AddClients(n.server.Recorder())
	for name, c := range n.server.Recorder().Commands() {
		m.Add("command_run_seconds_total", "Time for which commands have had their partitions to themselves.", c.Ran.Seconds(), "command", name)
	}
	replies := n.server.Stats()
	m.Add("replies_moved_total", "Requests answered with MOVED.", float64(replies.Moved))
	m.Add("replies_clusterdown_total", "Requests answered with CLUSTERDOWN.", float64(replies.Unavailable))
	m.Add("replies_tryagain_total", "Requests answered with TRYAGAIN.", float64(replies.Overloaded))
	m.Add("replies_unknown_total", "Writes answered with UNKNOWN.", float64(replies.Unknown))
}
