package engine

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

const (
	errDiskFull       command.Error = "OOM the node's disk is nearly full; reads and deletes still work"
	errBackupDiskFull command.Error = "OOM the disk of one of the partition's backups is nearly full; reads and deletes still work"
	errResultTooLarge command.Error = "OOM a disk of the partition has no room for the result; delete keys, or remove a range in smaller pieces"
)

// promiseLifetime covers the time until an admitted entry's job has begun on every replica, and shows in their room.
const promiseLifetime = time.Second

// promises are the streamed results that have lately been admitted.
type promises struct {
	madeAt time.Time
	bytes  int64
	sizes  map[string]values.Size // by their keys, which later calls may copy in turn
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

// onlyStoresItsReply reports whether a logged call is all reads, as under a request ID. It adds data, and can free none.
// One brief read stores no more than a delete does, and the Go client gives it an ID that its caller never asked for.
func onlyStoresItsReply(c *call.Call) bool {
	if c.RequestID == nil || len(c.Commands) == 1 && c.Commands[0].Spec.Is(command.Brief) {
		return false
	}
	return !slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.Spec.Is(command.Write) })
}

// promiseDisk sets aside the space for a call's streamed results, and reports whether every replica has it.
// A removal, which writes what it keeps before it frees the rest, may use what is kept for deleting.
func (e *Engine) promiseDisk(c *call.Call, p *values.Partition) bool {
	if len(c.Streaming) == 0 {
		return true
	}
	if e.promises.sizes == nil || time.Since(e.promises.madeAt) > promiseLifetime {
		e.promises = promises{madeAt: time.Now(), sizes: map[string]values.Size{}}
	}
	tx := p.Read()
	defer tx.End()
	need, seldom := handler.ForecastDisk(p, tx, &c.Call, e.promises.sizes)
	room := e.Room().Least(c.Backups)
	left := room.Spare
	if c.MayGrow {
		left = room.Growth
	}
	if need+seldom > 0 && need+seldom > left-e.promises.bytes {
		return false
	}
	e.promises.bytes += need
	return true
}
