package driver

// A debt is a reply that a node owes: to a request, to a command of the client's own, or to nobody any more.
type debt struct {
	request *request
	answer  Callback
	// A request holds bytes of the window for its partition, until the reply to its last command.
	bytes     int32
	partition uint16
	open      bool
}

// A ledger finds debts by tag. Tags are consecutive and mostly settled in order, so it is a ring.
type ledger struct {
	debts []debt // a power of two long; tag t is at t modulo that
	first int    // the oldest tag still open, or the next tag if none is
	span  int    // tags from first on that have been handed out
	count int    // of those, the open ones
}

// next returns the tag that add will use.
func (l *ledger) next() int { return l.first + l.span }

func (l *ledger) add(d debt) {
	if l.span == len(l.debts) {
		grown := ledger{debts: make([]debt, max(2, 2*l.span))}
		for tag := l.first; tag < l.next(); tag++ {
			*grown.at(tag) = *l.at(tag)
		}
		l.debts = grown.debts
	}
	d.open = true
	*l.at(l.next()) = d
	l.span++
	l.count++
}

// settle closes a debt and returns it, or reports that there is none.
func (l *ledger) settle(tag int) (debt, bool) {
	if !l.isOpen(tag) {
		return debt{}, false
	}
	settled := *l.at(tag)
	*l.at(tag) = debt{}
	l.count--
	for l.span > 0 && !l.at(l.first).open {
		l.first++
		l.span--
	}
	const maxIdleDebts = 1024
	if l.span == 0 && len(l.debts) > maxIdleDebts {
		l.debts = nil
	}
	return settled, true
}

// disown leaves a debt open, but to nobody.
func (l *ledger) disown(tag int) {
	if l.isOpen(tag) {
		l.at(tag).request = nil
	}
}

func (l *ledger) isOpen(tag int) bool { return tag >= l.first && tag < l.next() && l.at(tag).open }

func (l *ledger) at(tag int) *debt { return &l.debts[tag&(len(l.debts)-1)] }
