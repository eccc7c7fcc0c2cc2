package node

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"slices"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/sys/marks"
)

// openMark compares the log with its mark outside the folder. It must come before anything is logged, and after all else that changes the disk ID.
func (n *Node) openMark() (err error) {
	if err := n.leaveOriginal(); err != nil {
		return err
	}
	starts := n.folder.starts()
	hasBranched := n.config.Marks.HasBranched(n.saved.process.Path, n.folder.Disk, starts)
	if n.mark, err = n.config.Marks.Open(n.saved.process.Path, n.folder.Disk, n.logger); err != nil {
		return err
	}
	durable, reached := uint64(n.log.Durable()), max(n.mark.Found, n.markAtLastPath())
	if reached <= durable && !hasBranched {
		n.noteStart(starts.With(durable))
		n.mark.Store(durable)
		n.noteMove()
		return nil
	}
	n.logger.Warn("the folder lacks writes that it once had, as if put back from an older copy; it counts as empty until it has caught up",
		"log_mark", durable, "reached", reached, "has_run_elsewhere", hasBranched)
	if err := n.mark.Close(); err != nil { // it stays, in case the same copy is put back again
		return err
	}
	was := n.folder.Disk
	if err := n.folder.disown(); err != nil {
		return err
	}
	if n.mark, err = n.config.Marks.Open(n.saved.process.Path, n.folder.Disk, n.logger); err != nil {
		return err
	}
	n.noteStart(starts.With(durable))
	n.mark.Store(durable)
	if n.saved.inSameCluster() {
		n.mark.NoteRivals(n.saved.process.Path, was, n.logger)
		n.mark.NoteRivals(n.saved.predecessor.Path, was, n.logger)
	}
	return nil
}

// starts returns none if the file is missing or damaged, which shows nothing.
func (f *folder) starts() marks.Starts {
	data, _ := os.ReadFile(f.path(startsFile))
	return marks.ParseStarts(data)
}

// noteStart lets the node start even if its folder can't save that, as on a full disk.
func (n *Node) noteStart(starts marks.Starts) {
	if err := n.folder.replaceFile(startsFile, starts.Bytes()); err != nil {
		n.logger.Warn("cannot save this start in the folder", "error", err)
		starts = nil
	}
	n.mark.NoteStart(starts, n.logger)
}

// leaveOriginal keeps a copy that is given other controllers from making its original count as old.
func (n *Node) leaveOriginal() error {
	switch path := n.saved.process.Path; {
	case len(n.saved.dialedBefore) == 0 || n.saved.inSameCluster():
		return nil
	case path == n.saved.predecessor.Path:
		return n.config.Marks.ForgetRivals(path, n.folder.Disk)
	default:
		return errors.Join(n.config.Marks.ForgetRivals(path, n.folder.Disk), n.config.Marks.ForgetMoves(path, n.folder.Disk))
	}
}

// noteRecovery makes the folders that were ahead of this one count as old, once a recovery is forced without them.
// A map of another era may only be bringing word of an earlier recovery.
func (n *Node) noteRecovery(previous, next *clustermap.Map) {
	if previous.Stamp().Era != next.Stamp().Era {
		return
	}
	for i := range min(len(previous.Partitions), len(next.Partitions)) {
		if next.Partitions[i].Epoch.Generation() > previous.Partitions[i].Epoch.Generation() {
			n.mark.Prevail(n.logger)
			return
		}
	}
}

// countRecoveries must come before the node acts on m.
func (n *Node) countRecoveries(m *clustermap.Map) {
	if next := n.saved.recoveries.Update(m, m.Node(n.self.Node).Forgot); next != n.saved.recoveries {
		n.saved.recoveries = next
		n.mark.NoteRecoveries(uint64(next.Cluster), next.Count, n.logger)
	}
}

// wasGivenUp goes by the ID in the saved map, since a folder that is behind its mark has taken another.
func (n *Node) wasGivenUp() bool {
	last := n.saved.onDisk.NodeNamed(n.config.Name)
	return last != nil && n.saved.inSameCluster() && n.config.Marks.GaveUp(n.saved.predecessor.Path, last.Disk)
}

// isStray is false for a sound folder that has moved to other controllers, since that keeps its ID.
func (n *Node) isStray() bool {
	last := n.saved.onDisk.NodeNamed(n.config.Name)
	return last != nil && last.Disk != n.folder.Disk && len(n.saved.dialedBefore) > 0 && !n.saved.inSameCluster() && n.saved.onDisk.Level >= clustermap.Level7
}

// abandonHistory lets the node start again empty. The map goes last, since it leads to the proof that the rest was given up.
func (n *Node) abandonHistory() error {
	n.logger.Error("setting the folder's data aside, since the cluster has gone on without its history")
	if err := errors.Join(n.log.Close(), n.engine.Close()); err != nil {
		return err
	}
	if err := n.folder.startAfresh(); err != nil {
		return err
	}
	return cmp.Or(n.folder.setAside(mapFile), controller.ErrDisowned)
}

// inSameCluster is false for a copy that is given other controllers. It and its original owe nothing to each other's later writes.
func (s *savedMap) inSameCluster() bool {
	return slices.ContainsFunc(s.dialed, func(address string) bool { return slices.Contains(s.dialedBefore, address) })
}

// noteMove exposes a copy that stays at the folder's last path. That has the disk ID of the saved map, even if this folder has taken another.
// With other controllers, a copy is a drill if it has a secret of its own, or if its original may be running.
func (n *Node) noteMove() {
	switch last := n.saved.onDisk.NodeNamed(n.config.Name); {
	case last == nil:
	case n.saved.inSameCluster():
		n.mark.Succeed(n.saved.predecessor.Path, last.Disk, n.logger)
	case n.saved.secretTag() == n.saved.secretTagBefore && n.folder.Disk == last.Disk:
		n.mark.Depart(n.saved.predecessor.Path, last.Disk, n.logger)
	}
}

// markAtLastPath catches an old copy that is started at another path in its original's stead.
func (n *Node) markAtLastPath() uint64 {
	if !n.saved.inSameCluster() {
		return 0
	}
	return n.config.Marks.LeftAt(n.saved.predecessor.Path, n.folder.Disk)
}

// disown makes the folder count as an empty one (R7). Its log and store stay, so it can be caught up, and a forced recovery can go on from it.
func (f *folder) disown() error {
	f.Disk, f.Store = rand.Uint64()|1, f.owner()
	return f.save()
}
