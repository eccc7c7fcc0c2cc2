package server

import (
	"slices"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A handler runs one connection's commands on the node. It implements conn.Handler.
type handler struct {
	server   *Server
	conn     *conn.Conn
	refusals earlyRefusals
	// probe is the latest command that TALLOW PROBE has announced.
	probe uint64
}

// MustWait is false, since the core keeps each partition's order.
func (h *handler) MustWait(*command.Command) bool { return false }

func (h *handler) RunAcrossSlots(*conn.Call, *command.Command) bool { return false }

func (h *handler) Run(op *conn.Call, parsed *command.Command) {
	switch {
	case parsed.Spec.Is(command.PerPartition):
		h.runOnOwnPartitions(op, parsed)
	case parsed.Spec.Is(command.Local):
		h.runLocal(op, parsed)
	case parsed.Spec.Is(command.CarriesStep):
		h.runStep(op, parsed)
	case h.conn.MayPark(parsed):
		h.runBlocking(op, parsed)
	case parsed.HasKey && h.routeToKey(op, parsed.Key), !parsed.HasKey && h.routeAnywhere(op):
		if op.Takes && parsed.IsRevocable() {
			h.nameTake(op, parsed.RequestID)
		}
		op.SubmitCommand(parsed)
	}
}

// runLocal runs the connection-level commands that need a node.
func (h *handler) runLocal(op *conn.Call, parsed *command.Command) {
	switch parsed.Spec.Name {
	case "cluster":
		h.cluster(op, parsed.Args)
	case "tallow":
		h.extension(op, parsed.Args)
	default:
		op.Refuse("ERR '" + parsed.Spec.Name + "' is allowed only inside a MULTI block")
	}
}

// CheckQueued redirects a command as it is queued, as Redis Cluster does. Stock clients take
// QUEUED as a promise that the slot is here. Tallow's own client leaves it to the core at EXEC,
// which knows better when to hold a block instead.
func (h *handler) CheckQueued(parsed *command.Command) error {
	layout := h.server.currentMap()
	if !parsed.HasKey || h.conn.Tagged() || len(layout.Partitions) == 0 {
		return nil
	}
	slot, turn := clustermap.SlotOf(parsed.Key), h.conn.Turn()
	partition := slot.Partition(len(layout.Partitions))
	target := h.refusals.redirectBefore(turn, partition)
	if target == 0 && (parsed.Writes() || !h.readsAtBackup(partition)) {
		target = redirectTarget(layout, layout.Partitions[partition], h.server.backend.Self())
		h.refusals.noteRedirect(turn, partition, target)
	}
	if target == 0 {
		return nil
	}
	return command.Error(h.server.movedError(slot, target))
}

// RunBlock submits a block as one call, so that it is one entry in the log.
func (h *handler) RunBlock(op *conn.Call, block *command.Block) {
	key, hasKey := block.Key()
	if hasKey && h.routeToKey(op, key) || !hasKey && h.routeAnywhere(op) {
		h.conn.WithholdBlockReplies(op)
		if block.IsRevocable() {
			h.nameTake(op, block.RequestID())
		}
		op.SubmitBlock(block)
	}
}

// routeToKey points a call at the partition of key, or else refuses it and returns false.
func (h *handler) routeToKey(op *conn.Call, key []byte) bool {
	count, turn := h.server.partitionCount(), h.conn.Turn()
	if count == 0 {
		h.refusals.withoutMap = turn.Number
		op.Refuse(errNoMap)
		return false
	}
	if turn.Since <= h.refusals.withoutMap {
		op.Refuse(command.ErrOutOfTurn.Error())
		return false
	}
	op.Slot = clustermap.SlotOf(key)
	op.Partition = op.Slot.Partition(count)
	if target := h.refusals.redirectBefore(turn, op.Partition); target != 0 {
		op.Refuse(h.server.movedError(op.Slot, target))
		return false
	}
	if op.FollowsFailedWrite() {
		op.Refuse(command.ErrOutOfTurn.Error())
		return false
	}
	op.AtBackup = h.readsAtBackup(op.Partition)
	return !h.shed(op, turn)
}

// readsAtBackup reports whether the client has sent READONLY, and this node backs up a partition.
func (h *handler) readsAtBackup(partition clustermap.PartitionID) bool {
	if !h.conn.Session().ReadOnly() {
		return false
	}
	self := h.server.backend.Self()
	return slices.ContainsFunc(h.server.currentMap().Partitions[partition].Backups(), func(m clustermap.Member) bool { return m.Node == self })
}

// shed refuses a call if its worker or its partition has enough to do, at no cost to the core. It reports whether it did.
func (h *handler) shed(op *conn.Call, turn call.Turn) bool {
	if !h.refusals.followsOverload(turn, op.Partition) {
		if !h.conn.IsTooBusyFor(op.Slot) && !h.server.backend.IsFull(op.Partition) {
			return false
		}
		h.refusals.noteOverload(turn, op.Partition)
		op.NoteShed()
	} else if turn.IsChained() {
		h.refusals.noteOverload(turn, op.Partition)
	}
	h.server.overloaded.Add(1)
	op.Shed()
	return true
}

// routeAnywhere is routeToKey for a call without keys. It spares the client a redirect if possible.
func (h *handler) routeAnywhere(op *conn.Call) bool {
	own := h.server.currentView().OwnPartitions()
	if len(own) == 0 {
		return h.routeToKey(op, nil)
	}
	h.routeToPartition(op, own[0])
	return true
}

// routeToPartition points a keyless call at a partition that exists.
func (h *handler) routeToPartition(op *conn.Call, partition clustermap.PartitionID) {
	op.Partition = partition
	op.Slot, _ = partition.Slots(h.server.partitionCount())
}
