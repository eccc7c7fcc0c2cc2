package wal

import (
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/control"
)

// A log that has fallen quiet is sealed: it goes on in a new block, with a fence. Damage to its last write then shows
// even if it takes all its copies too (ring.go). Sealing every write would take a block for each.

// sealAfter keeps the gaps that seals leave to 40 KiB a second.
const sealAfter = 100 * time.Millisecond

// longestRowLag leaves time for a seal, so that a lone write and its seal reach the row together.
const longestRowLag = 2 * sealAfter

// quiet follows how long the log has ended at one mark.
type quiet struct {
	mark   control.Mark
	since  time.Time
	sealed bool
}

// Tick seals the log if it is quiet, and keeps the row from lagging for long. It should be called several times a second.
func (l *Log) Tick(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The copies of a commit lie side by side, so only the row keeps it safe from wide damage.
	switch {
	case l.addSeal(now):
		l.wanted, l.wantedInRow, l.rowLagsSince = l.mark, l.mark, time.Time{}
	case l.tail.inRow == l.tail.safe:
	case l.rowLagsSince.IsZero():
		l.rowLagsSince = now
	case now.Sub(l.rowLagsSince) >= longestRowLag:
		l.wantedInRow = max(l.wantedInRow, l.durable)
		l.wakeScribe.raise()
	}
}

func (l *Log) addSeal(now time.Time) (added bool) {
	if l.quiet.mark != l.mark {
		l.quiet = quiet{mark: l.mark, since: now}
	}
	if l.quiet.sealed || now.Sub(l.quiet.since) < sealAfter || l.mark == 0 || l.durable != l.mark || l.diskFull {
		return false
	}
	last := l.lastSegment()
	end := last.size
	if last.ended || roundUp(end)+blockSize > last.room {
		l.batchWithRoom(2 * blockSize) // the next segment's checkpoint does as well
	} else {
		last.size = roundUp(end)
		b := l.startBatch()
		start := b.begin(kindSeal, 0)
		b.data = wire.AppendUint(b.data, uint64(end))
		l.finish(b, start)
		l.finish(b, b.begin(kindFence, 0))
	}
	l.quiet = quiet{mark: l.mark, sealed: true}
	return true
}

// gapBeforeSeal returns how many bytes to skip in data, which lies at offset, if a seal says that the records end there.
func gapBeforeSeal(data []byte, salt uint32, offset int) int {
	gap := roundUp(offset) - offset
	r := firstRecord(data[min(gap, len(data)):])
	if r == nil || r.kind() != kindSeal {
		return 0
	}
	if body := r.body(); body.Uint() != uint64(offset) || !r.intact(salt, offset+gap) {
		return 0
	}
	return gap
}
