package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// oldestBase bounds the segments that a restore reads.
	oldestBase = 24 * time.Hour
	// leastReplaced is the size up to which entries are replayed, however small their base is. It takes a few seconds.
	leastReplaced = 32 << 20
)

func baseName(segment segmentNumber, p int) string {
	return fmt.Sprintf("%012d-%05d-%08x.zst", segment, p, rand.Uint32())
}

// parseBaseName is the reverse of baseName.
func parseBaseName(name string) (segment segmentNumber, p int, ok bool) {
	_, err := fmt.Sscanf(name, "%d-%d-", &segment, &p)
	return segment, p, err == nil && p >= 0
}

func (b *storedBase) file() string { return basesDir + "/" + b.Name }

// missingBases returns the partitions without which no cut can be taken.
func (a *archiver) missingBases() (partitions []int) {
	for p := range a.tracks {
		if base, _ := a.tracks[p].newestBase(); base == nil {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

func (a *archiver) takeMissingBases(ctx context.Context) error {
	for sleep.For(ctx, 2*reachPoll) {
		missing := a.missingBases()
		rand.Shuffle(len(missing), func(i, j int) { missing[i], missing[j] = missing[j], missing[i] })
		meter := a.newMeter("copying", len(missing))
		err := a.inParallel(ctx, missing, func(ctx context.Context, jobs <-chan int) error {
			taker := a.newBaseTaker(meter)
			defer taker.primaries.close()
			for p := range jobs {
				if err := taker.take(ctx, p); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// renewBases takes one at a time, beside the cuts, which go on from the old base meanwhile.
func (a *archiver) renewBases(ctx context.Context) error {
	quiet := Options{Progress: func(string) {}}
	taker := a.newBaseTaker(quiet.newMeter("", 0))
	defer taker.primaries.close()
	for sleep.For(ctx, cutInterval) {
		for _, p := range rand.Perm(len(a.tracks)) {
			if !a.isDue(a.tracks[p].newestBase()) {
				continue
			}
			if err := taker.take(ctx, p); err != nil {
				return err
			}
		}
	}
	return nil
}

// isDue reports whether the entries after a base would take long to replay, or keep old segments from being pruned.
func (a *archiver) isDue(base *storedBase, logged int64) bool {
	if base == nil || logged == 0 {
		return false
	}
	outgrown := logged > max(base.Bytes, leastReplaced)
	old := a.clock.now()-base.Taken > min(a.keep/2, oldestBase).Milliseconds()
	return outgrown || old
}

// hasOverdueBase reports whether the last segment rests on a base of an earlier run that is due.
func (a *archiver) hasOverdueBase() bool {
	_, chains := a.durable()
	return slices.ContainsFunc(chains, func(c chain) bool {
		if !a.isDue(c.Base, c.Logged) {
			return false
		}
		begun, _, _ := parseBaseName(c.Base.Name)
		return begun <= a.resumedAfter
	})
}

// A baseTaker is one worker's means of archiving bases.
type baseTaker struct {
	*archiver
	primaries  primaryClient
	compressor *zstd.Encoder
	meter      *meter
}

func (a *archiver) newBaseTaker(meter *meter) *baseTaker {
	return &baseTaker{a, primaryClient{cluster: a.cluster}, newCompressor(), meter}
}

// take fails only if the archive can't be written. After the cluster's refusal, the base is simply still due.
func (t *baseTaker) take(ctx context.Context, p int) error {
	segment := t.lastHeader().Number + 1
	renewal, stored := t.tracks[p].renew(segment), &storedBase{Name: baseName(segment, p), Taken: t.clock.now()}
	made := base{path: filepath.Join(t.work, stored.file())}
	if err := folder(t.work).makeWayTo(stored.file()); err != nil {
		return err
	}
	request := transfer.Request{Verb: transfer.VerbBase, Partition: clustermap.PartitionID(p), Reader: t.follower.Reader}
	if err := made.fetch(ctx, &t.primaries, request, renewal.begin, t.compressor, t.meter); err != nil {
		_ = os.Remove(made.path) // there may be none
		if isLocal(err) || ctx.Err() != nil {
			return err
		}
		t.cluster.complain(err)
		sleep.For(ctx, retryPause)
		return nil
	}
	if err := t.location.keep(ctx, stored.file(), made.path); err != nil {
		return err
	}
	stored.Bytes, stored.SortedSetBytes, stored.SHA256 = made.bytes, made.sortedSetBytes, made.sha256
	renewal.finish(stored)
	t.meter.add(1, 0)
	return nil
}
