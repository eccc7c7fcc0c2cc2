package main

import (
	"context"
	"fmt"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/tools/admin"
)

type feedCommand struct {
	Create feedCreateCommand `cmd:"" help:"Start to record the changes of some keys in streams."`
	Delete feedDeleteCommand `cmd:"" help:"Stop a feed, and delete its streams."`
}

func (feedCommand) Help() string {
	return `Examples:

  tallow feed create wallets --match 'wallet:*'
  tallow feed delete wallets`
}

type feedCreateCommand struct {
	Admin    adminFlags `embed:""`
	Name     string     `arg:"" help:"Letters, digits, dashes and underscores."`
	Match    []string   `required:"" sep:"none" placeholder:"PATTERN" help:"The keys, as for SCAN. It may be repeated."`
	Only     string     `enum:",expired" default:"" placeholder:"expired" help:"Record only expiries."`
	Shards   int        `default:"1" help:"How many streams share the keys, by their slots."`
	MaxBytes byteSize   `default:"1GiB" help:"What all its streams together keep. The oldest records go first."`
}

func (feedCreateCommand) Help() string {
	return `The command returns once every later change is sure to be recorded. Read shard I with XREAD or XREADGROUP,
as the stream tallow-feed:{NAME.I}. Example:

  tallow feed create wallets --match 'wallet:*'`
}

func (c feedCreateCommand) Run(ctx context.Context) error {
	definition := clustermap.Feed{Name: c.Name, Patterns: c.Match, OnlyExpired: c.Only != "", Shards: c.Shards, MaxBytes: int64(c.MaxBytes)}
	if err := definition.Check(); err != nil {
		return err
	}
	return c.Admin.withClient(func(client *admin.Client) error {
		if err := client.CreateFeed(ctx, definition, showProgress); err != nil {
			return err
		}
		streams := feed.StreamKey(c.Name, 0)
		if c.Shards > 1 {
			streams += " to " + feed.StreamKey(c.Name, c.Shards-1)
		}
		fmt.Printf("feed %s records in %s\n", c.Name, streams)
		return nil
	})
}

type feedDeleteCommand struct {
	Admin adminFlags `embed:""`
	Name  string     `arg:"" help:"The feed."`
}

func (c feedDeleteCommand) Run(ctx context.Context) error {
	return c.Admin.withClient(func(client *admin.Client) error {
		err := client.DeleteFeed(ctx, c.Name, showProgress)
		if err == nil {
			fmt.Printf("feed %s is deleted\n", c.Name)
		}
		return err
	})
}
