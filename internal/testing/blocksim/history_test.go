package blocksim

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// serialPartition holds every key, as the serial history has it. Its time stands still.
const serialPartition clustermap.PartitionID = partitionCount

// A history runs each operation whole, at the instant at which its deciding entry or its read runs. That lies between
// the operation's start and its reply. So if every reply is the history's, the world is strictly serializable.
// A call that runs ahead of open shares goes before their blocks instead, if those were decided after its start (serial_test.go).
type history struct {
	*world
	gateways     map[*coordinator.Transaction]*gateway
	deciding     map[string][]*coordinator.Transaction // by the payload of each Decide
	transactions []*coordinator.Transaction
	// deadlines has the partition time at which each ticket expires, unless it has been made to last.
	deadlines map[string]int64
	// expiredAt has the last deadline at which each did expire.
	expiredAt map[string]int64
	// clocks has the time that each attempt's latest vote has read.
	clocks   map[string]int64
	runs     []*run
	lockedAt map[*twophase.Lock]time.Duration
}

func newHistory(w *world) history {
	return history{
		world: w, gateways: map[*coordinator.Transaction]*gateway{}, deciding: map[string][]*coordinator.Transaction{},
		clocks: map[string]int64{}, deadlines: map[string]int64{}, expiredAt: map[string]int64{}, lockedAt: map[*twophase.Lock]time.Duration{},
	}
}

// isAboutID reports whether a reply only refuses a request ID, refers it to another slot, or is a receipt.
func isAboutID(reply []byte) bool {
	message := resp.ErrorMessage(reply)
	return strings.HasPrefix(message, "ID") || strings.HasPrefix(message, "UNKNOWN this block ")
}

// observe is shown each call as it ends.
func (h *history) observe(r *request, reply []byte) {
	if r.op != nil && r.op.peeksFor != nil {
		h.place(r, &run{op: r.op.peeksFor, isPeek: true})
		return
	}
	if isPeek := r.op == nil || r.op.peeksFor != nil; isPeek && r.passed != nil { // it too may see a ticket expire
		for key := range r.Keys() {
			h.place(r, &run{expires: string(key)})
		}
	}
	if r.Step != nil && r.Step.Kind == twophase.Prepare {
		h.clocks[string(r.Step.Attempt)] = max(h.clocks[string(r.Step.Attempt)], answerIn(reply).Span.Clock)
	}
	if r.Step == nil || r.Step.Kind != twophase.Decide {
		h.observeOperation(r, r.op, reply)
		return
	}
	answer, transactions := answerIn(reply), h.deciding[string(r.Payload)]
	h.counts["decisions "+answer.Outcome.String()]++
	if s := r.Step; answer.Outcome == twophase.Committed && !r.Repeats && r.HasEffect() && !s.Span.Lasts(h.timeOf(s.Slot)) {
		h.fail("late", "attempt %s writes in its pivot when something that it found has expired", s.Attempt)
	}
	if answer.Outcome == twophase.Ordered {
		h.observeOrdered(r, h.gateways[transactions[0]], answer)
		return
	}
	rest, isArray := resp.ArrayElements(answer.Reply)
	for _, transaction := range transactions {
		g, own := h.gateways[transaction], answer.Reply
		if isArray && len(transactions) > 1 {
			h.counts["blocks that commit with others"]++
			own, rest = cutArray(rest, len(g.op.commands))
		}
		g.committed = g.committed || answer.Outcome == twophase.Committed
		h.checkDenial(g)
		if isLateRead := g.done == nil && !g.op.writes(); !isLateRead { // nobody takes its answer
			h.observeOperation(r, g.op, own)
		}
	}
}

// observeOrdered places a block with open shares, whose reply only its client will see.
func (h *history) observeOrdered(r *request, g *gateway, answer twophase.Answer) {
	g.committed, g.isFollowed = true, g.isFollowed || r.Step.IsInStream
	h.checkDenial(g)
	if !slices.ContainsFunc(g.op.runs, func(other *run) bool { return bytes.Equal(other.attempt, r.Step.Attempt) }) {
		h.checkFirstRun(g.op, nil)
		h.place(r, &run{op: g.op, attempt: bytes.Clone(r.Step.Attempt), time: answer.Order.Time})
	}
}

func cutArray(elements []byte, count int) (array, rest []byte) {
	array, rest = resp.AppendArray(nil, count), elements
	for range count {
		var element []byte
		element, rest, _ = resp.CutValue(rest)
		array = append(array, element...)
	}
	return array, rest
}

func (h *history) observeOperation(r *request, op *operation, reply []byte) {
	if op == nil || r.Repeats || len(reply) == 0 || isAboutID(reply) || op.isStoppedByWatch(reply) {
		return
	}
	h.checkFirstRun(op, reply)
	next := &run{op: op, reply: reply, isKnown: true}
	if s := r.Step; s == nil {
		next.time = h.timeOf(clustermap.SlotOf(op.commands[0].Key))
	} else {
		next.time = cmp.Or(s.Time, h.clocks[string(s.Attempt)], max(h.timeOf(s.Slot), s.Span.From))
	}
	h.place(r, next)
}

func (h *history) timeOf(slot clustermap.Slot) int64 {
	return h.machine.Store().Partition(h.partitionOf(slot).id).Time()
}

func (h *history) checkFirstRun(op *operation, reply []byte) {
	if op.writes() && len(op.runs) > 0 || op.twin != nil && op.twin.hasSucceeded() && !resp.IsError(reply) {
		h.fail("repeated", "%v has run twice", op)
	}
}

func keysOf(cmd *command.Command) iter.Seq[[]byte] {
	if cmd.Spec.Is(command.RunsScript) && !cmd.SpansSlots() { // it has its undeclared keys as arguments
		return slices.Values(cmd.Args[3:])
	}
	return cmd.Keys()
}

// seesTwoTimes reports whether an operation would now find one ticket alive, though another has expired that was to last as long.
// One that may stop early need not reach both.
func (h *history) seesTwoTimes(op *operation) bool {
	var span twophase.Span
	for _, cmd := range op.commands {
		for key := range keysOf(&cmd) {
			span.From = max(span.From, h.expiredAt[string(key)])
			if deadline := h.deadlines[string(key)]; deadline != 0 && h.ask("PTTL "+string(key)).Int > 0 {
				span.Until = min(deadline, cmp.Or(span.Until, deadline))
			}
		}
		if cmd.Strict {
			break
		}
	}
	return span.Until != 0 && span.Until <= span.From && !slices.ContainsFunc(op.guards, h.hasChanged)
}

// hasChanged compares the runs that have written the key. A run's entries shift if a call goes before it and expires its ticket first.
func (h *history) hasChanged(g guard) bool {
	const withinRun = passersApart - 1
	return h.ask("VERSION "+g.key).Int&^withinRun != g.serialVersion&^withinRun
}

// mayFailEitherWay allows any failure of a block that has met two, one of them a guard's.
func (h *history) mayFailEitherWay(op *operation, reply []byte) bool {
	return resp.IsError(reply) && slices.ContainsFunc(op.guards, h.hasChanged)
}

// outcomeOf runs an operation in the serial history, where keys have other versions.
func (h *history) outcomeOf(op *operation) []byte {
	if slices.ContainsFunc(op.guards, h.hasChanged) {
		return resp.AppendError(nil, "a guard fails")
	}
	if slices.ContainsFunc(op.commands, isScriptAcrossSlots) {
		return h.runOneByOne(op.commands)
	}
	var block command.Block
	for _, cmd := range op.commands {
		cmd.RequestID, cmd.HasVersion, cmd.HasKey = nil, false, false // so that the block takes any slots
		must(0, block.Add(cmd))
	}
	return h.runSerially(block.AppendPayload(nil))
}

func (h *history) checkResult(g *gateway, result coordinator.Result) {
	g.denied = result.Err != nil && !result.InDoubt || g.op.isStoppedByWatch(result.Reply)
	h.checkDenial(g)
}

func (h *history) checkDenial(g *gateway) {
	if g.denied && g.committed && g.op.writes() {
		h.fail("false refusal", "%v has committed, and its client is told that it has not", g.op)
	}
}

// checkReply is for a reply that a client gets. wasSettled says that the operation had an outcome when it was sent.
func (h *history) checkReply(op *operation, reply []byte, wasSettled bool) {
	mayHaveChanged := func(g guard) bool { return g.serialVersion == 0 || h.hasChanged(g) }
	mayRunAgain := !wasSettled || !op.writes()
	given := slices.IndexFunc(op.runs, func(r *run) bool { return bytes.Equal(r.reply, reply) })
	switch message := resp.ErrorMessage(reply); {
	case given >= 0:
		op.runs[given].isKnown = op.runs[given].isKnown || op.writes()
		op.given = append(op.given, reply)
	case op.isStoppedByWatch(reply) && mayRunAgain && slices.ContainsFunc(op.guards, mayHaveChanged):
	case strings.HasPrefix(message, "IDREUSED") && op.twin != nil:
	case strings.HasPrefix(message, "IDEXPIRED") && h.now-op.began > idRetention-time.Second:
	default:
		h.fail("wrong reply", "%v is answered %v", op, valueOf(reply))
	}
}

// expire precedes and follows each entry. A ticket expires when its partition's time passes its deadline, or while it is locked the time of its lock.
// While open shares hold it, that is left to the runs that use it.
func (h *history) expire(id clustermap.PartitionID, entryTime int64) {
	now := max(entryTime, h.machine.Store().Partition(id).Time())
	for _, key := range tickets {
		deadline := h.deadlines[key]
		if deadline == 0 || deadline > now || h.partitionOf(clustermap.SlotOf(key)).id != id {
			continue
		}
		if lock := h.machine.Blocks(id).LockOn([]byte(key)); lock != nil && (lock.IsOpen || deadline > lock.Time()) {
			if h.strikes("moves with a key that only its lock keeps", 0.2) {
				h.machine.move(id)
			}
			continue
		}
		h.place(&request{}, &run{expires: key, time: now})
	}
}

// checkAges allows no lock to last for a second without a fault.
func (h *history) checkAges(records *twophase.Records) {
	for _, lock := range records.Locks() {
		if since, seen := h.lockedAt[lock]; !seen {
			h.lockedAt[lock] = h.now - twophase.SweepInterval
		} else if h.now > max(since, h.calmAt, h.faultsEnd)+time.Second {
			h.fail("no progress", "attempt %s has kept a lock for a second", lock.Attempt)
		}
	}
}

// compareKeys is for a world at rest.
func (h *history) compareKeys() {
	for _, line := range readsOfAllKeys() {
		cmd, reply := parse(line), &call.Reply{}
		p := h.partitionOf(clustermap.SlotOf(cmd.Key))
		h.machine.read(p.id, 0, call.New(cmd.AppendPayload(nil)), reply)
		if want := h.runSerially(cmd.AppendPayload(nil)); !bytes.Equal(reply.Body, want) {
			h.fail("torn", "at the end, %s gives %v, and in the serial history %v", line, valueOf(reply.Body), valueOf(want))
		}
	}
}
