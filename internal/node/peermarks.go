package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// While the controllers are away, a node may be the only one that knows how far its peers' logs have got.
// It saves that, so that it can still expose a rollback of those peers after a restart of its own (R7).

const peerMarksInterval = time.Second

// keepPeerMarksSaved writes nothing while the node hears the controllers. A failure, as on a full disk, is tried again.
func (n *Node) keepPeerMarksSaved(ctx context.Context) {
	ticker := time.NewTicker(peerMarksInterval)
	defer ticker.Stop()
	var saved []control.PeerMark
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if n.heardControllersWithin(peerMarksInterval) || n.Map().Level < clustermap.Level6 {
			continue
		}
		var marks []control.PeerMark
		if n.OnCore(func() { marks = n.host.PeerMarks() }); len(marks) == 0 || slices.Equal(marks, saved) {
			continue
		}
		err := n.folder.replaceFile(peerMarksFile, controller.EncodePeerMarks(marks))
		if err == nil {
			saved = marks
		} else if !failing {
			n.logger.Warn("cannot save the peers' marks", "error", err)
		}
		failing = err != nil
	}
}

// dropPeerMarksOfStray must come before the folder loses the map that shows it to be one. A drill gives the same
// incarnations to other processes, so its marks would condemn this cluster's sound folders, now or at any later start.
func (n *Node) dropPeerMarksOfStray() error {
	if !n.isStray() {
		return nil
	}
	return os.RemoveAll(n.folder.path(peerMarksFile))
}

// loadPeerMarks returns none if the file is unusable, since a mark that is lost shows nothing.
func (n *Node) loadPeerMarks() (marks []control.PeerMark) {
	data, err := os.ReadFile(n.folder.path(peerMarksFile))
	if err == nil {
		marks, err = controller.DecodePeerMarks(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("ignoring the peers' marks", "file", n.folder.path(peerMarksFile), "error", err)
	}
	return marks
}
