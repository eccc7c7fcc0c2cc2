// Package control defines what nodes and controllers say to each other.
//
// Orders travel in the map, and a node repeats a report until the map shows its
// effect. So any message may be lost, late or repeated.
package control

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// HeartbeatInterval is the longest that a node goes without sending a Report.
const HeartbeatInterval = 250 * time.Millisecond

// Mark is a place in a node's shared log. Marks rise for as long as the disk is intact.
type Mark uint64

// Registration asks for a new incarnation. A node sends one at each start, and
// does nothing else until it is welcomed.
type Registration struct {
	// Cluster is the one that the data folder belongs to; zero until it has seen one with partitions.
	Cluster clustermap.ClusterID
	// Boot is drawn at each start, so that a repeated Registration is recognised.
	Boot uint64
	// Disk is drawn when the data folder is made, and again when it is found damaged, or to be a copy of one that may be in use.
	Disk uint64
	// Durable is where the log ends. Below a mark reported earlier, it shows an old disk.
	Durable Mark
	// Seen is the newest map that the log has noted. The node refuses older ones.
	Seen clustermap.Version
	// Saved names the folder's copy of the map. Seen is older, or of the same era.
	Saved clustermap.Stamp `cbor:",omitzero"`
	// Holds is what that copy says of this folder. It counts only once the controllers have lost their own records.
	Holds []clustermap.Incarnation `cbor:",omitempty"`
	// Ended is the incarnation that last ran on the folder, if the node has proof that it has ended.
	Ended clustermap.Incarnation `cbor:",omitempty"`
	// GivenUp says that the marks show a recovery to have been forced without this folder.
	GivenUp bool `cbor:",omitempty"`
	// Stray says that the folder counts as an old one, and has its map from other controllers, as a drill's does.
	Stray bool `cbor:",omitempty"`
	// Unmarked says that the folder had no exact mark, as after a reboot.
	Unmarked bool `cbor:",omitempty"`
	// PeerMarks are those that an earlier process on the folder saved while it heard no controller. The leader does not log them.
	PeerMarks []PeerMark `cbor:",omitempty"`
	// Recoveries are those that the marks show, whatever has become of the folder.
	Recoveries clustermap.Recoveries `cbor:",omitzero"`
	// Process lacks its incarnation.
	Process clustermap.Process `cbor:",omitzero"`
	// Level is the highest that the node's build supports.
	Level clustermap.Level
	// Build is the version of the node's binary, for status.
	Build string `cbor:",omitempty"`

	Name, Machine, Zone  string
	ClientAddr, PeerAddr string
	ReadPort             uint16 `cbor:",omitempty"`
	Memory               int64
	Cores                int `cbor:",omitempty"`
	Access               clustermap.Access
}

// Recall adds what the folder's copy of the map says.
func (r *Registration) Recall(saved *clustermap.Map) {
	r.Saved = saved.Stamp()
	switch self := saved.NodeNamed(r.Name); {
	case self == nil:
	case self.Disk == r.Disk:
		r.Holds = self.Holds
	case self.Disk == 0: // the map is from a build that listed nothing, but the process that saved the map ran on this folder
		r.Holds = []clustermap.Incarnation{self.Incarnation}
	}
}

// Stamp names the newest map that the folder knows of.
func (r *Registration) Stamp() clustermap.Stamp {
	return clustermap.Stamp{Cluster: r.Cluster, Era: r.Saved.Era, Version: max(r.Seen, r.Saved.Version)}
}

// Welcome answers a Registration with a whole map, in which Member is current.
type Welcome struct {
	Member clustermap.Member
	Map    *clustermap.Delta
}

// Report is a node's heartbeat, with whatever it has to ask or tell.
type Report struct {
	From clustermap.Member
	// Have is the version of the node's map.
	Have clustermap.Version
	// Level is that map's feature level. Release 0.3 leaves it out.
	Level clustermap.Level `cbor:",omitempty"`
	// Unreached are the nodes that one of its gateways cannot reach, for status.
	Unreached []clustermap.NodeID `cbor:",omitempty"`
	// Durable is how far the node's log has been synced.
	Durable Mark
	// Suspects are all the peers that the node cannot work with at present.
	Suspects []clustermap.Member
	// PeerMarks has the last that the node heard of its suspects' logs.
	PeerMarks []PeerMark `cbor:",omitempty"`
	// Unready lists, in order, the node's replicas that could not take over at once.
	Unready []clustermap.PartitionID `cbor:",omitempty"`
	// Monitoring says that the node keeps some peer at the controllers' request; see [Update].
	Monitoring bool `cbor:",omitempty"`
	// Stopping asks for the node's primaries to be handed over, since its process is about to end.
	Stopping bool
	// DiskHung says that a read or sync is overdue. It is not part of Usage, which needs the disk.
	DiskHung bool `cbor:",omitempty"`
	// Limp says in what way the node is much slower than its peers, if it is.
	Limp  clustermap.Bar `cbor:",omitempty"`
	Clock ClockReading
	// Passwords has what Access.Password would be under each secret that the node has besides the one that it registered with.
	Passwords []uint64 `cbor:",omitempty"`
	// Edges has the slots of which the node is an edge, once it has tried their primaries.
	Edges []EdgeReport `cbor:",omitempty"`

	// Holdings, if present, has all the node's replicas that are Following, or are to be discarded. It comes with each heartbeat.
	Holdings []Holding `cbor:",omitempty"`

	Answers      []Answer
	SetChanges   []SetChange
	Resignations []Resignation
	// Usage is present every few seconds.
	Usage *Usage
}

// Answer tells where a sealed replica's log ends. The sender has synced that
// much, and will ignore every epoch before Epoch.
type Answer struct {
	Partition clustermap.PartitionID
	Epoch     clustermap.Epoch
	End       clustermap.Position
	// Unfit says that the copy's log counts, but its data is damaged, so it must not serve.
	Unfit bool
	// LogFrom is set by a damaged copy, which can send no snapshot. It is the first entry that it can pass on.
	LogFrom clustermap.Seq `cbor:",omitempty"`
	// PanickedAt, if set, is the entry before which it has stopped. It is then unfit too.
	PanickedAt clustermap.Position `cbor:",omitzero"`
	// Backlogged says that it has much left to apply, as while it loads a large value, so it would be slow to serve.
	Backlogged bool `cbor:",omitempty"`
}

// SetChange is a leader's request to record InSync, itself first. It takes effect
// only if the partition's Changed still equals Basis, and then always raises
// Changed. From a candidate, it also makes the partition Active.
type SetChange struct {
	Partition clustermap.PartitionID
	Basis     clustermap.Version
	InSync    []clustermap.Member
	// ExtraQuorum is recorded with the set.
	ExtraQuorum uint8 `cbor:",omitempty"`
}

// Resignation is a leader's request to end its epoch.
type Resignation struct {
	Partition clustermap.PartitionID
	Epoch     clustermap.Epoch
	// Successor, if set, holds the whole log and should be the next candidate.
	Successor clustermap.NodeID
	Reason    EndReason `cbor:",omitempty"`
}

// Usage feeds the balancer and status.
type Usage struct {
	Disk       Disk
	CPU        CPU
	Packets    int64            `cbor:",omitempty"` // a second, in and out, of its machine
	Partitions []PartitionUsage // those that the node leads
	Copies     []CopyProgress   // snapshots that it is sending
	// FailedCopies lists the peers to which the latest snapshot could not be sent.
	FailedCopies []CopyFailure `cbor:",omitempty"`
	Hottest      []KeyUsage
	Largest      []KeyUsage
	Slots        []SlotUsage `cbor:",omitempty"` // the busiest
	Findings     Findings    // what the node knows to be wrong with itself
	// BadCertificate says that one of the node's certificates is no longer valid.
	BadCertificate bool
	// NoHardwareID says that the node cannot tell a copy of its machine from a reboot.
	NoHardwareID bool `cbor:",omitempty"`
	// Archives are those that have reported to the node.
	Archives []ArchiveReport `cbor:",omitempty"`
}

// Disk is the space of a node's file system, in bytes, measured at one moment.
type Disk struct {
	// Device tells the file systems of one machine apart.
	Device uint64
	Free   int64
	// Held is the size of the node's replicas. Room is how much more data the node
	// takes before it refuses writes, and is negative once it does.
	Held, Room int64
}

// CPU is how many cores a node has used lately, and how many of those that it may use were idle.
// Spun is what it has spent spinning, which is part of neither.
type CPU struct{ Used, Spun, Idle float64 }

// PartitionUsage is a partition's size and load.
type PartitionUsage struct {
	Partition    clustermap.PartitionID
	Bytes        int64
	OpsPerSecond float32
	// NeedsMemory is the least --memory that would hold its largest sorted set.
	NeedsMemory int64 `cbor:",omitempty"`
}

// CopyProgress is how far a snapshot has come.
type CopyProgress struct {
	Partition clustermap.PartitionID
	To        clustermap.NodeID
	Sent      int64
	// Total is an estimate, and zero until the snapshot has started.
	Total int64
}

// CopyFailure counts the snapshots to one peer that have failed since the last that arrived.
type CopyFailure struct {
	To       clustermap.Member
	Attempts int
}

// KeyUsage is a key's operations a second, or its size in bytes.
type KeyUsage struct {
	Key    []byte
	Amount int64
}

// Update is what the controllers send to a node: at once when the map changes,
// and now and then without a Map, as a sign of life.
type Update struct {
	Map *clustermap.Delta
	// Time is set in the answer to a report.
	Time ClusterTime
	// AbsentControllers counts those that do not vote at present.
	AbsentControllers int `cbor:",omitempty"`
	// ControllersCanLose is how many machines may be lost before the controllers lack a majority.
	ControllersCanLose int `cbor:",omitempty"`
	// Monitor, in the answer to a report, names nodes to keep as peers for a while, even if no partition
	// is shared with them. The node's suspicions then show whether a broken link is still broken.
	Monitor []clustermap.Member `cbor:",omitempty"`
}

// PeerMark is how far another node's log was synced.
type PeerMark struct {
	Member  clustermap.Member `cbor:"1,keyasint"`
	Durable Mark              `cbor:"2,keyasint"`
}
