package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/sys/host"
)

// marks are what a machine keeps outside a node's folders, as package marks does: how far the log with each ID
// has been synced at each path, and where it went on from there.
type marks struct {
	reached    map[markName]control.Mark
	moves      map[markName][]markName
	recoveries map[host.Path]clustermap.Recoveries
}

type markName struct {
	path host.Path
	id   uint64
}

func (d *disk) markName() markName { return markName{d.path, d.id} }

// leftAt follows the moves.
func (m *marks) leftAt(name markName) (reached control.Mark) {
	for names, i := []markName{name}, 0; i < len(names); i++ {
		reached = max(reached, m.reached[names[i]])
		for _, next := range m.moves[names[i]] {
			if !slices.Contains(names, next) {
				names = append(names, next)
			}
		}
	}
	return reached
}

// expose reports whether a folder is behind its mark, here or at its last path.
func (m *marks) expose(folder *disk) bool {
	return m != nil && folder.log.mark < max(m.leftAt(folder.markName()), m.leftAt(markName{folder.savedBy.Path, folder.id}))
}

// openMark does what package node does. A folder that is behind counts as empty, and notes no move.
func (n *node) openMark() {
	if n.instance.marks == nil {
		n.instance.marks = &marks{map[markName]control.Mark{}, map[markName][]markName{}, map[host.Path]clustermap.Recoveries{}}
	}
	folder := n.disk
	n.marks = n.instance.marks
	if last := folder.saved.NodeNamed(n.instance.name()); n.marks.expose(folder) {
		n.saw(diskBehindMark)
		folder.id = n.random.Uint64() | 1
	} else if last != nil && folder.savedBy.Path != folder.path {
		from := markName{folder.savedBy.Path, last.Disk}
		n.marks.moves[from] = append(n.marks.moves[from], folder.markName())
	}
	n.marks.reached[folder.markName()] = folder.log.mark
}

// rollFolderBack leaves the marks. So it may hit any number of a partition's disks: the partition refuses until it is forced.
func (w *world) rollFolderBack(inst *instance) func() {
	old := inst.oldFolder.clone()
	if old.path != inst.folder.path { // it is copied there file by file
		old.path, old.lock = inst.folder.path, w.newLock()
	}
	if w.plan.amnesia && !inst.marks.expose(old) { // on a cloned machine only the controllers could notice
		return nil
	}
	w.weaken(inst)
	return w.swapDisk(inst, old)
}

// moveFolder goes on from a copy at another path, and in the end goes back to the folder that was left behind.
func (w *world) moveFolder(inst *instance) (goBack func()) {
	if w.ghostRuns(inst) {
		return nil
	}
	inst.node.crash()
	left, hardware, moved := inst.folder, inst.hardware, w.cloneFolder(inst)
	w.after(w.upTo(50*time.Millisecond), w.swapDisk(inst, moved))
	return func() {
		if inst.folder == moved && inst.hardware == hardware {
			w.weaken(inst)
			w.swapDisk(inst, left)()
		}
	}
}
