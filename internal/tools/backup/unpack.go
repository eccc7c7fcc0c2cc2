package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"time"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// findCut returns the header of the last cut that is not after until, or of the newest if that is zero.
func (a *archive) findCut(ctx context.Context, until time.Time) (*header, error) {
	last, err := a.lastNumber(ctx)
	if err != nil {
		return nil, err
	}
	wanted := int64(math.MaxInt64)
	if !until.IsZero() {
		wanted = until.UnixMilli()
	}
	h, err := a.cutAt(ctx, last, wanted)
	if err != nil {
		return nil, err
	}
	covered, err := a.covered(ctx, last)
	switch {
	case err != nil:
		return nil, err
	case covered.To == 0:
		return nil, fmt.Errorf("the archive in %q has no instant to restore yet", a.Dir)
	case h == nil:
		return nil, fmt.Errorf("the archive has nothing as old as %s; it covers %v", control.FormatInstant(wanted), covered)
	}
	a.Progress(fmt.Sprintf("the archive covers %v", covered))
	next, err := a.search(ctx, last, func(later *header) bool { return later.Instant >= wanted })
	if err != nil {
		return nil, err
	}
	gapEnd := wanted
	if next.late != nil && next.damage == nil {
		gapEnd = next.late.Instant
	}
	if !until.IsZero() && gapEnd-h.Instant >= shortestGap.Milliseconds() {
		a.Progress(fmt.Sprintf("WARNING %s is in a gap of the archive, or past its end; the last instant before it is %s",
			control.FormatInstant(wanted), control.FormatInstant(h.Instant)))
	}
	return h, nil
}

// manifestOf describes a backup of a cut, but not yet its files.
func (a *archive) manifestOf(h *header) *Manifest {
	instant := time.UnixMilli(h.Instant).UTC()
	return &Manifest{
		Kind: manifestKind, Format: newestFormats.Backup, Cluster: a.Cluster, Started: instant, Finished: instant, Instant: instant,
		NodeMemory: h.NodeMemory, Partitions: make([]File, a.Partitions), Checksum: a.nameOfCut(h.Number),
	}
}

func (a *archive) nameOfCut(number segmentNumber) string { return fmt.Sprint(a.ID, "/", number) }

// unpack makes some files of a backup of one cut, in the work folder, and enters them in its manifest.
func (a *archive) unpack(ctx context.Context, h *header, manifest *Manifest, files []int, export exporter) error {
	chains, err := a.chainsAt(ctx, h)
	if err != nil {
		return err
	}
	options := a.Options
	options.location = folder(a.work)
	m, err := options.newMaterial(a.Partitions, h.IDRetention)
	if err != nil {
		return err
	}
	for _, c := range chains {
		m.cut, manifest.Generation = append(m.cut, c.End), max(manifest.Generation, c.End.Epoch.Generation())
	}
	r := m.newRebuilder(manifest)
	r.fetch = func(ctx context.Context, partitions []int) error {
		if err := a.fetchBases(ctx, chains, partitions, m); err != nil {
			return err
		}
		return a.fetchEntries(ctx, h, chains, partitions, m)
	}
	r.laterEntries = func(ctx context.Context, p clustermap.PartitionID, decompressor *zstd.Decoder) iter.Seq2[[]call.Entry, error] {
		return a.entriesAfter(ctx, h.Number, p, decompressor)
	}
	r.export, r.delivered = export, h.Delivered
	return errors.Join(r.rebuild(ctx, files), m.clear())
}

func (a *archive) fetchBases(ctx context.Context, chains []chain, partitions []int, into *material) error {
	meter := a.newMeter("fetching bases", len(partitions))
	return a.inParallel(ctx, partitions, func(ctx context.Context, jobs <-chan int) error {
		for p := range jobs {
			if err := a.fetchBase(ctx, chains[p].Base, &into.bases[p], meter); err != nil {
				return err
			}
			meter.add(1, 0)
		}
		return nil
	})
}

func (a *archive) fetchBase(ctx context.Context, stored *storedBase, into *base, meter *meter) error {
	file, err := createNew(into.path)
	if err != nil {
		return err
	}
	into.bytes, into.sortedSetBytes = stored.Bytes, stored.SortedSetBytes
	return errors.Join(a.readBase(ctx, stored, meter.writer(ctx, file)), file.Close())
}

// readBase copies a base's file, which is sound only if the result is nil.
func (a *archive) readBase(ctx context.Context, stored *storedBase, into io.Writer) error {
	source, _, err := a.openFile(ctx, stored.file())
	if err != nil {
		return err
	}
	defer source.Close()
	sum := sha256.New()
	_, err = io.Copy(io.MultiWriter(into, sum), readerFunc(func(buffer []byte) (int, error) {
		count, err := source.Read(buffer)
		if ignore(err, io.EOF) != nil {
			err = a.damaged(stored.file(), err)
		}
		return count, err
	}))
	if err == nil && !bytes.Equal(sum.Sum(nil), stored.SHA256) {
		err = a.damaged(stored.file(), errChecksum)
	}
	return err
}

// fetchEntries fills the partitions' spools, perhaps from a little before their bases.
func (a *archive) fetchEntries(ctx context.Context, last *header, chains []chain, partitions []int, into *material) error {
	first, needs := last.Number+1, make([]bool, len(chains))
	for _, p := range partitions {
		if needs[p] = !chains[p].idle(); needs[p] {
			first = min(first, chains[p].From)
		}
	}
	meter := a.newMeter("fetching entries", int(last.Number+1-first))
	meter.unit = "segments"
	wanted := func(number segmentNumber, r row) bool {
		return needs[r.Partition] && number >= chains[r.Partition].From
	}
	// Most rows are tiny, and each write to a spool opens its file.
	const gatheredLimit = 32 << 20
	gathered, gatheredBytes := map[*spool][]byte{}, 0
	return a.eachSegment(ctx, first, last.Number, wanted, func(h *header, entries [][]byte) error {
		for i, r := range h.Rows {
			if s := &into.spools[r.Partition]; len(entries[i]) > 0 {
				gathered[s], gatheredBytes = append(gathered[s], entries[i]...), gatheredBytes+len(entries[i])
				meter.add(0, len(entries[i]))
			}
		}
		if meter.add(1, 0); gatheredBytes < gatheredLimit && h.Number < last.Number {
			return nil
		}
		for s, frames := range gathered {
			if err := s.write(frames); err != nil {
				return err
			}
		}
		clear(gathered)
		gatheredBytes = 0
		return nil
	})
}
