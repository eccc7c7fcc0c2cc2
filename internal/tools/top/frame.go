package top

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/front/stats"
	"lanternfall.example/tallow/internal/proto/survey"
	"lanternfall.example/tallow/internal/tools/admin"
)

// The slowest commands of the last slowWindow come first, so that a burst of lesser ones does not hide them.
const slowWindow, slowShown = time.Minute, 10

var question = survey.Question{Traffic: true, Entries: 128}

// A Frame is what happened between two samples. Its lists have the busiest first.
type Frame struct {
	Time    time.Time `json:"time"`
	Verdict string    `json:"verdict"`
	Rates
	Nodes    []Node             `json:"nodes"`
	Gateways []Gateway          `json:"gateways"`
	Commands []Command          `json:"commands"`
	HotKeys  []admin.KeyStatus  `json:"hottest_keys"`
	Edges    []Edge             `json:"edges"`
	Slow     []Slow             `json:"slow_commands"`
	Moves    []admin.MoveStatus `json:"moves"`
	Backlog  admin.Backlog      `json:"backlog"`
}

// Rates are those of a gateway, of a node, or of all nodes.
type Rates struct {
	Ops         float64 `json:"ops_per_second"`
	Errors      float64 `json:"errors_per_second"`
	Reads       Waits   `json:"reads"`
	Writes      Waits   `json:"writes"`
	Connections int64   `json:"connections"`
}

// Waits are percentiles, in seconds. They are zero if there was no request.
type Waits struct {
	P50 float64 `json:"p50_seconds"`
	P99 float64 `json:"p99_seconds"`
}

// A Node has no Rates unless the same process has answered both samples.
type Node struct {
	Name  string `json:"name"`
	State string `json:"state"`
	Rates
}

// A Gateway has the Rates of its latest report. Its requests are among those of the nodes too.
type Gateway struct {
	Name string `json:"name"`
	Rates
}

// An Edge has the requests of one hot key's slot.
type Edge struct {
	Key string `json:"key"`
	admin.EdgeStatus
}

// A Command has its mean times in seconds.
type Command struct {
	Name   string  `json:"name"`
	Calls  float64 `json:"calls_per_second"`
	Errors float64 `json:"errors_per_second"`
	Run    float64 `json:"run_seconds"`
	Wait   float64 `json:"wait_seconds"`
}

// Slow is an entry of the slow log.
type Slow struct {
	Time    time.Time `json:"time"`
	Seconds float64   `json:"seconds"`
	Args    []string  `json:"args"`
	Node    string    `json:"node"`
	User    string    `json:"user"`
	Client  string    `json:"client"`
	Name    string    `json:"client_name"`
}

func newFrame(before, now *sample) *Frame {
	f := &Frame{Time: now.at, Verdict: now.status.Verdict(), HotKeys: now.status.Hottest, Moves: now.moves, Backlog: now.status.Backlog}
	seconds := now.at.Sub(before.at).Seconds()
	var total survey.Traffic
	for _, status := range now.status.Nodes {
		node := Node{Name: status.Name, State: status.State}
		switch first, last := before.reports[node.Name], now.reports[node.Name]; {
		case last == nil && node.State == stateUp:
			node.State = "no answer"
		case first != nil && last != nil && first.Traffic.Since == last.Traffic.Since:
			change := last.Traffic.Minus(first.Traffic)
			node.Rates = ratesOf(change, seconds)
			total.Add(change, 1)
		}
		f.Nodes = append(f.Nodes, node)
	}
	slices.SortStableFunc(f.Nodes, func(a, b Node) int { return cmp.Or(cmp.Compare(b.concern(), a.concern()), cmp.Compare(b.Ops, a.Ops)) })
	slices.SortStableFunc(f.Moves, func(a, b admin.MoveStatus) int { return cmp.Compare(b.BytesLeft, a.BytesLeft) })
	f.Rates, f.Commands, f.Slow = ratesOf(total, seconds), commandsOf(total, seconds), slowest(now)
	f.Gateways = gatewaysOf(now)
	for _, hot := range now.status.HotSlots {
		for _, edge := range hot.Edges {
			f.Edges = append(f.Edges, Edge{hot.Name(), edge})
		}
	}
	slices.SortStableFunc(f.Edges, func(a, b Edge) int { return cmp.Compare(b.OpsPerSecond, a.OpsPerSecond) })
	return f
}

const stateUp = "up"

func (n Node) concern() int {
	if n.State != stateUp {
		return 1
	}
	return 0
}

// gatewaysOf puts the slowest first.
func gatewaysOf(now *sample) (gateways []Gateway) {
	latest := map[string]survey.Gateway{}
	for _, report := range now.reports {
		if report == nil {
			continue
		}
		for _, gateway := range report.Gateways {
			if other, isKnown := latest[gateway.Name]; !isKnown || gateway.Age < other.Age {
				latest[gateway.Name] = gateway
			}
		}
	}
	for name, gateway := range latest {
		gateways = append(gateways, Gateway{name, ratesOf(gateway.Traffic, max(gateway.Span, time.Millisecond).Seconds())})
	}
	slices.SortFunc(gateways, func(a, b Gateway) int {
		return cmp.Or(cmp.Compare(max(b.Reads.P99, b.Writes.P99), max(a.Reads.P99, a.Writes.P99)), cmp.Compare(a.Name, b.Name))
	})
	return gateways
}

func ratesOf(change survey.Traffic, seconds float64) Rates {
	var all survey.CommandStats
	for _, stats := range change.Commands {
		all = all.Plus(stats, 1)
	}
	sum := commandOf("", all, seconds)
	return Rates{sum.Calls, sum.Errors, waitsOf(change.Reads), waitsOf(change.Writes), change.Connections}
}

func commandsOf(change survey.Traffic, seconds float64) (commands []Command) {
	for name, stats := range change.Commands {
		if stats.Calls+stats.Rejected > 0 {
			commands = append(commands, commandOf(name, stats, seconds))
		}
	}
	slices.SortFunc(commands, func(a, b Command) int {
		return cmp.Or(cmp.Compare(b.Calls+b.Errors, a.Calls+a.Errors), cmp.Compare(a.Name, b.Name))
	})
	return commands
}

func commandOf(name string, stats survey.CommandStats, seconds float64) Command {
	calls := float64(max(stats.Calls, 1))
	return Command{name, float64(stats.Calls) / seconds, float64(stats.Rejected+stats.Failed) / seconds, stats.Ran.Seconds() / calls, stats.Waited.Seconds() / calls}
}

func waitsOf(buckets []int64) Waits { return Waits{quantile(buckets, 0.5), quantile(buckets, 0.99)} }

// quantile interpolates within a bucket, as Prometheus does.
func quantile(buckets []int64, share float64) (seconds float64) {
	var rank, lower float64
	for _, count := range buckets {
		rank += share * float64(count)
	}
	for i, count := range buckets {
		upper := stats.LatencyBound(min(i, stats.LatencyBuckets-1)).Seconds()
		if count > 0 && rank <= float64(count) {
			return lower + (upper-lower)*rank/float64(count)
		}
		rank, lower = rank-float64(count), upper
	}
	return 0
}

func slowest(now *sample) (slow []Slow) {
	var entries []survey.Entry
	for _, name := range slices.Sorted(maps.Keys(now.reports)) {
		entries = append(entries, now.reports[name].Entries...)
	}
	weight := func(e survey.Entry) time.Duration {
		if now.at.Sub(e.Time()) > slowWindow {
			return 0
		}
		return e.Took
	}
	slices.SortStableFunc(entries, func(a, b survey.Entry) int { return cmp.Or(cmp.Compare(weight(b), weight(a)), cmp.Compare(b.ID, a.ID)) })
	for _, e := range entries[:min(len(entries), slowShown)] {
		address, name, user := e.Client()
		slow = append(slow, Slow{e.Time(), e.Took.Seconds(), session.Words(e.Args), e.Node, string(user), string(address), string(name)})
	}
	return slow
}
