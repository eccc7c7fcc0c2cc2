package keeper

import (
	"math/rand/v2"
	"time"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/data/changes"
)

const (
	// An audit compares so many members, from a random rank on, in each interval.
	auditMembers, tendInterval = 512, 100 * time.Millisecond
	// auditsAtReplica is how many pages in a row come from one replica.
	auditsAtReplica = 600
	// mostAuditedBytes bounds the changes since a page, which the applier must look through.
	mostAuditedBytes = 512 << 10
)

// A tender is the state of the goroutine that fills and audits.
type tender struct {
	*Copy
	// fillAt keeps a set that is replaced again and again from being copied for more than a third of the time.
	fillAt time.Duration

	replica *link
	audits  int
}

func (c *Copy) tend() {
	t := tender{Copy: c}
	for pause := copies.IdleSpacing; sleep.For(c.life, pause); pause = tendInterval {
		switch phase := c.currentPhase(); {
		case phase == copies.Exact:
			t.audit()
		case phase == copies.Empty && c.isFollowing.Load() && c.keeper.now() >= t.fillAt:
			t.fill()
		}
	}
}

// hasRoomToFill sets that room aside until the next review.
func (a *applier) hasRoomToFill() bool {
	return a.board.WantsFill() && !a.wish.Load().RingOnly && a.charge(copies.FillBytes(a.board.State()))
}

func (t *tender) fill() {
	pages := &pager{copy: t.Copy}
	t.onApplier(func(a *applier) {
		if a.hasRoomToFill() {
			pages.fill, pages.state = a.board.BeginFill(), a.board.State()
		}
	})
	if pages.state.Members == 0 {
		return
	}
	defer pages.close()
	err := pages.connect()
	began := t.keeper.now()
	if err == nil {
		t.keeper.counts.fills.Add(1)
		err = copies.Fill(pages.state, pages)
	}
	t.onApplier(func(a *applier) {
		if a.board.Phase() == copies.Filling {
			a.board.Clear()
			a.note(err)
		}
	})
	took := t.keeper.now() - began
	if t.fillAt = began + 3*took; err == nil {
		t.keeper.config.Logger.Info("copied a sorted set", "key", t.Key, "members", pages.state.Members, "from", pages.sources, "took", took.Round(time.Millisecond))
	}
}

// audit compares a page with a replica's. Whatever keeps it from that only puts it off.
func (t *tender) audit() {
	asked := changes.PageRequest{Count: 1, Step: 1}
	t.onApplier(func(a *applier) { asked = a.board.AuditAt(rand.Uint64(), auditMembers) })
	page, err := t.fetchAudited(asked)
	if t.audits++; t.replica != nil && (err != nil || t.audits%auditsAtReplica == 0) {
		t.replica.close()
		t.replica = nil
	}
	if err != nil || !sleep.For(t.life, copies.IdleSpacing+copies.IdleSpacing/4) { // the copy must reach the page's version
		return
	}
	t.onApplier(func(a *applier) {
		a.mutex.Lock()
		since, _ := a.follower.Since(page.Version, mostAuditedBytes)
		a.mutex.Unlock()
		isDone, err := a.board.Audit(asked.After, page, since)
		if a.note(err); isDone {
			t.keeper.counts.audits.Add(1)
		}
	})
}

func (t *tender) fetchAudited(asked changes.PageRequest) (page changes.Page, err error) {
	if t.replica == nil {
		replicas := t.keeper.cluster.Replicas(t.Key)
		if len(replicas) == 0 {
			return page, errNoReplica
		}
		replicas = replicas[min(1, len(replicas)-1):] // a page makes the primary's updates wait for its tree
		if t.replica, err = t.dial(replicas[rand.N(len(replicas))], greetReplica); err != nil {
			return page, err
		}
	}
	t.replica.askPage(t.Key, asked, copies.Auditor)
	return t.replica.takePage()
}
