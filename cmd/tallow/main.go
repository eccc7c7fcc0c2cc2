// Command tallow runs every part of a Tallow cluster and administers it.
//
// Each subcommand has its own file, which holds only flags and wiring. Its Run
// method may ask for a context.Context, which SIGINT or SIGTERM cancels, and
// for a *slog.Logger. Its Help method gives examples.
//
// # Settings
//
// A value that could mean two things is refused, with the reason:
//
//   - a number such as 0x10 or 4,096, a size with a comma, or a duration without a unit;
//   - a list that names one controller twice;
//   - a machine, zone or node name with quotes or invisible characters, or a node name that differs from another only in case;
//   - a URL, host:path or "-" in place of a file or folder;
//   - an empty security setting, or a password with space around it;
//   - a single-valued flag given twice, or a TALLOW_ variable that no command knows, other than those that Kubernetes sets for a
//     service.
//
// By default a node's --memory is at most three quarters of the machine's or container's memory, and a gateway's --buffers three
// eighths.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// commandLine lists the subcommands in the order that help shows them.
type commandLine struct {
	Log logFlags `embed:"" group:"Logging"`

	Dev              devCommand              `cmd:"" help:"Run a whole cluster on this machine."`
	Controller       controllerCommand       `cmd:"" help:"Run one member of the group that keeps the partition map."`
	Init             initCommand             `cmd:"" help:"Create a cluster from the running nodes."`
	Status           statusCommand           `cmd:"" help:"Say whether every partition serves, and what is wrong if not."`
	Top              topCommand              `cmd:"" help:"Show rates, waits, hot keys, slow commands and moves, live."`
	Locate           locateCommand           `cmd:"" help:"Name the partition and the nodes that hold a key."`
	Move             moveCommand             `cmd:"" help:"Make a node the primary of a partition."`
	Drain            drainCommand            `cmd:"" help:"Move every replica off a node."`
	Remove           removeCommand           `cmd:"" help:"Drain a node, or replace a dead one's replicas, and forget it."`
	Copies           copiesCommand           `cmd:"" help:"Change how many replicas each partition has."`
	Home             homeCommand             `cmd:"" help:"Keep primaries in some zones while they can stay there."`
	Hot              hotCommand              `cmd:"" help:"Spread a hot key's clients over several nodes."`
	Feed             feedCommand             `cmd:"" help:"Create or delete a change feed."`
	Rebalance        rebalanceCommand        `cmd:"" help:"Even out the nodes' bytes and load."`
	Recover          recoverCommand          `cmd:"" help:"Go on without machines that are gone for good, at the risk of losing writes."`
	ResetDefaultUser resetDefaultUserCommand `cmd:"" help:"Let TALLOW_PASSWORD do everything again, if no user is left who may change users."`
	Clock            clockCommand            `cmd:"" help:"Settle what time it is."`
	Backup           backupCommand           `cmd:"" help:"Copy a running cluster into a folder or S3."`
	Archive          archiveCommand          `cmd:"" help:"Keep every second of a cluster's history in a folder or S3."`
	Restore          restoreCommand          `cmd:"" help:"Bring back a whole cluster, or chosen keys, from a backup or an archive."`
	Standby          standbyCommand          `cmd:"" help:"Keep a second cluster a moment behind the first, and let it take over."`
	Import           importCommand           `cmd:"" help:"Copy the keys of a running Redis or Valkey, or follow its writes, and verify them."`
	Export           exportCommand           `cmd:"" help:"Copy all keys to a Valkey, or write them as JSON Lines."`
	Node             nodeCommand             `cmd:"" help:"Run a storage node."`
	Bench            benchCommand            `cmd:"" help:"Run the Lanternfall workload and check every answer."`
	Gateway          gatewayCommand          `cmd:"" help:"Serve a cluster as one plain Redis server."`
	Version          versionCommand          `cmd:"" help:"Print the version of this binary."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop; a second one ends the process at once.
	context.AfterFunc(ctx, stop)

	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	var line commandLine
	parser := newParser(&line)
	command, err := parse(parser, arguments)
	parser.FatalIfErrorf(err)

	logger := line.Log.logger()
	slog.SetDefault(logger)
	switch command.Command() {
	case "node", "controller", "gateway", "archive <folder>":
		outliveHangUps(logger)
	}
	command.BindTo(ctx, (*context.Context)(nil))
	command.FatalIfErrorf(command.Run(logger, &line.Log))
}
