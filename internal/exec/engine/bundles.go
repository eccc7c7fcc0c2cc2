package engine

import (
	"bytes"
	"log/slog"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/base/coroutine"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A bundle is consecutive entries with one key and one time, which are applied in one Tx and committed together. Each
// replica cuts its own, from whatever has committed, so nothing waits for one to fill and the log knows nothing of them.
//
// No outcome may depend on the cut. So each entry goes through the same code as a lone one, and a bundle has only two rules:
//
//   - It is applied whole or not at all. If an entry would pause, is refused or fails, all is taken back.
//     The entries before that one are then applied as a shorter bundle, and it is left to Apply.
//   - Its request IDs are recorded last, since no rollback undoes that. So it holds no ID twice.

// mostBundled commands take some tens of microseconds, for which the key's readers may have to wait.
const mostBundled = 64

// A Try bounds a bundle's work by its steps. If one takes longer than a slice, its thread has been preempted or has waited for
// the tree's, and to take it back would only do the work twice, with the tree on the core. So time hardly counts.
const bundleSlices = 4096

// shareEvery is how many bundled entries it takes to have the key of one shared. The work on a shared
// sorted set's tree leaves the core, even if nobody reads it.
const shareEvery = 8192

// A bundler is the execution of bundles. It never pauses.
type bundler struct {
	execution
	entries []call.Committed
	// reached counts the entries that have run to their end, and isCommitted says that they have been applied.
	reached     int
	isCommitted bool
	ids         unrecordedIDs
}

func (e *Engine) newBundler() *bundler {
	x := &bundler{execution: execution{Engine: e}}
	x.coroutine, x.unrecorded = coroutine.New(x.applyEntries), &x.ids
	return x
}

// ApplyBundle applies as many of the first entries as make a bundle, perhaps none, and leaves the rest untouched.
// Only the very first need have been prepared. An error is that of the first entry, and then none has been applied.
func (e *Engine) ApplyBundle(id clustermap.PartitionID, entries []call.Committed, slice *call.Slice) (applied int, err error) {
	slice.Used = 0
	if e.isHalted(id, entries[0].Entry.Position) {
		return 0, nil
	}
	x, p := e.bundler, e.store.Partition(id)
	for length := e.bundleLength(p, entries); length > 1; length = min(x.reached, length-1) {
		err := x.try(p, entries[:length], slice)
		if err != nil {
			slog.Error("cannot apply an entry", "partition", id, "position", entries[min(x.reached, length-1)].Entry.Position, "error", err)
		}
		if err != nil && (x.reached == 0 || p.Condemned()) {
			return 0, err
		}
		if x.isCommitted {
			if e.stats.Bundled += uint64(x.reached); e.stats.Bundled%shareEvery < uint64(x.reached) {
				p.Share(entries[0].Call.Commands[0].Key)
			}
			return x.reached, nil
		}
	}
	return 0, nil
}

func (e *Engine) bundleLength(p *values.Partition, entries []call.Committed) int {
	var seen [64]uint64 // a bit for each value of twelve bits of an ID's digest
	first, commands := entries[0], 0
	for length, next := range entries {
		c := next.Call
		if !isShort(c) || next.Entry.Time != first.Entry.Time || commands >= mostBundled {
			return length
		}
		if !keepsToKey(c, first.Call.Commands[0].Key) || e.readsOldID(p, c) || p.Blocks().LockOfPop(&c.Call) != nil {
			return length
		}
		if length > 0 && !c.Writes && next.Reply != nil && entries[length-1].Call.Writes && e.IsShared(p.ID()) {
			return length // a Tx that has changed a shared set can read it only by taking the tree back, and shutting out its other readers
		}
		if c.RequestID != nil {
			digest := digestOf(c)
			word, bit := &seen[digest[0]%64], uint64(1)<<(digest[1]%64)
			isRepeat := *word&bit != 0 && slices.ContainsFunc(entries[:length], func(earlier call.Committed) bool { return earlier.Call.IDDigest == *digest })
			if isRepeat && !broken.Rule("a bundle holds a request ID twice") {
				return length
			}
			*word |= bit
		}
		commands += len(c.Commands)
	}
	return len(entries)
}

// isShort reports whether a call is an ordinary one that is likely to end at once.
func isShort(c *call.Call) bool {
	return decodesQuickly(c) && c.Step == nil && c.PopName == nil && c.PassesAfter == 0 && len(c.Commands) > 0 && len(c.Streaming) == 0
}

// keepsToKey reports whether a call reaches nothing but one key.
func keepsToKey(c *call.Call, key []byte) bool {
	for i := range c.Commands {
		cmd := &c.Commands[i]
		if cmd.KeyCount() != 1 || !bytes.Equal(cmd.Key, key) || cmd.Spec.Is(command.RunsScript|command.Publishes|command.FollowsPatterns) {
			return false
		}
		if cmd.Spec.Is(command.FeedsCopies) && !c.IsMark() { // the ring lacks the bundle's changes
			return false
		}
	}
	return len(c.Watches) == 0
}

// try applies the first of some entries, or else leaves no trace of any.
func (x *bundler) try(p *values.Partition, entries []call.Committed, slice *call.Slice) error {
	stats := x.stats
	x.partition, x.entries, x.reached, x.isCommitted = p, entries, 0, false
	_, used := x.coroutine.Try(bundleSlices * slice.Time)
	slice.Used += used
	if !x.isCommitted {
		x.stats = stats
		for _, undone := range entries[:x.reached] {
			if undone.Reply != nil {
				undone.Reply.Body = undone.Reply.Body[:0]
			}
		}
	}
	err := x.err
	x.task, x.entries = task{}, nil
	x.ids.reset()
	return err
}

// applyEntries is the coroutine's body.
func (x *bundler) applyEntries() {
	defer x.endTx()
	p, first := x.partition, x.entries[0].Entry
	tx := p.Apply(first.Position, first.Time)
	tx.Join()
	for goesOn := true; goesOn; {
		this := &x.entries[x.reached]
		x.task = task{}
		x.partition, x.tx, x.logged, x.call, x.reply = p, tx, true, this.Call, this.Reply
		x.entry = *this.Entry
		if x.err = x.apply(); x.err != nil || x.overGrant || x.stopped || x.metLock {
			return
		}
		isStreamed := this.Reply != nil && this.Reply.More != nil // which could not be taken back
		x.reached++
		goesOn = x.reached < len(x.entries) && !isStreamed && !x.ids.changeExtent && x.tx.Next(x.entries[x.reached].Entry.Position)
	}
	x.remembered = true
	x.ids.record(x.partition.RequestIDs())
	x.tx.End()
	x.tx, x.isCommitted = nil, true
}

// unrecordedIDs are those of a bundle's entries so far, with their replies.
type unrecordedIDs struct {
	requests []idtable.Request
	// replies has them all in a row, and ends says where each ends.
	replies []byte
	ends    []int
	// changeExtent says that recording them would change which dates the table knows, as a later entry would have to see.
	changeExtent bool
}

func (u *unrecordedIDs) add(table *idtable.Table, request *idtable.Request, reply []byte) {
	if broken.Rule("a bundle records request IDs before its last rollback") {
		table.Record(request, reply)
		return
	}
	u.requests = append(u.requests, *request)
	u.replies = append(u.replies, reply...)
	u.ends = append(u.ends, len(u.replies))
	u.changeExtent = u.changeExtent || !table.Covers(request.Time)
}

func (u *unrecordedIDs) record(table *idtable.Table) {
	start := 0
	for i, end := range u.ends {
		table.Record(&u.requests[i], u.replies[start:end])
		start = end
	}
}

func (u *unrecordedIDs) reset() {
	*u = unrecordedIDs{requests: u.requests[:0], replies: buffers.Recycle(u.replies, maxIdleReplyBytes), ends: u.ends[:0]}
}
