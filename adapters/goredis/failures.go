package goredis

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A reach is what must not run behind a request, since its caller may send that again. Each includes the one before.
type reach int

const (
	nothing reach = iota
	// Messages, and what hands over work that may need its data.
	handovers
	// Its partitions, and the commands without a key.
	partitions
	// At a gateway, which keeps some order across partitions, or if it has no key.
	everything
)

var errOutOfTurn = sync.OnceValue(func() error { return asReply([]byte("-" + command.ErrOutOfTurn + "\r\n")) })

// giveUp ends the request with an error that says nothing of its earlier attempts.
func (r *request) giveUp(err error) {
	switch verdict := verdictOf(err); {
	case r.inDoubt && r.writes:
		r.stops, err = everything, &UnknownError{RequestID: r.id, Cause: err}
	case verdict.isFault():
		r.stops = everything
	default:
		r.noteLimit(err)
	}
	r.result.SetErr(err)
	r.settled = true
}

// noteLimit is told of the error that ends the request. A block that was aborted is judged by the reason.
func (r *request) noteLimit(err error) {
	if redis.IsExecAbortError(err) {
		err = firstError(r.queueing)
	}
	switch verdict := verdictOf(err); {
	case verdict == tooLarge && r.grows, errors.Is(err, errPassed):
		r.stops = handovers
	case verdict == tooLarge:
		r.stops = partitions
	case isTooLong(err) && r.changesData:
		r.stops, r.stage = handovers, command.DataStage // as for the server, which has not parsed it
	}
}

// giveUpInTurn ends a request that only follows a failure.
func (r *request) giveUpInTurn(err error) {
	r.giveUp(err)
	r.stops = partitions
}

// failures are the requests that were given up, as seen by those behind them.
type failures struct {
	adapter    *adapter
	stops      reach
	partitions map[clustermap.PartitionID]bool
	// stages has the lowest of the writes that have failed in each lane.
	stages map[clustermap.PartitionID]command.Stage
	// cause is an error that bare go-redis would give to all the commands behind.
	cause error
}

// sweep fails the requests that follow a failure, and returns those that go on.
func (f *failures) sweep(requests []*request) (remaining []*request) {
	for _, r := range requests {
		if f.stops > nothing && !r.settled && f.precede(r) {
			r.giveUpInTurn(cmp.Or(f.cause, errOutOfTurn()))
		}
		if r.stops > nothing {
			f.add(r)
		} else if !r.settled {
			remaining = append(remaining, r)
		}
	}
	return remaining
}

func (f *failures) add(r *request) {
	if err := r.result.Err(); verdictOf(err) == barred || r.result.Name() == "select" {
		f.cause = err
	}
	if f.partitions == nil {
		f.partitions, f.stages = map[clustermap.PartitionID]bool{}, map[clustermap.PartitionID]command.Stage{}
	}
	for _, slot := range r.slots {
		if lane := f.laneOf(slot); r.stage != command.NoStage {
			f.stages[lane] = min(cmp.Or(f.stages[lane], r.stage), r.stage)
		}
	}
	stops := r.stops
	if len(r.slots) > 0 && f.adapter.cluster != nil {
		stops = min(stops, partitions)
	}
	if f.stops = max(f.stops, stops); stops < partitions {
		return
	}
	for _, slot := range r.slots {
		f.partitions[f.adapter.partitionOf(slot)] = true
	}
}

func (f *failures) precede(r *request) bool {
	isStopped := func(slot clustermap.Slot) bool {
		failed, hasFailed := f.stages[f.laneOf(slot)]
		return f.partitions[f.adapter.partitionOf(slot)] || hasFailed && failed <= r.awaits
	}
	return f.stops == everything || r.isMessage || len(r.slots) == 0 && len(f.partitions) > 0 || slices.ContainsFunc(r.slots, isStopped)
}

// laneOf returns where a handover waits for earlier writes: in its partition, or at a gateway in all.
func (f *failures) laneOf(slot clustermap.Slot) clustermap.PartitionID {
	if f.adapter.cluster == nil {
		return 0
	}
	return f.adapter.partitionOf(slot)
}

// partitionOf takes all slots for one partition while the count is unknown.
func (a *adapter) partitionOf(slot clustermap.Slot) clustermap.PartitionID {
	return slot.Partition(max(int(a.partitionTotal.Load()), 1))
}

// doubtOfCall returns the error of a whole call that a fault has cut short, or nil if it has changed nothing.
func doubtOfCall(requests []*request) error {
	at := slices.IndexFunc(requests, func(r *request) bool { return r.stops == everything || r.writes && r.inDoubt && !r.answered })
	if at < 0 {
		return nil
	}
	effects := slices.DeleteFunc(slices.Clone(requests), func(r *request) bool { return !r.writes || !r.answered && !r.inDoubt })
	if len(effects) == 0 {
		return nil
	}
	doubt := &UnknownError{RequestID: idOfCall(effects, requests), Cause: requests[at].result.Err()}
	if own, isUnknown := errors.AsType[*UnknownError](doubt.Cause); isUnknown {
		doubt.Cause = own.Cause
	}
	return doubt
}
