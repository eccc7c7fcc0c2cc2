package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"lanternfall.example/tallow/internal/tools/admin"
)

type homeCommand struct {
	Admin adminFlags `embed:""`
	Zones string     `arg:"" optional:"" name:"zones" help:"The nodes' --zone, or several with commas."`
	None  bool       `typed:"" help:"Let primaries be anywhere again."`
}

func (homeCommand) Help() string {
	return `Primaries leave those zones only when no replica there can lead, and return when one can. No data moves,
so every partition needs a replica there. The command returns when all that can go there now have gone. Example:

  tallow home us-east-1a,us-east-1b`
}

func (c homeCommand) Run(ctx context.Context) error {
	if c.None == (c.Zones != "") {
		return errors.New("give either zones or --none")
	}
	var zones []string
	if !c.None {
		zones = strings.Split(c.Zones, ",")
	}
	return c.Admin.withClient(func(client *admin.Client) error {
		cluster, err := client.SetHome(ctx, zones, showProgress)
		if err == nil {
			fmt.Println("home:", cluster.Status().HomeSummary())
		}
		return err
	})
}
