package node

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/sys/host"
)

// judgePredecessor returns the incarnation that last ran on the folder, if that is proven to have ended.
//
// If it may be running on the original of this folder, it may also go on serving with another node that is cut off, so this
// process must not answer for it (R16). The folder then takes a new ID, under which it keeps its data and counts as empty (R7).
func (n *Node) judgePredecessor() (ended clustermap.Incarnation, err error) {
	last, self := n.saved.predecessor, n.saved.onDisk.NodeNamed(n.config.Name)
	if self == nil {
		return 0, nil
	}
	switch last.Fate(n.saved.process, host.Process.Exists) {
	case host.Ended:
		return self.Incarnation, nil
	case host.MayRun:
		n.logger.Warn("the data folder was copied or moved, and its last process did not stop cleanly, so it counts as an old disk until it has caught up")
		return 0, n.folder.disown()
	case host.Unknown:
	}
	return 0, nil
}
