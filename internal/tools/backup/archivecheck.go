package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/tap"
)

// Each new instant rests on files that were written long before, and may have been lost since. So the archiver keeps looking
// at them. It copies again the partitions whose newest chains are broken, and reports only the instants after the last loss.

// keepChecking gives each check a small share of the time, so that those of a large archive come less often.
func (a *archiver) keepChecking(ctx context.Context) error {
	checks, ctx := errgroup.WithContext(ctx)
	repeat := func(check func(context.Context) error, rest int64) {
		checks.Go(func() error {
			for {
				began := time.Now()
				err := check(ctx)
				if took := min(time.Since(began), longestCheck); err != nil || !sleep.For(ctx, max(time.Duration(rest)*took, cutInterval)) {
					return err
				}
			}
		})
	}
	repeat(a.checkNewestPresent, 20)
	repeat(a.checkOlderPresent, 100)
	repeat(a.checkNewestContent, 2000)
	repeat(a.checkOlderContent, 2000)
	return checks.Wait()
}

// longestCheck bounds what a check's time counts for, since it may have waited out an outage.
const longestCheck = 30 * time.Second

// checkNewest takes what finds the lost bases of the last segment's chains, and any loss among their segments.
func (a *archiver) checkNewest(ctx context.Context, find func(last *header, chains []chain, lostBases []error) error) error {
	for {
		last, chains := a.durable()
		lostBases := make([]error, len(chains))
		var lostSegment error
		if slices.ContainsFunc(chains, func(c chain) bool { return c.Base != nil }) {
			if lostSegment = find(last, chains, lostBases); lostSegment != nil && !isDamage(lostSegment) {
				return lostSegment
			}
		}
		current, err := a.reopen(ctx)
		loss := cmp.Or(lostSegment, cmp.Or(lostBases...))
		if err != nil || loss == nil {
			return err
		}
		if current.First > last.Checkpoint && last != a.lastHeader() { // it may have been pruned meanwhile
			continue
		}
		broken := 0
		for p, c := range chains {
			if cmp.Or(lostSegment, lostBases[p]) != nil && a.tracks[p].abandon(c.Base) {
				broken++
			}
		}
		if broken == 0 && last.Checkpoint < a.firstSound() {
			return nil
		}
		// The segment that is being written may still rest on what is lost.
		return a.disown(ctx, current, a.lastHeader().Number+2, loss)
	}
}

func (a *archiver) checkNewestPresent(ctx context.Context) error {
	return a.checkNewest(ctx, func(last *header, chains []chain, lostBases []error) error {
		files := a.newInventory()
		if err := files.findBases(ctx, chains, lostBases); err != nil {
			return err
		}
		return files.findSegments(ctx, firstNeeded(last.Checkpoint, chains), last.Number)
	})
}

func (a *archiver) checkNewestContent(ctx context.Context) error {
	a.mutex.Lock()
	options := a.Options
	if a.verified { // nobody waits for it
		options.Progress = func(string) {}
	}
	a.mutex.Unlock()
	err := a.checkNewest(ctx, func(last *header, chains []chain, lostBases []error) error {
		meter := options.newMeter("checking bases", len(chains))
		if err := a.inParallel(ctx, rand.Perm(len(chains)), func(ctx context.Context, jobs <-chan int) error {
			for p := range jobs {
				if base := chains[p].Base; base != nil {
					lostBases[p] = a.readBase(ctx, base, meter.writer(ctx, io.Discard))
				}
				if meter.add(1, 0); lostBases[p] != nil && !isDamage(lostBases[p]) {
					return lostBases[p]
				}
			}
			return nil
		}); err != nil {
			return err
		}
		first := firstNeeded(last.Checkpoint, chains)
		meter = options.newMeter("checking entries", int(last.Number+1-first))
		meter.unit = "segments"
		wanted := func(number segmentNumber, r row) bool { return number >= chains[r.Partition].From }
		return a.eachSegment(ctx, first, last.Number, wanted, func(_ *header, entries [][]byte) error {
			for _, frames := range entries {
				meter.add(0, len(frames))
			}
			meter.add(1, 0)
			return nil
		})
	})
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.verified = err == nil
	return err
}

// A stretch is what the instants from one checkpoint to the next need.
type stretch struct {
	// chains are as of the checkpoint.
	chains []chain
	// first and last bound its segments. Later stretches have needed those from seenFrom on.
	first, checkpoint, last, seenFrom segmentNumber
}

func (a *archiver) checkOlderPresent(ctx context.Context) error {
	files := a.newInventory()
	return a.checkOlder(ctx, func(s stretch) error {
		lostBases := make([]error, len(s.chains))
		if err := files.findBases(ctx, s.chains, lostBases); err != nil {
			return err
		}
		return cmp.Or(files.findSegments(ctx, s.first, s.seenFrom-1), cmp.Or(lostBases...))
	})
}

// checkOlderContent also finds the bases that came and went between two checkpoints. It reads the whole archive, so it rests as it goes.
func (a *archiver) checkOlderContent(ctx context.Context) error {
	const work, rest = 10 * time.Second, 20
	isRead, rested := map[string]bool{}, time.Now()
	pace := func() error {
		if took := min(time.Since(rested), longestCheck); took >= work {
			sleep.For(ctx, rest*took)
			rested = time.Now()
		}
		return ctx.Err()
	}
	return a.checkOlder(ctx, func(s stretch) error {
		for number := s.first; number <= s.last; number++ {
			if s.seenFrom <= number && number < s.checkpoint {
				continue
			}
			h, _, err := a.readSegment(ctx, number, func(row) bool { return number < s.seenFrom })
			if err := cmp.Or(pace(), err); err != nil {
				return err
			}
			for _, r := range h.Rows {
				if number < s.checkpoint || r.Base == nil || isRead[r.Base.Name] {
					continue
				}
				isRead[r.Base.Name] = true
				err := a.readBase(ctx, r.Base, io.Discard)
				if err := cmp.Or(pace(), err); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// checkOlder goes back from checkpoint to checkpoint, as far as the first whose instants have lost a file.
func (a *archiver) checkOlder(ctx context.Context, check func(stretch) error) error {
	current, err := a.reopen(ctx)
	if err != nil {
		return err
	}
	sound := a.lastHeader().Checkpoint
	seenFrom := sound
	stepBack := func() error {
		before, err := a.readHeader(ctx, sound-1)
		if err != nil {
			return err
		}
		checkpoint, err := a.readHeader(ctx, before.Checkpoint)
		if err != nil {
			return err
		}
		chains := make([]chain, a.Partitions)
		checkpoint.advance(chains)
		first := min(firstNeeded(checkpoint.Number, chains), seenFrom)
		if err = check(stretch{chains: chains, first: first, checkpoint: checkpoint.Number, last: before.Number, seenFrom: seenFrom}); err == nil {
			sound, seenFrom = checkpoint.Number, first
		}
		return err
	}
	for err == nil && sound > max(current.First, a.firstSound()) {
		err = stepBack()
	}
	if !isDamage(err) {
		return err
	}
	loss := err
	if current, err = a.reopen(ctx); err != nil || sound <= max(current.First, a.firstSound()) { // it has been pruned meanwhile
		return err
	}
	return a.disown(ctx, current, sound, loss)
}

// disown stops reporting the instants before a checkpoint, which may have yet to be written.
func (a *archiver) disown(ctx context.Context, current *archive, checkpoint segmentNumber, loss error) error {
	a.Progress(fmt.Sprintf("WARNING %v; the instants that need it are lost, and later ones will not need it", loss))
	a.mutex.Lock()
	if a.soundFrom = max(a.soundFrom, checkpoint); a.soundFrom > a.last.Cut {
		a.oldest = 0
	}
	a.mutex.Unlock()
	return a.findOldest(ctx, *current)
}

func (a *archiver) firstSound() segmentNumber {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.soundFrom
}

// findOldest takes the archive with its present label.
func (a *archiver) findOldest(ctx context.Context, current archive) error {
	soundFrom := a.firstSound()
	current.First = max(current.First, soundFrom)
	oldest, err := current.oldestInstant(ctx, a.lastHeader().Number)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if oldest != 0 && a.soundFrom == soundFrom {
		a.oldest = oldest
	}
	return err
}

// reopen reads the label again.
func (a *archiver) reopen(ctx context.Context) (*archive, error) {
	current, err := a.openArchive(ctx)
	if err == nil && current.ID != a.ID {
		err = a.damaged(labelFile, errors.New("it is another archive's now"))
	}
	return current, err
}

// withdrawIfGone is for a run that has failed. If that has lost its label, it tells the nodes that nothing can be restored.
func (a *archiver) withdrawIfGone(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, tap.SilenceTimeout)
	defer cancel()
	loss := a.newInventory().find(ctx, labelFile)
	if loss == nil {
		_, loss = a.reopen(ctx)
	}
	if !isDamage(loss) || a.last == nil {
		return nil
	}
	a.oldest = 0
	_ = a.cluster.tellEveryNode(ctx, a.reportFor) // the others show a growing lag
	return fmt.Errorf("%w; no instant can be restored from there, so put the archive back, or begin a new one", loss)
}
