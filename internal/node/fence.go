package node

import (
	"github.com/fxamacker/cbor/v2"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/peer"
)

// takeFence hears from a standby that has been promoted in the cluster's place.
func (n *Node) takeFence(conn *peer.Conn) error {
	frame, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	var fence control.Fence
	if err := cbor.Unmarshal(frame, &fence); err != nil {
		return err
	}
	n.onHost(func() {
		if n.host.Map().Cluster != fence.Source {
			return
		}
		if n.server.Fence(fence.Term); n.host.Fence(fence.Term) {
			n.logger.Warn(fencedFinding)
			n.messenger.noteMap()
		}
	})
	return nil
}

// shownMap has the role that clients are to see, which is that of a replaced cluster while a fence stands.
func (n *Node) shownMap() *clustermap.Map { return n.server.ShownMap() }

const fencedFinding = "it serves nothing, since it has heard that the cluster's standby has been promoted; if that one has since forgotten this cluster, restart the node"
