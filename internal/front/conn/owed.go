package conn

import (
	"cmp"
	"errors"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// No pause shows that a plain client has read a refusal, so its next write may still belong to the same pipeline. The client
// therefore owes the connection each refused command. Until it has sent them again, in their order, no other write runs in
// their partition. One that sends another is stranded, and must connect again (stranded.go).
//
// An increment of a score may pass other such increments, and reads: the board ends the same.

const (
	// everywhere stands for the partition of a command that has several, or none.
	everywhere = clustermap.PartitionID(clustermap.SlotCount)
	// mostDebts bounds the commands that a connection remembers, of debtBytes each.
	mostDebts, debtBytes = 65536, 24
)

// A debt is a command that has been refused, or may be. The zero value is one that will never be owed.
type debt struct {
	number    uint64 // of its first attempt
	wording   uint64
	partition clustermap.PartitionID
	stage     command.Stage
	// commutes says that an increment may pass it.
	commutes bool
}

// debts are those of one connection.
type debts struct {
	// The client can't know yet of the fresh ones. Whatever follows the command numbered cause is refused with them.
	fresh []debt
	cause uint64
	due   map[clustermap.PartitionID]*debtQueue
	// dueByStage counts forgotten debts too, and remembered does not.
	dueByStage [command.LastStage + 1]int
	remembered int
	// These are the numbers of the latest command that became a debt, of the latest that met a limit, and of the latest WATCH.
	refused, limited, watched uint64
}

// A debtQueue has the debts that are due in one partition, in order. One that has forgotten them can't be paid.
type debtQueue struct {
	debts        []debt
	forgotten    bool
	notCommuting int
}

// keepsDebts is false for a client that says itself where its pipelines begin.
func (c *Conn) keepsDebts() bool { return !c.order.tagged && c.order.declared.first == 0 }

// wordingOf must be called before the server changes a command.
func (c *Conn) wordingOf(parsed *command.Command) (wording command.Wording) {
	if c.session.Transaction.Open() {
		wording = c.blockStart.wording
	}
	if c.keepsDebts() && parsed.Spec != nil {
		wording.Add(parsed.Spec, parsed.Args)
	}
	return wording
}

// payWithCommand is pay for a command. A wait that is refused is not owed, like one that has timed out.
func (op *Call) payWithCommand(parsed *command.Command, wording command.Wording, spansSlots bool) (mayGoOn bool) {
	if !op.conn.keepsDebts() {
		return true
	}
	write, staging := parsed.Writes(), parsed.Staging()
	commutes := !write || parsed.Spec.Is(command.IncrementsScore) && !parsed.HasVersion
	own := debt{op.Number, wording.Hash(), op.conn.partitionOf(parsed.Key, parsed.HasKey && !spansSlots), staging.Stage(), commutes}
	if op.conn.MayPark(parsed) {
		own.number = 0
	}
	return op.pay(own, write, staging.Awaits())
}

// payWithBlock is pay for a block. One that depends on a later WATCH was made from later replies, so its client has read the refusals.
func (op *Call) payWithBlock(block *command.Block) (mayGoOn bool) {
	c := op.conn
	if !c.keepsDebts() {
		return true
	}
	if d := &c.order.debts; op.guard != nil && d.watched > d.refused && !op.Follows(d.watched) {
		c.forgiveDebts()
	}
	key, hasKey := block.Key()
	write, staging := block.Writes(), block.Staging()
	own := debt{op.Number, c.blockStart.wording.Hash(), c.partitionOf(key, hasKey && !block.SpansSlots()), staging.Stage(), !write}
	return op.pay(own, write, staging.Awaits())
}

func (c *Conn) forgiveDebts() { c.order.debts, c.order.stranded.since = debts{}, 0 }

func (c *Conn) partitionOf(key []byte, hasOne bool) clustermap.PartitionID {
	if count := c.handler.PartitionCount(); hasOne && count > 0 {
		return clustermap.SlotOf(key).Partition(count)
	}
	return everywhere
}

// pay reports whether the call being dispatched may go on. If not, it is to be stranded.
func (op *Call) pay(own debt, write bool, awaits command.Stage) (mayGoOn bool) {
	c, d := op.conn, &op.conn.order.debts
	op.debt = own
	op.makeDebtsDue()
	if len(d.due) == 0 {
		return true
	}
	if !c.order.stages.acrossPartitions {
		awaits = command.NoStage
	}
	switch q := d.due[own.partition]; {
	case write && c.isClosing():
	case q != nil && !q.forgotten && q.debts[0].wording == own.wording:
		op.debt = d.takeFirst(q)
		if len(d.due) == 0 {
			c.order.stranded.since = 0
		}
		return true
	case !write:
		return true
	case !d.bar(own, awaits):
		d.forget(q) // this client does not send its increments again here, and they would pile up
		return true
	}
	return false
}

// bar reports whether a new write would pass a debt.
func (d *debts) bar(write debt, awaits command.Stage) bool {
	bars := func(q *debtQueue) bool { return q != nil && (q.notCommuting > 0 || !write.commutes) }
	return write.partition == everywhere || bars(d.due[write.partition]) || bars(d.due[everywhere]) || d.haveWrite(awaits)
}

// haveWrite reports whether a write of some stage, or a lower one, is due in any partition.
func (d *debts) haveWrite(stage command.Stage) bool {
	return slices.ContainsFunc(d.dueByStage[command.DataStage:stage+1], func(count int) bool { return count > 0 })
}

func (d *debts) takeFirst(q *debtQueue) debt {
	first := q.debts[0]
	if q.debts = q.debts[1:]; len(q.debts) == 0 {
		delete(d.due, first.partition)
	}
	d.count(q, first, -1)
	d.remembered--
	return first
}

func (d *debts) count(q *debtQueue, owed debt, change int) {
	d.dueByStage[owed.stage] += change
	if !owed.commutes {
		q.notCommuting += change
	}
}

func (d *debts) forget(q *debtQueue) {
	if q != nil {
		d.remembered -= len(q.debts)
		q.debts, q.forgotten = nil, true
	}
}

func (d *debts) queueOf(partition clustermap.PartitionID) *debtQueue {
	if d.due == nil {
		d.due = map[clustermap.PartitionID]*debtQueue{}
	}
	if d.due[partition] == nil {
		d.due[partition] = new(debtQueue)
	}
	return d.due[partition]
}

// makeDebtsDue does so once a call no longer follows their refusals.
func (op *Call) makeDebtsDue() {
	d := &op.conn.order.debts
	if len(d.fresh) == 0 || op.Follows(d.cause) {
		return
	}
	changed := map[*debtQueue]bool{}
	for _, owed := range d.fresh {
		q := d.queueOf(owed.partition)
		d.count(q, owed, 1)
		q.debts, changed[q] = append(q.debts, owed), true
	}
	for q := range changed {
		if q.forgotten {
			d.forget(q)
		}
		slices.SortFunc(q.debts, func(a, b debt) int { return cmp.Compare(a.number, b.number) })
	}
	d.fresh = nil
}

// settleDebt is told of each command's final answer.
func (op *Call) settleDebt() {
	if !op.conn.keepsDebts() {
		return
	}
	d, refusal := &op.conn.order.debts, op.refusal()
	if op.Write && !op.hasID && !refusal.InvitesRetry() {
		op.conn.order.stranded.wroteAt = op.worker.now
	}
	switch isFirstAttempt := op.debt.number == op.Number; {
	case refusal == command.Withheld:
		op.noteLimit()
	case refusal == command.OutOfTurn && isFirstAttempt && op.Follows(d.limited) && !op.Follows(d.refused):
	case refusal.InvitesRetry() || refusal == command.InDoubt:
		op.incurDebt()
	}
}

// noteLimit is for a command that a limit has stopped. It can't be sent again as it is, so neither it nor its followers are owed.
func (op *Call) noteLimit() {
	op.conn.order.debts.limited = max(op.conn.order.debts.limited, op.Number)
}

func (op *Call) incurDebt() {
	op.conn.incur(op.debt, op.Number, op.Since)
	op.debt = debt{}
}

func (c *Conn) incur(owed debt, number, since uint64) {
	d := &c.order.debts
	if owed.number == 0 || !c.keepsDebts() {
		return
	}
	d.refused = max(d.refused, number)
	if d.remembered >= mostDebts || d.bytes() > maxIdleBytes && c.account.Strained(d.bytes()) {
		q := d.queueOf(owed.partition)
		d.count(q, owed, 1)
		d.forget(q)
		return
	}
	if cause := cmp.Or(c.order.lull.first, since); len(d.fresh) == 0 || cause < d.cause {
		d.cause = cause
	}
	d.fresh = append(d.fresh, owed)
	d.remembered++
}

func (d *debts) bytes() int { return d.remembered * debtBytes }

// incurWithoutCall is for the latest command, which has been refused without a call of its own.
func (c *Conn) incurWithoutCall(args [][]byte) {
	if !c.keepsDebts() || args == nil {
		return
	}
	parsed, err := command.Parse(args)
	if !c.mayBeOwed(&parsed, err) {
		return
	}
	stand := Call{conn: c}
	stand.Turn = c.Turn()
	stand.payWithCommand(&parsed, c.wordingOf(&parsed), err != nil)
	stand.incurDebt()
}

// mayBeOwed reports whether a command, for which Parse has returned err, is to run by itself in some partition.
func (c *Conn) mayBeOwed(parsed *command.Command, err error) bool {
	transaction := &c.session.Transaction
	isValid := err == nil || transaction.MaySpanSlots() && errors.Is(err, command.ErrCrossSlot)
	return isValid && !parsed.Spec.Is(command.Local) && !transaction.Open()
}
