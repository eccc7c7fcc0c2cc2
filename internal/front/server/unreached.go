package server

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// reportLife outlasts the wait for a gateway's next report, which comes with each of its questions about the users.
const reportLife = 4 * users.LongestPoll

// noteUnreached takes the addresses at which a gateway has no connection.
func (h *handler) noteUnreached(op *conn.Call, addresses [][]byte) {
	for _, node := range h.server.currentMap().Nodes {
		if h.conn.MayActAsGateway() && slices.ContainsFunc(addresses, func(address []byte) bool { return string(address) == node.ClientAddr }) {
			h.server.unreachedAt.Store(node.ID, time.Now())
		}
	}
	op.Answer(resp.AppendOK(op.Reply.Body))
}

// Unreached returns the nodes that one of this node's gateways has just said that it cannot reach.
func (s *Server) Unreached() (nodes []clustermap.NodeID) {
	for node, at := range s.unreachedAt.Range {
		if time.Since(at.(time.Time)) < reportLife {
			nodes = append(nodes, node.(clustermap.NodeID))
		}
	}
	return nodes
}
