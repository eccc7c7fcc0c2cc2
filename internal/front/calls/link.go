package calls

import (
	"sync/atomic"

	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A link is a connection of Tallow's own client, which many callers share. A pause stops them all, and leaves their
// cancellations and pings unread. So calls that a partition keeps for long do not pause a link. Further requests
// to that partition are refused instead, for as long as the link would be full, and the client sends them again.
type link struct {
	line    *Line
	watched atomic.Bool // review is due
	// stuck counts the calls that have been under way for call.StuckAfter while the link was paused.
	stuck   load
	stuckIn map[clustermap.PartitionID]int
	// refused has the Number of the latest request that was refused for them, by partition.
	refused map[clustermap.PartitionID]uint64
}

// A load counts calls, and the bytes of their requests.
type load struct{ calls, bytes int }

func (ln *Line) becomeLink() {
	if ln.link != nil {
		return
	}
	ln.link = &link{line: ln}
	ln.allowance.Shares.Store(&call.Shares{Now: ln.worker.host.Clock, LookAgain: ln.link.watch})
}

// exempt returns what does not count towards a pause. The link may be nil.
func (l *link) exempt() load {
	if l == nil {
		return load{}
	}
	return l.stuck
}

// watch has a link that is held up reviewed shortly. Any goroutine may call it.
func (l *link) watch() {
	if !l.watched.Swap(true) {
		l.line.worker.After(call.StuckAfter/4, l.review)
	}
}

func (l *link) review() {
	ln := l.line
	l.watched.Store(false)
	if ln.pipe.UnderWay() == 0 {
		return
	}
	for started := range ln.pipe.Started() {
		if !ln.client.IsHeldBack() {
			break
		}
		if op := callOf(&started.Request); !op.has(stuck) && ln.worker.now-op.startedAt >= call.StuckAfter && !op.Is(pipeline.Message) {
			op.notes |= stuck
			l.countStuck(op, 1)
		}
	}
	ln.Touch()
}

func (l *link) countStuck(op *Call, change int) {
	if l.stuckIn == nil {
		l.stuckIn, l.refused = map[clustermap.PartitionID]int{}, map[clustermap.PartitionID]uint64{}
	}
	l.stuck.calls += change
	l.stuck.bytes += change * op.requestBytes
	if l.stuckIn[op.Partition] += change; l.stuckIn[op.Partition] == 0 {
		delete(l.stuckIn, op.Partition)
	}
}

// endStuck is told of each call that returns.
func (op *Call) endStuck() {
	if op.has(stuck) {
		op.notes &^= stuck
		op.line.link.countStuck(op, -1)
	}
}

// fitsLink reports whether a command may go on to its Partition, and else refuses it. Once the budget is spent,
// a full link takes none at all, or each partition in turn could add stuck calls.
func (op *Call) fitsLink() bool {
	ln, l := op.line, op.line.link
	if l == nil || l.stuckIn == nil || op.IsPart() {
		return true
	}
	if op.Follows(l.refused[op.Partition]) {
		op.Refuse(command.ErrOutOfTurn.Error())
		return false
	}
	addsToStuck := l.stuckIn[op.Partition] > 0 || l.stuck.calls > 0 && ln.worker.host.Budget.Free() <= 0
	if !addsToStuck || !ln.isFullWithout(load{}) {
		return true
	}
	l.refused[op.Partition] = op.Number
	op.Refuse(command.ErrLinkFull.Error())
	return false
}
