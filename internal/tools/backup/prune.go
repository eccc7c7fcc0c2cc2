package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"lanternfall.example/tallow/internal/base/sleep"
)

func (a *archiver) keepPruning(ctx context.Context) error {
	for sleep.For(ctx, max(a.checkpointInterval(), cutInterval)) {
		if err := a.prune(ctx); err != nil {
			return err
		}
	}
	return nil
}

// prune deletes what no instant within the archive's age needs. A failure only costs space, until the next try.
func (a *archiver) prune(ctx context.Context) error {
	if !a.clock.isSet() {
		return nil
	}
	if err := cmp.Or(a.pruneOnce(ctx), a.location.removeUnfinished(ctx, basesDir+"/")); errors.Is(err, errTakenOver) {
		return err
	} else if err != nil && ctx.Err() == nil {
		a.Progress(fmt.Sprintf("WARNING cannot prune the archive: %v", err))
	}
	return nil
}

func (a *archiver) pruneOnce(ctx context.Context) error {
	current, err := a.openArchive(ctx)
	if err != nil {
		return err
	}
	newest := a.lastHeader().Number
	if current.ID != a.ID || current.First > max(newest, 1) { // this run has slept for so long that no segment was left to fence it
		return errTakenOver
	}
	kept, err := current.cutAt(ctx, newest, a.clock.now()-a.keep.Milliseconds())
	if kept == nil {
		return err
	}
	if kept.Checkpoint > current.First {
		a.labelMutex.Lock()
		current.Format = max(current.Format, a.raisedFormat)
		err := current.moveStart(ctx, kept.Checkpoint)
		a.labelMutex.Unlock()
		if err != nil {
			return err
		}
	}
	return cmp.Or(a.findOldest(ctx, *current), current.removeUnneeded(ctx))
}

// moveStart writes the label before anything is deleted, so that no restore begins on that. A full disk must make room first.
func (a *archive) moveStart(ctx context.Context, first segmentNumber) error {
	a.First = first
	err := a.location.finish(ctx, labelFile, a.encode())
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return errors.Join(a.removeUnneeded(ctx), a.location.finish(ctx, labelFile, a.encode()))
	}
	return err
}

// removeUnneeded goes by the chains at the first checkpoint. No later chain reaches further back than they do.
func (a *archive) removeUnneeded(ctx context.Context) error {
	checkpoint, err := a.readHeader(ctx, a.First)
	if err != nil {
		return err
	}
	chains := make([]chain, a.Partitions)
	checkpoint.advance(chains)
	return errors.Join(a.removeBases(ctx, chains), a.removeSegments(ctx, firstNeeded(a.First, chains)))
}

// removeBases deletes those that were begun before their partition's base, whether or not they were ever finished.
func (a *archive) removeBases(ctx context.Context, chains []chain) error {
	names, err := a.location.list(ctx, basesDir)
	var old []string
	for _, name := range names {
		begun, p, ok := parseBaseName(name)
		if !ok || p >= len(chains) || chains[p].Base == nil {
			continue
		}
		if kept, _, _ := parseBaseName(chains[p].Base.Name); begun < kept {
			old = append(old, basesDir+"/"+name)
		}
	}
	return errors.Join(err, a.removeAll(ctx, old))
}

func (a *archive) removeSegments(ctx context.Context, needed segmentNumber) error {
	groups, err := a.numbered(ctx, segmentsDir)
	for _, group := range groups {
		first := group * groupSegments
		if first >= needed {
			break
		}
		names, err := a.location.list(ctx, first.group())
		whole := first+groupSegments <= needed
		var old []string
		for _, name := range names {
			if file := first.group() + "/" + name; whole || first.file() <= file && file < needed.file() {
				old = append(old, file)
			}
		}
		if err := errors.Join(err, a.removeAll(ctx, old)); err != nil {
			return err
		}
		if whole {
			_ = a.location.remove(ctx, first.group()) // a bucket has no such thing
		}
	}
	return err
}
