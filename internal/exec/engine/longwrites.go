package engine

import (
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A grant covers only what a write stores beyond its own bytes. Those are left to the disk's reserve, which is enough for
// short writes. Long ones can pass it before any replica has measured them, so a primary admits them only as fast as they fit.

const errLongWrite command.Error = "OOM a disk of the partition has no room for so long a write beside those under way; try again, or write less at once"

const (
	// longWriteCost is the space that a byte needs. It goes to the log and to the store, and
	// for each that this primary sends to a disk, those of the other copies may send one too.
	longWriteCost = 2 * clustermap.LeastCopies
	// longWriteMemory is about how long a write takes to show in the space that every replica has told.
	longWriteMemory = time.Second
)

// judgeLongWrite reports whether a call's own bytes fit now, and whether they would if no others were under way.
// Deletes always do, since they are the way to free a disk.
func (e *Engine) judgeLongWrite(c *call.Call) (fits, fitsAlone bool) {
	if !c.IsLong() || !needsGrowth(c) {
		return true, true
	}
	room, taken := e.diskSpace(c).spare/longWriteCost, e.ledger.longWrites.fade(time.Now(), longWriteMemory)
	bytes := int64(len(c.Payload))
	return taken+bytes <= room, bytes <= room && e.refusesGrowth(c) == ""
}

func (e *Engine) noteLongWrite(c *call.Call) {
	if c.IsLong() {
		recent := &e.ledger.longWrites
		recent.fade(time.Now(), longWriteMemory)
		recent.bytes += float64(len(c.Payload))
	}
}
