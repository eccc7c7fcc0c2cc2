package server

import (
	"slices"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A handler runs one connection's commands on the node. It implements conn.Handler.
type handler struct {
	server *Server
	conn   *conn.Conn
	// probe is the latest command that TALLOW PROBE has announced.
	probe uint64
	start startLimit
	// roundsStartBy is its time as the cluster counts. It holds for the rounds that are parked already too.
	roundsStartBy atomic.Int64
	// relaying is nil until the node first serves the connection as an edge.
	relaying *relaying
	routing  routing
	// unsampled counts the requests since the last sample, and receivedAt is when the latest came.
	unsampled  int
	receivedAt time.Duration
}

func (*handler) RunsAcrossSlots(*command.Spec) bool { return false }

func (*handler) RunAcrossSlots(op *conn.Call, _ *command.Command) {
	op.Refuse(command.ErrCrossSlot.Error())
}

func (h *handler) IsFull(key []byte) bool {
	if h.mayRelay() && h.relays(key) {
		return h.relaying.IsFull(key)
	}
	return h.isFull(clustermap.SlotOf(key))
}

func (h *handler) isFull(slot clustermap.Slot) bool {
	count := h.server.partitionCount()
	return count > 0 && h.server.backend.IsFull(slot.Partition(count))
}

// IsElsewhere implements calls.Router.
func (h *handler) IsElsewhere(partition clustermap.PartitionID) bool {
	layout := h.server.currentMap()
	return !h.readsAtBackup(partition) && !h.server.hot.Load().relays(partition) && redirectTarget(layout, layout.Partitions[partition], h.server.backend.Self()) != 0
}

func (h *handler) Run(op *conn.Call, parsed *command.Command) {
	op.Patient = op.Patient || parsed.Spec == command.ZChanges // if a pull were shed, all the reads that wait for it would come instead
	if parsed.HasKey && h.watches(parsed.Key) {
		keepWatcher(op, false)
	}
	switch {
	case parsed.HasKey && !parsed.Spec.Is(command.Local) && h.runsAtEdge(op, parsed):
	case parsed.Spec.Is(command.PerPartition):
		h.runOnOwnPartitions(op, parsed)
	case parsed.Spec.Is(command.Local):
		h.runLocal(op, parsed)
	case parsed.Spec.Is(command.CarriesStep):
		h.runStep(op, parsed)
	case !h.server.fillTurns.Admits(parsed, h.conn.Now()):
		op.Refuse(copies.ErrBusy.Error())
	case h.conn.MayPark(parsed):
		h.runBlocking(op, parsed)
	case parsed.HasKey && h.routeToKey(op, parsed.Key), !parsed.HasKey && h.routeAnywhere(op):
		if op.Takes {
			h.namePop(op, parsed.PopKind(), parsed.RequestID)
		}
		op.SubmitCommand(parsed)
	}
}

// runsAtEdge reports whether it has relayed a command with a key, or has sent its client to an edge.
func (h *handler) runsAtEdge(op *conn.Call, parsed *command.Command) bool {
	if parsed.Spec.Is(command.FeedsCopies) { // a copy's holder has chosen its source, and would not follow a redirect
		if h.relaysAll() {
			h.relay(op).Run(op, parsed)
		}
		return h.relaysAll()
	}
	if h.sample(parsed.Key, parsed.Writes()); !h.mayRelay() {
		return false
	}
	relays := h.relays(parsed.Key)
	if h.sendsToEdge(op, parsed, relays) {
		return true
	}
	if relays {
		h.relay(op).Run(op, parsed)
	}
	return relays
}

// runLocal runs the connection-level commands that need a node.
func (h *handler) runLocal(op *conn.Call, parsed *command.Command) {
	switch parsed.Spec.Name {
	case "cluster":
		h.cluster(op, parsed.Args)
	case "tallow":
		h.extension(op, parsed)
	default:
		op.Refuse("ERR '" + parsed.Spec.Name + "' is allowed only inside a MULTI block")
	}
}

// CheckQueued redirects a command as it is queued, as Redis Cluster does. Stock clients take
// QUEUED as a promise that the slot is here. Tallow's own client leaves it to the core at EXEC,
// which knows better when to hold a block instead.
func (h *handler) CheckQueued(op *conn.Call, parsed *command.Command) error {
	layout := h.server.currentMap()
	if !parsed.HasKey || h.conn.Tagged() || len(layout.Partitions) == 0 || h.watches(parsed.Key) {
		return nil
	}
	slot := clustermap.SlotOf(parsed.Key)
	partition := slot.Partition(len(layout.Partitions))
	relays := h.mayRelay() && h.relays(parsed.Key)
	target := h.detourFor(parsed, relays)
	if target == 0 && !relays && (parsed.Writes() || !h.readsAtBackup(partition)) {
		target = redirectTarget(layout, layout.Partitions[partition], h.server.backend.Self())
	}
	if target = op.Redirect(slot, partition, target); target == 0 {
		return nil
	}
	return command.Error(h.server.movedError(slot, target))
}

// RunBlock submits a block as one call, so that it is one entry in the log.
func (h *handler) RunBlock(op *conn.Call, block *command.Block) {
	key, hasKey := block.Key()
	isWatched := h.isWatched(block)
	if isWatched {
		keepWatcher(op, !block.HasRequestID())
	}
	if hasKey {
		if h.sample(key, block.Writes()); (isWatched || h.mayRelay()) && h.relaysBlock(key, isWatched) {
			h.relay(op).RunBlock(op, block)
			return
		}
	}
	if hasKey && h.routeToKey(op, key) || !hasKey && h.routeAnywhere(op) {
		if !isWatched {
			h.conn.WithholdBlockReplies(op)
		}
		h.namePop(op, block.PopKind(), block.RequestID())
		op.SubmitBlock(block)
	}
}

// routeToKey points a call at the partition of key, or else refuses it and returns false.
func (h *handler) routeToKey(op *conn.Call, key []byte) bool {
	count, slot := h.server.partitionCount(), clustermap.SlotOf(key)
	if count == 0 {
		op.StopFollowers()
		op.Refuse(errNoMap)
		return false
	}
	switch refusal := op.Admit(slot, slot.Partition(count)); {
	case refusal == command.Overloaded:
		h.server.overloaded.Add(1)
	case refusal != command.NotRefused:
	case h.isLate(op):
		op.Refuse(call.ErrLate.Error())
	case op.MustShed(slot, h.isFull): // at no cost to the core
		h.server.overloaded.Add(1)
		op.Shed()
	default:
		op.AtBackup = h.readsAtBackup(op.Partition)
		h.limit(op)
		return true
	}
	return false
}

// readsAtBackup reports whether the client has sent READONLY, and this node backs up a partition.
func (h *handler) readsAtBackup(partition clustermap.PartitionID) bool {
	if !h.conn.Session().ReadOnly() {
		return false
	}
	self := h.server.backend.Self()
	return slices.ContainsFunc(h.server.currentMap().Partitions[partition].Backups(), func(m clustermap.Member) bool { return m.Node == self })
}

// routeAnywhere is routeToKey for a call without keys. It spares the client a redirect if possible.
func (h *handler) routeAnywhere(op *conn.Call) bool {
	own := h.server.currentView().OwnPartitions()
	if len(own) == 0 {
		return h.routeToKey(op, nil)
	}
	h.routeToPartition(op, own[0])
	return op.Admit(op.Slot, op.Partition) == command.NotRefused
}

// routeToPartition points a keyless call at a partition that exists.
func (h *handler) routeToPartition(op *conn.Call, partition clustermap.PartitionID) {
	op.Partition = partition
	op.Slot, _ = partition.Slots(h.server.partitionCount())
	h.limit(op)
}
