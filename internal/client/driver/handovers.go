package driver

import (
	"bytes"
	"errors"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// No job may lack its data. So a stream's request that hands over work waits for the earlier writes of lower [command.Stage]
// in its partition, since a limit can stop one as late as when it is applied, and fails behind one that is stopped.
// A node does that only for plain connections. A gateway does the waiting itself.

// A dependency says how a request that hands over work stands to the earlier writes of its stream. Zero is none.
type dependency uint8

const (
	// awaitsWrite: it is sent only once the requests before it have their answers.
	awaitsWrite dependency = iota + 1
	// followsFailedWrite: a limit has stopped one of them, so it is never sent.
	followsFailedWrite
)

// enterStage is told of a stream's request that has joined the queue of its partition.
func (r *request) enterStage() {
	r.stage = r.staging.Stage()
	if r.prev != nil && r.prev.stage > r.stage && r.tends(r.prev) {
		r.stage = r.prev.stage // or the LTRIM behind each push would make the next push wait
	}
	awaits := r.staging.Awaits()
	if awaits == command.NoStage {
		return
	}
	for earlier := r.prev; earlier != nil && earlier.staging.Awaits() < awaits; earlier = earlier.prev {
		if earlier.stage != command.NoStage && earlier.stage <= awaits && (r.staging.HasData() || !earlier.tends(r)) {
			r.dependency = max(r.dependency, awaitsWrite)
			return
		}
	}
}

// tends reports whether it is a plain write to nothing but the key of another request, and so no job's data.
func (r *request) tends(other *request) bool {
	return r.commands == 1 && r.keys == 1 && r.staging.Stage() == command.DataStage && len(r.key) > 0 && bytes.Equal(r.key, other.key)
}

// noteError stops the requests that must not pass a write, if a limit has stopped that. Those before it may still be sent again.
func (q *partitionQueue) noteError(r *request, err error) {
	reply, isReply := err.(Error) //nolint:errorlint // Replies are never wrapped.
	stage := r.staging.Stage()
	if !isReply || r.stream == noStream || stage == command.NoStage || reply.refusal() != command.Withheld && !command.IsTooLong(command.Error(reply)) {
		return
	}
	r.turn.NoteFailedWriteIn(clustermap.PartitionID(q.partition), stage)
	for later := r.next; later != nil; later = later.next {
		if later.mode == forwarded {
			later.lookForFailedWrite(q.partition)
		} else if later.staging.Awaits() >= stage {
			later.dependency = followsFailedWrite
		}
	}
}

// lookForFailedWrite is only for a request that comes after the writes which have failed.
func (r *request) lookForFailedWrite(partition int) {
	if r.turn.FollowsFailedWriteIn(clustermap.PartitionID(partition), r.staging.Awaits()) {
		r.dependency = followsFailedWrite
	}
}

// becomeOversized has a request stand for the command that it could not encode, if that was too large, and reports whether
// later requests must know of it. It tells their turns once its partition is known.
func (r *request) becomeOversized(stream streamID, cause error) bool {
	reply, _ := errors.AsType[Error](cause)
	isTooLarge := reply == errRequestTooLarge || reply.refusal() == command.Withheld
	if !isTooLarge && !command.IsTooLong(command.Error(reply)) {
		return false
	}
	outline := command.Outline(r.args)
	if !outline.HasKey {
		return false
	}
	r.slot, r.stream, r.commands = clustermap.SlotOf(outline.Key), stream, 1
	if r.kind = oversizedWrite; isTooLarge && outline.Spec.MayReturnData() {
		r.kind = oversizedRead // any later write might remove what it was to return
	}
	return r.kind == oversizedRead || outline.Changes()
}

func (r *request) noteOversized(partition clustermap.PartitionID) {
	if r.kind == oversizedRead {
		r.turn.NoteRefusalIn(partition, 0)
	} else {
		r.turn.NoteFailedWriteIn(partition, command.DataStage)
	}
}
