// Package top implements `tallow top`: it samples the controllers and the nodes, and shows what changed in between.
package top

import (
	"context"
	"errors"
	"time"

	"lanternfall.example/tallow/internal/proto/survey"
	"lanternfall.example/tallow/internal/tools/admin"
)

// firstInterval bounds the wait for the first frame.
const firstInterval = time.Second

// A sample is one look at a cluster.
type sample struct {
	at      time.Time
	status  *admin.Status
	moves   []admin.MoveStatus
	reports map[string]*survey.Report // by node
}

// Watch shows a frame at each interval, until ctx ends or there have been count of them, if that is not zero.
// Once it has seen the cluster, it outlasts a loss of the controllers.
func Watch(ctx context.Context, client *admin.Client, interval time.Duration, count int, show func(*Frame) error) error {
	cluster, err := client.Glance(ctx)
	if err != nil {
		return err
	}
	before := takeSample(ctx, client, cluster)
	for shown, pause := 0, min(interval, firstInterval); count == 0 || shown < count; shown, pause = shown+1, interval {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Until(before.at.Add(pause))):
		}
		latest, err := client.Glance(ctx)
		if _, leaderless := errors.AsType[*admin.NoLeaderError](err); err == nil {
			cluster = latest
		} else if !leaderless {
			return err
		}
		now := takeSample(ctx, client, cluster)
		if ctx.Err() != nil {
			break
		} else if err != nil {
			now.status.Trouble, now.status.Hottest, now.moves = err.Error(), nil, nil
		}
		if err := show(newFrame(before, now)); err != nil {
			return err
		}
		before = now
	}
	return nil
}

func takeSample(ctx context.Context, client *admin.Client, cluster *admin.Cluster) *sample {
	return &sample{time.Now(), cluster.Status(), cluster.MovesUnderWay(), client.Survey(ctx, cluster, question)}
}
