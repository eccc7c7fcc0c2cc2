package main

import (
	"context"
	"fmt"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/tools/standby"
)

type standbyCommand struct {
	Follow  followCommand  `cmd:"" help:"Make an empty cluster, or an old source, the standby of another."`
	Promote promoteCommand `cmd:"" help:"Let the standby take writes in its source's place."`
	Forget  forgetCommand  `cmd:"" help:"Let a cluster serve on its own, without telling the other."`
}

func (standbyCommand) Help() string {
	return `Each takes the standby's own --controllers. Both clusters need the same TALLOW_CLUSTER_SECRET. Examples:

  tallow standby follow 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000
  tallow standby promote`
}

func (f adminFlags) standbyOptions() (standby.Options, error) {
	credentials, err := f.Cluster.credentials()
	return standby.Options{Controllers: f.Where.Controllers, Credentials: credentials, Progress: showProgress}, err
}

type followCommand struct {
	Source         controllerList `arg:"" name:"source-controllers" help:"The controllers of the cluster to follow."`
	Admin          adminFlags     `embed:""`
	AcceptDataLoss bool           `typed:"" help:"Drop the writes that this cluster has and that one lacks, as an old source does after a promotion without it."`
}

func (followCommand) Help() string {
	return `The cluster needs as many partitions as the source, nodes with as much --memory, and no keys. A source whose standby has been promoted may follow that one with --accept-data-loss, and drops the writes that it took after the instant. The command returns once there is an instant to promote to. Example:

  tallow standby follow 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --controllers 10.1.0.1:7000`
}

func (c followCommand) Run(ctx context.Context) error {
	options, err := c.Admin.standbyOptions()
	if err != nil {
		return err
	}
	cluster, err := standby.Follow(ctx, options, c.Source, c.AcceptDataLoss)
	if err == nil {
		fmt.Println("standby:", cluster.Status().Standby.Summary())
	}
	return err
}

type promoteCommand struct {
	Admin          adminFlags `embed:""`
	AcceptDataLoss bool       `typed:"" help:"If the source can't hand over, go on from the standby's instant, and lose the writes after it."`
}

func (promoteCommand) Help() string {
	return `If the source answers, it stops its writes for a few seconds, and becomes the standby. Nothing is lost. If the command is interrupted, run it again. Examples:

  tallow standby promote
  tallow standby promote --accept-data-loss`
}

func (c promoteCommand) Run(ctx context.Context) error {
	options, err := c.Admin.standbyOptions()
	if err != nil {
		return err
	}
	cluster, err := standby.Promote(ctx, options, c.AcceptDataLoss)
	if err != nil {
		return err
	}
	promotion := cluster.Standby.Promotion
	rest := "later ones may be lost, so resend them with their request IDs"
	if promotion.Switched {
		rest = "the source took none after that, and is now the standby"
	}
	fmt.Printf("promoted, with every write up to %s; %s\n", control.FormatInstant(promotion.Instant), rest)
	return nil
}

type forgetCommand struct {
	Admin          adminFlags `embed:""`
	AcceptDataLoss bool       `typed:"" help:"At a standby that has no instant, serve what is left of each partition."`
}

func (forgetCommand) Help() string {
	return `A standby then serves its copy as of its instant, while its source goes on as before. Without an instant it needs --accept-data-loss, and partitions may be empty or of different moments. A promoted cluster stops looking for its old source. At a source, it calls off an interrupted switch, or undoes its replacement. Example:

  tallow standby forget`
}

func (c forgetCommand) Run(ctx context.Context) error {
	options, err := c.Admin.standbyOptions()
	if err != nil {
		return err
	}
	switch was, err := standby.Forget(ctx, options, c.AcceptDataLoss); {
	case err != nil:
		return err
	case was.Role == clustermap.Follows && was.Instant == nil:
		fmt.Println("the cluster follows nothing now, and serves what was left of each partition, which is not one instant")
	case was.Role == clustermap.Follows:
		fmt.Println("the cluster follows nothing now, and serves its own copy; its source has not been told")
	default:
		fmt.Println("the cluster serves on its own")
	}
	return nil
}
