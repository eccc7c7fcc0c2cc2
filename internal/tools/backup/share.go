package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/internal/base/folders"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/tap"
)

// A Share is one of several equal parts of a backup or a restore. The zero Share is the whole.
type Share struct{ Number, Of int }

// UnmarshalText reads a Share such as 2/4.
func (s *Share) UnmarshalText(text []byte) error {
	_, _ = fmt.Sscanf(string(text), "%d/%d", &s.Number, &s.Of) // printing it again shows any fault
	if s.String() != string(text) || s.Number < 1 || s.Number > s.Of {
		return fmt.Errorf("%q is not a share such as 2/4", text)
	}
	return nil
}

func (s Share) String() string { return fmt.Sprintf("%d/%d", s.Number, s.Of) }

// owner returns the number of the share that has a job.
func (s Share) owner(job int) int { return job%s.Of + 1 }

func (s Share) has(job int) bool { return s.Of == 0 || s.owner(job) == s.Number }

// own returns the share's partitions, shuffled.
func (m *material) own() []int {
	return slices.DeleteFunc(rand.Perm(len(m.bases)), func(p int) bool { return !m.Share.has(p) })
}

// errHopeless ends the message of a failure that every later run would meet too.
var errHopeless = errors.New("so this backup cannot be finished; delete it, and start again")

// A taker is one run of one share of a backup.
type taker struct {
	*rebuilder
	cluster *cluster
	board   *board
	journal *journal
}

// takeShare writes the share's files, going on from wherever its last run stopped, and posts its part of the manifest.
func (c *cluster) takeShare(ctx context.Context, b *board) error {
	m, manifest := c.Map(), c.newManifest()
	gathered, err := c.newMaterial(len(m.Partitions), m.IDRetention)
	if err != nil {
		return err
	}
	t := &taker{rebuilder: gathered.newRebuilder(manifest), cluster: c, board: b}
	if t.journal, err = openJournal(t.scratch()); err != nil {
		return err
	}
	t.announce, t.learnPivots, manifest.Started = t.journal.addDurably, t.exchangeRecords, t.journal.begun
	// The share's last run may have posted more before it let go of the journal.
	if err = b.refresh(ctx); err == nil && !b.has(c.Share.Number, filesNotice) {
		if err = alongside(ctx, b.pulse, t.writeFiles); err == nil {
			manifest.Format, manifest.Finished = c.formats(ctx).Backup, time.Now().UTC()
			err = b.post(ctx, filesNotice, manifest)
		}
	}
	t.journal.close()
	if ignore(err, errFinished) != nil {
		return err
	}
	return errors.Join(err, t.clear())
}

func (t *taker) writeFiles(ctx context.Context) error {
	r, votes, err := t.board.standing(ctx, 1)
	if err == nil {
		err = t.recoverAll(ctx, votes != nil)
	}
	if err == nil && votes == nil {
		votes, err = t.newCapture().gather(ctx, r)
	}
	if err != nil {
		return err
	}
	left, err := t.adopt(votes)
	if err != nil {
		return err
	}
	return alongside(ctx, t.releaseLogs, func(ctx context.Context) error {
		if err := t.rebuild(ctx, left); err != nil {
			return err
		}
		if err := folders.Sync(t.work); err != nil {
			return err
		}
		// The checksums are of what was written, and only a reading shows that the location still holds that.
		_, err := t.checkFiles(ctx, t.manifest, t.own())
		if isDamage(err) {
			err = fmt.Errorf("%w, %w", err, errHopeless)
		}
		return err
	})
}

// adopt takes the cut that all have voted for, and returns the partitions that have yet to be replayed.
func (t *taker) adopt(votes []vote) (left []int, err error) {
	if votes[t.Share.Number-1].Holder != t.journal.holder {
		return nil, fmt.Errorf("the copies for its instant are in the --work-dir of another run, and it can go on only there; nothing can replace them if they are gone, %w", errHopeless)
	}
	t.cut, t.manifest.Instant = votes[cuttingShare-1].Cut, votes[cuttingShare-1].Instant
	left = slices.DeleteFunc(t.own(), func(p int) bool { return t.verdicts.has(clustermap.PartitionID(p)) })
	for _, p := range left {
		if reached, _ := t.spools[p].reach(t.cut[p]); !reached {
			return nil, fmt.Errorf("%q or its entries have been damaged since the instant, %w", t.bases[p].path, errHopeless)
		}
	}
	return left, nil
}

// releaseLogs only saves the nodes some room, since their leases run out anyway.
func (t *taker) releaseLogs(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tap.DialTimeout)
	defer cancel()
	_ = t.cluster.forgetReader(ctx, t.journal.holder)
	return nil
}

// recoverAll takes up what earlier runs have left in the work folder.
func (t *taker) recoverAll(ctx context.Context, hasCut bool) error {
	if err := t.clearDrafts(); err != nil || len(t.journal.earlier) == 0 {
		return err
	}
	own := t.own()
	meter, stages := t.newMeter("resuming", len(own)), make([]stage, len(t.bases))
	err := t.inParallel(ctx, own, func(ctx context.Context, jobs <-chan int) error {
		decompressor := newDecompressor()
		for p := range jobs {
			n, err := t.journal.identify(ctx, p, t.bases[p].path, meter)
			// Without a cut, what has been replayed is of a backup that has since been deleted from its bucket.
			if usable := n.Stage == copied || n.Stage != "" && hasCut; usable {
				stages[p], err = n.Stage, t.recoverOne(ctx, n, decompressor)
			}
			if err != nil {
				return err
			}
			meter.add(1, 0)
		}
		return nil
	})
	count := map[stage]int{}
	for _, s := range stages {
		count[s]++
	}
	if err == nil {
		t.Progress(fmt.Sprintf("going on with an unfinished backup: %d of %d partitions are copied, and %d of those are replayed",
			count[copied]+count[locked]+count[exported], len(own), count[exported]))
	}
	return err
}

func (t *taker) recoverOne(ctx context.Context, n note, decompressor *zstd.Decoder) error {
	p, base := clustermap.PartitionID(n.Partition), &t.bases[n.Partition]
	base.bytes, base.sortedSetBytes, base.taken = n.File.Bytes, n.SortedSetBytes, 1
	if n.Stage == copied {
		defer t.spools[p].allow(base.bytes)
		return t.spools[p].reopen(n.Position, decompressor)
	}
	if err := t.verdicts.learn(p, n.Records, n.Stage == locked); err != nil || n.Stage == locked {
		return err
	}
	t.manifest.Partitions[p] = n.File
	if _, err := os.Stat(base.path); err != nil {
		return ignore(err, fs.ErrNotExist)
	}
	return t.location.keep(ctx, partitionFile(p), base.path)
}

// exchangeRecords shows the other shares this one's records, and learns theirs of some partitions.
func (t *taker) exchangeRecords(ctx context.Context, pivots []int) error {
	if err := t.board.post(ctx, recordsNotice, t.verdicts.encode()); err != nil {
		return err
	}
	byOwner := map[int][]clustermap.PartitionID{}
	for _, p := range pivots {
		byOwner[t.Share.owner(p)] = append(byOwner[t.Share.owner(p)], clustermap.PartitionID(p))
	}
	for share, wanted := range byOwner {
		if err := t.board.await(ctx, recordsNotice, []int{share}); err != nil {
			return err
		}
		var records map[clustermap.PartitionID][]byte
		if err := t.board.read(ctx, share, recordsNotice, &records); err != nil {
			return err
		}
		for _, p := range wanted {
			if err := t.verdicts.learn(p, records[p], false); err != nil {
				return err
			}
		}
	}
	return nil
}
