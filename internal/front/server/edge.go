package server

import (
	"slices"
	"strconv"

	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A node that is an edge of a hot slot hands that slot's commands to a gateway's handler, in place of its core.
// It does so for the slot's whole partition, since the order of a connection's commands is kept by partition.
//
// Tallow's own client is never sent to an edge, and is served as by one only on a connection on which it has asked for
// that. Edges and gateways use that client, and don't ask. So what one of them relays is never relayed again, or sent back.

// An EdgeHandler is a gateway's handler of one of the node's connections.
type EdgeHandler interface {
	conn.Handler
	calls.Forwarder
	RunOnPartition(op *conn.Call, id clustermap.PartitionID, parsed *command.Command)
}

// A relaying is a connection's use of the node as an edge.
type relaying struct {
	EdgeHandler
	// partitions are those whose commands it relays, unless it relays all.
	partitions []clustermap.PartitionID
	all        bool
	// refusals is the relayed calls' own record, since the connection's belongs to the core's goroutine.
	refusals call.Refusals
}

func (h *handler) startRelaying() *relaying {
	if h.relaying == nil {
		h.relaying = &relaying{EdgeHandler: h.server.backend.OpenEdge(h.conn)}
	}
	return h.relaying
}

// becomeEdge answers TALLOW EDGE.
func (h *handler) becomeEdge(op *conn.Call) {
	switch {
	case h.server.partitionCount() == 0:
		op.Refuse(errNoMap)
	case h.server.currentMap().Level < clustermap.Level6:
		op.Refuse("ERR edges need feature level 6")
	case h.conn.HasWritten():
		op.Refuse("ERR TALLOW EDGE must come before a connection's first write")
	default:
		h.startRelaying().all = true
		op.Answer(resp.AppendOK(op.Reply.Body))
	}
}

func (h *handler) relaysAll() bool { return h.relaying != nil && h.relaying.all }

// mayRelay spares a cluster without hot slots, and a client without watches, all else in this file.
func (h *handler) mayRelay() bool {
	return h.relaying != nil || h.server.hot.Load() != nil || h.conn.Session().Transaction.HasWatches()
}

// pathOf says whether the connection relays the commands to a key, and whether it should.
// An edge that has been dropped sees a transaction through, for the reason that detourFor gives.
func (h *handler) pathOf(key []byte, isWatched bool) (partition clustermap.PartitionID, relays, should bool) {
	r := h.relaying
	if all := h.relaysAll(); all || h.conn.Tagged() {
		return 0, all, all
	}
	partition = clustermap.SlotOf(key).Partition(h.server.partitionCount())
	relays = r != nil && slices.Contains(r.partitions, partition)
	_, hasBegun := h.conn.Session().Transaction.Key()
	return partition, relays, relays && hasBegun || h.server.hot.Load().relays(partition) || isWatched && h.server.mayLeave(partition)
}

// relays reports whether the command being dispatched is to be relayed. A connection changes its path only while it has nothing under way.
func (h *handler) relays(key []byte) bool { return h.takePath(key, h.watches(key)) }

func (h *handler) takePath(key []byte, isWatched bool) (relays bool) {
	partition, relays, should := h.pathOf(key, isWatched)
	if relays == should || h.conn.Pipeline().UnderWay() > 0 {
		return relays
	}
	if r := h.startRelaying(); should {
		r.partitions = append(r.partitions, partition)
	} else {
		r.partitions = slices.DeleteFunc(r.partitions, func(other clustermap.PartitionID) bool { return other == partition })
	}
	return should
}

// relaysBlock is relays for EXEC, which has taken the transaction off the connection by now.
func (h *handler) relaysBlock(key []byte, isWatched bool) bool {
	_, relays, _ := h.pathOf(key, isWatched)
	return relays || h.takePath(key, isWatched)
}

// relaysPartition reports whether a command is a TALLOW PARTITION that is to be relayed.
// The adapters send that to the node which they are shown for the partition's first slot, and that may be an edge.
func (h *handler) relaysPartition(args [][]byte) bool {
	if len(args) < 4 || !command.IsWord(args[0], "tallow") || !command.IsWord(args[1], "partition") || h.conn.Tagged() {
		return false
	}
	id, err := strconv.ParseUint(string(args[2]), 10, 16)
	return err == nil && h.server.hot.Load().relays(clustermap.PartitionID(id))
}

// MustWait is true only at an edge, since the core keeps each partition's order.
func (h *handler) MustWait(parsed *command.Command) bool {
	if !h.mayRelay() {
		return false
	}
	key, hasKey := parsed.Key, parsed.HasKey
	if transaction := &h.conn.Session().Transaction; transaction.Open() {
		key, hasKey = transaction.Key()
		hasKey = hasKey && parsed.Spec.Is(command.RunsBlock)
	}
	if !hasKey {
		return h.relaysPartition(parsed.Args)
	}
	_, relays, should := h.pathOf(key, h.watches(key))
	return relays != should || relays && h.relaying.MustWait(parsed)
}

// relay returns the handler that is to start a call.
func (h *handler) relay(op *conn.Call) EdgeHandler {
	op.Refusals = &h.relaying.refusals
	return h.relaying.EdgeHandler
}

func (h *handler) hasRelayed(op *conn.Call) bool {
	return h.relaying != nil && op.Refusals == &h.relaying.refusals
}

// Expire implements calls.Forwarder. The core finds out by itself.
func (h *handler) Expire(op *conn.Call) bool { return !h.hasRelayed(op) || h.relaying.Expire(op) }

// Cancel implements calls.Forwarder.
func (h *handler) Cancel(op *conn.Call) {
	if h.hasRelayed(op) {
		h.relaying.Cancel(op)
	}
}

// Urge implements calls.Forwarder.
func (h *handler) Urge(op *conn.Call) {
	if h.hasRelayed(op) {
		h.relaying.Urge(op)
	}
}

// IsDown implements calls.Forwarder.
func (h *handler) IsDown(partition clustermap.PartitionID) bool {
	if r := h.relaying; r != nil && slices.Contains(r.partitions, partition) {
		return r.IsDown(partition)
	}
	return h.server.currentMap().Partitions[partition].Phase != clustermap.Active
}
