package sim

import (
	"slices"
	"strconv"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/sys/host"
)

// This file has what a starting node can tell of its last process, and the fault that depends on it.

var folderDisowned = newEvent("folder taken for a copy")

// newProcess describes a start of inst. Its machine may have rebooted, unless an earlier process runs on.
func (w *world) newProcess(inst *instance) host.Process {
	if !w.ghostRuns(inst) && !inst.staysUp && w.chance(0.3) {
		inst.boots++
	}
	identity := host.Identity{Boot: strconv.Itoa(inst.hardware) + "/" + strconv.Itoa(inst.boots), Hardware: strconv.Itoa(inst.hardware)}
	return host.Process{Site: host.Site{Identity: identity, Path: inst.folder.path, Lock: inst.folder.lock}, PIDSpace: 1, PID: len(w.processes) + 1}
}

// judgePredecessor does what package node does.
func (n *node) judgePredecessor() (ended clustermap.Incarnation) {
	self := n.disk.saved.NodeNamed(n.instance.name())
	if self == nil {
		return 0
	}
	switch n.disk.savedBy.Fate(n.record, func(p host.Process) bool { return !n.processes[p.PID-1].dead }) {
	case host.Ended:
		return self.Incarnation
	case host.MayRun:
		n.saw(folderDisowned)
		n.disk.id = n.random.Uint64() | 1
	case host.Unknown:
	}
	return 0
}

// cloneMachine and cloneFolder each return a copy of inst's disk, and say where it is to start.
func (w *world) cloneMachine(inst *instance) *disk {
	inst.hardware++
	return inst.folder.clone()
}

func (w *world) cloneFolder(inst *instance) *disk {
	copied := inst.folder.clone()
	copied.path, copied.lock = host.Path(w.random.Uint64()), w.newLock()
	return copied
}

func (w *world) newLock() host.File {
	return host.File{Inode: w.random.Uint64(), Born: w.random.Int64()}
}

func (w *world) ghostRuns(inst *instance) bool {
	return slices.ContainsFunc(w.ghosts, func(ghost *node) bool { return ghost.instance == inst && !ghost.dead })
}

func (w *world) anyGhostRuns() bool {
	return slices.ContainsFunc(w.ghosts, func(ghost *node) bool { return !ghost.dead })
}

// startBeside lets inst's process run on as a ghost, and starts another on the given disk.
func (w *world) startBeside(inst *instance, folder *disk) {
	first := inst.node
	w.ghosts, first.endpoint = append(w.ghosts, first), ghostEndpoint
	inst.node, inst.folder = nil, folder
	if besideOriginal := folder.id == first.disk.id && folder.path != first.disk.path; !besideOriginal {
		inst.marks = nil
	}
	w.startNode(inst)
	w.remedies = append(w.remedies, first.crash)
}

// clonePair cuts a primary and a backup off together, where they go on serving, and starts copies of both.
func (w *world) clonePair(*instance) (mend func()) {
	p := w.somePartition()
	pair := []*instance{w.instanceOf(p.Primary().Node), w.instanceOf(pick(w.random, p.Backups()...).Node)}
	if w.anyGhostRuns() || slices.ContainsFunc(pair, func(inst *instance) bool { return inst.node.dead || inst.node.host == nil }) {
		return nil
	}
	w.ghosts = nil
	for _, inst := range pair {
		w.weaken(inst)
		w.startBeside(inst, pick(w.random, w.cloneMachine, w.cloneFolder)(inst))
	}
	return w.sever([]endpoint{ghostEndpoint}, slices.DeleteFunc(w.allEndpoints(), func(e endpoint) bool { return e == ghostEndpoint }))
}
