package keeper

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/resp"
)

// reviewInterval is how often the applier looks for reads that have waited too long, and at its memory.
const reviewInterval = 50 * time.Millisecond

// longestTogether is how long the applier goes on before it returns the reads that it has answered.
const longestTogether = 50 * time.Millisecond

// An applier is the state of the goroutine that owns the members.
type applier struct {
	*Copy
	board    copies.Board
	reader   *engine.CopyReader
	name     []byte
	spare    []batch
	answered []*call.Request
	list     changes.List
}

func (c *Copy) apply() {
	a := &applier{Copy: c, reader: engine.NewCopyReader(), name: []byte(c.Key)}
	reviews := time.NewTicker(reviewInterval)
	defer reviews.Stop()
	defer a.close()
	for {
		select {
		case <-c.life.Done():
			return
		case <-c.wakeApplier:
			a.takeQueue()
		case <-reviews.C:
			a.review()
		case task := <-c.tasks:
			task(a)
		}
		more, err := a.board.Replay()
		if a.note(err); more {
			wake(c.wakeApplier)
		}
	}
}

// onApplier runs a task there and waits for it, unless the copy has ended.
func (c *Copy) onApplier(task func(*applier)) {
	done := make(chan struct{})
	select {
	case c.tasks <- func(a *applier) { task(a); a.note(nil); close(done) }:
		<-done
	case <-c.life.Done():
	}
}

func (a *applier) takeQueue() {
	a.mutex.Lock()
	batches, pages := a.queue, a.pages
	a.queue, a.queuedBytes, a.pages = a.spare, 0, nil
	a.mutex.Unlock()
	defer a.givePages(pages)
	setbacks, finishedAt := 0, a.keeper.now()
	for _, b := range batches {
		if a.take(b); isSetback(b) {
			setbacks++
		}
		if now := a.keeper.now(); now-finishedAt >= longestTogether {
			a.finish()
			finishedAt = now
		}
	}
	a.finish()
	if setbacks > 0 {
		a.mutex.Lock()
		a.setbacks -= setbacks
		a.mutex.Unlock()
	}
	a.spare = slices.Delete(batches, 0, len(batches))
}

func (a *applier) take(b batch) {
	if b.Pull != nil {
		a.note(a.board.Take(b.Pull))
	}
	if set := a.board.Set(); b.Pull == nil || set == nil {
		a.handBack(b.Reads...)
	} else if len(b.Reads) > 0 {
		a.reader.Show(a.name, set, a.board.State())
		a.answer(b.Reads)
		a.reader.Show(a.name, nil, a.board.State())
	}
}

func (a *applier) answer(reads []Command) {
	var requests [engine.CopyReadBatch]*call.Request
	for some := range slices.Chunk(reads, len(requests)) {
		for i, read := range some {
			requests[i] = read.Request
		}
		a.reader.Preview(requests[:len(some)])
		for i, read := range some {
			if read.Client.IsDiverted(read.Seat) || !a.reader.Read(i, &read.Request.Reply) {
				a.handBack(read)
				continue
			}
			a.keeper.counts.reads.Add(1)
			read.Request.Trace.Enter(stages.Return)
			read.Client.Answered(read)
			read.Request.Outcome, a.answered = call.Done, append(a.answered, read.Request)
		}
	}
}

func (a *applier) givePages(reads []Command) {
	for _, read := range reads {
		page, err := a.board.Page(a.list, *read.Page)
		if err != nil || read.Client.IsDiverted(read.Seat) {
			a.handBack(read)
			continue
		}
		var room [64]byte
		a.list = page.List
		a.keeper.answerWith(read, page.AppendHead(room[:0]), page.List)
	}
}

// answerWith answers another copy with a head and a list, as one string.
func (k *Keeper) answerWith(read Command, head []byte, list changes.List) {
	reply := &read.Request.Reply
	reply.Body = append(append(resp.StartBulk(reply.Body, len(head)+len(list)), head...), list...)
	read.Request.Outcome = call.Done
	read.Client.Answered(read)
	k.config.Finish([]*call.Request{read.Request})
}

// finish returns many reads at once, so that those of one connection share a packet. The further a copy is behind, the more those are.
func (a *applier) finish() {
	if len(a.answered) > 0 {
		a.keeper.config.Finish(a.answered)
		a.answered = slices.Delete(a.answered, 0, len(a.answered))
	}
}

func (a *applier) handBack(reads ...Command) {
	for _, read := range reads {
		a.keeper.counts.relayed.Add(1)
		read.Client.HandBack(read)
	}
}

// note publishes the board's phase. An error is why it has just become empty.
func (a *applier) note(err error) {
	if errors.Is(err, copies.ErrWrong) {
		a.keeper.counts.wrong.Add(1)
		a.keeper.config.Logger.Error("a copy is thrown away", "key", a.Key, "error", err)
	} else if err != nil {
		a.keeper.config.Logger.Info("a copy must be filled again", "key", a.Key, "reason", err)
	}
	a.isSure.Store(a.board.IsSure())
	a.members.Store(a.board.Members())
	if phase := a.board.Phase(); phase != a.currentPhase() {
		a.phase.Store(uint32(phase))
		if phase == copies.Exact {
			a.hasBeenExact.Store(true)
		}
	}
}

func (a *applier) review() {
	isRingOnly := a.wish.Load().RingOnly
	isLeaving := !a.charge(a.board.Bytes()) || isRingOnly
	if isRingOnly {
		a.noRoom.Store(nil)
	}
	now := a.keeper.now()
	a.mutex.Lock()
	a.enqueue(a.follower.Expire(now, nil))
	if a.follower.IsStalled(now) {
		a.isFollowing.Store(false)
	}
	a.reviewSource(now)
	a.isLeaving = isLeaving
	mayGo, isDropped := !a.follower.HasPromised(), a.isDropped
	a.pullAndUnlock(now)
	switch {
	case mayGo && isDropped:
		a.end()
	case mayGo && isLeaving:
		a.takeQueue()
		a.board.Clear()
	}
}

// charge has the copy count for its ring and some memory for members. If that is too much for the Keeper, it counts only for the ring, and says why.
// Only a copy with members sets its ring's whole room aside, or one that has no chance could crowd out another.
func (a *applier) charge(members int64) (fits bool) {
	a.mutex.Lock()
	ring, wanted := int64(a.follower.RingBytes()), members+int64(copies.RingBytes(a.follower.State()))
	a.mutex.Unlock()
	inUse, room := a.keeper.config.InUse, a.keeper.config.Memory()
	a.keeper.charging.Lock()
	left := room - inUse.Load() + a.charged.Load()
	charge := ring
	if fits = members > 0 && wanted <= left; fits {
		charge = wanted
	}
	inUse.Add(charge - a.charged.Swap(charge))
	a.keeper.charging.Unlock()
	if fits {
		a.noRoom.Store(nil)
	} else if members > 0 {
		a.noRoom.Store(new(fmt.Errorf("it needs %s of memory, and %s is left for copies", humanize.IBytes(uint64(wanted)), humanize.IBytes(uint64(max(left, 0))))))
	}
	return fits || members == 0
}

// close answers the reads that it can, and hands back the rest.
func (a *applier) close() {
	a.mutex.Lock()
	a.isFollowing.Store(false)
	a.enqueue(a.follower.ReleaseAll(nil))
	a.isClosed = true
	a.timer.Stop()
	a.mutex.Unlock()
	a.takeQueue()
	a.keeper.config.InUse.Add(-a.charged.Swap(0))
	a.reader.Close()
}
