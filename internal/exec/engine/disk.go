package engine

import (
	"slices"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

const (
	errDiskFull       command.Error = "OOM the node's disk is nearly full; reads and deletes still work"
	errBackupDiskFull command.Error = "OOM the disk of one of the partition's backups is nearly full; reads and deletes still work"
	errResultTooLarge command.Error = "OOM a disk of the partition has no room for the result; delete keys, or remove a range in smaller pieces"
)

// Room returns what the node can take. Call it on the core.
func (e *Engine) Room() call.Room {
	growth, spare := e.store.Room()
	return call.Room{Growth: growth, Spare: spare, SortedSet: e.store.RoomBesideLiveSets()}
}

// DiskIsFull reports whether writes that add data are being refused for want of this node's disk space.
func (e *Engine) DiskIsFull() bool {
	growth, _ := e.store.Room()
	return growth < 0
}

// refusesGrowth returns the reason why a call may add no data at all, or "".
func (e *Engine) refusesGrowth(c *call.Call) command.Error {
	switch {
	case e.DiskIsFull():
		return errDiskFull
	case c.Backups != nil && c.Backups.Growth < 0:
		return errBackupDiskFull
	}
	return ""
}

// hasBriefReply reports whether a call is one brief read, perhaps with the ECHO of a number. That stores no more than a delete does,
// and deletes depend on it: the Go client pins such a read before a write, and the gateway claims a split command's ID with the pair.
func hasBriefReply(c *call.Call) bool {
	const longestNumber = 20
	if len(c.Commands) == 0 || len(c.Commands) > 2 || !c.Commands[0].Spec.Is(command.Brief) {
		return false
	}
	last := &c.Commands[len(c.Commands)-1]
	return len(c.Commands) == 1 || last.Spec.Is(command.Local) && len(last.Args[len(last.Args)-1]) <= longestNumber
}

// onlyStoresItsReply reports whether a logged call is all reads, as under a request ID. It adds data, and can free none.
func onlyStoresItsReply(c *call.Call) bool {
	if c.RequestID == nil || hasBriefReply(c) {
		return false
	}
	return !slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.Spec.Is(command.Write) })
}

// briefReplyBytes is about what a request ID takes by itself.
const briefReplyBytes = 128

// storesACopy reports whether a call's stored reply may hold data that stays in its key too. A pop only moves it.
func storesACopy(c *call.Call, p *values.Partition) bool {
	return c.RequestID != nil && handler.MostCopiedToReply(p, &c.Call) > briefReplyBytes
}

// isRunningOut reports whether a replica has used up half of the space that it keeps for deleting.
func (e *Engine) isRunningOut(c *call.Call) bool {
	room := e.Room().Least(c.Backups)
	return room.Spare < -room.Growth
}

// ampleRoom is more than the replies that a node has memory for, so none is promised to them while it is left.
const ampleRoom = 2 << 30

// roomFor returns the least space that a replica has for a call, beyond what is promised.
// A removal, which stores what it keeps or returns before it frees the rest, may use what is kept for deleting.
func (e *Engine) roomFor(c *call.Call) int64 {
	room := e.Room().Least(c.Backups)
	if c.MayGrow || onlyStoresItsReply(c) {
		return room.Growth - e.promises.total()
	}
	return room.Spare - e.promises.total()
}

func (e *Engine) isTight(c *call.Call) bool { return e.Room().Least(c.Backups).Growth < ampleRoom }

// promiseDisk sets aside the space for a call's results and its stored reply, or returns the reason why it can't.
func (e *Engine) promiseDisk(c *call.Call, p *values.Partition) command.Error {
	var need int64
	if c.RequestID != nil && e.isTight(c) {
		need = max(storedReplyBytes(c, p)-briefReplyBytes, 0)
	}
	if need == 0 && len(c.Streaming) == 0 {
		e.noteMoves(c, p)
		return ""
	}
	results := e.takeForecast(c, p)
	need += results.Bytes
	switch {
	case results.refusal != "":
		return results.refusal
	case need+results.Seldom > max(e.roomFor(c), 0), c.Fetches && !e.survivesFetcher(c, p, results):
		return errResultTooLarge
	}
	e.noteMoves(c, p)
	seq := nextSeq(c, p)
	if need > 0 || len(results.Sizes) > 0 {
		e.promises.add(p, seq, need, results.Sizes, doubtOf(c))
	}
	if c.Fetches {
		e.fetchers.start(p, seq, results.unmeasured)
	}
	return ""
}

// doubtOf returns the most by which the sizes in the forecast of a call that is being admitted are too low.
func doubtOf(c *call.Call) int64 {
	switch {
	case c.Fetches:
		return anySize
	case c.Unapplied == 0:
		return 0
	}
	return c.Unforeseen
}

// nextSeq returns the place in the log of a call that is being admitted.
func nextSeq(c *call.Call, p *values.Partition) clustermap.Seq {
	return p.State().Applied.Seq + c.Unapplied + 1
}

// noteMoves makes copies wait for the lists that a call moves elements to, whose size nothing tells.
func (e *Engine) noteMoves(c *call.Call, p *values.Partition) {
	for i := range c.Commands {
		if cmd := &c.Commands[i]; cmd.MovesElement() {
			e.promises.add(p, nextSeq(c, p), 0, map[string]values.Size{string(cmd.Args[2]): {}}, anySize)
		}
	}
}

func storedReplyBytes(c *call.Call, p *values.Partition) int64 {
	return min(handler.ReplyBytes(p, &c.Call), replyLimit(p))
}

// MayOutrunDisk reports whether a prepared write must wait until the entries before it, which carry so many bytes, have
// been applied. Its forecast knows nothing of what those do to its keys, and takes a reply's elements to be of the average size.
// So only as many such calls are under way as would fit if each were as far off as it can be.
func (e *Engine) MayOutrunDisk(id clustermap.PartitionID, c *call.Call, unappliedBytes int64) (may bool) {
	// share leaves room for the node's other partitions, and for other primaries.
	const share = 16
	defer survivePanic(id, func() { may = true })
	if c.Kind != call.Command || c.Decode() != nil || c.RequestID == nil && len(c.Streaming) == 0 {
		return false
	}
	p, unforeseen := e.store.Partition(id), int64(0)
	c.Unforeseen = unappliedBytes
	if c.MayGrow && len(c.Streaming) > 0 {
		inRanges := handler.MostInStoredRanges(p, &c.Call)
		unforeseen, c.Unforeseen = unappliedBytes*int64(len(c.Streaming))+inRanges, unappliedBytes+inRanges
		if storedResults(c) > 0 {
			doubt, added := e.restingDoubt(c, p)
			c.Unforeseen += added
			// Nothing else bounds these across partitions, so all their shares together are half of the room at most.
			allowed := max(e.roomFor(c), 0) / int64(2*e.store.MostPartitions()) / int64(c.Unapplied+1)
			if doubt >= anySize || doubt > (allowed-unforeseen)/int64(len(c.Streaming)) || unforeseen > allowed {
				return true
			}
		}
		if c.Fetches || e.fetchers.has(p) {
			unforeseen += p.Settings().CallBytes
		}
	}
	if c.RequestID != nil {
		if copied := handler.MostCopiedToReply(p, &c.Call); copied > 0 {
			unforeseen += min(copied+unappliedBytes, replyLimit(p))
		}
	}
	if unforeseen == 0 {
		return false
	}
	return unforeseen > e.roomFor(c)/share/int64(c.Unapplied+1)
}
