package serve

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file ends requests: with their reply, with a redirect, or because they have waited too long.

// tick ends requests that have waited too long, and reports whether any remain.
func (a *admission) tick() bool {
	r, h := a.replica, a.replica.host
	r.inflight.expireOverdue(h.now - h.tuning.Hold)
	isOut := !r.Serving() || !r.HasWorkingQuorum() || !r.HearsQuorum()
	r.inflight.endExpired(isOut)
	if c := r.running; c != nil && c.Request != nil && c.Abandoned.Load() {
		r.cancelRunningRead()
	}
	r.shedder.shed()
	if a.held.Len() == 0 {
		return r.inflight.any()
	}
	// If only this node has lost touch with the primary, no failover will come.
	end, patience := func(request *call.Request) { h.finish(request, call.Unavailable) }, h.tuning.Hold
	if r.Config().Phase == clustermap.Active && r.lead == nil && r.inflight.writes.Len() == 0 && !r.inflight.runsRequest() {
		end, patience = h.redirect, h.tuning.Hold/4
	}
	switch {
	case !r.Serving():
	case r.shedder.isShedding():
		end = func(request *call.Request) { h.finish(request, call.Overloaded) }
	case r.HasWorkingQuorum():
		end = func(request *call.Request) { h.finish(request, call.Busy) } // clients ration their retries only after an overload
	}
	queueMoves := !isOut && a.held.movedAt != 0 && h.now-a.held.movedAt < stillQueue
	if queueMoves {
		a.endExpiredInRuns(func(yield func(*flow) bool) {
			a.held.unqueued(func(f *flow) bool { return a.takesTurnsWithWaiters(f) || yield(f) })
		}, end)
	} else {
		a.endExpiredInRuns(a.held.all, end)
	}
	a.endHeld(func(f *flow, isQueued bool) bool {
		first := f.requests.Front()
		if !isOut && (a.isInMovingLine(f) || a.takesTurnsWithWaiters(f)) {
			return false
		}
		isQueued = isQueued || first.PopName != nil // a line of pops is a queue too
		return h.now-f.movedAt >= patience || first.HasExpired() && (!queueMoves || !isQueued) && !r.isBeingPromised(first)
	}, end)
	r.shedder.updateFull()
	a.retry()
	return true
}

// redirect names the primary, or during a failover a replica that will hold the request.
func (h *Host) redirect(request *call.Request) {
	if int(request.Partition) < len(h.Map().Partitions) && !h.Closed() {
		config := h.Map().Partitions[request.Partition]
		request.MovedTo = config.Leader.Node
		if request.MovedTo == 0 {
			request.MovedTo = config.InSync[min(1, len(config.InSync)-1)].Node // a promoted standby's set may have no backup
		}
		if request.MovedTo != h.Self().Node {
			h.finish(request, call.Moved)
			return
		}
	}
	request.MovedTo = 0
	h.finish(request, call.Unavailable)
}

// answer ends a request whose entry has been applied.
func (h *Host) answer(request *call.Request) {
	after := request.Reply.After
	if after == nil {
		h.finish(request, call.Done)
		return
	}
	request.Reply.After = nil
	after(func() { h.finish(request, call.Done) })
}

// finish ends a request, unless it is a blocking one that goes back to waiting.
func (h *Host) finish(request *call.Request, outcome call.Outcome) {
	if request.Wait != nil && h.parksAgain(request, outcome) {
		return
	}
	if outcome != call.Done {
		request.DiscardReply()
		request.NoteRefusal()
	}
	request.Outcome = outcome
	h.handBack(request)
}

func (h *Host) handBack(request *call.Request) {
	h.closeCall(request)
	traceReturn(request)
	h.Clients.Finish(request)
}

// chargeReply counts the memory of a reply that has just been built. A read's reply becomes an error if there is no room
// for it. A write's is always kept, since it may be the only copy of what the write removed, and room was reserved
// before it was logged. So is that of a read which its connection has been assured of.
func chargeReply(request *call.Request) {
	if request.ChargeReply() || request.Write || request.IsAssured() {
		request.KeepReply()
		return
	}
	request.DiscardReply()
	request.Reply.Body = resp.AppendError(nil, command.ErrNoMemoryForReply.Error())
}
