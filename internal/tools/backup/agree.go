package backup

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// The shares of a backup agree on its cut in rounds. A backup without --share is its own only share.
//
//  1. Each copies the partitions that it lacks, and says that it is ready.
//  2. Once all are, the first takes a cut, and its vote shows that to the others.
//  3. Each votes for the cut once its work folder durably reaches it, or against it if that can never be.
//  4. A cut that all have voted for is the backup's. Otherwise the next round begins.
//
// No vote changes, so every run comes to the same cut, whenever it starts. Nothing is replayed before then.

// A vote is a share's on one round's cut. The zero vote is against it.
type vote struct {
	// Holder names the work folder that reaches the cut.
	Holder uint64 `json:",string"`
	// Cut and Instant are in the first share's vote.
	Cut     cut       `json:",omitempty"`
	Instant time.Time `json:",omitzero"`
}

const cuttingShare = 1

func (v vote) isAgainst() bool { return v.Holder == 0 }

type round int

func (r round) ready() string { return fmt.Sprint("ready-", int(r)) }
func (r round) vote() string  { return fmt.Sprint("vote-", int(r)) }

// standing goes on from a round to the first that has not failed. It returns that one's votes if all are in.
func (b *board) standing(ctx context.Context, r round) (round, []vote, error) {
	for ; len(b.lacking(r.vote(), b.everyone())) == 0; r++ {
		votes := make([]vote, b.Share.Of)
		for i := range votes {
			if err := b.read(ctx, i+1, r.vote(), &votes[i]); err != nil {
				return r, nil, err
			}
		}
		if !slices.ContainsFunc(votes, vote.isAgainst) {
			return r, votes, nil
		}
	}
	return r, nil, nil
}

// agree plays rounds until one succeeds, and returns its votes.
func (c *capture) agree(ctx context.Context, r round) (votes []vote, err error) {
	for votes == nil && err == nil {
		if err := c.play(ctx, r); err != nil {
			return nil, err
		}
		if err := c.board.await(ctx, r.vote(), c.board.everyone()); err != nil {
			return nil, err
		}
		r, votes, err = c.board.standing(ctx, r)
	}
	return votes, err
}

// play takes this share as far as its vote.
func (c *capture) play(ctx context.Context, r round) error {
	b := c.board
	if b.has(c.Share.Number, r.vote()) {
		return nil
	}
	err := alongside(ctx, c.dropOutgrown, func(ctx context.Context) error {
		if err := c.takeBases(ctx, c.lacking()); err != nil {
			return err
		}
		if err := b.mark(ctx, noticeName(c.Share.Number, r.ready())); err != nil {
			return err
		}
		return b.await(ctx, r.ready(), b.everyone())
	})
	if err != nil {
		return err
	}
	own, holds, err := c.reachCut(ctx, r)
	if holds {
		c.followPastCut(ctx)
		own.Holder, err = c.journal.holder, c.makeDurable(ctx)
	}
	if err != nil {
		return err
	}
	return b.post(ctx, r.vote(), own)
}

// reachCut takes the round's cut or learns it, and reports whether this share's spools hold it.
func (c *capture) reachCut(ctx context.Context, r round) (own vote, holds bool, err error) {
	if c.Share.Number == cuttingShare {
		own, err = c.takeCut(ctx)
		return own, own.Cut != nil, err
	}
	if err := c.board.await(ctx, r.vote(), []int{cuttingShare}); err != nil {
		return own, false, err
	}
	var first vote
	if err := c.board.read(ctx, cuttingShare, r.vote(), &first); err != nil || first.isAgainst() {
		return own, false, err
	}
	err = c.awaitOwn(ctx, first.Cut)
	return own, err == nil, ignore(err, errEndLost)
}
