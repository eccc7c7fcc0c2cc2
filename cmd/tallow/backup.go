package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/tools/backup"
)

// backupPath is a localPath, or a place in S3.
type backupPath string

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *backupPath) UnmarshalText(text []byte) error {
	if path := strings.TrimSpace(string(text)); strings.HasPrefix(path, backup.BucketScheme) {
		*p = backupPath(path)
		return nil
	}
	return (*localPath)(p).UnmarshalText(text)
}

// transferFlags are those that backup and restore share.
type transferFlags struct {
	Admin    adminFlags    `embed:""`
	Parallel int           `default:"16" help:"How many partitions to work on at once."`
	Patience time.Duration `default:"2m" help:"How long one partition may keep failing, or the controllers lack a leader, or S3 be away, before the command gives up."`
	WorkDir  localPath     `placeholder:"DIR" help:"Where a backup to S3 is made, or an archive is replayed, which takes as much room as a backup (default: the folder for temporary files)."`
}

func (f transferFlags) options(dir backupPath) (backup.Options, error) {
	credentials, err := f.Admin.Cluster.credentials()
	if err == nil && (f.Parallel < 1 || f.Patience <= 0) {
		err = fmt.Errorf("--parallel and --patience must be above zero, not %d and %s", f.Parallel, f.Patience)
	}
	return backup.Options{
		Dir: string(dir), WorkDir: string(f.WorkDir), Controllers: f.Admin.Where.Controllers, Credentials: credentials,
		Parallel: f.Parallel, Patience: f.Patience, Progress: showProgress,
	}, err
}

type backupCommand struct {
	Folder       backupPath    `arg:"" help:"A folder on this machine, or s3://bucket/prefix: new, empty, or with the unfinished backup to go on with."`
	Share        backup.Share  `placeholder:"I/N" help:"Take one of N shares of the partitions, so that N machines can work on one backup. All must run at once, into the same place. The last to finish completes it."`
	ResumeWithin time.Duration `default:"10m" help:"How long the nodes keep their logs for a run that has stopped, and the other shares wait for it. A later run may have to copy partitions again, and exits with 1 if it finishes a backup of an older instant."`
	Transfer     transferFlags `embed:""`
}

func (backupCommand) Help() string {
	return `The cluster serves throughout, and each node sends at its --copy-rate at most. The backup is of one instant across all partitions, with every write that was acknowledged before it was begun. If the command is interrupted, run it again, and it goes on. Examples:

  tallow backup /backups/monday --controllers 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000
  tallow backup s3://lanternfall/monday --share 2/4 --work-dir /scratch

Shares need the same S3 prefix, or a shared folder with working locks. The last to finish prints "backed up", and until then
the backup cannot be restored. Each node keeps up to 4 GiB of the log that the backup has yet to read.

A pop, GETSET or the like without a request ID may be under way at the instant. It is left out if its node or gateway then
withdraws it. The backup waits to learn that, for up to a minute if that process has just failed, and otherwise counts it as
done.`
}

func (c backupCommand) Run(ctx context.Context) error {
	options, err := c.Transfer.options(c.Folder)
	if err != nil {
		return err
	}
	if c.ResumeWithin < 15*time.Second || c.ResumeWithin > 24*time.Hour {
		return fmt.Errorf("--resume-within must be from 15s to 24h, not %s", c.ResumeWithin)
	}
	options.Share, options.ResumeWithin = c.Share, c.ResumeWithin
	began := time.Now()
	taken, err := backup.Take(ctx, options)
	if err != nil {
		return err
	}
	if taken.Manifest == nil {
		fmt.Printf("share %v is done; the backup cannot be restored until shares %v are done too\n", c.Share, taken.Left)
		return nil
	}
	// A nightly job must not take yesterday's interrupted backup for today's.
	if began.Sub(taken.Instant) > c.ResumeWithin {
		return fmt.Errorf("finished an earlier backup in %q, %s; it can be restored, but lacks the writes since, so back up again into a new folder",
			c.Folder, describeInstant(taken.Manifest))
	}
	fmt.Printf("backed up to %q: %s\n", c.Folder, describeBackup(taken.Manifest))
	return nil
}

func describeInstant(manifest *backup.Manifest) string {
	if manifest.Instant.IsZero() {
		return "begun at " + manifest.Started.Format(time.RFC3339) + "; WARNING its partitions are of different instants"
	}
	return "as of " + control.FormatInstant(manifest.Instant.UnixMilli())
}

func describeBackup(manifest *backup.Manifest) string {
	total, when := manifest.Total(), describeInstant(manifest)
	return fmt.Sprintf("%s keys and %s request IDs in %d partitions, %s, %s",
		humanize.Comma(total.Keys), humanize.Comma(total.Requests), len(manifest.Partitions),
		humanize.IBytes(uint64(total.Bytes)), when)
}
