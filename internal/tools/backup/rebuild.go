package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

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

// material is what a backup is made from: a base of each partition, the entries that follow it, and a cut that they all reach.
type material struct {
	Options
	bases       []base
	spools      []spool
	cut         cut
	idRetention time.Duration
}

// newMaterial keeps the spools in scratchDir. Each base waits in the file that its replay will replace.
func (o Options) newMaterial(partitions int, idRetention time.Duration) (*material, error) {
	m := &material{Options: o, bases: make([]base, partitions), spools: make([]spool, partitions), idRetention: idRetention}
	for p := range clustermap.PartitionID(partitions) {
		m.bases[p].path = o.workPath(p)
		m.spools[p].path = filepath.Join(m.scratch(), fmt.Sprintf("entries-%05d.zst", p))
	}
	return m, os.Mkdir(m.scratch(), 0o700)
}

func (m *material) scratch() string { return filepath.Join(m.work, scratchDir) }

func (m *material) clear() error { return os.RemoveAll(m.scratch()) }

// A rebuilder turns material into a backup's files.
type rebuilder struct {
	*material
	manifest *Manifest
	// fetch completes the material of some partitions.
	fetch       func(ctx context.Context, partitions []int) error
	export      exporter
	largeStores *semaphore.Weighted
	meter       *meter
	verdicts    *verdicts
}

func (m *material) newRebuilder(manifest *Manifest) *rebuilder {
	return &rebuilder{
		material: m, manifest: manifest, fetch: func(context.Context, []int) error { return nil }, export: transfer.Export,
		largeStores: semaphore.NewWeighted(largeStoresBytes), verdicts: newVerdicts(len(m.cut)),
	}
}

// codecs are one worker's.
type codecs struct {
	compressor    *zstd.Encoder
	base, entries *zstd.Decoder
}

// rebuild replays some partitions up to the cut, and any others that decide their locked blocks.
func (r *rebuilder) rebuild(ctx context.Context, partitions []int) error {
	r.meter = r.newMeter("replaying", 0)
	if err := r.fetchAndRebuild(ctx, partitions); err != nil {
		return err
	}
	waiting := slices.Clone(r.verdicts.waiting)
	if err := r.fetchAndRebuild(ctx, r.verdicts.missingPivots()); err != nil {
		return err
	}
	return r.rebuildAll(ctx, waiting)
}

func (r *rebuilder) fetchAndRebuild(ctx context.Context, order []int) error {
	if len(order) == 0 {
		return nil
	}
	if err := r.fetch(ctx, order); err != nil {
		return err
	}
	// The longest job must not start last.
	longest := slices.MaxFunc(order, func(a, b int) int {
		return cmp.Compare(r.bases[a].bytes+r.spools[a].size(), r.bases[b].bytes+r.spools[b].size())
	})
	order[slices.Index(order, longest)], order[0] = order[0], longest
	r.meter.total += len(order)
	return r.rebuildAll(ctx, order)
}

func (r *rebuilder) rebuildAll(ctx context.Context, order []int) error {
	options := r.Options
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
	dir, err := os.MkdirTemp(r.scratch(), "store-")
	if err != nil {
		return err
	}
	store, err := replay.Open(replay.Options{
		Dir: dir, Memory: memory, NodeMemory: r.manifest.NodeMemory, IDRetention: r.idRetention,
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
		file := fileWriter{path: r.workPath(p), compressor: codecs.compressor}
		if waits = job.Committed == nil && r.verdicts.note(p, result.State.Blocks); waits {
			_, err = file.compress(io.Discard, func(into io.Writer) error { // as its new base
				_, err := result.WriteTo(r.meter.writer(ctx, into))
				return err
			})
			return errors.Join(err, file.close())
		}
		r.manifest.Partitions[p], err = file.write(func(into io.Writer) error { return r.export(r.meter.writer(ctx, into), result) })
		return errors.Join(err, file.close())
	})
	if err != nil || waits {
		return err
	}
	r.meter.add(1, 0)
	return r.location.keep(ctx, partitionFile(p), r.workPath(p))
}
