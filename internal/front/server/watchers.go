package server

import (
	"strings"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/topology"
)

// A WATCH lives in its connection. After MOVED or CLUSTERDOWN, stock cluster clients go on with their transaction on another
// connection, where it commits with nothing watched. So a node gives neither error for a slot that the connection watches.
// If the partition is elsewhere, the node relays the rest of the transaction as an edge does.

const errMovedUnderWatch = "TRYAGAIN the partition has just moved to another node; the request was not run, and the WATCH still holds"

// watches reports whether the connection is a stock client's, and watches the slot of a key.
func (h *handler) watches(key []byte) bool {
	return h.conn.Session().Transaction.WatchesSlotOf(key) && !h.conn.Tagged()
}

// mayLeave reports whether the node's own core might refer a partition's requests to another node, and a relay could follow.
func (s *Server) mayLeave(id clustermap.PartitionID) bool {
	layout := s.currentMap()
	if layout.Level < clustermap.Level6 || !layout.Standby.Role.ServesClients() || int(id) >= len(layout.Partitions) {
		return false
	}
	partition := layout.Partitions[id]
	return partition.Phase != clustermap.Active || partition.Successor != 0 || topology.Owner(layout, partition) != s.backend.Self()
}

// keepWatcher rewords the refusals that would send a call's client away. They come if the partition leaves while the call is
// under way, or has no primary. A block that can fail as in a conflict then does so, since its client is ready for that.
// One with a request ID can't, as an earlier attempt may have run.
func keepWatcher(op *conn.Call, canConflict bool) {
	keepGuard := op.Refused
	op.Refused = func() {
		switch code, reason, _ := strings.Cut(op.RefusalText(), " "); {
		case code == "MOVED" && canConflict:
			op.Reword(resp.AppendNullArray(op.Reply.Body[:0]))
			return
		case code == "MOVED":
			op.Reword(resp.AppendError(op.Reply.Body[:0], errMovedUnderWatch))
		case code == "CLUSTERDOWN":
			op.Reword(resp.AppendError(op.Reply.Body[:0], "TRYAGAIN "+reason))
		}
		if keepGuard != nil {
			keepGuard()
		}
	}
}

// isWatched is watches for a block that has left its connection.
func (h *handler) isWatched(block *command.Block) bool { return block.HasWatches() && !h.conn.Tagged() }
