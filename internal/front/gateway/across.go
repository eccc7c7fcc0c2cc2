package gateway

import (
	"slices"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/access"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

func (*handler) RunsAcrossSlots(spec *command.Spec) bool {
	return coordinator.Supports(spec) || spec.Is(command.RunsScript)
}

func (h *handler) CheckQueued(_ *conn.Call, parsed *command.Command) error {
	if parsed.SpansSlots() && !h.RunsAcrossSlots(parsed.Spec) {
		return command.ErrCrossSlot
	}
	return nil
}

func (h *handler) RunAcrossSlots(op *conn.Call, parsed *command.Command) {
	switch h.useProtocol(); {
	case parsed.Spec.Is(command.Blocks):
		h.runBlocking(op, parsed)
	case splits(parsed):
		h.runSplit(op, parsed)
	default:
		h.runAtomically(op, parsed.AppendPayload(nil), parsed.Key)
	}
}

// SpreadOf implements conn.Spreader.
func (h *handler) SpreadOf(block *command.Block) *pipeline.Spread {
	var call command.Call
	if h.useProtocol(); call.Decode(block.AppendPayload(nil)) != nil {
		return nil
	}
	return h.spreadOf(&call)
}

// spreadOf spreads a match, and other blocks only among matches. By themselves those gain more from peeks and convoys.
func (h *handler) spreadOf(call *command.Call) *pipeline.Spread {
	count := h.client.PartitionCount()
	if count == 0 || h.conn.Tagged() {
		return nil
	}
	fits, opens := coordinator.FitsPipeline(call)
	if !fits {
		return nil
	}
	spread := &pipeline.Spread{Slot: clustermap.SlotOf(call.Commands[0].Key), PartitionCount: count, Opens: opens}
	var whole, home, others command.Taking
	for i := range call.Commands {
		cmd := &call.Commands[i]
		whole.Add(cmd)
		slot := clustermap.SlotOf(cmd.Key)
		if slot == spread.Slot {
			home.Add(cmd)
		} else if others.Add(cmd); !slices.Contains(spread.Others, slot) {
			spread.Others = append(spread.Others, slot)
		}
	}
	if isMatch := opens && call.HasEffect() && !whole.MayOutgrow; whole.Takes || !isMatch && !h.conn.HasSpreads() {
		return nil
	}
	spread.HomeReturnsData, spread.OthersReturnData = home.MayOutgrow, others.MayOutgrow
	return spread
}

// runAtomically starts the command or block in a payload, which it keeps. Unless that is spread,
// the earlier commands have returned, and the later ones wait for it.
func (h *handler) runAtomically(op *conn.Call, payload, firstKey []byte) {
	call := new(command.Call)
	if err := call.Decode(payload); err != nil {
		op.Refuse("ERR " + err.Error())
		return
	}
	op.Slot = clustermap.SlotOf(firstKey)
	spread, stream := h.spreadOf(call), h.limitStart(h.stream.InTurn(op.Turn), op)
	switch {
	case h.shed(op, op.Slot, call.Writes), spread == nil && !op.Span(call.Writes), spread != nil && (!op.Spread(spread) || h.shedStale(op)):
		return
	case spread == nil:
		op.HoldBackLaterCommands()
	default:
		partition := op.Partition
		stream = stream.InPipeline(func() { h.conn.Retry(partition) }, &h.detours)
	}
	op.Start(2*len(payload), call.Writes) // its steps hold a copy
	op.Then = func(*conn.Call) {
		delete(h.across, op)
		if op.Err() == nil {
			op.AnswerRendered(op.Reply.Body)
		} else {
			op.Answer(op.Reply.Body)
		}
	}
	if user := access.RestrictedUser(h.conn.Session()); user != nil {
		stream = stream.ForUser(user.Name)
	}
	transaction := stream.ForPop(h.popOf(op)).ForwardAcross(h.conn.Waiting(), h.relay(op), call, h.shard.interpret)
	if h.across == nil {
		h.across = map[*conn.Call]*driver.Transaction{}
	}
	if h.across[op] = transaction; spread != nil {
		waitForTurn(op, transaction)
	}
}

// shedStale refuses a block for overload, if it has lain unread for half its time while other connections' blocks wait too.
func (h *handler) shedStale(op *conn.Call) bool {
	isStale := !op.Patient && h.conn.Now()-op.SentAt() > h.client.Timeout()/2 && h.client.BlocksWaiting() > 0
	if isStale {
		op.Shed()
	}
	return isStale
}

var claims = [...]pipeline.Claim{
	coordinator.NotReady: pipeline.NotReady, coordinator.NeedsClear: pipeline.NeedsClear, coordinator.InStream: pipeline.InOrder, coordinator.Alone: pipeline.Alone,
}

// waitForTurn leaves the connection's later input unread while the block can't start. A backlog then waits in the sockets, where it
// costs nothing. In the gateway it would outlast its time, and each refusal would have the whole pipeline behind it sent and parsed again.
func waitForTurn(op *conn.Call, transaction *driver.Transaction) {
	op.HoldBackUntil(transaction.AwaitStart)
	op.Claim = func(isClear, isAwaited bool) pipeline.Claim { return claims[transaction.TakeTurn(isClear, isAwaited)] }
	op.Resume = func(refusal error) {
		if refusal != nil {
			transaction.Stop(refusal)
		}
	}
	op.Pass(false)
}
