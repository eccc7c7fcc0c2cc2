package conn

// A game server sends score updates and reads pages on one connection. Were each update to wait at the gate for the
// page before it, which waits for the update before that, a burst would take one commit after another. So an increment
// passes pages once they are assured, and so can neither be refused for their size nor break off. Like a brief read,
// such a page is given up only together with the write. Other writes still wait, since they may remove what it shows.

// mostSearched bounds the earlier calls that an increment looks at.
const mostSearched = 64

// assureReads is for an increment. It reports whether all the reads that hold the gate are now assured.
func (g *gate) assureReads(op *Call) bool {
	earlier := op.nextStarted
	for left := mostSearched; g.assured < g.reads && earlier != nil && left > 0; left-- {
		if earlier.holdsGate && earlier.Partition == op.Partition && !earlier.IsAssured() {
			if !earlier.assurePage() {
				return false
			}
			g.assured++
			op.conn.owesTaken = true
		}
		earlier = earlier.nextStarted
	}
	return g.assured == g.reads
}

// assurePage fails for any other read, and for one that this node's own core does not answer as the primary.
func (op *Call) assurePage() bool {
	budget := op.worker.server.budget
	mayBeAssured := op.pageBytes > 0 && op.Allowance != nil && !op.AtBackup && !op.conn.order.tagged
	if !mayBeAssured || !budget.TakeSpare(int64(op.pageBytes)) {
		return false
	}
	if !op.Assure() {
		op.returnPageMemory()
		return false
	}
	return true
}

func (op *Call) returnPageMemory() { op.worker.server.budget.Add(-int64(op.pageBytes)) }
