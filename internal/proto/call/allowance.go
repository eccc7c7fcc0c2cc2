package call

import (
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/internal/base/budget"
)

const (
	// minChargedReply is the size from which a reply counts. Smaller ones are bounded by the depth of a pipeline.
	minChargedReply = 4 << 10
	// maxStreams bounds a connection's open streams, each of which costs the writers of its key some time.
	maxStreams = 2
)

// An Allowance lets the core stop serving a connection whose replies pile up. The core reserves memory for a write's reply
// and charges a read's as it builds it. It starts the connection's next request only if there is still memory.
// A nil Allowance admits everything.
type Allowance struct {
	Budget *budget.Budget
	// Limit is what the replies may take while the Budget is not strained.
	Limit int64
	// Congested is set by the connection while its client has too much left to read.
	Congested atomic.Bool
	// Awaited is the Number of the request whose reply must be sent next, if there is one. It needs no memory.
	Awaited atomic.Uint64
	// Shares is set for a connection that many callers share.
	Shares atomic.Pointer[Shares]

	bytes, streams atomic.Int64
	wanted         atomic.Bool
	// Only the core may touch the rest.
	waiters []func()
	wakes   uint64
}

// A charge is what one reply has been charged.
type charge struct {
	bytes, streams int64
	pass           bool // it has the Budget's pass
	shares         *Shares
}

// HasReplyMemory reports whether the core may start the request. If not, Allowance.Wake will call wake.
func (request *Request) HasReplyMemory(wake func()) bool {
	a := request.Allowance
	if a == nil || a.admits(request) {
		return true
	}
	a.wanted.Store(true)
	if a.admits(request) { // the connection may have freed memory before it saw the flag
		return true
	}
	if request.waitsFor != a.wakes+1 {
		request.waitsFor = a.wakes + 1
		a.waiters = append(a.waiters, wake)
		if shares := a.Shares.Load(); shares != nil {
			shares.LookAgain()
		}
	}
	return false
}

func (a *Allowance) admits(request *Request) bool {
	if a.Congested.Load() {
		return false
	}
	return a.hasMemoryWithout(share{}) || a.Awaited.Load() == request.Number ||
		a.hasMemoryWithout(a.Shares.Load().stuckBeside(request.Partition))
}

func (a *Allowance) hasMemoryWithout(exempt share) bool {
	bytes := a.bytes.Load() - exempt.bytes
	hasBytes := bytes <= 0 || bytes < a.Limit && !a.Budget.Strained()
	return hasBytes && a.streams.Load()-exempt.streams < maxStreams
}

// TakeWanted reports, once, that a request has found no memory. The caller must then have the core call Wake.
func (a *Allowance) TakeWanted() bool { return a.wanted.Load() && a.wanted.Swap(false) }

// Wake has the requests that found no memory look again.
func (a *Allowance) Wake() {
	for _, wake := range a.waiters {
		wake()
	}
	a.waiters = nil
	a.wakes++
}

// ReserveReply charges the reply that a write is expected to have, or reports that the budget lacks the memory.
// One that is larger than the budget could ever spare is let through while that is not strained.
//
// The memory may be held by replies that can leave only after this one. Such requests go on
// without memory, one at a time, and their replies wait on the disk.
func (request *Request) ReserveReply(bytes int64) bool {
	if request.reserve(bytes) {
		return true
	}
	if !request.mayHoldUpReplies() || !request.Allowance.Budget.TakePass() {
		return false
	}
	request.Reply.budget, request.Reply.reserved, request.Reply.passed = request.Allowance.Budget, 0, true
	request.setCharge(charge{pass: true})
	return true
}

// mayHoldUpReplies is true of any stored reply, since its reader can't do without it.
func (request *Request) mayHoldUpReplies() bool {
	a := request.Allowance
	return request.Urgent.Load() || request.Call != nil && request.Call.Repeats || a.Awaited.Load() == request.Number && a.bytes.Load() > 0
}

func (request *Request) reserve(bytes int64) bool {
	if bytes > 0 && request.Allowance.Budget.OverrunWithSpilled() { // the estimate may be far too low, as others have been
		return false
	}
	request.Reply.budget, request.Reply.reserved, request.Reply.passed = request.Allowance.Budget, 0, false
	if bytes < minChargedReply {
		return true
	}
	if b := request.Allowance.Budget; b.Strained() && bytes > b.Free() {
		return false
	}
	request.setCharge(charge{bytes: bytes})
	request.Reply.reserved = bytes
	return true
}

// Crowds reports whether a write's reply of some size is well beyond its reservation, and the budget lacks the rest.
func (reply *Reply) Crowds(bytes int) bool {
	excess := int64(bytes) - reply.reserved
	return excess >= minChargedReply+reply.reserved/8 && reply.budget != nil && excess > reply.budget.Free()
}

// NoteSpill counts a reply that Crowds, and waits on the disk, until release is called. It holds back new writes that return data.
// One that was meant for the disk is no sign that estimates are too low, and is not counted.
func (reply *Reply) NoteSpill(bytes int) (release func()) {
	if reply.passed {
		return func() {}
	}
	buffers := reply.budget
	buffers.AddSpilled(int64(bytes))
	return sync.OnceFunc(func() { buffers.AddSpilled(-int64(bytes)) })
}

// ChargeReply counts a reply that has just been built, in place of any reservation. It reports whether the budget had memory.
func (request *Request) ChargeReply() (fits bool) {
	request.RefundReply()
	built := charge{bytes: int64(request.Reply.Bytes())}
	if request.Reply.More != nil {
		built.streams = 1
	}
	if request.Allowance == nil || built.bytes < minChargedReply && built.streams == 0 {
		return true
	}
	fits = request.Allowance.Budget.Fits(request.Reply.Bytes())
	request.setCharge(built)
	return fits
}

func (request *Request) setCharge(c charge) {
	a := request.Allowance
	c.shares = a.Shares.Load()
	request.charge, request.inBudget = c, true
	a.Budget.Add(c.bytes)
	a.bytes.Add(c.bytes)
	a.streams.Add(c.streams)
	c.shares.add(request.Partition, c, 1)
}

// LeaveBudget takes the reply off the shared budget, for a connection that charges it to its own account from now on.
func (request *Request) LeaveBudget() {
	if request.inBudget {
		request.Allowance.Budget.Add(-request.charge.bytes)
		request.inBudget = false
		if request.charge.pass {
			request.Allowance.Budget.ReturnPass()
		}
	}
}

// RefundReply undoes ChargeReply.
func (request *Request) RefundReply() {
	if request.charge == (charge{}) {
		return
	}
	request.LeaveBudget()
	request.Allowance.bytes.Add(-request.charge.bytes)
	request.Allowance.streams.Add(-request.charge.streams)
	request.charge.shares.add(request.Partition, request.charge, -1)
	request.charge = charge{}
}
