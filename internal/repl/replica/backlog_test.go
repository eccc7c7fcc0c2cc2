package replica

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// slowLog answers a read only after some flushes.
type slowLog struct {
	instantLog
	answer      func()
	flushesLeft int
	next        clustermap.Seq
	rereads     int
}

func (l *slowLog) Read(_ clustermap.PartitionID, from clustermap.Seq, _ int, done func([]call.Entry)) {
	const count = 2500
	if from < l.next {
		l.rereads++
	}
	l.answer, l.flushesLeft, l.next = func() { done(entriesFrom(from, count)) }, 3, from+count
}

func TestCopyThatCatchesUpAppliesWhileItReadsItsLog(t *testing.T) {
	tuning := DefaultTuning()
	tuning.TailBytes = 64 << 10
	h, log := backupsBehind(tuning, 20*handoverBacklog), &slowLog{}
	h.Log = log
	r, awaitedReads := h.replicas[0], 0
	for h.Flush() || log.flushesLeft > 0 {
		if log.flushesLeft--; log.flushesLeft == 0 {
			if len(r.nextToApply()) == 0 {
				awaitedReads++
			}
			log.answer()
		}
	}
	if r.applied != r.commit || awaitedReads != 1 || log.rereads > 0 {
		t.Errorf("it applied %d of %d entries, waited for %d reads and repeated %d", r.applied, r.commit, awaitedReads, log.rereads)
	}
}
