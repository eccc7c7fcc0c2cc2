// Timing times every command family on Tallow and on Valkey, to show where Tallow is weakest.
//
// It starts both systems on loopback, and prints Markdown tables:
//
//	go build -o bin/ ./cmd/tallow ./scripts/timing
//	bin/timing --tallow bin/tallow families --only hash
//	bin/timing --tallow bin/tallow sizes
//	bin/timing --tallow bin/tallow turns
//	bin/timing --tallow bin/tallow positions
//	bin/timing --tallow bin/tallow outgrow
//
// It is a program of its own so that the server's binary holds no stock client. It needs Linux.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// setting says where and how the systems under test run.
type setting struct {
	Tallow      string        `default:"tallow" help:"The tallow program. valkey-server and valkey-cli must be on PATH."`
	ServerCores string        `help:"Cores for all of a system's processes, as taskset takes them (default: this program's)."`
	Port        int           `default:"7400" help:"The first of 60 loopback ports to use."`
	Dir         string        `help:"Where the temporary data goes (default: $TMPDIR). Use a real disk."`
	Settle      time.Duration `default:"10s" help:"The longest wait for a system's background work after its turn. A short one leaves some out of the CPU times."`
}

func main() {
	var cli struct {
		setting
		Families  familiesCommand  `cmd:"" help:"Time each kind of command through each kind of client."`
		Sizes     sizesCommand     `cmd:"" help:"Time single commands on whole collections of growing size."`
		Turns     turnsCommand     `cmd:"" help:"Time one long pipeline of reads and writes in turn on one key, through the gateway."`
		Positions positionsCommand `cmd:"" help:"Time ranks and pages along a board, before and just after a failover."`
		Outgrow   outgrowCommand   `cmd:"" help:"Time a failover after writes at full speed to far more data than memory."`
		Bystander bystanderCommand `cmd:"" help:"Time light writes to another partition of a key's primary, in a cluster that is running already."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	command := kong.Parse(&cli, kong.BindTo(ctx, (*context.Context)(nil)))
	err := command.Run(cli.setting)
	stop()
	command.FatalIfErrorf(err)
}
