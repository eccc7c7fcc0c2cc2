package serve

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
)

// Ports is everything outside a Host, on the terms of [replica.Ports].
type Ports struct {
	Log         replica.Log
	Network     replica.Network
	Controllers replica.Controllers
	Copies      replica.Copies
	Machine     Machine
	Clients     Clients
	Subscribers Subscribers
}

// Machine holds the partitions' data, and runs calls on it. Its state after an entry depends only on the entries so far.
type Machine interface {
	replica.Machine

	// Prepare reports whether a call can be run without a long wait for the disk.
	// If not, it starts to load what is missing and calls ready when it is worth
	// asking again. It also says no to a write while unsaved changes pile up.
	Prepare(p clustermap.PartitionID, c *call.Call, ready func()) bool
	// LoadAhead starts the loads that Prepare would for a later call, and nobody waits for
	// them. It returns false, having started none, while enough loads are under way.
	LoadAhead(later call.Upcoming) bool
	// ReplyBytes estimates the reply of a prepared write, so that its memory can be reserved.
	ReplyBytes(p clustermap.PartitionID, c *call.Call) int64
	// Recall reports whether a write repeats one that has been applied, and has then put that one's reply in reply.
	// It may miss one, which then goes through the log.
	Recall(p clustermap.PartitionID, c *call.Call, now int64, reply *call.Reply) bool
	// Admit decides whether a call may be logged. If not, it has put the refusal,
	// such as OOM, in reply. If so, it may have set the call's Grant, and its HadRoom.
	Admit(p clustermap.PartitionID, c *call.Call, now int64, reply *call.Reply) bool
	// AdmitsID reports whether a request ID would surely give Prepare nothing to load, and Admit nothing to refuse.
	AdmitsID(p clustermap.PartitionID, requestID []byte, now int64) bool
	// AdmitsMark is that for all of a decoded mark, behind a write to its key that had room.
	AdmitsMark(p clustermap.PartitionID, c *call.Call, now int64) bool
	// AwaitsDiskSpace reports whether a prepared write that Admit would refuse will soon have disk space.
	// It must then be asked again at each tick.
	AwaitsDiskSpace(p clustermap.PartitionID, c *call.Call) bool
	// DiskClaimOf returns what a write that has exceeded its grant should claim. That is nothing if it is known not to fit.
	DiskClaimOf(c *call.Call) call.DiskClaim
	// NeedsTime reports whether a prepared call's outcome depends on what time it is. Other
	// calls are served even while the node does not know the time, with a now of zero.
	NeedsTime(p clustermap.PartitionID, c *call.Call) bool
	// Preview shows calls that are about to run, so that their memory can be fetched
	// together. It may decode them, and changes nothing else.
	Preview(calls []call.Previewed)
	// LookAhead shows the many entries that p has yet to apply, committed or not, and changes nothing. It may keep their payloads.
	LookAhead(p clustermap.PartitionID, entries []call.Entry)
	// Apply runs p's next committed entry, whose call is c, for one slice. It may be a read.
	// reply is nil if nobody waits for it. An error means that this copy of p can no
	// longer be trusted. It returns call.OverGrant, and sets the call's DiskNeed, for a write that
	// exceeds the disk grant. So it does for one that is skipped behind that, if there is a reply.
	//
	// An unfinished call has changed nothing yet. It goes on when Apply or Read is called with the
	// same arguments. Until it finishes or is cancelled, p is given no other call, is not asked
	// Admit or NeedsTime, and is not replaced or dropped.
	Apply(p clustermap.PartitionID, entry *call.Entry, c *call.Call, reply *call.Reply, slice *call.Slice) (call.Progress, error)
	// ApplyBundle applies as many of p's next entries as it can finish together at once, perhaps none, and leaves the rest untouched.
	// The first has been prepared. An error is that of the entry after the applied ones, as from Apply.
	ApplyBundle(p clustermap.PartitionID, entries []call.Committed, slice *call.Slice) (applied int, err error)
	// Read is Apply for a call that changes nothing. It returns call.NeedsLog, with reply untouched,
	// if a key is overdue at now but not at the partition's time. The call then
	// goes through the log, so that no later primary can show that key again.
	Read(p clustermap.PartitionID, c *call.Call, now int64, reply *call.Reply, slice *call.Slice) call.Progress
	// EmptyReply returns the reply of a prepared call if that is a pop which would find nothing, and else nil.
	EmptyReply(p clustermap.PartitionID, c *call.Call, now int64) []byte
	// MayWait reports whether a prepared blocking pop would wait if its keys were empty: its arguments are sound, and its request ID is unused.
	MayWait(p clustermap.PartitionID, c *call.Call, now int64) bool
	// Stock returns what a key holds. It is not asked during an unfinished call.
	Stock(p clustermap.PartitionID, key []byte) call.Stock
	// Unread counts what a stream has after a cursor, as far as some number. If in doubt it returns that number.
	Unread(p clustermap.PartitionID, key []byte, cursor call.Cursor, most int) int
	// ReportChanges has changed called with each key that p's entries write, as they do, and with nil for all keys. A nil function ends that.
	ReportChanges(p clustermap.PartitionID, changed func(key []byte))

	// Blocks returns p's locks and commit records, as of its last applied entry. It must be cheap.
	Blocks(p clustermap.PartitionID) *twophase.Records
	// Cancel ends p's unfinished call as if it had never begun.
	Cancel(p clustermap.PartitionID)
	// Due reports whether p wants an entry without a payload, so that keys or
	// request IDs expire. It is asked about once a second, and must be cheap.
	Due(p clustermap.PartitionID, now int64) bool
}

// Clients takes back requests whose Outcome is set.
type Clients interface {
	Finish(request *call.Request)
	// SetFull says whether new requests to p should be refused before they reach the Host.
	SetFull(p clustermap.PartitionID, full bool)
}

// Subscribers is what the replicas need of pub/sub.
type Subscribers interface {
	// CountSubscribers calls done in a later turn, with how many each message would reach.
	CountSubscribers(messages []command.Message, done func(counts []int64))
	// Answer calls done in a later turn. Unless it has all the answers, it says why.
	Answer(questions []command.Question, done func(command.Answers, error))
}
