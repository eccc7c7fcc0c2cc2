package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/base/sleep"
)

// A board is where the shares of an unfinished backup leave notices for each other, and for their own later runs.
// It is a folder of the location. Only share I writes the names that start with I, and each of them once:
//
//	plan-CLUSTER-N  empty. All runs must agree on it
//	I-ready-R       empty. The share has copied its partitions for round R
//	I-vote-R        whether it holds that round's cut; see agree.go
//	I-records       its partitions' records of blocks at the cut; see verdicts.go
//	I-files         its part of the manifest
//	I-alive-RANDOM  empty, and replaced every few seconds while the share runs
type board struct {
	Options
	plan  string
	names map[string]bool
	// heard is when each share's newest name appeared.
	heard map[int]time.Time
}

const (
	boardDir      = "shares"
	planPrefix    = "plan-"
	recordsNotice = "records"
	filesNotice   = "files"
	pulseInterval = 3 * time.Second
)

var errFinished = errors.New("another run has finished the backup")

func noticeName(share int, notice string) string { return fmt.Sprint(share, "-", notice) }

func onBoard(name string) string { return boardDir + "/" + name }

// joinBoard begins a backup in a location that has been claimed, or joins the one that is there.
func (c *cluster) joinBoard(ctx context.Context) (*board, error) {
	b := &board{Options: c.Options, plan: fmt.Sprint(planPrefix, uint64(c.Map().Cluster), "-", c.Share.Of), heard: map[int]time.Time{}}
	// This comes first, since another share makes its files only after the plan.
	stranger, err := b.location.stranger(ctx, claimFile, boardDir)
	if err != nil {
		return nil, err
	}
	if err := b.refresh(ctx); !errors.Is(err, errNoPlan) {
		return b, err
	}
	if stranger != "" {
		return nil, b.usedError(stranger)
	}
	if err := b.mark(ctx, b.plan); err != nil {
		return nil, err
	}
	if err = b.refresh(ctx); errors.Is(err, errOtherPlan) {
		_ = b.location.remove(ctx, onBoard(b.plan)) // if it stays, the other backup is refused too
	}
	return b, err
}

var (
	errNoPlan    = errors.New("the unfinished backup has been deleted")
	errOtherPlan = errors.New("another backup needs a new or empty folder")
)

// refresh reads the names. It fails if they are no longer those of this run's backup.
func (b *board) refresh(ctx context.Context) error {
	names, err := b.location.list(ctx, boardDir)
	if err != nil {
		return err
	}
	// The board is cleared only after the manifest is written, so without one the list is whole.
	if finished, err := b.holds(ctx, manifestFile); finished {
		return errFinished
	} else if err != nil {
		return err
	}
	known := b.names
	b.names = map[string]bool{}
	for _, name := range names {
		if strings.HasPrefix(name, planPrefix) && name != b.plan {
			return fmt.Errorf("%q holds an unfinished backup of another cluster, or in another number of shares; %w", b.Dir, errOtherPlan)
		}
		var share int
		if _, err := fmt.Sscanf(name, "%d-", &share); err == nil && !known[name] {
			b.heard[share] = time.Now()
		}
		b.names[name] = true
	}
	if !b.names[b.plan] {
		return errNoPlan
	}
	return nil
}

func (b *board) has(share int, notice string) bool { return b.names[noticeName(share, notice)] }

func (b *board) everyone() (shares []int) {
	for share := range b.Share.Of {
		shares = append(shares, share+1)
	}
	return shares
}

// lacking returns those of the shares that have yet to post a notice.
func (b *board) lacking(notice string, shares []int) []int {
	return slices.DeleteFunc(slices.Clone(shares), func(share int) bool { return b.has(share, notice) })
}

// await returns once the shares have posted a notice. It gives up on one that has stopped for longer than the nodes keep its logs.
func (b *board) await(ctx context.Context, notice string, shares []int) error {
	began, complaints := time.Now(), rate.Sometimes{Interval: 5 * progressInterval}
	for {
		if err := b.refresh(ctx); err != nil {
			return err
		}
		late := b.lacking(notice, shares)
		if len(late) == 0 {
			return nil
		}
		for _, share := range late {
			if min(time.Since(began), time.Since(b.heard[share])) > b.ResumeWithin {
				return fmt.Errorf("share %v has not run for %v, and all shares must run at the same time", Share{share, b.Share.Of}, b.ResumeWithin)
			}
		}
		if time.Since(began) >= progressInterval {
			complaints.Do(func() { b.Progress(fmt.Sprintf("waiting for shares %v of %d", late, b.Share.Of)) })
		}
		if !sleep.For(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

func (b *board) mark(ctx context.Context, name string) error {
	return ignore(b.location.create(ctx, onBoard(name), nil), fs.ErrExist)
}

// post leaves a notice of this share, unless there is one. So what counts is what read returns.
func (b *board) post(ctx context.Context, notice string, content any) error {
	if b.has(b.Share.Number, notice) {
		return nil
	}
	return ignore(b.location.createOwn(ctx, onBoard(noticeName(b.Share.Number, notice)), seal(content)), fs.ErrExist)
}

func (b *board) read(ctx context.Context, share int, notice string, content any) error {
	name := onBoard(noticeName(share, notice))
	file, _, err := b.location.open(ctx, name)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err == nil && !unseal(text, content) {
		return fmt.Errorf("%q is damaged, %w", b.location.path(name), errHopeless)
	}
	return err
}

// pulse shows the other shares that this one runs, until ctx ends.
func (b *board) pulse(ctx context.Context) error {
	var last string
	for b.Share.Of > 1 && sleep.For(ctx, pulseInterval) {
		name := noticeName(b.Share.Number, fmt.Sprint("alive-", rand.Uint64()))
		if err := b.mark(ctx, name); err != nil && ctx.Err() == nil {
			return err
		}
		if last != "" {
			_ = b.location.remove(ctx, onBoard(last)) // or it goes with the board
		}
		last = name
	}
	return nil
}

// clearBoard deletes what a finished backup no longer needs. A restore ignores whatever is left.
func (o Options) clearBoard(ctx context.Context) {
	names, _ := o.location.list(ctx, boardDir)
	for i := range names {
		names[i] = onBoard(names[i])
	}
	_ = o.removeAll(ctx, names)
	_ = o.location.removeUnfinished(ctx, partitionPrefix)
	_ = o.removeAll(ctx, []string{boardDir, claimFile})
}
