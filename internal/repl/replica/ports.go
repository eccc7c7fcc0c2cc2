package replica

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/replog"
)

// Ports is everything outside a Host. The Host calls a port only from within one
// of its own methods, so always on the node's core, and no call may block. A
// callback runs on the core too, later, never inside the call that took it.
type Ports struct {
	Log         Log
	Machine     Machine
	Network     Network
	Controllers Controllers
	Copies      Copies
	Application Application
}

// Log is the node's durable log, shared by its partitions. Changes take effect in
// order, and a crash keeps a prefix of them. The log may sync them unasked, and has
// Host.Synced called after each sync.
type Log interface {
	// Recovered returns what the log held for p when it was opened.
	Recovered(p clustermap.PartitionID) (History, bool)
	// Append adds consecutive entries, the first of which follows one of epoch prev.
	// They replace whatever p holds from that sequence number on. The log copies them.
	Append(p clustermap.PartitionID, prev clustermap.Epoch, entries []replog.Entry)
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
	// BytesFrom returns about the size of p's entries from seq on.
	BytesFrom(p clustermap.PartitionID, seq clustermap.Seq) int64
	// Read fetches synced entries, consecutive from seq: at least one, and about
	// maxBytes at most. It yields none if seq is trimmed or not synced yet. They are
	// the entries that p held at the time of the call.
	Read(p clustermap.PartitionID, seq clustermap.Seq, maxBytes int, done func([]replog.Entry))
}

// Machine holds the partitions' data. Its state after an entry depends only on the entries so far,
// and a partition that it has never seen is empty. A [Service] feeds it the entries.
type Machine interface {
	// Applied returns the position of p's last applied entry.
	Applied(p clustermap.PartitionID) clustermap.Position
	// Flushed returns the last entry of p whose effect would survive a crash.
	Flushed(p clustermap.PartitionID) clustermap.Seq
	// Warming reports whether p is still loading the large values that are likely to be used, after a start or a snapshot.
	Warming(p clustermap.PartitionID) bool
	// HasDiskSpace reports whether this node has the space beside what it has granted, and what has just been stored.
	HasDiskSpace(claim replog.DiskClaim) bool
	// Condemn marks p's data as wrong until it is replaced. The mark soon survives a crash.
	Condemn(p clustermap.PartitionID)
	Condemned(p clustermap.PartitionID) bool
	// Drop deletes p's data, and calls done once that would survive a crash.
	Drop(p clustermap.PartitionID, done func())
}

// Application is the layer above the protocol, which alone knows what payloads mean.
type Application interface {
	// Open returns the Service for a replica that has just been made.
	Open(r *Replica) Service
	// SettingsPayload encodes an entry that gives a partition these settings.
	SettingsPayload(settings clustermap.Settings) []byte
	// FollowsClosely reports whether an entry is best applied together with those before it.
	// An append that has only such entries tells the backup of no commit.
	FollowsClosely(payload []byte) bool
	// Prefetch has the processor fetch some replicas and their Services, which are about to be ticked.
	Prefetch(replicas []*Replica)
}

// A Service applies one replica's entries, and answers its clients. Unlike the other ports, it may call the Replica back.
type Service interface {
	// Changed says that something may have changed for which requests wait: the replica's role, its fitness, or the answers to a claim.
	Changed()
	// Interrupt says that work which has begun cannot end in the usual way. It comes just before the replica's state shows why.
	Interrupt(why Interruption)
	// Confirmed says that a quorum has echoed a round, so that this epoch's reads which waited for it, or for an earlier one, were current (R4).
	Confirmed(round uint64)
	// Pending describes the work that has begun and not ended.
	Pending() Pending
	// Tick runs timers after [Replica.Watch], and reports whether any is still running.
	Tick() bool
	// Sweep comes once in each [Tuning.Sweep], even if the replica is idle.
	Sweep()
	// Close says that the replica has been deleted.
	Close()
}

// An Interruption says which of a Service's work must stop.
type Interruption uint8

const (
	// EpochEnded means that the replica no longer leads or follows as it did, so no read that is running can be confirmed.
	// Logged writes go on waiting, since the next epoch's entries will show what became of them.
	EpochEnded Interruption = iota
	// HistoryRewritten means that a forced recovery may undo committed entries, so one that is half applied must be taken back.
	HistoryRewritten
	// CopyLost means that this copy will not apply its next entry, and so cannot learn the fate of any request that has started.
	CopyLost
)

// Pending is what the protocol needs to know of a Service's unfinished work.
type Pending struct {
	// Requests says that some have started and are unanswered, and Reads that some of those wait for a round.
	Requests, Reads bool
	// Entry says that a long entry is half applied.
	Entry bool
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
