package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// connection is a client's pipeline to one process.
type connection struct {
	id         uint64
	operations []*operation // in the order sent
	unanswered int
	// answered is how many of the first operations have all ended.
	answered int
	refusals call.Refusals
}

// nextTurn does what the server does for a plain client.
func (c *connection) nextTurn() call.Turn {
	for c.answered < len(c.operations) && c.operations[c.answered].Outcome != 0 {
		c.answered++
	}
	return call.Turn{Refusals: &c.refusals, Number: uint64(len(c.operations) + 1), Since: uint64(c.answered + 1)}
}

// operation is a read or a write of a partition's register.
type operation struct {
	call.Request
	id         uint64
	node       *node
	connection *connection
	poison     poison
	// spoils says that its panic cannot be taken back, so that the copy is quarantined.
	spoils bool

	// known is the newest state that any client had been shown when this one was sent.
	known answer
	// answer is valid if succeeded.
	answer    answer
	succeeded bool
	refused   bool
	// sentBeforeEnd counts the connection's operations at the moment that this one ended.
	sentBeforeEnd int
	// effect is the entry that applied a write.
	effect clustermap.Position
	// streams counts the replies that were begun for it and not closed.
	streams int
}

// stream implements call.Stream, to show that a discarded reply is closed.
type stream struct{ op *operation }

func (op *operation) openStream() stream {
	op.streams++
	return stream{op}
}

func (stream) Load(done func()) { done() }

func (s stream) Next(dst []byte) ([]byte, bool, error) { return dst, false, nil }

func (s stream) Close() { s.op.streams-- }

func (op *operation) String() string {
	kind := "read"
	if op.Write {
		kind = "write"
	}
	return fmt.Sprintf("%s %d of partition %d at %v", kind, op.id, op.Partition, op.node.self)
}

// answer is the state in which an operation left the register.
type answer struct {
	at      clustermap.Position
	written clustermap.Seq
	digest  uint64
}

var outOfMemory = []byte{0}

func (d *partitionData) appendAnswer(dst []byte, op *operation) []byte {
	return wire.AppendUint(dst, op.id, uint64(d.applied.Epoch), uint64(d.applied.Seq), uint64(d.written), d.digest)
}

// operationIn returns nil for an entry that no client sent.
func (w *world) operationIn(payload []byte) *operation {
	if call.KindOf(payload) != call.Command {
		return nil
	}
	in := wire.NewReader(payload[2:])
	return w.operations[in.Uint()-1]
}

// These two bytes start a payload of the kind call.Command.
const commandTag, noFlags = 1, 0

const connectionsPerNode = 3

// submit sends an operation on one of the node's connections.
func (n *node) submit(p clustermap.PartitionID, write bool, onConnection int) *operation {
	op := n.newOperation(p, write, onConnection)
	n.post(&n.process, 0, op.start)
	return op
}

// submitTogether hands the node some operations in one batch, during which it begins its rounds early.
func (n *node) submitTogether(ops []*operation) {
	n.post(&n.process, 0, func() {
		early := n.random.IntN(len(ops))
		for i, op := range ops {
			if i == early {
				n.saw(roundsBegunEarly)
				n.host.BeginEarlyRounds()
			}
			op.start()
		}
		n.host.EndEarlyRounds()
	})
}

func (n *node) newOperation(p clustermap.PartitionID, write bool, onConnection int) *operation {
	for len(n.connections) <= onConnection {
		n.connections = append(n.connections, &connection{id: uint64(len(n.connections))})
	}
	c := n.connections[onConnection]
	op := &operation{id: uint64(len(n.operations) + 1), node: n, connection: c, known: n.histories[p].shown}
	if n.operations = append(n.operations, op); n.pair != nil { // the other cluster applies it too
		n.pair.other(n.world).operations = n.operations
	}
	n.drawPoison(op)
	payload := wire.AppendUint([]byte{commandTag, noFlags}, op.id)
	if n.chance(0.1) {
		payload = append(payload, make([]byte, n.random.IntN(400))...)
	}
	op.Request = call.Request{Partition: p, Write: write, AtBackup: n.plan.backupReads > 0, Conn: c.id, Payload: payload, Owner: op}
	return op
}

func (op *operation) start() {
	n, c := op.node, op.connection
	n.tracef("submit %v on connection %d", op, c.id)
	op.Behind, op.Turn = c.unanswered > 0, c.nextTurn()
	c.operations = append(c.operations, op)
	c.unanswered++
	n.host.Submit(&op.Request)
}

// SetFull implements serve.Clients. The simulator's requests all reach the Host.
func (*node) SetFull(clustermap.PartitionID, bool) {}

// Finish implements serve.Clients.
func (n *node) Finish(request *call.Request) {
	op := request.Owner.(*operation)
	if op.sentBeforeEnd != 0 {
		n.fail(wrongOutcome, "%v is finished twice", op)
	}
	if op.Outcome == call.Done && op.Reply.More != nil {
		op.Reply.More.Close()
	}
	if op.streams != 0 {
		n.fail(brokenContract, "%v leaves %d streams open", op, op.streams)
	}
	op.connection.unanswered--
	op.sentBeforeEnd = len(op.connection.operations)
	n.saw(outcomeEvents[op.Outcome])
	switch {
	case op.Outcome == call.Done && !bytes.Equal(op.Reply.Body, outOfMemory):
		n.readAnswer(op)
	case op.Outcome != call.Unknown:
		op.refused = true
	case !op.Write && !slices.ContainsFunc(op.connection.operations[op.Number:], op.isPassedBy):
		n.fail(wrongOutcome, "%v ends as unknown", op)
	}
	n.tracef("%v ends as %s, at %v", op, outcomeEvents[op.Outcome], op.answer.at)
	n.histories[op.Partition].finished(op)
}

// isPassedBy reports whether a later operation of the connection is a write that has been logged behind op.
func (op *operation) isPassedBy(later *operation) bool {
	return later.Partition == op.Partition && later.Write && later.Logged
}

func (n *node) readAnswer(op *operation) {
	in := wire.NewReader(op.Reply.Body)
	id, epoch, seq := in.Uint(), clustermap.Epoch(in.Uint()), clustermap.Seq(in.Uint())
	op.answer = answer{at: clustermap.Position{Epoch: epoch, Seq: seq}, written: clustermap.Seq(in.Uint()), digest: in.Uint()}
	if op.succeeded = true; id != op.id || in.Err() != nil || in.Len() > 0 {
		n.fail(wrongOutcome, "%v gets the reply %x", op, op.Reply.Body)
	}
	if op.Logged && !op.Write {
		n.saw(readLogged)
	}
	n.noteBackupRead(op)
	if epoch != n.clusterMap.Partitions[op.Partition].Epoch {
		n.saw(answeredAfterDeposal)
	}
}

// keepLoad sends bursts until the cluster is healed.
func (w *world) keepLoad() {
	if !w.healed {
		w.burst(w.somePartition().ID)
		w.after(w.upTo(2*w.plan.burstGap), w.keepLoad)
	}
}

// burst pipelines a few operations to each process that takes itself for the
// leader, rightly or not, and now and then to one that does not.
func (w *world) burst(p clustermap.PartitionID) {
	for _, n := range w.processes {
		if n.dead || n.host == nil || len(n.clusterMap.Partitions) == 0 {
			continue
		}
		if n.clusterMap.Partitions[p].Leader != n.self && !w.sendsToBackup() {
			continue
		}
		onConnection, writes := w.random.IntN(connectionsPerNode), pick(w.random, 0, 0.5, 0.7, 1)
		ops := make([]*operation, pick(w.random, 1, 1, 1, 2, 3, 6))
		for i := range ops {
			ops[i] = n.newOperation(p, w.chance(writes), onConnection)
		}
		if len(ops) > 1 && w.chance(0.5) {
			n.submitTogether(ops)
			continue
		}
		for _, op := range ops {
			n.post(&n.process, 0, op.start)
		}
	}
}

// burstSoon loads a partition at the moment when something is happening to it.
func (w *world) burstSoon(p clustermap.PartitionID) {
	w.after(w.upTo(4*w.plan.latency+time.Millisecond), func() { w.burst(p) })
}
