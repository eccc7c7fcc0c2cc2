package main

import (
	"context"
	"fmt"
	"os"

	"lanternfall.example/tallow/internal/sys/host"
	"lanternfall.example/tallow/internal/tools/admin"
)

type recoverCommand struct {
	Admin          adminFlags `embed:""`
	AcceptDataLoss bool       `typed:"" help:"Really do it, although acknowledged writes may be lost."`
	Stopped        []string   `typed:"" placeholder:"NODE" help:"Nodes that you have made sure are off, and not just cut off. For one that was replaced, that means its old machine."`
}

func (recoverCommand) Help() string {
	return `For when controllers or partitions wait for machines that will not return, or are stopped at an entry that panics. A node that is only cut off would go on serving, so it asks you to name those that it cannot see to have stopped. Examples:

  tallow recover                       # only says what could be lost
  tallow recover --accept-data-loss
  tallow recover --accept-data-loss --stopped n2,n3`
}

func (c recoverCommand) Run(ctx context.Context) error {
	self, err := host.Files{Boot: "/proc/sys/kernel/random/boot_id"}.Read().Self(os.DevNull) // it holds no lock
	if err != nil {
		return err
	}
	options := admin.RecoverOptions{Confirmed: c.AcceptDataLoss, Stopped: c.Stopped, Self: self}
	return c.Admin.withClient(func(client *admin.Client) error {
		return client.Recover(ctx, options, func(line string) { fmt.Println(line) })
	})
}
