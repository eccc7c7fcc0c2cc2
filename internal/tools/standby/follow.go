// Package standby implements `tallow standby`. Each step of its commands is one order to one cluster's
// controllers, and follows from the two maps alone, so running a command again resumes it.
package standby

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/tools/admin"
	"lanternfall.example/tallow/internal/tools/backup"
)

// Options name the cluster that is, or is to be, the standby.
type Options struct {
	Controllers []string
	Credentials peer.Credentials
	Progress    admin.Progress
}

// fetch returns a cluster that has been created, and whose controllers know the orders.
func fetch(ctx context.Context, client *admin.Client) (*admin.Cluster, error) {
	cluster, err := client.Fetch(ctx)
	switch {
	case err != nil:
		return nil, err
	case !cluster.Created():
		return nil, cluster.CheckCreated()
	case cluster.Level < clustermap.Level6:
		return nil, failover.ErrStandbyNeedsLevel
	}
	return cluster, nil
}

func submit(ctx context.Context, client *admin.Client, order failover.StandbyOrder) (*admin.Cluster, error) {
	return client.Submit(ctx, &failover.Order{Standby: &order})
}

// Follow makes the cluster a standby, and waits until it has a new instant. It goes on following if ctx ends.
// It drops writes that the source lacks only if acceptLoss says so.
func Follow(ctx context.Context, o Options, seeds []string, acceptLoss bool) (*admin.Cluster, error) {
	client, sourceClient := admin.NewClient(o.Controllers, o.Credentials), admin.NewClient(seeds, o.Credentials)
	defer client.Close()
	defer sourceClient.Close()
	own, err := fetch(ctx, client)
	if err != nil {
		return nil, err
	}
	source, err := fetch(ctx, sourceClient)
	if err != nil {
		return nil, fmt.Errorf("the source at %s: %w", strings.Join(seeds, ","), err)
	}
	order := &failover.Follow{Source: failover.SourceMapOf(source.Map), Seeds: source.Controllers, AcceptsLoss: acceptLoss}
	mustBeEmpty, err := failover.CheckFollow(own.Map, order.Source)
	if err != nil {
		return nil, err
	}
	give := func(attempt uint64) error {
		order.Closed = attempt
		_, err := submit(ctx, client, failover.StandbyOrder{Follow: order})
		return err
	}
	if mustBeEmpty {
		if err := checkMemory(own.Map, source.Map); err != nil {
			return nil, err
		}
		err = backup.GiveUpEmpty(ctx, backup.Options{Controllers: o.Controllers, Credentials: o.Credentials, Parallel: 16, Patience: time.Minute, Progress: o.Progress}, give)
	} else {
		dropped := failover.DroppedByFollowing(own.Map, order.Source)
		if err = give(0); err == nil && dropped != "" {
			o.Progress("the cluster drops " + dropped)
		}
		if rivals := failover.RivalPartitions(own.Map, order.Source); err == nil && len(rivals) > 0 {
			o.Progress(fmt.Sprintf("it copies %s anew, since a recovery, a restore or old folders may have given them a history of their own", english.Plural(len(rivals), "partition", "")))
		}
	}
	if err != nil {
		return nil, err
	}
	return client.Await(ctx, o.Progress, func(now *admin.Cluster) (string, error) {
		switch standby := now.Standby; {
		case standby.Role != clustermap.Follows || standby.Peer != source.Cluster:
			return "", failover.ErrRoleChanged
		case standby.Instant == nil || standby.Instant.Time < source.View.Time:
			return now.StandbyObstacle(), nil
		}
		return now.PromotionObstacle(), nil
	})
}

// checkMemory compares the smallest nodes. The source's logs carry limits that suit its own.
func checkMemory(own, source *clustermap.Map) error {
	least := func(m *clustermap.Map) int64 {
		memory := int64(math.MaxInt64)
		for _, p := range m.Partitions {
			memory = min(memory, m.LeastMemory(p))
		}
		return memory
	}
	if has, needs := least(own), least(source); has < needs {
		return fmt.Errorf("the source's nodes have --memory %s or more, and one of this cluster's only %s; give them as much", humanize.IBytes(uint64(needs)), humanize.IBytes(uint64(has)))
	}
	return nil
}

// Forget has the cluster serve on its own, and returns the role that it had. A standby without an instant needs acceptLoss.
func Forget(ctx context.Context, o Options, acceptLoss bool) (was clustermap.Standby, err error) {
	client := admin.NewClient(o.Controllers, o.Credentials)
	defer client.Close()
	own, err := fetch(ctx, client)
	if err != nil {
		return was, err
	}
	if own.Standby.Changed == 0 {
		return was, errors.New("the cluster is no standby, and knows of none; give the standby's --controllers")
	}
	if own.Standby.Role == clustermap.Follows && own.Standby.Instant == nil && own.Level < clustermap.Level7 {
		return was, errors.New("the cluster has no instant, and below feature level 7 it would be emptied; nothing has changed; let it catch up, or finish its upgrade")
	}
	if _, err := submit(ctx, client, failover.StandbyOrder{Forget: &failover.Forget{Began: own.Standby.Began, AcceptsLoss: acceptLoss}}); err != nil {
		return was, err
	}
	_, err = awaitServing(ctx, client, o.Progress)
	return own.Standby, err
}

func awaitServing(ctx context.Context, client *admin.Client, progress admin.Progress) (*admin.Cluster, error) {
	return client.Await(ctx, progress, func(now *admin.Cluster) (string, error) {
		if !now.Standby.Role.ServesClients() {
			return "", failover.ErrRoleChanged
		}
		return now.Unserved(), nil
	})
}
