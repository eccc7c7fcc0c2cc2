package sim

import "lanternfall.example/tallow/internal/proto/control"

// marks are what a machine keeps outside a node's folder: how far the log with each ID has been synced.
type marks map[uint64]control.Mark

// checkMark makes a folder that is behind its mark count as empty.
func (w *world) checkMark(inst *instance) {
	if inst.marks == nil {
		inst.marks = marks{}
	}
	if folder := inst.folder; folder.log.mark < inst.marks[folder.id] {
		w.saw(diskBehindMark)
		folder.id = w.random.Uint64() | 1
	}
	inst.marks[inst.folder.id] = inst.folder.log.mark
}

// rollFolderBack leaves the marks. So it may hit any number of a partition's disks: the partition refuses until it is forced.
func (w *world) rollFolderBack(inst *instance) func() {
	w.weaken(inst)
	old := inst.oldFolder.clone()
	if w.ghostRuns(inst) { // it holds the original's lock, which no second process can take
		old.lock = inst.folder.lock
	}
	return w.swapDisk(inst, old)
}
