package server

import (
	"cmp"
	"fmt"
	"net"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/topology"
)

const (
	errNoMap       = "CLUSTERDOWN the cluster is not initialised, or this node has not joined it yet"
	errUnavailable = "CLUSTERDOWN the partition has no working primary; the request was not run"
	errBusy        = "TRYAGAIN the partition is busy with a long command or a slow load; this request was not run"
	errNoTime      = "TRYAGAIN this node does not know the cluster's time yet; see `tallow status`; this request was not run"
	errUnknown     = "UNKNOWN the write may or may not take effect; retry with the same request ID to find out"
	errUnknownRead = "UNKNOWN the read has no answer, and a write that was sent behind it may or may not take effect"
)

// explain returns the error for a call that did not run, or may not have. Stock
// clients resend after all but UNKNOWN, so that is the answer in any doubt.
func (s *Server) explain(op *conn.Call) string {
	switch op.Outcome {
	case call.Moved:
		return s.movedError(op.Slot, op.MovedTo)
	case call.Unavailable:
		return s.unavailableError()
	case call.Overloaded:
		s.overloaded.Add(1)
		op.NoteOverload()
		return command.ErrOverloaded.Error()
	case call.Busy:
		s.overloaded.Add(1)
		if s.backend.Time() == 0 {
			return errNoTime
		}
		return errBusy
	case call.OutOfTurn:
		return command.ErrOutOfTurn.Error()
	default:
		s.unknown.Add(1)
		if !op.Write {
			return errUnknownRead
		}
		return errUnknown
	}
}

func (s *Server) unavailableError() string {
	s.unavailable.Add(1)
	return cmp.Or(s.currentMap().Standby.Role.Refusal(), errUnavailable)
}

func (s *Server) movedError(slot clustermap.Slot, target clustermap.NodeID) string {
	layout := s.currentMap()
	node := layout.Node(target)
	if node == nil || layout.Hides(s.backend.Self(), target) {
		return s.unavailableError()
	}
	s.moved.Add(1)
	host, port, _ := net.SplitHostPort(node.ClientAddr) // clients expect an IPv6 host without brackets
	return fmt.Sprintf("MOVED %d %s:%s", slot, host, port)
}

// redirectTarget returns the node to which the map sends a partition's clients, or
// zero if they should stay at self. During a failover every replica holds their requests.
func redirectTarget(layout *clustermap.Map, partition *clustermap.Partition, self clustermap.NodeID) clustermap.NodeID {
	owner := topology.Owner(layout, partition)
	_, isReplica := partition.Replica(self)
	if owner == self || isReplica && partition.Phase != clustermap.Active || !layout.Standby.Role.ServesClients() {
		return 0
	}
	return owner
}
