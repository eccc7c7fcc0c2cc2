package conn

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A call that returns data can be refused until its reply has found memory, and a streamed reply can break off until
// its end. A write behind it might remove that data. So the write waits here, and with it the connection's
// later calls to that partition. "Read" stands for any such call: a pop with a count is one too.
// A brief read holds up nothing: it needs no memory, and is given up only together with the write behind it.
// pages.go has the one other exception.

// A gate is where one connection's calls to one partition wait for its reads.
type gate struct {
	reads   int
	scripts int // those of them that are scripts, which other scripts need not wait for
	assured int // those that an increment need not wait for
	pops    int // those that are like pop, which others like it need not wait for
	pop     uint64
	waiting []*Call
}

// maxIdleGates is the most gates for which an idle connection keeps memory.
const maxIdleGates = 8

// stops reports whether a call must wait, after it has tried to spare an increment that.
func (g *gate) stops(op *Call) bool {
	awaitsRead := op.Write && g.reads > g.alike(op) && op.Since != op.Number
	if awaitsRead && op.increments {
		awaitsRead = !g.assureReads(op)
	}
	return awaitsRead || op.awaitsTurn || op.awaitsFragile() || op.awaitsWrite()
}

// alike counts the reads that a write need not wait for, since they are of its own kind.
func (g *gate) alike(op *Call) int {
	switch {
	case op.isScript:
		return g.scripts
	case op.pop == g.pop:
		return g.pops
	}
	return 0
}

func (g *gate) holdFor(op *Call) {
	g.reads, op.holdsGate = g.reads+1, true
	if op.isScript {
		g.scripts++
	}
	if op.pop != 0 {
		g.pops, g.pop = g.pops+1, op.pop
	}
}

// Pass reports whether a started call may go on to its Partition now. If not, its Resume is called later.
func (op *Call) Pass(brief bool) bool {
	o := &op.conn.order
	op.returnsData = op.returnsData || !op.Write && !brief
	op.lineUpTake()
	needsGate := len(o.gates) > 0 || op.holdsWrites() || op.awaitsFragile() || op.awaitsWrite()
	if op.InRuns || !needsGate {
		return true
	}
	if o.gates == nil {
		o.gates = map[clustermap.PartitionID]gate{}
	}
	g := o.gates[op.Partition]
	waits := len(g.waiting) > 0 || g.stops(op)
	switch {
	case waits:
		op.joinStage(g.waiting)
		g.waiting = append(g.waiting, op)
		op.conn.owesTaken = op.conn.owesTaken || op.Write && (g.reads > 0 || op.Takes)
		op.noteWait()
	case op.holdsWrites():
		g.holdFor(op)
	case g.reads == 0:
		return true
	}
	o.gates[op.Partition] = g
	o.manyGates = o.manyGates || len(o.gates) > maxIdleGates
	return !waits
}

// leaveGate lets go the calls that waited for a read, once that has its reply or its refusal.
func (op *Call) leaveGate() {
	if !op.holdsGate {
		return
	}
	op.holdsGate = false
	o := &op.conn.order
	g := o.gates[op.Partition]
	g.reads--
	if op.isScript {
		g.scripts--
	}
	if op.pop != 0 {
		g.pops--
	}
	if op.IsAssured() {
		g.assured--
		op.returnPageMemory()
	}
	o.gates[op.Partition] = g
	refused := o.barrier
	if op.Outcome != 0 && op.Outcome != call.Done && op.Outcome != call.Moved { // the core would refuse them too, but only a few in each round trip
		refused = max(refused, op.Number)
	}
	op.openGate(op.Partition, refused)
}

// openGate lets go the calls at a gate that nothing stops any more, now that op has ended.
func (op *Call) openGate(partition clustermap.PartitionID, refused uint64) {
	o, now := &op.conn.order, op.conn.worker.now
	g := o.gates[partition]
	for len(g.waiting) > 0 && !g.stops(g.waiting[0]) {
		next := g.waiting[0]
		g.waiting[0], g.waiting = nil, g.waiting[1:]
		next.Trailing = len(g.waiting)
		if op.streams { // the wait was its client's, and is no sign of overload
			next.startedAt = now
		}
		if next.Follows(o.barrier) { // what has arrived since that refusal is behind this one
			o.barrier = max(o.barrier, next.Number)
			refused = max(refused, next.Number)
		}
		if next.resume(refused) && next.holdsWrites() {
			g.holdFor(next)
		}
	}
	o.keepGate(partition, g)
}

// keepGate stores a gate, or drops it if it is idle.
func (o *order) keepGate(partition clustermap.PartitionID, g gate) {
	if g.reads > 0 || len(g.waiting) > 0 {
		o.gates[partition] = g
		return
	}
	delete(o.gates, partition)
	if o.manyGates && len(o.gates) == 0 {
		o.gates, o.manyGates = nil, false
	}
}

// resume sends on a call that has waited, or returns false if it follows the refused one.
func (op *Call) resume(refused uint64) bool {
	var refusal error
	if op.Follows(refused) {
		refusal = command.ErrOutOfTurn
	}
	op.resumeWith(refusal)
	return refusal == nil
}

func (op *Call) resumeWith(refusal error) {
	op.turnedAway = refusal != nil
	switch w := op.conn.worker; {
	case op.Resume != nil:
		op.SetExpiry(call.Unexpired) // an Expirer could do nothing for it here
		op.Resume(refusal)
	case refusal != nil:
		op.Finish(resp.AppendError(op.Reply.Body, refusal.Error()))
	default:
		op.Waited += max(w.now-op.startedAt, 0)
		w.add(&op.Request)
	}
}
