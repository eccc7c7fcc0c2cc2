package call

import (
	"slices"
	"sync/atomic"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// Turn is a request's place on its connection.
//
// A client sends a refused request again. If a later one to the same partition had
// meanwhile run, the two would swap. So a refusal also refuses every request to its
// partition that was sent before the client knew of it. The zero Turn follows nothing.
type Turn struct {
	// Refusals is shared by the connection's requests.
	Refusals *Refusals
	// Number rises along the connection, from 1.
	Number uint64
	// Since is the Number of the oldest request whose answer the client lacked when it
	// sent this one, or this one's own.
	Since uint64
	// Declared says that the client states Since itself. Such a client resends every request
	// whose reply was lost, so even a final refusal such as OOM must hold back what follows it.
	Declared bool
	// InRuns says that a declared Since is the first of a run of requests, which all name it,
	// and that the client sends no write of a run while one of its reads may yet be refused.
	InRuns bool
	// Concurrent says that the client needs no order beyond what it declares.
	Concurrent bool
	// Patient says that its client has no request IDs, so an overload should delay the request and not refuse it.
	Patient bool
}

// Refusals holds a connection's latest refusal in each partition. Only the
// one who runs its requests may touch it: a node's core, or the Go client.
type Refusals struct {
	latest map[clustermap.PartitionID]refusal
	// writes has the latest write of each stage that a limit has refused.
	writes map[clustermap.PartitionID][command.LastStage + 1]uint64
	// The rest is the exception. The submitter sets anyExpired when it expires a request.
	anyExpired atomic.Bool
}

type refusal struct {
	number  uint64
	movedTo clustermap.NodeID // zero unless it was a redirect
}

// IsChained reports whether later requests may name this one without those that it follows.
// If it is refused for being out of turn, that must then be noted like any other refusal.
func (t *Turn) IsChained() bool { return t.Declared && !t.InRuns }

// Follows reports whether the request was sent before its client could know what became of the one with a number.
func (t *Turn) Follows(number uint64) bool { return t.Since != t.Number && number >= t.Since }

// NoteRefusalIn records that a request to a partition did not run, or may not have.
func (t *Turn) NoteRefusalIn(partition clustermap.PartitionID, movedTo clustermap.NodeID) {
	all := t.Refusals
	if all == nil || all.latest[partition].number > t.Number {
		return
	}
	if all.latest == nil {
		all.latest = map[clustermap.PartitionID]refusal{}
	}
	all.latest[partition] = refusal{t.Number, movedTo}
}

// FollowsRefusalIn reports whether the request was sent behind one to a partition that has been refused.
func (t *Turn) FollowsRefusalIn(partition clustermap.PartitionID) bool {
	return t.Since != t.Number && t.Follows(t.Refusals.latest[partition].number)
}

// NoteFailedWriteIn records that a write has been refused for good. Only a call that hands over work may not pass it.
func (t *Turn) NoteFailedWriteIn(partition clustermap.PartitionID, stage command.Stage) {
	all := t.Refusals
	if all == nil {
		return
	}
	if all.writes == nil {
		all.writes = map[clustermap.PartitionID][command.LastStage + 1]uint64{}
	}
	latest := all.writes[partition]
	latest[stage] = max(latest[stage], t.Number)
	all.writes[partition] = latest
}

// FollowsFailedWriteIn reports whether the request was sent behind such a write, of a stage that it awaits.
func (t *Turn) FollowsFailedWriteIn(partition clustermap.PartitionID, awaits command.Stage) bool {
	if awaits == command.NoStage || t.Refusals == nil {
		return false
	}
	latest := t.Refusals.writes[partition]
	return t.Follows(slices.Max(latest[command.DataStage : awaits+1]))
}

// SeesEarlier reports whether a read must see what its connection's unanswered requests do and see.
func (request *Request) SeesEarlier() bool {
	followsNothing := request.Concurrent && request.Since == request.Number
	return request.Behind && !followsNothing
}

// NoteRefusal is NoteRefusalIn for the request's own partition.
func (request *Request) NoteRefusal() { request.NoteRefusalIn(request.Partition, request.MovedTo) }

// NoteLimit records that a limit has kept the request out of the log.
func (request *Request) NoteLimit() {
	if request.Stage != command.NoStage {
		request.NoteFailedWriteIn(request.Partition, request.Stage)
	}
}

// FollowsLimit reports whether the request hands over work, and was sent behind a write for which NoteLimit was called.
func (request *Request) FollowsLimit() bool {
	return request.FollowsFailedWriteIn(request.Partition, request.Awaits)
}

// IsOutOfTurn reports whether the request must be refused for the sake of an earlier one to its partition.
func (request *Request) IsOutOfTurn() bool {
	return request.FollowsRefusalIn(request.Partition) || request.FollowsLimit()
}

// RefusalTarget returns the node to which the latest refusal in the request's partition redirected, if it did.
func (request *Request) RefusalTarget() clustermap.NodeID {
	return request.Refusals.latest[request.Partition].movedTo
}
