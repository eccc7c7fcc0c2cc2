package serve

import (
	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file tells the traces of sampled requests what those wait for. Nothing else depends on it.

// A tracedEntry is a sampled request from its logging to its commit.
type tracedEntry struct {
	trace *stages.Trace
	seq   clustermap.Seq
}

// traceHeld is told why a request cannot start.
func (r *partition) traceHeld(request *call.Request, why obstacle) {
	if request.Trace == nil || why == none {
		return
	}
	stage := stages.Backlog
	switch {
	case why == lockedKey:
		stage = stages.Lock
	case why == notLoaded, why == longWait:
		stage = stages.Loading
	case why == noReadIndex:
		stage = stages.Confirm
	case why == awaitsEarlier, why == noReplyMemory:
		stage = stages.Connection
	case !r.Serving() && !r.BetterElsewhere():
		stage = stages.Failover
	}
	request.Trace.Enter(stage)
}

func (r *partition) traceLogged(p *pending) {
	if p.Trace != nil {
		p.Trace.Enter(stages.Link)
		r.traced.Push(tracedEntry{p.Trace, p.at.Seq})
		r.host.unsentTraces = append(r.host.unsentTraces, p.Trace)
	}
}

// NoteSent says that the frames so far have left.
func (h *Host) NoteSent() {
	for _, trace := range h.unsentTraces {
		if !trace.LeftCore && trace.Stage() == stages.Link {
			trace.Enter(stages.Disk)
		}
	}
	h.unsentTraces = h.unsentTraces[:0]
}

// traceCommit follows the oldest entries. Later ones are no further on than the first that is not even synced.
func (r *partition) traceCommit() {
	for _, e := range r.traced.Items() {
		stage := r.stageOf(e.seq)
		if stage == stages.Disk {
			break
		}
		if !e.trace.LeftCore && e.trace.Stage() != stage {
			e.trace.Enter(stage)
		}
	}
	for r.traced.Len() > 0 && (r.traced.Front().seq <= r.Commit() || !r.Leads()) {
		r.traced.Pop()
	}
}

func (r *partition) stageOf(seq clustermap.Seq) stages.Stage {
	if !r.Leads() {
		return stages.Failover
	}
	switch own, atBackup := r.Synced(); {
	case seq <= r.Commit():
		return stages.Apply
	case seq > own:
		return stages.Disk
	case seq > atBackup:
		return stages.Backup
	}
	return stages.Commit
}

func traceReturn(request *call.Request) {
	if trace := request.Trace; trace != nil {
		trace.Enter(stages.Return)
		trace.LeftCore = true
	}
}
