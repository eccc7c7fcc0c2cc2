package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/term"

	"lanternfall.example/tallow/internal/tools/admin"
	"lanternfall.example/tallow/internal/tools/top"
)

type topCommand struct {
	Admin    adminFlags    `embed:""`
	Interval time.Duration `default:"2s" help:"Time between frames."`
	Count    uint32        `short:"n" placeholder:"N" help:"Stop after so many frames (default: run until interrupted)."`
	JSON     bool          `help:"Print each frame as one line of JSON, with every node and command."`
}

func (topCommand) Help() string {
	return `On a terminal each frame replaces the last. In a pipe or a file they follow each other as plain text. Examples:

  tallow top
  tallow top --controllers 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --count 1 --json`
}

func (c topCommand) Run(ctx context.Context) error {
	if c.Interval < 100*time.Millisecond {
		return errors.New("--interval must be at least 100ms")
	}
	return c.Admin.withClient(func(client *admin.Client) error { return top.Watch(ctx, client, c.Interval, int(c.Count), c.show) })
}

func (c topCommand) show(frame *top.Frame) (err error) {
	switch width, height, notTerminal := term.GetSize(int(os.Stdout.Fd())); {
	case c.JSON:
		err = printJSON(frame)
	case notTerminal != nil || width == 0 || height == 0:
		_, err = fmt.Println(frame.Text())
	default:
		_, err = fmt.Print(frame.Screen(width, height))
	}
	return err
}
