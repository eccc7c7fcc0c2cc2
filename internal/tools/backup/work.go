package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/tools/admin"
)

// Options are what backups and restores have in common.
type Options struct {
	// Dir is a folder, or starts with BucketScheme.
	Dir string
	// WorkDir is where a backup to a bucket is made, or an archive is replayed. If it is empty, that is the system's folder for temporary files.
	WorkDir     string
	Controllers []string
	Credentials peer.Credentials
	// Parallel is how many partitions are worked on at once: 1 or more.
	Parallel int
	// Patience is how long one partition may keep failing, or the controllers lack a leader.
	Patience time.Duration
	Progress admin.Progress
	// Until chooses the instant that is read from an archive. Zero stands for the newest.
	Until time.Time
	// Share is the part of a backup or a restore that this run does.
	Share Share
	// ResumeWithin is how long the nodes keep their logs for a backup that has stopped, and its other shares wait for it.
	ResumeWithin time.Duration

	location location // of Dir
	work     string   // the folder in which a backup's files are made
}

// inParallel shares out jobs, which callers shuffle since neighbouring partitions
// share a node. Each worker ranges over its jobs, and the first error stops all.
func (o Options) inParallel(ctx context.Context, order []int, worker func(ctx context.Context, jobs <-chan int) error) error {
	jobs := make(chan int, len(order))
	for _, job := range order {
		jobs <- job
	}
	close(jobs)
	workers, ctx := errgroup.WithContext(ctx)
	for range min(o.Parallel, len(order)) {
		workers.Go(func() error { return worker(ctx, jobs) })
	}
	return workers.Wait()
}

const workPrefix = "tallow-backup-"

// temporaryFolder returns a new folder in WorkDir, and what deletes it.
func (o Options) temporaryFolder() (string, func(), error) {
	dir, err := os.MkdirTemp(o.WorkDir, workPrefix)
	return dir, func() { _ = os.RemoveAll(dir) }, err
}

// lastingFolder is temporaryFolder, but returns the same one for the same key.
func (o Options) lastingFolder(key string) (string, func(), error) {
	dir := filepath.Join(cmp.Or(o.WorkDir, os.TempDir()), fmt.Sprintf("%s%016x", workPrefix, xxhash.Sum64String(key)))
	if err := ignore(os.Mkdir(dir, 0o700), fs.ErrExist); err != nil {
		return "", nil, err
	}
	// Others can guess the name, and may have made it first.
	info, err := os.Lstat(dir)
	if err != nil {
		return "", nil, err
	}
	if owner, ok := info.Sys().(*syscall.Stat_t); !info.IsDir() || !ok || int(owner.Uid) != os.Geteuid() {
		return "", nil, fmt.Errorf("%q is not this user's folder; give another --work-dir", dir)
	}
	return dir, func() { _ = os.RemoveAll(dir) }, nil
}

// ignore returns err, unless that is the expected one.
func ignore(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

const progressInterval = 2 * time.Second

// A meter tells the operator how far one step has come.
type meter struct {
	progress    admin.Progress
	step, unit  string
	total       int
	done, bytes atomic.Int64
	sometimes   rate.Sometimes
}

func (o Options) newMeter(step string, partitions int) *meter {
	m := &meter{progress: o.Progress, step: step, unit: "partitions", total: partitions, sometimes: rate.Sometimes{Interval: progressInterval}}
	m.sometimes.Do(func() {}) // a quick step says nothing
	return m
}

func (m *meter) add(partitions, bytes int) {
	done, read := m.done.Add(int64(partitions)), m.bytes.Add(int64(bytes))
	m.sometimes.Do(func() {
		m.progress(fmt.Sprintf("%s: %d of %d %s, %s read", m.step, done, m.total, m.unit, humanize.IBytes(uint64(read))))
	})
}

// reader counts what is read from source, and ends with ctx.
func (m *meter) reader(ctx context.Context, source io.Reader) io.Reader {
	return readerFunc(func(buffer []byte) (int, error) {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		count, err := source.Read(buffer)
		m.add(0, count)
		return count, err
	})
}

type readerFunc func(buffer []byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// writer is reader for a source that pushes its bytes.
func (m *meter) writer(ctx context.Context, into io.Writer) io.Writer {
	return writerFunc(func(data []byte) (int, error) {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		m.add(0, len(data))
		return into.Write(data)
	})
}

type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }
