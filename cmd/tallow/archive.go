package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/tools/backup"
)

type archiveCommand struct {
	Folder   backupPath    `arg:"" help:"A folder on this machine, or s3://bucket/prefix: new, empty, or with this cluster's archive."`
	Keep     time.Duration `default:"168h" help:"How far back instants can be restored. What only older ones need is deleted."`
	Once     bool          `xor:"mode" typed:"" help:"Exit after the first instant. That makes a backup which needs no replay until it is restored, and goes on after an interruption."`
	Forget   bool          `xor:"mode" typed:"" help:"Tell the cluster that this archive has been stopped for good, so that it no longer reports the lag. No file is deleted."`
	WorkDir  localPath     `placeholder:"DIR" help:"Where partitions wait on their way to S3 (default: the folder for temporary files)."`
	Parallel int           `default:"16" help:"How many partitions to copy at once."`
	Admin    adminFlags    `embed:""`
}

func (archiveCommand) Help() string {
	return `Copies every partition, and then stores each second's writes, until it is stopped. It prints "ready" once there is an instant to restore. Started again, it goes on where it was. Example:

  tallow archive s3://lanternfall/history --keep 72h --controllers 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000

A deleted value stays up to a day longer than --keep, and with --once for the time of two runs more. Catching up after an
outage can take 700 MiB of memory. Every partition is copied again, with no need for a restart, if the cluster has gone back
to old folders, its map has been rebuilt, or release 0.3 wrote the last segment. Earlier instants stay restorable.

The archiver keeps looking for missing files, and reads back those of the newest instant as it starts and at least once a
day. It reads older ones in a 20th of its time, which in a large archive can take longer than --keep.

If the archive ends before a pop without a request ID is decided, that pop is left out if its reply was still at the primary,
or was withdrawn within 250 ms. Otherwise it counts as done.`
}

func (c archiveCommand) Run(ctx context.Context) error {
	options, err := transferFlags{Admin: c.Admin, Parallel: c.Parallel, Patience: time.Minute, WorkDir: c.WorkDir}.options(c.Folder)
	switch {
	case err != nil:
		return err
	case c.Keep < time.Second:
		return fmt.Errorf("--keep must be a second or more, not %s", c.Keep)
	case c.Forget:
		if err = backup.Forget(ctx, options); err == nil {
			fmt.Printf("the cluster has forgotten the archive in %q\n", c.Folder)
		}
		return err
	}
	if c.Once {
		return c.archiveOnce(ctx, options)
	}
	return backup.Archive(ctx, backup.ArchiveOptions{Options: options, Keep: c.Keep, Ready: func(instant int64) {
		fmt.Printf("ready: %q can be restored as of %s, and every second from then on\n", c.Folder, control.FormatInstant(instant))
	}})
}

func (c archiveCommand) archiveOnce(ctx context.Context, options backup.Options) error {
	var stored bool
	err := backup.Archive(ctx, backup.ArchiveOptions{Options: options, Keep: c.Keep, Once: true, Ready: func(instant int64) {
		fmt.Printf("ready: %q can be restored as of %s\n", c.Folder, control.FormatInstant(instant))
		stored = true
	}})
	if !stored {
		return cmp.Or(err, errors.New("it was stopped before its instant; run it again within 10 minutes, and it goes on"))
	}
	if err := backup.Forget(ctx, options); err != nil {
		showProgress(fmt.Sprintf("WARNING %v; run the command again with --forget", err))
	}
	return nil
}
