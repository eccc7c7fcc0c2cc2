package serve

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
)

// paceLongEntries has a primary log an entry whenever it may and has run the last, while its backup takes
// longer over each. It returns how long the backup would then need to catch up, and how many were logged.
func paceLongEntries(onPrimary, onBackup, length time.Duration) (lag time.Duration, logged clustermap.Seq) {
	p := newTestPrimary()
	r, h := p.r, p.r.host
	r.window.entryCost = onPrimary
	var primaryFree, backupFree time.Duration
	for ; h.now < length; h.pass(h.tuning.Tick) {
		if h.now >= primaryFree && r.window.isOpen() {
			p.fixture.CommitUpTo(r.Propose(nil).Seq)
			r.MarkApplied(r.Commit(), onPrimary)
			primaryFree = h.now + onPrimary
		}
		if h.now >= backupFree && p.backup.Applied() < r.Commit() {
			p.backup.Ack(p.backup.Applied()+1, true)
			backupFree = h.now + onBackup
		}
		r.window.tickPace()
	}
	return time.Duration(r.Commit()-p.backup.Applied()) * onBackup, r.Commit()
}

func TestBackupsKeepUpWithEntriesThatOutlastAPeriod(t *testing.T) {
	const length = 10 * time.Minute
	for _, onBackup := range []time.Duration{150 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		lag, logged := paceLongEntries(100*time.Millisecond, onBackup, length)
		if lag > 5*time.Second || time.Duration(logged)*onBackup < length*9/10 {
			t.Errorf("a backup that takes %v over each of %d entries is %v behind", onBackup, logged, lag)
		}
	}
}

func TestBackupThatStopsIsNotWaitedFor(t *testing.T) {
	p := newTestPrimary()
	p.backupRate = perStep / 5
	p.run(3*time.Second, p.open(perStep))
	p.backupRate = 0 // as while it loads a board
	p.run(time.Second, p.open(perStep))
	before := p.r.Commit()
	if p.run(time.Second, p.open(perStep)); p.r.Commit()-before < 4000 {
		t.Errorf("%d entries were logged in its second second", p.r.Commit()-before)
	}
}

func TestLargeWritesLeaveOtherPartitionsRoomInTheLog(t *testing.T) {
	entriesBeside := func(others, size int) (count int) {
		r := newTestPrimary().r
		replica.NewFixture(r.host.Host).Propose(make([]byte, others))
		for ; r.window.isOpen(); count++ {
			r.Propose(make([]byte, size))
		}
		return count
	}
	tail := DefaultTuning().TailBytes
	if large := entriesBeside(0, tail/4); large != 2 {
		t.Errorf("one partition logged %d entries of a quarter of the tail", large)
	}
	if small := entriesBeside(2*tail, 100); small < 32 || small > 100 {
		t.Errorf("beside a full tail a partition logged %d small entries", small)
	}
}

func TestWindowCoversASlowCommitUpToABound(t *testing.T) {
	const cost = 10 * time.Millisecond
	p := newTestPrimary()
	r := p.r
	r.window.entryCost = cost
	r.host.startPeriod(r.host.tuning.FlushTime)
	p.open(100)()
	for _, c := range []struct {
		waited time.Duration
		logged clustermap.Seq
	}{{0, 2}, {8 * cost, 8}, {100 * cost, 20}} {
		r.host.pass(c.waited - r.host.now)
		if r.admission.dispatchHeld(); r.End().Seq != c.logged {
			t.Errorf("after %v without a commit it has logged %d entries, want %d", c.waited, r.End().Seq, c.logged)
		}
	}
}
