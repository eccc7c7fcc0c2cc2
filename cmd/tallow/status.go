package main

import (
	"context"
	"errors"
	"os"

	"lanternfall.example/tallow/internal/tools/admin"
)

type statusCommand struct {
	Admin adminFlags `embed:""`
	JSON  bool       `help:"Print everything as JSON."`
	All   bool       `help:"List every node and every problem, however many."`
}

func (statusCommand) Help() string {
	return `Exits with 0 only when every partition has a primary, all its replicas are in sync on three machines,
every controller votes, and no other problem is listed. Notices leave the exit status alone. Examples:

  tallow status
  tallow status --controllers 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --json

In JSON, can_lose_machines and survives_zone_loss say what the cluster can bear now.`
}

func (c statusCommand) Run(ctx context.Context) error {
	return c.Admin.withClient(func(client *admin.Client) error {
		status, err := client.Status(ctx)
		if err != nil {
			return err
		}
		if c.JSON {
			err = printJSON(status)
		} else {
			err = status.WriteText(os.Stdout, c.All)
		}
		if err == nil && !status.Healthy {
			return errors.New("the cluster is not healthy")
		}
		return err
	})
}
