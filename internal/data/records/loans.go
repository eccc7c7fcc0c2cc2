package records

import "sync"

// The layers behind a job can be as large as half of the clients' buffers, and every snapshot of a busy collection keeps
// them all. If each reader paid for them, two would fill those buffers. So snapshots borrow them, up to a limit on the
// distinct layers that are lent. Only beyond that, as when stalled readers keep those of an earlier job, does a reader pay.

// lending is for any goroutine. Its mutex also guards the loans.
type lending struct {
	mutex sync.Mutex
	bytes int64 // of the loans that have borrowers
}

// A loan is the use of one layer's memory by open snapshots.
type loan struct {
	bytes     int64
	borrowers int
}

// borrow accounts for a layer that was held back, and for the order that the snapshot will give it. It runs on the core.
func (s *RangeSnapshot) borrow(l *layer) {
	const numberBytes = 4
	s.copied += numberBytes * int64(len(l.changes))
	if l.loan == nil {
		l.loan = &loan{bytes: l.bytes()}
	}
	lent := &s.disk.lending
	lent.mutex.Lock()
	defer lent.mutex.Unlock()
	if l.loan.borrowers == 0 {
		if lent.bytes+l.loan.bytes > s.disk.budget.heldBack() {
			s.copied += l.loan.bytes
			return
		}
		lent.bytes += l.loan.bytes
	}
	l.loan.borrowers++
	s.loans = append(s.loans, l.loan)
}

func (s *RangeSnapshot) returnLoans() {
	lent := &s.disk.lending
	lent.mutex.Lock()
	defer lent.mutex.Unlock()
	for _, returned := range take(&s.loans) {
		if returned.borrowers--; returned.borrowers == 0 {
			lent.bytes -= returned.bytes
		}
	}
}
