package engine

import (
	"maps"
	"slices"
	"time"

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

// A promise lasts for shortestPromise, until its job has begun on every replica and shows in their room. It also lasts
// until its entry has been applied, or for longestPromise, since a failover may take the entry back.
const shortestPromise, longestPromise = time.Second, 5 * time.Minute

// A promise is what an admitted call will stream or rename.
type promise struct {
	partition *values.Partition
	seq       clustermap.Seq
	madeAt    time.Time
	bytes     int64
	sizes     map[string]values.Size // by their keys, which later calls may copy in turn
}

func (p promise) hasLapsed() bool {
	age := time.Since(p.madeAt)
	return age > longestPromise || age > shortestPromise && p.partition.State().Applied.Seq >= p.seq
}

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
	return len(c.Commands) == 1 || last.Spec.Name == "echo" && len(last.Args[len(last.Args)-1]) <= longestNumber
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
	keeps := func(cmd command.Command) bool {
		return cmd.ReadsData() || cmd.Takes() && cmd.Spec.Is(command.OptionsSetExpiry)
	}
	return c.RequestID != nil && slices.ContainsFunc(c.Commands, keeps) && handler.ReplyBytes(p, &c.Call) > briefReplyBytes
}

// isRunningOut reports whether a replica has used up half of the space that it keeps for deleting.
func (e *Engine) isRunningOut(c *call.Call) bool {
	room := e.Room().Least(c.Backups)
	return room.Spare < -room.Growth
}

// promiseDisk sets aside the space for a call's streamed results, and reports whether every replica has it.
// A removal, which writes what it keeps before it frees the rest, may use what is kept for deleting.
func (e *Engine) promiseDisk(c *call.Call, p *values.Partition) bool {
	if len(c.Streaming) == 0 {
		return true
	}
	e.promises = slices.DeleteFunc(e.promises, promise.hasLapsed)
	promised, earlier := int64(0), map[string]values.Size{}
	for _, other := range e.promises {
		promised += other.bytes
		if other.partition == p {
			maps.Copy(earlier, other.sizes)
		}
	}
	tx, sizes := p.Read(), maps.Clone(earlier)
	defer tx.End()
	need, seldom := handler.ForecastDisk(p, tx, &c.Call, sizes)
	room := e.Room().Least(c.Backups)
	left := room.Spare
	if c.MayGrow {
		left = room.Growth
	}
	if need+seldom > 0 && need+seldom > left-promised {
		return false
	}
	maps.DeleteFunc(sizes, func(key string, size values.Size) bool { return earlier[key] == size })
	if need > 0 || len(sizes) > 0 {
		e.promises = append(e.promises, promise{p, p.State().Applied.Seq + c.Unapplied + 1, time.Now(), need, sizes})
	}
	return true
}
