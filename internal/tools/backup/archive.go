package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// An archive is a folder:
//
//	archive.json                       says whose it is, and how far back it goes
//	bases/SEGMENT-PARTITION-RANDOM     a base, begun before that segment was written
//	segments/GROUP/NUMBER              see segment.go
const (
	labelFile   = "archive.json"
	basesDir    = "bases"
	segmentsDir = "segments"
	archiveKind = "tallow archive"
)

// A label is the content of labelFile.
type label struct {
	Kind       string               `json:"kind"`
	Format     int                  `json:"format"`
	ID         uint64               `json:"id,string"`
	Cluster    clustermap.ClusterID `json:"cluster,string"`
	Partitions int                  `json:"partitions"`
	// First is the checkpoint before which cuts have been pruned.
	First segmentNumber `json:"first"`
	// Checksum is the CRC-32 of the compact encoding of the other fields.
	Checksum uint32 `json:"checksum,omitempty"`
}

func (l label) checksum() uint32 {
	l.Checksum = 0
	text, _ := json.Marshal(l) // these types always encode
	return crc32.ChecksumIEEE(text)
}

func (l label) encode() []byte {
	l.Checksum = l.checksum()
	text, _ := json.MarshalIndent(l, "", " ")
	return append(text, '\n')
}

// An archive reads one. Any goroutine may use it.
type archive struct {
	Options
	label
}

// openArchive fails with fs.ErrNotExist if the location has no label.
func (o Options) openArchive(ctx context.Context) (*archive, error) {
	text, err := o.readSmall(ctx, labelFile)
	if err != nil {
		return nil, err
	}
	a := &archive{Options: o}
	switch err := json.Unmarshal(text, &a.label); {
	case a.Kind == archiveKind && a.Format > newestFormats.Archive:
		return nil, fmt.Errorf("archive %q has format %d, from a newer Tallow; this one reads format %d", o.Dir, a.Format, newestFormats.Archive)
	case err != nil:
		return nil, a.damaged(labelFile, err)
	case a.Checksum != a.checksum():
		return nil, a.damaged(labelFile, errChecksum)
	}
	return a, nil
}

// numbered lists, in order, the names in a folder that are numbers.
func (a *archive) numbered(ctx context.Context, dir string) (numbers []segmentNumber, err error) {
	names, err := a.location.list(ctx, dir)
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			numbers = append(numbers, segmentNumber(number))
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// lastNumber returns the last segment's, or 0.
func (a *archive) lastNumber(ctx context.Context) (segmentNumber, error) {
	groups, err := a.numbered(ctx, segmentsDir)
	if err != nil {
		return 0, err
	}
	for _, group := range slices.Backward(groups) {
		numbers, err := a.numbered(ctx, (group * groupSegments).group())
		if err != nil {
			return 0, err
		}
		if len(numbers) > 0 {
			return numbers[len(numbers)-1], nil
		}
	}
	return 0, nil
}

// newest returns the header and the chains from which an archiver goes on. If those have been damaged, the chains are
// empty: all partitions are then copied again, so that no later instant needs an earlier file.
func (a *archive) newest(ctx context.Context) (*header, []chain, error) {
	last, err := a.lastNumber(ctx)
	if last == 0 {
		return new(header), make([]chain, a.Partitions), err
	}
	var chains []chain
	h, _, err := a.readSegment(ctx, last, func(row) bool { return true })
	if err == nil {
		chains, err = a.chainsAt(ctx, h)
	}
	if !isDamage(err) {
		return h, chains, err
	}
	a.Progress(fmt.Sprintf("WARNING %v; the instants from there until now may be lost, and the archive goes on from new copies", err))
	sound, err := a.lastSound(ctx, last)
	h = cmp.Or(sound, new(header))
	h.Number = last
	return h, make([]chain, a.Partitions), err
}

// lastSound returns the newest header that can be read, or nil.
func (a *archive) lastSound(ctx context.Context, last segmentNumber) (*header, error) {
	found, err := a.search(ctx, last, func(*header) bool { return false })
	return found.early, err
}

// A boundary is where the headers begin to be late. Either side may be nil.
type boundary struct {
	early, late *header
	// damage, if set, is that of the segment after early, which may or may not be late.
	damage error
}

// search looks among the segments up to last, and steps over damaged ones. Lateness must never end.
func (a *archive) search(ctx context.Context, last segmentNumber, isLate func(*header) bool) (found boundary, _ error) {
	for low, middle, end := a.First, last, last+1; low < end; middle = low + (end-low)/2 {
		h, damage := a.readHeader(ctx, middle)
		err := damage
		for next := middle + 1; isDamage(err) && next < end; next++ {
			h, err = a.readHeader(ctx, next)
		}
		switch {
		case err != nil && !isDamage(err):
			return boundary{}, err
		case h == nil || isLate(h):
			end, found.late, found.damage = middle, cmp.Or(h, found.late), damage
		default:
			low, found.early = h.Number+1, h
		}
	}
	return found, nil
}

// cutAt returns the header of the last cut that is not after a time, or nil if that has been pruned or there is none.
func (a *archive) cutAt(ctx context.Context, last segmentNumber, unixMilli int64) (*header, error) {
	found, err := a.search(ctx, last, func(h *header) bool { return h.Instant > unixMilli })
	switch h := found.early; {
	case h == nil || h.Cut < a.First:
		return nil, cmp.Or(err, found.damage)
	case found.damage != nil && h.Instant < unixMilli:
		return nil, fmt.Errorf("%w; for the last instant before it, give --until %s", found.damage, control.FormatInstant(h.Instant))
	case h.Cut == h.Number:
		return h, nil
	default:
		return a.readHeader(ctx, h.Cut)
	}
}

// oldestInstant returns that of the first cut that can be restored, or 0.
func (a *archive) oldestInstant(ctx context.Context, last segmentNumber) (int64, error) {
	found, err := a.search(ctx, last, func(h *header) bool { return h.Cut >= a.First })
	if found.late == nil {
		return 0, err
	}
	return found.late.Instant, nil
}

// covered returns the period from the first instant to the last whose header is sound.
func (a *archive) covered(ctx context.Context, last segmentNumber) (period control.Period, err error) {
	sound, err := a.lastSound(ctx, last)
	if sound == nil {
		return period, err
	}
	period.To = sound.Instant
	period.From, err = a.oldestInstant(ctx, sound.Number)
	return period, err
}

// chainsAt returns every partition's chain as of a segment.
func (a *archive) chainsAt(ctx context.Context, h *header) ([]chain, error) {
	chains := make([]chain, a.Partitions)
	return chains, a.eachSegment(ctx, h.Checkpoint, h.Number, func(segmentNumber, row) bool { return false }, func(h *header, _ [][]byte) error {
		h.advance(chains)
		return nil
	})
}

// eachSegment reads several segments at a time, as readSegment does, and visits them in order.
func (a *archive) eachSegment(ctx context.Context, first, last segmentNumber, wanted func(segmentNumber, row) bool, visit func(*header, [][]byte) error) error {
	readers, reading := errgroup.WithContext(ctx)
	readers.SetLimit(a.Parallel)
	turn := make(chan struct{})
	close(turn)
	for number := first; number <= last && reading.Err() == nil; number++ {
		mine, next := turn, make(chan struct{})
		turn = next
		readers.Go(func() error {
			h, entries, err := a.readSegment(reading, number, func(r row) bool { return wanted(number, r) })
			if err != nil {
				return err
			}
			select {
			case <-reading.Done():
				return reading.Err()
			case <-mine:
			}
			if err = visit(h, entries); err == nil {
				close(next)
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
