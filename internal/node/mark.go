package node

import (
	"math/rand/v2"
	"slices"
)

// openMark compares the log with its mark outside the folder. It must come before anything is logged, and after all else that changes the disk ID.
func (n *Node) openMark() (err error) {
	if n.mark, err = n.config.Marks.Open(n.saved.process.Path, n.folder.Disk, n.logger); err != nil {
		return err
	}
	durable, reached := uint64(n.log.Durable()), max(n.mark.Found, n.markAtLastPath())
	if reached <= durable {
		n.mark.Store(durable)
		n.noteMove()
		return nil
	}
	n.logger.Warn("the folder lacks writes that it once had, as if put back from an older copy; it counts as empty until it has caught up",
		"log_mark", durable, "reached", reached)
	if err := n.mark.Close(); err != nil { // it stays, in case the same copy is put back again
		return err
	}
	if err := n.folder.disown(); err != nil {
		return err
	}
	return n.openMark()
}

// inSameCluster is false for a copy that is given other controllers. It and its original owe nothing to each other's later writes.
func (s *savedMap) inSameCluster() bool {
	return slices.ContainsFunc(s.dialed, func(address string) bool { return slices.Contains(s.dialedBefore, address) })
}

// noteMove exposes a copy that stays at the folder's last path. That has the disk ID of the saved map, even if this folder has taken another.
func (n *Node) noteMove() {
	if last := n.saved.onDisk.NodeNamed(n.config.Name); last != nil && n.saved.inSameCluster() {
		n.mark.Succeed(n.saved.predecessor.Path, last.Disk, n.logger)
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
