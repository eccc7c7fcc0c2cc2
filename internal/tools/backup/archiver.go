package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/tap"
	"lanternfall.example/tallow/internal/tools/admin"
)

const (
	cutInterval = time.Second
	// shortestGap is the least time between two cuts that counts as a gap. A failover takes less.
	shortestGap = 5 * time.Second
	// longestCheckpointInterval bounds the headers that a restart or a restore reads to learn the chains.
	longestCheckpointInterval = 5 * time.Minute
	// waitingLimit bounds the memory of the entries that wait for a segment. Beyond it they wait in the nodes' logs.
	// The segment that is being made of the last ones takes as much again, twice.
	waitingLimit = 64 << 20
	// cutPatience is how long a cut waits for a partition whose entries have stopped coming.
	cutPatience = time.Second
)

// ArchiveOptions configure Archive.
type ArchiveOptions struct {
	Options
	// Keep is how far back instants can be restored.
	Keep time.Duration
	// Ready is called when this run has stored a cut, and has read back the earlier files that it needs. It gets the cut's label in Unix milliseconds.
	// It is called again after the cluster has gone back to old folders.
	Ready func(instant int64)
	// Once ends the run there. It first renews the bases that are due, or a series of such runs would never do so.
	Once bool
}

// An archiver writes an archive.
type archiver struct {
	*archive
	keep    time.Duration
	once    bool
	ready   func(instant int64)
	cluster *cluster
	clock   clusterClock

	follower     *tap.Follower
	tracks       []track
	waitingBytes atomic.Int64

	// These belong to the goroutine that takes cuts.
	cutter         *tap.Cutter
	checkpointedAt time.Time
	// followed is the newest map of the history that the tracks follow.
	followed clustermap.Stamp
	// resumedAfter is the last segment of earlier runs.
	resumedAfter segmentNumber

	// labelMutex is held while the label is rewritten. raisedFormat is the one that this run has given it, or 0.
	labelMutex   sync.Mutex
	raisedFormat int

	// The rest says what is durable.
	mutex  sync.Mutex
	last   *header
	stored []chain
	// soundFrom is the first segment whose cut is not known to need a lost file. oldest is the first instant from there on, or 0.
	soundFrom segmentNumber
	oldest    int64
	// verified says that the newest chains have been read back.
	verified bool
	// cutAt is when the last cut was taken, or else when the command began.
	cutAt time.Time
}

// Archive keeps a cluster's history until ctx ends, in a new location or one that has its earlier history.
// Once it has started, it waits for as long as the cluster or S3 is away.
func Archive(ctx context.Context, options ArchiveOptions) error {
	options.Patience = math.MaxInt64 / 2
	for {
		if err := archiveOneHistory(ctx, options); !errors.Is(err, admin.ErrOtherHistory) {
			return err
		}
		options.Progress("the cluster has gone back to old folders, so the archiver starts again")
	}
}

func archiveOneHistory(ctx context.Context, options ArchiveOptions) error {
	if err := options.locate(); err != nil {
		return err
	}
	c, err := options.openCluster(ctx)
	if err != nil {
		return err
	}
	defer c.close()
	a := &archiver{keep: options.Keep, once: options.Once, ready: options.Ready, cluster: c, cutter: tap.NewCutter(c)}
	defer a.cutter.Close()
	if a.archive, err = c.openOrCreateArchive(ctx); err != nil {
		return err
	}
	work, clearWork, err := a.location.workFolder("")
	if err != nil {
		return err
	}
	defer clearWork()
	a.work = work
	if err := a.run(ctx); ctx.Err() == nil && !errors.Is(err, errDone) {
		return cmp.Or(a.withdrawIfGone(ctx), err)
	}
	return nil
}

var errDone = errors.New("the one instant is stored")

func (a *archiver) run(ctx context.Context) error {
	if err := a.resume(ctx); err != nil {
		return err
	}
	// Pruning may be what makes room for the first write, and no instant is added to a chain that has lost a file.
	for _, first := range []func(context.Context) error{a.prune, a.checkNewestPresent} {
		if err := first(ctx); err != nil {
			return err
		}
	}
	jobs, working := errgroup.WithContext(ctx)
	for _, job := range []func(context.Context) error{a.follower.Run, a.report, a.takeMissingBases, a.renewBases, a.takeCuts, a.keepPruning, a.keepChecking} {
		jobs.Go(func() error { return job(working) })
	}
	return jobs.Wait()
}

func (c *cluster) openOrCreateArchive(ctx context.Context) (*archive, error) {
	m := c.Map()
	stranger, err := c.location.stranger(ctx)
	if err == nil && stranger == "" {
		made := label{Kind: archiveKind, Format: m.Level.Formats().Archive, ID: rand.Uint64(), Cluster: m.Cluster, Partitions: len(m.Partitions), First: 1}
		err = c.location.create(ctx, labelFile, made.encode())
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	a, err := c.openArchive(ctx)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%q holds %q, and no archive; a new archive needs a new or empty folder", c.Dir, stranger)
	case err == nil && a.Cluster != m.Cluster:
		return nil, fmt.Errorf("%q is the archive of another cluster; give this one a new folder", c.Dir)
	}
	return a, err
}

// resume goes on from the last segment, if there is one.
func (a *archiver) resume(ctx context.Context) (err error) {
	if a.last, a.stored, err = a.newest(ctx); err != nil {
		return err
	}
	if a.oldest, err = a.oldestInstant(ctx, a.last.Number); err != nil {
		return err
	}
	asked := time.Now()
	a.clock.hear(a.cluster.askTime(ctx), asked)
	if a.cutAt, a.resumedAfter = time.Now(), a.last.Number; a.last.Cut != 0 {
		a.cutAt = a.cutAt.Add(-time.Duration(max(a.clock.now()-a.last.Instant, 0)) * time.Millisecond)
	}
	a.tracks = make([]track, a.Partitions)
	a.follower = tap.NewFollower(a.cluster, func(p int) tap.Sink { return &a.tracks[p] })
	a.follower.Full = func() bool { return a.waitingBytes.Load() >= waitingLimit }
	for p := range a.tracks {
		a.tracks[p].waitingBytes = &a.waitingBytes
		a.tracks[p].resume(a.stored[p])
	}
	if a.followed = a.last.Map; a.last.Number == 0 {
		a.followed = a.cluster.Map().Stamp()
	}
	a.checkHistory()
	return nil
}

// checkHistory starts every chain over, unless the cluster is known to have gone on from the map that they follow.
// One that went back to old folders may have other entries at the same positions, or never reach them.
func (a *archiver) checkHistory() {
	m := a.cluster.Map()
	if a.followed == (clustermap.Stamp{}) || !m.History().Remembers(a.followed) {
		a.Progress("the cluster's history may not be the one that was archived last, so every partition is copied again")
		for p := range a.tracks {
			a.tracks[p].startOver()
		}
	}
	a.followed = m.Stamp()
}

// durable returns the last segment's header, and the chains as of that. Neither changes later.
func (a *archiver) durable() (*header, []chain) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.last, a.stored
}

func (a *archiver) lastHeader() *header {
	last, _ := a.durable()
	return last
}

// takeCuts writes a segment about every cutInterval. One without a cut still lets the nodes trim their logs.
func (a *archiver) takeCuts(ctx context.Context) error {
	for writtenAt := time.Now(); ctx.Err() == nil; {
		next := time.Now().Add(cutInterval)
		a.checkHistory()
		taken, err := a.tryCut(ctx)
		if err != nil {
			a.follower.SetGoal(nil)
			next = time.Now().Add(retryPause/2 + rand.N(retryPause))
		}
		if err != nil && ctx.Err() == nil && time.Since(a.cutAt) >= shortestGap && !errors.Is(err, errNotReady) {
			a.cluster.complain(fmt.Errorf("no cut for %v: %w", time.Since(a.cutAt).Round(time.Second), err))
		}
		if err == nil || time.Since(writtenAt) >= 2*cutInterval {
			if err := a.writeSegment(ctx, taken); err != nil {
				return err
			}
			writtenAt = time.Now()
		}
		if err := a.makeRoomUntil(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

// makeRoomUntil stores the waiting entries whenever they take half their memory, so that the next cut's fit in the rest.
func (a *archiver) makeRoomUntil(ctx context.Context, end time.Time) error {
	for ok := true; ok; ok = time.Now().Before(end) && sleep.For(ctx, min(reachPoll, time.Until(end))) {
		if a.waitingBytes.Load() < waitingLimit/2 {
			continue
		}
		if err := a.writeSegment(ctx, takenCut{}); err != nil {
			return err
		}
	}
	return nil
}

// A takenCut has passed C5.
type takenCut struct {
	ends  cut
	began time.Time
	// label is no earlier than the cut's instant, so that a restore until some time has no write that was sent after it.
	label     int64
	versions  uint64
	delivered *deliveredPops
}

// errNotReady is no cause for complaint: bases show their own progress, and the rest takes a moment.
var errNotReady = errors.New("it lacks a base, the time, or a first survey")

// tryCut returns the zero takenCut with an error. None is final, since even a restore comes to an end.
func (a *archiver) tryCut(ctx context.Context) (takenCut, error) {
	if len(a.missingBases()) > 0 || !a.clock.isSet() {
		return takenCut{}, errNotReady
	}
	surveying, cancel := context.WithTimeout(ctx, tap.SurveyPatience)
	defer cancel()
	knowsBusiest, err := a.cutter.Survey(surveying)
	if err != nil {
		return takenCut{}, err
	}
	if !knowsBusiest {
		return takenCut{}, errNotReady
	}
	taken := takenCut{began: time.Now()}
	if taken.ends, err = a.cutter.Take(ctx); err != nil {
		return takenCut{}, err
	}
	taken.label, taken.versions = a.clock.now()+1, a.cutter.Versions()
	if names, isKnown := a.cutter.Delivered(); isKnown {
		taken.delivered = &deliveredPops{names}
	}
	a.follower.SetGoal(taken.ends)
	if err := await(ctx, a.follower, func(p int) *tail { return &a.tracks[p].tail }, taken.ends, cutPatience); err != nil {
		return takenCut{}, err
	}
	return taken, nil
}

func (a *archiver) checkpointInterval() time.Duration {
	return min(a.keep/8, longestCheckpointInterval)
}

// writeSegment stores the entries up to a cut, or all that wait if there is none.
func (a *archiver) writeSegment(ctx context.Context, taken takenCut) error {
	h, m := *a.last, a.cluster.Map()
	h.Archive, h.Number, h.Writer, h.Rows = a.ID, h.Number+1, a.follower.Reader, nil
	h.NodeMemory, h.IDRetention, h.Map, h.Delivered = roomiestPartition(m), m.IDRetention, a.followed, taken.delivered
	if taken.versions > h.Highest.Versions {
		h.Highest = transfer.Source{Time: taken.label, Versions: taken.versions}
	}
	if time.Since(a.checkpointedAt) >= a.checkpointInterval() || h.Checkpoint < a.firstSound() {
		h.Checkpoint, a.checkpointedAt = h.Number, time.Now()
	}
	var entries [][]byte
	hasCut := true
	for _, s := range a.takePortions(&h, taken.ends) {
		if hasCut = hasCut && s.atCut; s.changed {
			h.Rows, entries = append(h.Rows, s.row), append(entries, s.entries)
		}
	}
	if hasCut {
		h.noteCut(taken.label)
	} else if len(h.Rows) == 0 {
		return nil
	}
	if err := a.raiseFormat(ctx); err != nil {
		return err
	}
	if err := a.createSegment(ctx, &h, entries); err != nil {
		return err
	}
	if !a.noteStored(&h, taken) || a.ready == nil || a.once && a.hasOverdueBase() {
		return nil
	}
	a.ready(h.Instant)
	if a.ready = nil; a.once {
		return errDone
	}
	return nil
}

func (a *archiver) takePortions(h *header, ends cut) []portion {
	if ends == nil {
		ends = make(cut, len(a.tracks))
	}
	portions := make([]portion, len(a.tracks))
	var compressing sync.WaitGroup
	for worker := range chunkCompressors {
		compressing.Go(func() {
			for p := worker; p < len(portions); p += chunkCompressors {
				portions[p] = a.tracks[p].take(clustermap.PartitionID(p), h, ends[p])
			}
		})
	}
	compressing.Wait()
	return portions
}

func (h *header) noteCut(label int64) {
	label = max(label, h.Instant+1)
	if h.Cut != 0 && label-h.Instant >= shortestGap.Milliseconds() {
		h.Gaps, h.LastGap = h.Gaps+1, control.Period{From: h.Instant, To: label}
	}
	h.Cut, h.Instant = h.Number, label
}

var errTakenOver = errors.New("another run of `tallow archive` is writing to this archive, so this one stops")

// createSegment is what fences a second archiver: only one can create each number.
func (a *archiver) createSegment(ctx context.Context, h *header, entries [][]byte) error {
	err := a.location.create(ctx, h.Number.file(), encodeSegment(h, entries))
	if errors.Is(err, fs.ErrExist) {
		return errTakenOver
	}
	return err
}

// noteStored reports whether the segment has a cut that is known to be restorable.
func (a *archiver) noteStored(h *header, taken takenCut) bool {
	if h.Gaps > a.last.Gaps {
		a.Progress(fmt.Sprintf("WARNING the archive has a gap, with no instant to restore, from %v", h.LastGap))
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.last, a.stored = h, slices.Clone(a.stored)
	h.advance(a.stored)
	if h.Cut != h.Number || h.Checkpoint < a.soundFrom {
		return false
	}
	a.cutAt, a.oldest = taken.began, cmp.Or(a.oldest, h.Instant)
	return a.verified
}
