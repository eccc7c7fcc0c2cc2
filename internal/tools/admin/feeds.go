package admin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/proto/survey"
)

// CreateFeed returns once every partition feeds it, and its streams exist. That goes on if ctx ends.
func (c *Client) CreateFeed(ctx context.Context, definition clustermap.Feed, progress Progress) error {
	return c.changeEvents(ctx, &failover.EventsOrder{Create: &definition}, progress)
}

// DeleteFeed returns once its streams are gone.
func (c *Client) DeleteFeed(ctx context.Context, name string, progress Progress) error {
	return c.changeEvents(ctx, &failover.EventsOrder{Delete: name}, progress)
}

func (c *Client) changeEvents(ctx context.Context, order *failover.EventsOrder, progress Progress) error {
	cluster, err := c.Fetch(ctx)
	if err != nil {
		return err
	}
	if err := failover.CheckEventsAllowed(cluster.Map); err != nil {
		return err
	}
	if order.Create == nil && cluster.Events.FeedNamed(order.Delete) == nil {
		return fmt.Errorf("there is no feed named %q", order.Delete)
	}
	if _, err := c.Submit(ctx, &failover.Order{Events: order}); err != nil {
		return err
	}
	_, err = c.Await(ctx, progress, func(cluster *Cluster) (string, error) {
		if events := c.surveyEvents(ctx, cluster); events.Unready() > 0 {
			return partitionCount(events.Unready()) + " to take up the change", nil
		}
		return "", nil
	})
	return err
}

func (c *Client) surveyEvents(ctx context.Context, cluster *Cluster) survey.Events {
	sum := survey.Events{Partitions: len(cluster.Partitions)}
	for _, report := range c.Survey(ctx, cluster, survey.Question{Events: &survey.EventsQuestion{Revision: cluster.Events.Revision}}) {
		sum.Add(report.Events)
	}
	return sum
}

// FeedStatus describes a feed. Its figures lack the shards whose primaries have not answered.
type FeedStatus struct {
	Name        string   `json:"name"`
	Patterns    []string `json:"patterns"`
	OnlyExpired bool     `json:"only_expired"`
	Shards      int      `json:"shards"`
	MaxBytes    int64    `json:"max_bytes"`
	// LagSeconds is the age of the oldest change that is on its way to any feed.
	LagSeconds   float64 `json:"lag_seconds"`
	Records      uint64  `json:"records"`
	Gaps         uint64  `json:"gaps"`
	SilentShards int     `json:"silent_shards"`
}

// feeds asks the nodes only if there are any. A standby has no primaries to ask.
func (c *Client) feeds(ctx context.Context, cluster *Cluster) (statuses []FeedStatus) {
	if len(cluster.Events.Feeds) == 0 || cluster.Standby.Role == clustermap.Follows {
		return nil
	}
	events := c.surveyEvents(ctx, cluster)
	for _, f := range cluster.Events.Feeds {
		status := FeedStatus{Name: f.Name, Patterns: f.Patterns, OnlyExpired: f.OnlyExpired, Shards: f.Shards, MaxBytes: f.MaxBytes}
		status.LagSeconds = (time.Duration(events.Lag) * time.Millisecond).Seconds()
		for shard := range f.Shards {
			stream, answered := events.Streams[feed.StreamKey(f.Name, shard)]
			if status.Records, status.Gaps = status.Records+stream.Records, status.Gaps+stream.Gaps; !answered {
				status.SilentShards++
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// Summary is the line of text for a status.
func (f FeedStatus) Summary() string {
	subject := strings.Trim(fmt.Sprintf("%q", f.Patterns), "[]")
	if f.OnlyExpired {
		subject = "expiries of " + subject
	}
	summary := fmt.Sprintf("%s (%s), %s, %.1f s behind, %s records, %s", f.Name, subject, english.Plural(f.Shards, "shard", ""),
		f.LagSeconds, humanize.Comma(int64(f.Records)), english.Plural(int(f.Gaps), "gap", ""))
	if f.SilentShards > 0 {
		summary += "; no answer for " + english.Plural(f.SilentShards, "shard", "")
	}
	return summary
}
