package engine

import (
	"slices"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

const errResultTooLarge command.Error = "OOM a disk of the partition has no room for the result; delete keys, or remove a range in smaller pieces"

func errDiskFull(node string) command.Error {
	return command.Error("OOM the disk of node " + node + " is nearly full, down to its --disk-reserve; reads and deletes still work")
}

// Capacity returns what the node can take. Call it on the core.
func (e *Engine) Capacity() call.Capacity {
	growth, spare := e.store.DiskSpace()
	return call.Capacity{Growth: growth, Spare: spare, SortedSet: e.store.MemoryBesideLiveSets()}
}

// DiskIsFull reports whether writes that add data are being refused for want of this node's disk space.
func (e *Engine) DiskIsFull() bool {
	growth, _ := e.store.DiskSpace()
	return growth < 0
}

// refusesGrowth returns the reason why a call may add no data at all, or "".
func (e *Engine) refusesGrowth(c *call.Call) command.Error {
	switch {
	case e.DiskIsFull():
		return errDiskFull(e.nodeName)
	case c.Backups != nil && c.Backups.Growth < 0:
		return errDiskFull(c.Backups.Node)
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
	if c.RequestID == nil || hasBriefReply(c) || c.Step != nil && c.Step.IsTimed() && len(c.Step.Writers) > 0 {
		return false
	}
	return !slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.Spec.Is(command.Write) })
}

// longestReferral leaves room for a long key.
const longestReferral = 1024

// needsGrowth reports whether a full disk refuses a call. A step of a block across slots counts as its whole block would within one slot.
func needsGrowth(c *call.Call) bool {
	switch s := c.Step; {
	case isKept(c): // whatever its commands do, its record stays
		return true
	case s != nil && s.Kind == twophase.Prepare: // it stores no reply, and without a request ID it fills only scratch keys, for its vote
		return c.RequestID != nil && keepsGrowth(c)
	case s != nil && len(s.Refusal) <= longestReferral && twophase.IsReferral(s.Refusal): // its block may only delete, and is judged next
		return c.MayGrow
	case s != nil && len(s.Writers) > 0:
		return keepsGrowth(c)
	}
	return c.MayGrow || onlyStoresItsReply(c)
}

// keepsGrowth reports whether a step may add to a key that it does not then delete, as it does its scratch keys.
func keepsGrowth(c *call.Call) bool {
	if !c.MayGrow {
		return false
	}
	deleted, fillsScratch := map[string]bool{}, false
	for i := len(c.Commands) - 1; i >= 0; i-- {
		switch cmd := &c.Commands[i]; {
		case cmd.Spec.Is(command.MayGrow):
			if cmd.KeyCount() != 1 || !deleted[string(cmd.Key)] || cmd.Spec.Is(command.RunsScript) {
				return true
			}
			fillsScratch = true
		case cmd.Spec.Is(command.Write):
			for k := range cmd.KeyCount() { // another write may move the key's data out of the deletion's reach
				deleted[string(cmd.KeyAt(k))] = cmd.Spec.Is(command.DeletesKeys)
			}
		}
	}
	return !fillsScratch // or the flag stands for commands that the step does not show
}

// briefReplyBytes is about what a request ID takes by itself.
const briefReplyBytes = 128

// storesACopy reports whether a call's stored reply may hold data that stays in its key too. A pop only moves it.
func storesACopy(c *call.Call, p *values.Partition) bool {
	const longestBriefDecision = 1024
	hasOthersData := c.Step != nil && c.Step.HoldsData && len(c.StepHeader) > longestBriefDecision
	return c.RequestID != nil && (hasOthersData || handler.MostCopiedToReply(p, &c.Call) > briefReplyBytes)
}

// isRunningOut reports whether a replica has used up half of the space that it keeps for deleting.
func (e *Engine) isRunningOut(c *call.Call) bool {
	space := e.diskSpace(c)
	return space.spare < -space.growth
}

// diskSpace is the bytes that are left for calls that may add data, and for the others.
type diskSpace struct{ growth, spare int64 }

// diskSpace returns the least that a replica has, for a call that is being admitted.
func (e *Engine) diskSpace(c *call.Call) diskSpace {
	growth, spare := e.store.DiskSpace()
	if c.Backups == nil {
		return diskSpace{growth, spare}
	}
	return diskSpace{min(growth, c.Backups.Growth), min(spare, c.Backups.Spare)}
}

func (s diskSpace) less(bytes int64) diskSpace {
	return diskSpace{max(s.growth-bytes, 0), max(s.spare-bytes, 0)}
}

// forCall lets a removal, which stores what it keeps or returns before it frees the rest, use what is kept for deleting.
func (s diskSpace) forCall(c *call.Call) int64 {
	if onlyRemoves(c) {
		return s.spare
	}
	return s.growth
}

func onlyRemoves(c *call.Call) bool { return !c.MayGrow && !onlyStoresItsReply(c) }
