package backup

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A cut may fall between a provisional take and its verdict. Its reply may have been delivered by then, or may never be, and only the
// log past the cut tells which. A take whose verdict is not there does not run, since a job that comes twice is better than a lost one.

const (
	// verdictWait is how long a backup follows the logs past its cut.
	verdictWait = time.Second
	// verdictSegments of an archive outlast the minute after which a primary gives a verdict itself.
	verdictSegments = 180
)

// openTakes are one partition's provisional takes at a cut.
type openTakes struct {
	cut clustermap.Position
	// records are those at the cut, with a commit record for each take that is known to have run since.
	records   *twophase.Records
	undecided []*twophase.Lock
}

func takesAt(cut clustermap.Position, records *twophase.Records) *openTakes {
	return &openTakes{cut, records, slices.DeleteFunc(slices.Clone(records.Locks()), func(lock *twophase.Lock) bool { return !lock.IsTake })}
}

// read takes the first verdict on each from some entries.
func (o *openTakes) read(chunks iter.Seq2[[]call.Entry, error]) error {
	var logged command.Call
	var step twophase.Step
	for entries, err := range chunks {
		if err != nil || len(o.undecided) == 0 {
			return err
		}
		for _, e := range entries {
			if e.Seq <= o.cut.Seq || logged.Decode(e.Payload) != nil || logged.StepHeader == nil || step.Decode(&logged) != nil || step.Kind != twophase.Finish {
				continue
			}
			if i := slices.Index(o.undecided, o.records.LockOf(&step)); i >= 0 {
				if o.undecided = slices.Delete(o.undecided, i, i+1); step.Commit {
					o.records = o.records.WithCommit(&step)
				}
			}
		}
	}
	return nil
}

// withVerdicts adds to a partition's records at the cut what has become of their takes.
func (r *rebuilder) withVerdicts(ctx context.Context, p clustermap.PartitionID, records *twophase.Records, decompressor *zstd.Decoder) (*twophase.Records, error) {
	takes := takesAt(r.cut[p], records)
	err := takes.read(r.spools[p].entries(decompressor))
	if err == nil && len(takes.undecided) > 0 && r.laterEntries != nil {
		err = takes.read(r.laterEntries(ctx, p, decompressor))
	}
	return takes.records, err
}

// followPastCut lets the spools gather verdicts. The cut holds without them, so a partition that has stopped is not waited for.
func (c *capture) followPastCut(ctx context.Context) {
	if c.cluster.currentMap().Level < clustermap.Level5 || !sleep(ctx, verdictWait) {
		return
	}
	if _, err := c.cutter.survey(ctx, c.links.current(c.cluster)); err == nil {
		ctx, cancel := context.WithTimeout(ctx, cutTimeout)
		defer cancel()
		_ = c.awaitOwn(ctx, c.cutter.surveyed)
	}
}

// entriesAfter yields a partition's entries in the segments that follow a cut's. A missing or damaged one ends them, and must not cost that cut.
func (a *archive) entriesAfter(ctx context.Context, cut segmentNumber, p clustermap.PartitionID, decompressor *zstd.Decoder) iter.Seq2[[]call.Entry, error] {
	return func(yield func([]call.Entry, error) bool) {
		for number := cut + 1; number <= cut+verdictSegments; number++ {
			_, rows, err := a.readSegment(ctx, number, func(r row) bool { return r.Partition == p })
			if err != nil {
				if !isDamage(err) {
					yield(nil, err)
				}
				return
			}
			for entries, err := range entriesIn(bytes.NewReader(slices.Concat(rows...)), decompressor) {
				if !yield(entries, err) {
					return
				}
			}
			if !yield(nil, nil) { // so that a reader who has enough can stop before the next segment
				return
			}
		}
	}
}
