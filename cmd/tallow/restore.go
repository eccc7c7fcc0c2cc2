package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/tools/backup"
)

type restoreCommand struct {
	Folder   backupPath    `arg:"" optional:"" help:"The folder or s3://bucket/prefix that tallow backup or tallow archive wrote."`
	Until    time.Time     `placeholder:"TIME" help:"Restore an archive's last instant that is not after this time, as in 2027-01-08T14:03:00Z (default: its newest)."`
	Match    *verbatim     `xor:"mode" placeholder:"PATTERN" help:"Write only the keys that match this pattern, as for KEYS, into a cluster that is in use."`
	Prefix   verbatim      `placeholder:"TEXT" help:"With --match, put this before each key's name."`
	Yes      bool          `typed:"" help:"With --match, go on without asking."`
	Share    backup.Share  `xor:"mode" placeholder:"I/N" help:"Restore one of N shares of the partitions, so that N machines can work at once. The last to finish opens the cluster."`
	Check    bool          `xor:"mode" typed:"" help:"Only check the backup, or the archive's instant. This needs no cluster."`
	Abandon  bool          `xor:"mode" typed:"" help:"Delete what an unfinished restore has written, and open the cluster to clients."`
	Transfer transferFlags `embed:""`
}

func (restoreCommand) Help() string {
	return `The cluster may have any number of nodes and partitions, but no keys. The whole backup is checked first. Clients get LOADING until the restore has finished; if it is interrupted, run it again, and it goes on.

With --match the cluster stays in use. The command shows what it will overwrite, asks, and replaces each of those keys in one step. Examples:

  tallow restore /backups/monday --controllers 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000
  tallow restore s3://lanternfall/history --until 2027-01-08T14:03:00Z --match season:7
  tallow restore /backups/monday --check
  tallow restore --abandon

Run a restore again, too, if "tallow recover" has forced a partition meanwhile, or if it has stopped with OOM after 30 s on a
full disk. With another backup or instant it starts over. While the archiver runs, give all shares the same --until, or one
that finds a newer instant is refused. A time before the archive's start is refused too. A stored reply of over a 32nd of a
node's memory is not restored, so its retry gets DROPPED.

With --match, a large key is built under a name that starts with tallow-restore:. What an interrupted run leaves there
expires in 10 minutes, and is not exported.`
}

func (c restoreCommand) Run(ctx context.Context) error {
	options, err := c.Transfer.options(c.Folder)
	if err != nil {
		return err
	}
	options.Until, options.Share = c.Until, c.Share
	var manifest *backup.Manifest
	switch {
	case c.Abandon != (c.Folder == ""):
		return errors.New("give either a backup's folder or --abandon")
	case c.Match == nil && c.Prefix != "":
		return errors.New("--prefix needs --match")
	case c.Match != nil:
		return c.restoreKeys(ctx, options)
	case c.Abandon:
		if err = backup.Abandon(ctx, options); err == nil {
			fmt.Println("the restore is abandoned, and the cluster serves")
		}
	case c.Check:
		if manifest, err = backup.Check(ctx, options); err == nil {
			fmt.Printf("%q is whole: %s\n", c.Folder, describeBackup(manifest))
		}
	default:
		return c.restoreAll(ctx, options)
	}
	return err
}

func (c restoreCommand) restoreAll(ctx context.Context, options backup.Options) error {
	switch restored, err := backup.Restore(ctx, options); {
	case err != nil:
		return err
	case restored.Left > 0:
		fmt.Printf("share %v is done, %s; the cluster stays closed until the others have filled %d more partitions\n", c.Share, describeInstant(restored.Manifest), restored.Left)
	case restored.InPart:
		fmt.Printf("restored %q, together with other runs: %s\n", c.Folder, describeInstant(restored.Manifest))
	default:
		fmt.Printf("restored %q: %s\n", c.Folder, describeBackup(restored.Manifest))
	}
	return nil
}
