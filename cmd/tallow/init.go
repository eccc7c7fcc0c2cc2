package main

import (
	"context"
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/tools/admin"
)

type initCommand struct {
	Admin       adminFlags    `embed:""`
	Nodes       int           `required:"" placeholder:"N" help:"How many nodes to wait for."`
	Partitions  int           `default:"4096" help:"How many partitions to create. This cannot be changed later."`
	Copies      int           `default:"3" help:"Replicas of each partition: 3, to bear the loss of any one machine, or 5, for any two."`
	IDRetention time.Duration `default:"10m" name:"id-retention" help:"How long request IDs are remembered, at least."`
	// A workstation is often switched off for days, so `tallow dev` gives this.
	AcceptOutage bool `hidden:"" typed:"" help:"Take the clocks' word for a stop of any length."`
}

func (initCommand) Help() string {
	return `Running it again changes nothing, and only waits until every partition serves. Example:

  tallow init --controllers 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --nodes 6`
}

func (c initCommand) Run(ctx context.Context) error {
	return c.Admin.withClient(func(client *admin.Client) error {
		options := admin.InitOptions{Nodes: c.Nodes, Partitions: c.Partitions, Copies: c.Copies, IDRetention: c.IDRetention, AcceptOutage: c.AcceptOutage}
		cluster, err := client.Init(ctx, options, showProgress)
		if err == nil {
			fmt.Printf("all %d partitions serve\n", len(cluster.Partitions))
		}
		return err
	})
}
