package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/tools/replay"
)

const (
	// storeBytes is the memory of one worker's store. A partition whose sorted sets need more gets a store of its own.
	storeBytes = 32 << 20
	// largeStoresBytes is what those share. One that is larger still runs without the others.
	largeStoresBytes = 512 << 20
)

// A rebuilder turns a capture into a backup's files.
type rebuilder struct {
	*capture
	scratch     string
	manifest    *Manifest
	largeStores *semaphore.Weighted
	meter       *meter
	verdicts    *verdicts
}

// codecs are one worker's.
type codecs struct {
	compressor    *zstd.Encoder
	base, entries *zstd.Decoder
}

// rebuild replays every partition up to the cut.
func (c *capture) rebuild(ctx context.Context, scratch string, manifest *Manifest) error {
	r := rebuilder{c, scratch, manifest, semaphore.NewWeighted(largeStoresBytes), c.cluster.newMeter("replaying", len(c.cut)), newVerdicts(len(c.cut))}
	order := rand.Perm(len(c.cut))
	// The longest job must not start last.
	longest := slices.MaxFunc(order, func(a, b int) int {
		return cmp.Compare(c.bases[a].bytes+c.spools[a].size(), c.bases[b].bytes+c.spools[b].size())
	})
	order[slices.Index(order, longest)], order[0] = order[0], longest

	if err := r.rebuildAll(ctx, order); err != nil {
		return err
	}
	return r.rebuildAll(ctx, r.verdicts.waiting)
}

func (r *rebuilder) rebuildAll(ctx context.Context, order []int) error {
	if len(order) == 0 {
		return nil
	}
	options := r.cluster.Options
	options.Parallel = min(options.Parallel, runtime.GOMAXPROCS(0))
	return options.inParallel(ctx, order, func(ctx context.Context, jobs <-chan int) error {
		codecs := codecs{newCompressor(), newDecompressor(), newDecompressor()}
		return r.withStore(storeBytes, func(store *replay.Store) error {
			for p := range jobs {
				if err := r.rebuildOne(ctx, clustermap.PartitionID(p), store, codecs); err != nil {
					return fmt.Errorf("replay partition %d: %w", p, err)
				}
			}
			return nil
		})
	})
}

func (r *rebuilder) withStore(memory int64, work func(*replay.Store) error) error {
	dir, err := os.MkdirTemp(r.scratch, "store-")
	if err != nil {
		return err
	}
	store, err := replay.Open(replay.Options{
		Dir: dir, Memory: memory, NodeMemory: r.manifest.NodeMemory, IDRetention: r.cluster.currentMap().IDRetention,
	})
	if err != nil {
		return err
	}
	return cmp.Or(work(store), store.Close())
}

func (r *rebuilder) rebuildOne(ctx context.Context, p clustermap.PartitionID, usual *replay.Store, codecs codecs) error {
	// A store gives about half its memory to sorted sets. The partition's nodes kept those in use within theirs.
	memory := min(2*r.bases[p].sortedSetBytes, r.manifest.NodeMemory)
	if memory <= storeBytes || r.spools[p].size() == 0 {
		return r.replay(ctx, p, usual, codecs)
	}
	share := min(memory, largeStoresBytes)
	if err := r.largeStores.Acquire(ctx, share); err != nil {
		return err
	}
	defer r.largeStores.Release(share)
	return r.withStore(memory, func(large *replay.Store) error { return r.replay(ctx, p, large, codecs) })
}

// replay replaces a partition's base and spool with its file of the backup. One that waits for verdicts takes two calls.
func (r *rebuilder) replay(ctx context.Context, p clustermap.PartitionID, store *replay.Store, codecs codecs) error {
	base, err := os.Open(r.bases[p].path)
	if err != nil {
		return err
	}
	defer base.Close()
	if err := codecs.base.Reset(r.meter.reader(ctx, base)); err != nil {
		return err
	}
	job := replay.Job{Partition: p, Base: codecs.base, Entries: r.spools[p].entries(codecs.entries), Until: r.cut[p]}
	if r.verdicts.has(p) {
		job.Committed = r.verdicts.committed
	}
	var waits bool
	err = store.Replay(ctx, job, func(result *snapshot.Snapshot) error {
		if err := errors.Join(os.Remove(base.Name()), r.spools[p].discard()); err != nil {
			return err
		}
		file := fileWriter{path: r.cluster.workPath(p), compressor: codecs.compressor}
		if waits = job.Committed == nil && r.verdicts.note(p, result.State.Blocks); waits {
			_, err = file.compress(io.Discard, func(into io.Writer) error { // as its new base
				_, err := result.WriteTo(r.meter.writer(ctx, into))
				return err
			})
			return errors.Join(err, file.close())
		}
		r.manifest.Partitions[p], err = file.write(func(into io.Writer) error { return transfer.Export(r.meter.writer(ctx, into), result) })
		return errors.Join(err, file.close())
	})
	if err != nil || waits {
		return err
	}
	r.meter.add(1, 0)
	return r.cluster.location.keep(ctx, r.cluster.workPath(p))
}
