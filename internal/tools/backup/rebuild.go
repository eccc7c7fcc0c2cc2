package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"lanternfall.example/tallow/internal/base/folders"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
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
	return m, os.MkdirAll(m.scratch(), 0o700)
}

func (m *material) scratch() string {
	if m.Share.Of > 1 {
		return filepath.Join(m.work, fmt.Sprint(scratchDir, "-", m.Share.Number))
	}
	return filepath.Join(m.work, scratchDir)
}

// scratchDraft starts the names in the scratch folder that are of no use to a later run.
const scratchDraft = "draft-"

func (m *material) clearDrafts() error {
	entries, err := os.ReadDir(m.scratch())
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), scratchDraft) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(m.scratch(), entry.Name())))
		}
	}
	return err
}

func (m *material) clear() error { return os.RemoveAll(m.scratch()) }

// A rebuilder turns material into a backup's files.
type rebuilder struct {
	*material
	manifest *Manifest
	// fetch completes the material of some partitions.
	fetch func(ctx context.Context, partitions []int) error
	// learnPivots gets the records of partitions that were not asked for.
	learnPivots func(ctx context.Context, partitions []int) error
	// laterEntries, if set, yields those that follow a partition's spool.
	laterEntries func(context.Context, clustermap.PartitionID, *zstd.Decoder) iter.Seq2[[]call.Entry, error]
	// delivered, if set, is what the primaries knew at the cut.
	delivered *deliveredPops
	// announce, if set, is told of each file once it is durable, and before it replaces the last.
	announce    func(note) error
	export      exporter
	largeStores *semaphore.Weighted
	meter       *meter
	verdicts    *verdicts
}

func (m *material) newRebuilder(manifest *Manifest) *rebuilder {
	r := &rebuilder{
		material: m, manifest: manifest, fetch: func(context.Context, []int) error { return nil }, export: transfer.Export,
		largeStores: semaphore.NewWeighted(largeStoresBytes), verdicts: newVerdicts(len(m.bases)),
	}
	r.learnPivots = r.fetchAndRebuild
	return r
}

// codecs are one worker's.
type codecs struct {
	compressor    *zstd.Encoder
	base, entries *zstd.Decoder
}

// rebuild replays some partitions up to the cut, and settles their locked blocks.
func (r *rebuilder) rebuild(ctx context.Context, partitions []int) error {
	r.meter = r.newMeter("replaying", len(r.verdicts.waiting))
	if err := r.fetchAndRebuild(ctx, partitions); err != nil {
		return err
	}
	waiting := slices.Clone(r.verdicts.waiting)
	if err := r.learnPivots(ctx, r.verdicts.missingPivots()); err != nil {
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
	dir, err := os.MkdirTemp(r.scratch(), scratchDraft)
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
		job.PivotOf = r.verdicts.pivotOf
	}
	made := note{Partition: int(p), Stage: exported}
	draft := fileWriter{path: filepath.Join(r.scratch(), scratchDraft+partitionFile(p)), compressor: codecs.compressor}
	err = store.Replay(ctx, job, func(result *snapshot.Snapshot) (err error) {
		export := r.export
		if job.PivotOf == nil {
			records, err := r.withVerdicts(ctx, p, result.State.Blocks, codecs.entries)
			if err != nil {
				return err
			}
			if waits := r.verdicts.note(p, records); waits {
				made.Stage, export = locked, writeBase
			}
		}
		made.File, err = draft.write(func(into io.Writer) error { return export(r.meter.writer(ctx, into), result) })
		return errors.Join(err, draft.close())
	})
	if err == nil {
		made.Records = r.verdicts.of(p).Append(nil)
		err = r.replace(draft.path, made)
	}
	if err != nil || made.Stage == locked {
		return err
	}
	r.manifest.Partitions[p] = made.File
	r.meter.add(1, 0)
	return r.location.keep(ctx, partitionFile(p), r.workPath(p))
}

func writeBase(into io.Writer, source *snapshot.Snapshot) error {
	_, err := source.WriteTo(into)
	return err
}

// replace puts a draft in the place of a partition's base and spool. With announce, a crash leaves the one or the other.
func (r *rebuilder) replace(draft string, made note) error {
	path, entries := r.bases[made.Partition].path, &r.spools[made.Partition]
	if r.announce == nil {
		return errors.Join(os.Rename(draft, path), entries.discard())
	}
	if err := cmp.Or(syncFile(draft), r.announce(made)); err != nil {
		return err
	}
	if err := os.Rename(draft, path); err != nil || entries.size() == 0 {
		return err
	}
	if err := folders.Sync(r.work); err != nil {
		return err
	}
	return entries.discard()
}
