package main

import (
	"context"
	"fmt"

	"lanternfall.example/tallow/internal/tools/admin"
)

type copiesCommand struct {
	Admin  adminFlags `embed:""`
	Copies int        `arg:"" name:"n" help:"3, to bear the loss of any one machine, or 5, for any two."`
}

func (copiesCommand) Help() string {
	return `The cluster serves meanwhile. The command returns when every partition has that many replicas in sync,
and the change goes on if it is interrupted. Five copies need five machines, and five controllers to bear two losses. Example:

  tallow copies 5`
}

func (c copiesCommand) Run(ctx context.Context) error {
	return c.Admin.withClient(func(client *admin.Client) error {
		cluster, err := client.SetCopies(ctx, c.Copies, showProgress)
		if err == nil {
			fmt.Println("copies:", cluster.Status().MarginSummary())
		}
		return err
	})
}
