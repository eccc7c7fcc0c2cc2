package main

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/tools/admin"
)

type controllerCommand struct {
	Dir         localPath      `required:"" placeholder:"DIR" help:"Folder for this controller's copy of the map."`
	Listen      listenAddress  `required:"" placeholder:"HOST:PORT" help:"The one port for controllers, nodes and admin commands."`
	Controllers controllerList `required:"" placeholder:"ADDRS" help:"All the controllers, this one included. Give each the same list."`
	Advertise   advertisedHost `placeholder:"HOST" help:"This controller's host in --controllers, if that is unclear from --listen."`
	Zone        placeName      `help:"Where it runs, so that tallow status can tell whether the cluster survives a zone's loss."`
	RepairAfter time.Duration  `default:"1m" help:"How long a node may be down, or out of its peers' reach, before its replicas are rebuilt elsewhere. Give each controller the same."`
	FedEdges    int            `default:"32" help:"How many edges of a hot board get its changes from the primary. They pass those on to the rest, whose reads are slower. Lower it if the primary's network is full. Give each controller the same."`
	Host        hostFlags      `embed:""`
	Cluster     clusterFlags   `embed:""`
}

func (controllerCommand) Help() string {
	return `Run three or five, on different machines. Example:

  export TALLOW_CLUSTER_SECRET=...
  tallow controller --dir /var/lib/tallow/controller --listen 10.0.0.1:7000 \
    --controllers 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000`
}

func (c controllerCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if c.FedEdges <= 0 {
		return fmt.Errorf("--fed-edges must be above zero, not %d", c.FedEdges)
	}
	if c.RepairAfter <= 0 {
		return fmt.Errorf("--repair-after must be above zero, not %s", c.RepairAfter)
	}
	policy := failover.DefaultPolicy()
	policy.RepairAfter, policy.FedEdges = c.RepairAfter, c.FedEdges
	config := controller.Config{
		Dir: string(c.Dir), Listen: string(c.Listen), Advertise: string(c.Advertise), Controllers: c.Controllers,
		Zone: string(c.Zone), Host: c.Host.identity(), Marks: c.Host.marks(), Policy: policy, Logger: logger,
	}
	host, err := controller.OwnHost(ctx, config)
	if err != nil {
		return err
	}
	if config.Credentials, err = c.Cluster.memberCredentials(host); err != nil {
		return err
	}
	config.OpenPeer = func(controllers []string) controller.Peer { return admin.NewClient(controllers, config.Credentials) }
	return controller.Serve(ctx, config)
}
