package main

import (
	"context"
	"fmt"
	"strconv"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/tools/admin"
)

type hotCommand struct {
	Key   verbatim   `arg:"" help:"The key, such as an event's leaderboard."`
	Edges string     `required:"" placeholder:"N|auto" help:"How many nodes are to take its clients, or auto to leave that to the controllers."`
	Admin adminFlags `embed:""`
}

func (hotCommand) Help() string {
	return `An edge is a node that takes a share of a hot key's clients. It passes their writes on to the primary, and answers
their reads from an exact copy. Clients need no setting. The command returns when every edge answers reads,
and the change goes on if it is interrupted. Examples:

  tallow hot season:7 --edges 24
  tallow hot season:7 --edges auto

Each slot prepares four keys, and a fifth replaces the oldest. The key's partition needs a slot without edges.`
}

func (c hotCommand) Run(ctx context.Context) error {
	order := failover.HotOrder{Key: []byte(c.Key), Auto: c.Edges == "auto"}
	if !order.Auto {
		edges, err := strconv.ParseUint(c.Edges, 10, 16)
		if err != nil || edges > clustermap.MostEdges {
			return fmt.Errorf("--edges must be auto, or a number up to %d", clustermap.MostEdges)
		}
		order.Edges = int(edges)
	}
	return c.Admin.withClient(func(client *admin.Client) error {
		cluster, err := client.SetEdges(ctx, order, showProgress)
		if err != nil {
			return err
		}
		line := fmt.Sprintf("%.60q has no edges, until its load calls for some", c.Key)
		for _, hot := range cluster.HotSlots() {
			if hot.Slot == clustermap.SlotOf(order.Key) {
				line = hot.Summary()
			}
		}
		_, err = fmt.Println(line)
		return err
	})
}
