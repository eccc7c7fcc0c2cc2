package gateway

import (
	"bytes"
	"errors"
	"time"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/admin"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A handler passes one connection's commands to the cluster. It implements conn.Handler.
type handler struct {
	gateway *gateway
	conn    *conn.Conn
	shard   shard

	protocol resp.Protocol // of client and stream
	client   *driver.Client
	stream   driver.Caller
	walk     walk
	// across has the blocks and commands that run atomically across slots.
	across  map[*conn.Call]*driver.Transaction
	detours coordinator.Detours
	// lanes has one for each copy that the connection has read lately.
	lanes []*lane
}

func (g *gateway) newHandler(c *conn.Conn) conn.Handler {
	c.ServeAsOneServer()
	c.Session().Transaction.AllowAcrossSlots()
	return g.openHandler(c, c.Loop())
}

func (g *gateway) openHandler(c *conn.Conn, loop transport.Loop) *handler {
	return &handler{gateway: g, conn: c, shard: g.shardOf(loop)}
}

// MustWait holds back what would leave the stream, within which alone order is kept, and what has no known partition.
func (h *handler) MustWait(parsed *command.Command) bool {
	goesInRounds := h.goesInRounds(parsed) && !h.conn.Session().Transaction.Open()
	if h.client == nil || parsed.Spec.Is(command.Publishes) { // messages use no stream, and keep their own order
		return goesInRounds
	}
	return goesInRounds || h.protocol != h.conn.Session().Protocol() || h.client.PartitionCount() == 0
}

// goesInRounds leaves out a poll of a stream behind a plain write, since rounds would keep that pipeline from timing out.
func (h *handler) goesInRounds(parsed *command.Command) bool {
	return parsed.GoesInRounds() && !h.conn.Tagged() && (parsed.Waits() || parsed.SpansSlots() || !h.conn.IsImpatient())
}

// useProtocol picks the client that speaks the connection's protocol, and tells it who is asking.
func (h *handler) useProtocol() {
	if protocol := h.conn.Session().Protocol(); protocol != h.protocol {
		h.protocol, h.client = protocol, h.shard.clients[protocol]
		h.stream = h.client.Stream()
	}
	h.stream.SetSender(h.conn.Session().Sender())
}

// streamOf returns the stream that keeps a call's order. At an edge, the callers of a Go client share a connection, and each of their runs has its own.
func (h *handler) streamOf(op *conn.Call) driver.Caller {
	if op.Concurrent {
		return h.stream.ForRun(op.Since, op.Resent).InTurn(op.Turn)
	}
	return h.stream.InTurn(op.Turn)
}

// runLocal answers the connection-level commands that need a node.
func (h *handler) runLocal(op *conn.Call, parsed *command.Command) {
	switch parsed.Spec.Name {
	case "tallow":
		if len(parsed.Args) == 2 && command.IsWord(parsed.Args[1], "time") {
			op.Answer(resp.AppendInt(op.Reply.Body, h.client.Now().UnixMilli()))
			return
		}
		if cluster := h.client.Introduce(parsed.Args); cluster != nil { // to another gateway, which pulls from this one
			op.Answer(resp.AppendBulk(op.Reply.Body, cluster))
			return
		}
		if admin.GuardsUsers(parsed.Args) {
			op.AnswerAside(h.conn.Admin().GuardUsers(parsed.Args))
			return
		}
		if h.readOvertaking(op, parsed.Args) {
			return
		}
		op.Refuse("ERR this is a gateway; the Go client and the tools need the client port of a node")
	default:
		op.Refuse("ERR '" + parsed.Spec.Name + "' is not available here")
	}
}

func (h *handler) Run(op *conn.Call, parsed *command.Command) {
	h.useProtocol()
	h.gateway.unpackScript(parsed)
	switch slot := clustermap.SlotOf(parsed.Key); {
	case parsed.Spec.Is(command.Local):
		h.runLocal(op, parsed)
	case parsed.Spec.Is(command.PerPartition):
		h.runOnCluster(op, parsed)
	case parsed.Spec.Is(command.CarriesStep):
		op.Refuse("ERR BLOCKSTEP is for Tallow's own client; send MULTI and EXEC")
	case h.goesInRounds(parsed):
		h.runBlocking(op, parsed)
	case h.runAtCopy(op, parsed, slot):
	case !h.start(op, slot, sizeOf(parsed.Args), parsed.Writes()):
	case op.Pass(parsed.Spec.Is(command.Brief)):
		h.forward(op, parsed, h.relay(op))
	default:
		kept := *parsed
		kept.Args, kept.Key, kept.RequestID = cloneArgs(kept.Args), bytes.Clone(kept.Key), bytes.Clone(kept.RequestID)
		h.wait(op, func(done driver.Receiver) { h.forward(op, &kept, done) })
	}
}

// start starts the call of a command to one slot, or refuses it and returns false.
func (h *handler) start(op *conn.Call, slot clustermap.Slot, size int, write bool) bool {
	if h.shed(op, slot, write) {
		return false
	}
	count := h.client.PartitionCount()
	if op.Slot = slot; count == 0 && !op.Span(write) || count > 0 && op.Admit(slot, slot.Partition(count)) != command.NotRefused {
		return false
	}
	op.Start(size, write)
	return true
}

// wait has a call sent when its turn comes. It counts as under way meanwhile, or an overload would go unseen.
func (h *handler) wait(op *conn.Call, send func(driver.Receiver)) {
	done := h.relay(op)
	op.Waiter = done
	op.Resume = func(refusal error) {
		if refusal != nil {
			done.Receive(nil, refusal)
			return
		}
		send(done)
	}
}

// Expire implements calls.Forwarder. A walk of the cluster may take long with no fault, so only an outage ends it.
func (h *handler) Expire(op *conn.Call) bool {
	isWalk := op == h.walk.op
	switch {
	case h.client == nil, isWalk && !h.client.SeesOutage():
		return false
	case op.Way() != 0 && h.expireAtCopy(op):
		return false
	case isWalk:
		h.walk.stop()
	case h.across[op] != nil:
		return h.across[op].Expire(h.conn.PlainWriteTimeout())
	default:
		h.streamOf(op).ExpireTurns(op.Slot, op.Number)
	}
	return true
}

func (h *handler) forward(op *conn.Call, parsed *command.Command, done driver.Receiver) {
	stream := h.limitStart(h.streamOf(op), op).ForPop(h.popOf(op))
	if op.Then == nil { // the reply is the client's, and not for a WATCH
		stream = stream.InPieces()
	}
	stream.Forward(h.conn.Waiting(), done, parsed, op.Slot)
}

// limitStart keeps a stalled node from starting a plain write before it has heard that the client has left.
func (h *handler) limitStart(stream driver.Caller, op *conn.Call) driver.Caller {
	if !op.Is(pipeline.PlainWrite) {
		return stream
	}
	return stream.LateIn(op.LateAt() - h.conn.Now())
}

// popOf returns nil unless a call may remove data for a client without a request ID.
func (h *handler) popOf(op *conn.Call) *driver.ProvisionalPop {
	if !op.Removes && !op.NeedsVerdict && (!op.MayPop || op.Is(pipeline.PlainUpdate)) {
		return nil
	}
	pop, client := &driver.ProvisionalPop{Provisional: op.NeedsVerdict, MayPop: op.MayPop, Impatient: &op.Impatient}, h.client
	if op.NeedsVerdict {
		op.HasLocked, pop.IsEarly = &pop.IsAccepted, op.WatchTurn()
		op.Verdict = func(delivered bool) { client.Conclude(pop, delivered) }
	}
	return pop
}

// Cancel implements calls.Forwarder.
func (h *handler) Cancel(op *conn.Call) {
	if transaction := h.across[op]; transaction != nil {
		transaction.Cancel(pipeline.ErrClientLeft)
	} else if op.IsRouted() {
		h.streamOf(op).CancelTurn(op.Slot, op.Number)
	}
}

// Urge implements calls.Forwarder.
func (h *handler) Urge(op *conn.Call) { h.streamOf(op).Urge(op.Slot) }

func (h *handler) RunBlock(op *conn.Call, block *command.Block) {
	h.useProtocol()
	key, _ := block.Key()
	payload := block.AppendPayload(nil)
	if block.SpansSlots() {
		h.runAtomically(op, payload, key)
		return
	}
	var call command.Call
	if err := call.Decode(payload); err != nil {
		op.Refuse("ERR " + err.Error())
		return
	}
	if !h.start(op, clustermap.SlotOf(key), len(payload), call.Writes) {
		return
	}
	commands := make([]driver.Command, 0, len(call.Watches)+len(call.Commands))
	for _, watch := range call.Watches {
		commands = append(commands, driver.Command{"IFUNCHANGED", watch.Key, watch.Token})
	}
	for i, queued := range call.Commands {
		h.gateway.unpackScript(&queued)
		var wrappers driver.Command
		if i == 0 && call.RequestID != nil {
			wrappers = driver.Command{"ONCE", call.RequestID}
		}
		if i == 0 && call.IDWatch != 0 {
			wrappers = append(wrappers, "IFWATCHED", call.IDWatch)
		}
		if queued.HasVersion {
			wrappers = append(wrappers, "IFVERSION", queued.Version)
		}
		if queued.Strict {
			wrappers = append(wrappers, "STRICT")
		}
		commands = append(commands, append(wrappers, queued.Args))
	}
	send := func(done driver.Receiver) {
		h.limitStart(h.streamOf(op), op).ForPop(h.popOf(op)).InPieces().SendMulti(h.conn.Waiting(), done, commands...)
	}
	if op.Pass(false) {
		send(h.relay(op))
	} else {
		h.wait(op, send)
	}
}

// shed refuses a command for overload, with all that was sent behind it. It reports whether it did.
func (h *handler) shed(op *conn.Call, slot clustermap.Slot, write bool) bool {
	mayLoseData := op.Takes && h.conn.IsOverrun()
	if !op.MustShed(slot, func(slot clustermap.Slot) bool { return h.isFull(slot, write) }) && !mayLoseData {
		return false
	}
	op.Shed()
	return true
}

func (h *handler) IsFull(key []byte) bool { return h.isFull(clustermap.SlotOf(key), true) }

func (h *handler) isFull(slot clustermap.Slot, write bool) bool {
	return h.shard.admission.isFull(h.conn.Now(), slot, write, h.conn.CrowdRests())
}

func sizeOf(args [][]byte) (size int) {
	for _, arg := range args {
		size += len(arg)
	}
	return size
}

// A relay carries the cluster's answer to a call.
type relay struct {
	op *conn.Call

	admission      *admission
	previous, next *relay
	sender         uint64
	slot           clustermap.Slot
	arrived        time.Duration
}

// relay returns what finishes a started call.
func (h *handler) relay(op *conn.Call) *relay {
	return h.shard.admission.add(h.conn.Now(), op, h.conn.Session().ID(), op.Slot)
}

// HoldLater implements driver.Holder.
func (r *relay) HoldLater(then func(isLast bool)) { r.op.HoldLater(then) }

// Receive implements driver.Receiver.
func (r *relay) Receive(reply driver.Reply, err error) {
	op := r.op
	r.admission.remove(r, err == nil)
	switch err := err.(type) { //nolint:errorlint // The client never wraps a long reply.
	case nil:
		op.FinishRendered(reply)
	case *driver.LongReply:
		op.FinishInPieces(err)
	default:
		op.Finish(resp.AppendError(op.Reply.Body, asReply(err).Error()))
	}
}

// asReply returns the error reply for an error of the driver.
func asReply(err error) command.Error {
	if doubt, inDoubt := errors.AsType[*driver.UnknownError](err); inDoubt {
		return command.Error(doubt.Error())
	}
	switch err.(type) { //nolint:errorlint // A wrapped reply is about the gateway's own connection.
	case driver.Error, command.Error:
		return command.Error(err.Error())
	}
	return command.Error(string(driver.ErrUnavailable) + " the gateway cannot use the cluster: " + err.Error())
}
