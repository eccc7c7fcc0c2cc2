package keeper

import (
	"math/rand/v2"
	"runtime"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/data/changes"
)

const (
	// An audit compares so many members in each interval: a board of 40 million in about two hours.
	auditMembers, tendInterval = 512, 100 * time.Millisecond
	// auditsAtReplica is how many pages in a row come from one replica.
	auditsAtReplica = 600
	// mostAuditedBytes bounds the changes since a page, which the applier must look through.
	mostAuditedBytes = 512 << 10
	// mostFillWorkers keeps a filler from taking more than about half of its source's thread.
	mostFillWorkers = 2
)

// A tender is the state of the goroutine that fills and audits.
type tender struct {
	*Copy
	// fillAt keeps a set that is replaced again and again from being copied for more than a third of the time.
	fillAt time.Duration

	replica   *link
	audits    int
	auditFrom uint64
}

func (c *Copy) tend() {
	t := tender{Copy: c, auditFrom: rand.Uint64N(changes.HashCount)}
	for pause := copies.IdleSpacing; sleep(c.life, pause); pause = tendInterval {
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
	var wanted bool
	if t.onApplier(func(a *applier) { wanted = a.hasRoomToFill() }); !wanted {
		return
	}
	filler := strconv.FormatUint(rand.Uint64()|1, 10)
	turn := &pager{copy: t.Copy, filler: filler, phase: copies.Empty}
	defer turn.Close()
	if turn.connect() != nil { // before the changes begin to pile up
		return
	}
	var number copies.FillNumber
	var members int64
	t.onApplier(func(a *applier) {
		if a.hasRoomToFill() {
			number, members = a.board.BeginFill(), a.board.State().Members
		}
	})
	if members == 0 {
		return
	}
	t.keeper.counts.fills.Add(1)
	began, from := t.keeper.now(), turn.link.address
	filled, err := copies.Fill(members, min(max(runtime.NumCPU()/2, 1), mostFillWorkers), func() copies.Pager {
		return &pager{copy: t.Copy, filler: filler, phase: copies.Filling, preferred: from}
	})
	t.onApplier(func(a *applier) {
		if err == nil {
			a.board.EndFill(number, filled)
		} else if a.board.Phase() == copies.Filling {
			a.board.Clear()
			a.note(err)
		}
	})
	took := t.keeper.now() - began
	if t.fillAt = began + 3*took; err == nil {
		t.keeper.config.Logger.Info("copied a sorted set", "key", t.key, "members", members, "from", from, "took", took.Round(time.Millisecond))
	}
}

// audit compares the next page with a replica's. Whatever keeps it from that only puts it off.
func (t *tender) audit() {
	asked := changes.Hashes{From: t.auditFrom}
	asked.To = min(asked.From+copies.HashesOf(auditMembers, t.status().Members), changes.HashCount)
	page, err := t.fetchAudited(asked)
	if t.audits++; t.replica != nil && (err != nil || t.audits%auditsAtReplica == 0) {
		t.replica.close()
		t.replica = nil
	}
	if err != nil || !sleep(t.life, copies.IdleSpacing+copies.IdleSpacing/4) { // the copy must reach the page's version
		return
	}
	t.onApplier(func(a *applier) {
		a.mutex.Lock()
		since, _ := a.follower.Since(page.Version, mostAuditedBytes)
		a.mutex.Unlock()
		isDone, err := a.board.Audit(asked.From, page, since)
		if a.note(err); isDone {
			t.keeper.counts.audits.Add(1)
			t.auditFrom = page.To % changes.HashCount
		}
	})
}

func (t *tender) fetchAudited(asked changes.Hashes) (page changes.Page, err error) {
	if t.replica == nil {
		replicas := t.keeper.cluster.Replicas(t.key)
		if len(replicas) == 0 {
			return page, errNoReplica
		}
		if t.replica, err = t.dial(replicas[rand.N(len(replicas))], greetReplica); err != nil {
			return page, err
		}
	}
	t.replica.askPage(t.key, asked, copies.Auditor)
	return t.replica.takePage(asked)
}
