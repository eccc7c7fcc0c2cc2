// Package budget shares a bounded amount of memory among many holders.
package budget

import "sync/atomic"

// ChargeUnit is the step in which accounts draw on their budget, so that small
// changes never touch the shared counter.
const ChargeUnit = 4 << 10

// A Budget bounds the memory of its accounts together. Each has an equal share of half the
// limit, and may borrow beyond it. Once half the limit is in use, borrowers should wait. At the
// limit, they get no more. So an account within its share never suffers for the others.
// A Budget is safe for concurrent use.
type Budget struct {
	limit    int64
	used     atomic.Int64
	accounts atomic.Int64
	spilled  atomic.Int64
	passOut  atomic.Bool
}

// New returns a budget of limit bytes.
func New(limit int64) *Budget { return &Budget{limit: limit} }

// Limit returns the bytes that the budget was made with.
func (b *Budget) Limit() int64 { return b.limit }

// Used returns the bytes that are charged to all accounts.
func (b *Budget) Used() int64 { return b.used.Load() }

// Free returns the bytes that are left, which may be fewer than none.
func (b *Budget) Free() int64 { return b.limit - b.used.Load() }

// Add charges memory that no account holds, or gives it back if bytes is negative.
func (b *Budget) Add(bytes int64) { b.used.Add(bytes) }

// TakeSpare is Add for memory that its taker can do without. It refuses well before anyone would have to wait for that.
func (b *Budget) TakeSpare(bytes int64) bool {
	for used := b.used.Load(); used+bytes <= b.limit/4; used = b.used.Load() {
		if b.used.CompareAndSwap(used, used+bytes) {
			return true
		}
	}
	return false
}

// Strained reports whether borrowers should wait.
func (b *Budget) Strained() bool { return b.used.Load() > b.limit/2 }

// overrunBytes is more than the holders who may overdraw do between them, unless they have been underestimated.
const overrunBytes = 32 << 20

// Overrun reports whether even those who may overdraw should start nothing new.
func (b *Budget) Overrun() bool { return b.Free() < -overrunBytes }

// AddSpilled counts bytes that wait on the disk for want of room, or takes them off if bytes is negative.
func (b *Budget) AddSpilled(bytes int64) { b.spilled.Add(bytes) }

// OverrunWithSpilled is Overrun as it would be with the spilled bytes in memory.
func (b *Budget) OverrunWithSpilled() bool { return b.Free()-b.spilled.Load() < -overrunBytes }

// TakePass lets one holder at a time go on without room, unless the budget is overrun. It reports whether the caller is that one.
func (b *Budget) TakePass() bool { return !b.Overrun() && b.passOut.CompareAndSwap(false, true) }

// ReturnPass follows a TakePass that has succeeded.
func (b *Budget) ReturnPass() { b.passOut.Store(false) }

// Fits reports whether an empty account could hold that many bytes.
func (b *Budget) Fits(bytes int) bool {
	empty := Account{budget: b}
	return empty.Allows(bytes)
}

func (b *Budget) share() int64 { return b.limit / 2 / max(b.accounts.Load(), 1) }

// An Account is one holder's part of a budget, for use by one goroutine at a time.
type Account struct {
	budget  *Budget
	charged int64
}

// Open returns an empty account. The caller must close it.
func (b *Budget) Open() Account {
	b.accounts.Add(1)
	return Account{budget: b}
}

// Allows reports whether the account may grow to hold that many bytes in all.
func (a *Account) Allows(bytes int) bool {
	b, held := a.budget, int64(bytes)
	return b.used.Load()+held-a.charged <= b.limit || held <= b.share()
}

// Strained reports whether a holder of that many bytes should wait for memory to be freed.
func (a *Account) Strained(bytes int) bool {
	b := a.budget
	return b.Strained() && int64(bytes) > b.share()
}

// Hold records how many bytes the holder has in all. It never refuses, since memory that is
// already in use must count: ask Allows before taking more.
func (a *Account) Hold(bytes int) {
	held := int64(bytes) &^ (ChargeUnit - 1)
	if held != a.charged {
		a.budget.used.Add(held - a.charged)
		a.charged = held
	}
}

// Close gives back the account's memory and its share. Closing it again does nothing.
func (a *Account) Close() {
	if a.budget != nil {
		a.Hold(0)
		a.budget.accounts.Add(-1)
		a.budget = nil
	}
}
