package replica

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Ports is everything outside a Host. The Host calls a port only from within one
// of its own methods, so always on the node's core, and no call may block. A
// callback runs on the core too, later, never inside the call that took it.
type Ports struct {
	Log         Log
	Machine     Machine
	Network     Network
	Controllers Controllers
	Clients     Clients
	Copies      Copies
	Subscribers Subscribers
}

// Subscribers is what the replicas need of pub/sub.
type Subscribers interface {
	// CountSubscribers calls done in a later turn, with how many each message would reach.
	CountSubscribers(messages []command.Message, done func(counts []int64))
	// Answer calls done in a later turn. Unless it has all the answers, it says why.
	Answer(questions []command.Question, done func(command.Answers, error))
}

// Log is the node's durable log, shared by its partitions. Changes take effect in
// order, and a crash keeps a prefix of them. The log may sync them unasked, and has
// Host.Synced called after each sync.
type Log interface {
	// Recovered returns what the log held for p when it was opened.
	Recovered(p clustermap.PartitionID) (History, bool)
	// Append adds consecutive entries, the first of which follows one of epoch prev.
	// They replace whatever p holds from that sequence number on. The log copies them.
	Append(p clustermap.PartitionID, prev clustermap.Epoch, entries []call.Entry)
	// Reset forgets all of p's entries.
	Reset(p clustermap.PartitionID)
	// NoteMap records that the node has acted on this version of the map. The
	// highest one noted is never trimmed.
	NoteMap(version clustermap.Version)
	// Mark returns the place that a sync must reach to cover all changes so far.
	Mark() control.Mark
	// Sync starts to sync all changes so far, or does so after the sync that is under way.
	Sync()
	// Release allows p's entries up to flushed to be trimmed. If keep is not zero,
	// a copy in progress needs those from keep on, and they go only if the log
	// would otherwise pass its hard limit. Each call replaces the last.
	Release(p clustermap.PartitionID, flushed, keep clustermap.Seq)
	// Oldest returns p's first entry that can still be read, or zero if it has none.
	Oldest(p clustermap.PartitionID) clustermap.Seq
	// Longest bounds the size of any one entry that a Read from seq may fetch, whatever its maxBytes.
	Longest(p clustermap.PartitionID, seq clustermap.Seq) int
	// Read fetches synced entries, consecutive from seq: at least one, and about
	// maxBytes at most. It yields none if seq is trimmed or not synced yet. They are
	// the entries that p held at the time of the call.
	Read(p clustermap.PartitionID, seq clustermap.Seq, maxBytes int, done func([]call.Entry))
}

// Machine holds the partitions' data. Its state after an entry depends only on
// the entries so far. A partition that it has never seen is empty.
type Machine interface {
	// Applied returns the position of p's last applied entry.
	Applied(p clustermap.PartitionID) clustermap.Position
	// Flushed returns the last entry of p whose effect would survive a crash.
	Flushed(p clustermap.PartitionID) clustermap.Seq
	// Warming reports whether p is still loading the large values that are likely to be used, after a start or a snapshot.
	Warming(p clustermap.PartitionID) bool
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
	// such as OOM, in reply. If so, it may have set the call's Grant.
	Admit(p clustermap.PartitionID, c *call.Call, now int64, reply *call.Reply) bool
	// AwaitsDiskSpace reports whether a prepared write that Admit would refuse will soon have disk space.
	// It must then be asked again at each tick.
	AwaitsDiskSpace(p clustermap.PartitionID, c *call.Call) bool
	// DiskClaimOf returns what a write that has exceeded its grant should claim. That is nothing if it is known not to fit.
	DiskClaimOf(c *call.Call) call.DiskClaim
	// HasDiskSpace reports whether this node has the space beside what it has granted, and what has just been stored.
	HasDiskSpace(claim call.DiskClaim) bool
	// NeedsTime reports whether a prepared call's outcome depends on what time it is. Other
	// calls are served even while the node does not know the time, with a now of zero.
	NeedsTime(p clustermap.PartitionID, c *call.Call) bool
	// Preview shows calls that are about to run, so that their memory can be fetched
	// together. It may decode them, and changes nothing else.
	Preview(calls []call.Previewed)
	// Apply runs p's next committed entry, whose call is c, for one slice. It may be a read.
	// reply is nil if nobody waits for it. An error means that this copy of p can no
	// longer be trusted. It returns call.OverGrant, and sets the call's DiskNeed, for a write that
	// exceeds the disk grant. So it does for one that is skipped behind that, if there is a reply.
	//
	// An unfinished call has changed nothing yet. It goes on when Apply or Read is called with the
	// same arguments. Until it finishes or is cancelled, p is given no other call, is not asked
	// Admit or NeedsTime, and is not replaced or dropped.
	Apply(p clustermap.PartitionID, entry *call.Entry, c *call.Call, reply *call.Reply, slice *call.Slice) (call.Progress, error)
	// ApplyRun applies as many of p's next entries as it can finish at once, perhaps none, and leaves the rest untouched.
	// The first has been prepared. An error is that of the entry after the applied ones, as from Apply.
	ApplyRun(p clustermap.PartitionID, entries []call.Committed, slice *call.Slice) (applied int, err error)
	// Read is Apply for a call that changes nothing. It returns call.NeedsLog, with reply untouched,
	// if a key is overdue at now but not at the partition's time. The call then
	// goes through the log, so that no later primary can show that key again.
	Read(p clustermap.PartitionID, c *call.Call, now int64, reply *call.Reply, slice *call.Slice) call.Progress
	// EmptyReply returns the reply of a prepared call if that is a pop which would find nothing, and else nil.
	EmptyReply(p clustermap.PartitionID, c *call.Call, now int64) []byte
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
	// Condemn marks p's data as wrong until it is replaced. The mark soon survives a crash.
	Condemn(p clustermap.PartitionID)
	Condemned(p clustermap.PartitionID) bool
	// Drop deletes p's data, and calls done once that would survive a crash.
	Drop(p clustermap.PartitionID, done func())
}

// Network carries frames to other nodes' Host.Receive. It may lose, delay, repeat
// or reorder them.
type Network interface {
	// Send must copy a frame of up to MaxLentFrame bytes if it keeps it. A longer one is its own.
	Send(to clustermap.Member, frame []byte)
}

// MaxLentFrame is the longest frame whose memory a Host uses again.
const MaxLentFrame = 1 << 20

// Controllers carries reports to the controllers' leader, as unreliably.
type Controllers interface {
	Report(report *control.Report)
}

// Clients takes back requests whose Outcome is set.
type Clients interface {
	Finish(request *call.Request)
	// SetFull says whether new requests to p should be refused before they reach the Host.
	SetFull(p clustermap.PartitionID, full bool)
}

// Copies sends snapshots to replicas that the log cannot bring level.
//
// The sender opens a snapshot of the Machine at p's applied position and streams
// it. The receiver stages it without touching its own copy, and then passes it to
// Host.Offer.
type Copies interface {
	// Send starts a copy on behalf of epoch's leader, perhaps after others have
	// finished, and calls done when it has ended, well or badly.
	Send(p clustermap.PartitionID, epoch clustermap.Epoch, to clustermap.Member, urgent bool, done func()) Copy
}

// Copy is a snapshot that is being sent.
type Copy interface {
	// SetUrgent says whether an unavailable partition waits for the copy, which is then not rate-limited.
	SetUrgent(urgent bool)
	Cancel()
}

// Snapshot is a partition's data, received whole and staged.
type Snapshot interface {
	// Position returns the last entry applied to it.
	Position() clustermap.Position
	// Install replaces the Machine's copy, so that a crash leaves the old or the new
	// one whole. It calls done once the new one is in use and would survive a crash.
	Install(done func())
}
