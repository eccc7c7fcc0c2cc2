package backup

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A cut may fall between a provisional pop and its verdict. Its reply may have been delivered by then, or may never be, and the log past
// the cut tells which. A pop whose verdict is not there may have been acknowledged, so it runs, as it would had the cluster crashed then (P3).
// But an archive's cut notes which replies can have been delivered by its instant, and any other such pop is left out.

const (
	// verdictWait outlasts the minute after which a primary gives a verdict itself.
	verdictWait = 90 * time.Second
	// verdictSegments of an archive do too.
	verdictSegments = 180
)

// deliveredPops are those of a cut's open pops whose clients may have had their replies by its instant.
type deliveredPops struct {
	// Names are from transfer.NameOfPop.
	Names []string
}

// mayHave is true of every pop if nothing is known.
func (d *deliveredPops) mayHave(p clustermap.PartitionID, lock *twophase.Lock) bool {
	return d == nil || slices.Contains(d.Names, transfer.NameOfPop(p, lock)) || slices.Contains(d.Names, transfer.NameOfPop(p, nil))
}

// openPops are one partition's provisional pops at a cut.
type openPops struct {
	cut clustermap.Position
	// records are those at the cut, with a commit record for each pop that is known to have run since.
	records   *twophase.Records
	undecided []*twophase.Lock
}

func popsAt(cut clustermap.Position, records *twophase.Records) *openPops {
	return &openPops{cut, records, slices.DeleteFunc(slices.Clone(records.Locks()), func(lock *twophase.Lock) bool { return !lock.IsPop })}
}

// read takes the first verdict on each from some entries.
func (o *openPops) read(chunks iter.Seq2[[]call.Entry, error]) error {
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
			switch i := slices.Index(o.undecided, o.records.LockOf(&step)); {
			case i < 0:
			case step.Commit:
				o.undecided, o.records = slices.Delete(o.undecided, i, i+1), o.records.WithCommit(&step, 0)
			default:
				o.leaveOut(o.undecided[i])
			}
		}
	}
	return nil
}

// leaveOut drops a pop, and with it those that are stacked on it (P4).
func (o *openPops) leaveOut(lock *twophase.Lock) {
	dropped := append(o.records.Over(lock), lock)
	o.undecided = slices.DeleteFunc(o.undecided, func(other *twophase.Lock) bool { return slices.Contains(dropped, other) })
}

// leaveOutUndelivered follows the reading of verdicts. One that has a pop run holds for those under it.
func (o *openPops) leaveOutUndelivered(p clustermap.PartitionID, delivered *deliveredPops) {
	for _, lock := range slices.Clone(o.undecided) {
		if !delivered.mayHave(p, lock) && !slices.ContainsFunc(o.records.Over(lock), o.records.Confirms) {
			o.leaveOut(lock)
		}
	}
}

// conclude returns the records, once no more verdicts can be read.
func (o *openPops) conclude() *twophase.Records {
	records := o.records
	for _, lock := range o.undecided {
		records = records.WithCommit(new(twophase.FinishOfPop(lock.Attempt, lock.Slot, true)), 0)
	}
	return records
}

// withVerdicts adds to a partition's records at the cut what has become of their pops.
func (r *rebuilder) withVerdicts(ctx context.Context, p clustermap.PartitionID, records *twophase.Records, decompressor *zstd.Decoder) (*twophase.Records, error) {
	pops := popsAt(r.cut[p], records)
	err := pops.read(r.spools[p].entries(decompressor))
	if err == nil && len(pops.undecided) > 0 && r.laterEntries != nil {
		err = pops.read(r.laterEntries(ctx, p, decompressor))
	}
	pops.leaveOutUndelivered(p, r.delivered)
	return pops.conclude(), err
}

// followPastCut lets the spools gather verdicts. The cut holds without them, so a partition that has stopped costs only time.
func (c *capture) followPastCut(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, verdictWait)
	defer cancel()
	decided := make(cut, len(c.spools))
	_ = c.inParallel(ctx, c.own(), func(ctx context.Context, jobs <-chan int) error {
		primaries := primaryClient{cluster: c.cluster}
		defer primaries.close()
		for p := range jobs {
			decided[p] = primaries.awaitVerdicts(ctx, clustermap.PartitionID(p))
		}
		return nil
	})
	_ = c.awaitOwn(ctx, decided)
}

// awaitVerdicts returns a position by which the pops that are open now have all had their verdicts, or zero if it learns of none.
// It does not ask for their keys, which would have the primary give up on them sooner.
func (c *primaryClient) awaitVerdicts(ctx context.Context, p clustermap.PartitionID) clustermap.Position {
	var awaited []string
	for began, isFirst := time.Now(), true; ; isFirst = false {
		reply, err := c.deliver(ctx, transfer.Request{Verb: transfer.VerbPops, Partition: p}, nil)
		if err != nil || len(reply.Ends) != 1 {
			return clustermap.Position{}
		}
		awaited = slices.DeleteFunc(strings.Fields(reply.Reason), func(name string) bool { return !isFirst && !slices.Contains(awaited, name) })
		if len(awaited) == 0 {
			return reply.Ends[0].Position
		}
		if time.Since(began) >= time.Second {
			c.cluster.complain(fmt.Errorf("partition %d waits for a node or gateway to confirm a pop, for up to a minute", p))
		}
		sleep.For(ctx, retryPause)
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
