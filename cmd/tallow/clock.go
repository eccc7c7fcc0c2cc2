package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/tools/admin"
)

type clockCommand struct {
	Accept acceptClockCommand `cmd:"" help:"Say that the machines' clocks are right, so that the cluster takes their time now."`
}

func (clockCommand) Help() string { return acceptClockCommand{}.Help() }

type acceptClockCommand struct {
	Admin      adminFlags     `embed:""`
	StoppedFor *time.Duration `placeholder:"DURATION" help:"How long the cluster was truly stopped, if clocks that had gone back were set forward meanwhile. Keys then don't age by that return."`
}

func (acceptClockCommand) Help() string {
	return `Check the time that "tallow status" shows first: keys that expire by it are gone for good. Example:

  tallow clock accept`
}

func (c acceptClockCommand) Run(ctx context.Context) error {
	if c.StoppedFor != nil && *c.StoppedFor < 0 {
		return errors.New("--stopped-for must not be negative")
	}
	return c.Admin.withClient(func(client *admin.Client) error {
		return client.AcceptClocks(ctx, c.StoppedFor, func(line string) { fmt.Println(line) })
	})
}
