package goredis

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A reach is what must not run behind a request, since its caller may send that again. Each includes the one before.
type reach int

const (
	nothing reach = iota
	messages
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
	case verdict == tooLarge && r.grows:
		r.stops = messages
	case verdict == tooLarge:
		r.stops = partitions
	}
	r.result.SetErr(err)
	r.settled = true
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
	stops := r.stops
	if len(r.slots) > 0 && f.adapter.cluster != nil {
		stops = min(stops, partitions)
	}
	if f.stops = max(f.stops, stops); stops < partitions {
		return
	}
	if f.partitions == nil {
		f.partitions = map[clustermap.PartitionID]bool{}
	}
	for _, slot := range r.slots {
		f.partitions[f.adapter.partitionOf(slot)] = true
	}
}

func (f *failures) precede(r *request) bool {
	isStopped := func(slot clustermap.Slot) bool { return f.partitions[f.adapter.partitionOf(slot)] }
	return f.stops == everything || r.isMessage || len(r.slots) == 0 && len(f.partitions) > 0 || slices.ContainsFunc(r.slots, isStopped)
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
	var ids []string
	for _, r := range requests {
		if r.writes && (r.answered || r.inDoubt) {
			ids = append(ids, idOfCall(r.id, r.number))
		}
	}
	doubt := &UnknownError{Cause: requests[at].result.Err()}
	if own, isUnknown := errors.AsType[*UnknownError](doubt.Cause); isUnknown {
		doubt.Cause = own.Cause
	}
	switch ids = slices.Compact(ids); len(ids) {
	case 0:
		return nil
	case 1:
		doubt.RequestID = ids[0]
	}
	return doubt
}
