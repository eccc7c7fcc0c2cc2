package engine

import (
	"math"
	"time"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// When a pipeline's connection is lost, its first attempt may still be on its way. If one of its writes is then refused,
// as with OOM, and a later one runs, a retry of the first would run out of turn. So an adapter first names the pipeline's
// request IDs in their order, with WATCHID, which also tells it which have run. It sends the retries under IFWATCHED,
// and the primary refuses one if it has since admitted any attempt at a later ID of the list. Nor may a retry pass an
// earlier one that is refused, since that one's first attempt could still run. So such a refusal ends the watch.
//
// Watches are only in the primary's memory. A watch that has been forgotten, or was made
// under another primary, refuses its retries too, and the adapter makes a new one.

// Watches are forgotten all at once, when they have this many IDs or none has been added for this long.
const (
	maxWatchedIDs = 256 << 10
	idWatchLife   = 30 * time.Second
)

// An idWatch is the IDs that were given one token in one partition. They are numbered from 1.
type idWatch struct {
	idWatchName
	count int
	// latestAdmitted is the highest number of an ID whose write has been admitted.
	latestAdmitted int
}

type idWatchName struct {
	partition clustermap.PartitionID
	epoch     clustermap.Epoch
	token     uint64
}

type watchedID struct {
	*idWatch
	number int
}

// idWatches are those of the partitions that a node leads. The maps are nil while there are none, as nearly always.
type idWatches struct {
	byName map[idWatchName]*idWatch
	byID   map[idtable.Digest]watchedID
	// dates has those of the IDs. A write under any other needs no note, which can be told without decoding it.
	dates map[int64]bool
	until time.Time
}

// watchesID reports whether a call is a WATCHID in its proper form: alone, and under a request ID.
func watchesID(c *call.Call) bool {
	return c.RequestID != nil && !c.IsBlock && c.Commands[0].Spec == command.WatchID
}

func watchNameIn(p *values.Partition, token uint64) idWatchName {
	return idWatchName{p.ID(), p.Applied().Epoch, token}
}

// add puts a call's ID at the end of a watch, unless it is there already.
func (w *idWatches) add(name idWatchName, c *call.Call) {
	if w.byID == nil || len(w.byID)+len(w.byName) >= maxWatchedIDs {
		w.byName, w.byID, w.dates = map[idWatchName]*idWatch{}, map[idtable.Digest]watchedID{}, map[int64]bool{}
	}
	id := *digestOf(c)
	w.until, w.dates[c.ID.Time] = time.Now().Add(idWatchLife), true
	watch, earlier := w.byName[name], w.byID[id]
	if watch == nil {
		watch = &idWatch{idWatchName: name}
		w.byName[name] = watch
	}
	if earlier.idWatch == watch {
		return
	}
	earlier.noteAdmitted() // its watch will no longer see the ID's writes
	watch.count++
	w.byID[id] = watchedID{watch, watch.count}
}

func (id watchedID) noteAdmitted() {
	if id.idWatch != nil {
		id.latestAdmitted = max(id.latestAdmitted, id.number)
	}
}

// isInTurn reports whether a call under IFWATCHED may be admitted.
func (w *idWatches) isInTurn(c *call.Call, p *values.Partition) bool {
	id := w.byID[*digestOf(c)]
	return id.idWatch != nil && id.idWatchName == watchNameIn(p, c.IDWatch) && id.latestAdmitted <= id.number
}

// end follows the refusal of a call. If that was under IFWATCHED, its watch admits no more retries.
func (w *idWatches) end(c *call.Call, p *values.Partition) {
	if watch := w.byName[watchNameIn(p, c.IDWatch)]; watch != nil {
		watch.latestAdmitted = math.MaxInt
	}
}

// noteAdmitted must be told of each write that goes into the log.
func (w *idWatches) noteAdmitted(c *call.Call) {
	switch {
	case w.byID == nil || c.RequestID == nil || c.Step != nil || !c.HasEffect():
	case time.Now().After(w.until):
		*w = idWatches{}
	default:
		w.byID[*digestOf(c)].noteAdmitted()
	}
}
