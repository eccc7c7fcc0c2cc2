package controller

import (
	"time"

	"lanternfall.example/tallow/internal/controlplane/clock"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Message is what one controller sends to another. It has one of its last four fields.
type Message struct {
	From RaftID
	// Group is the ID of the process that founded the sender's group; zero from an outsider.
	Group RaftID
	// Detour is set if the message goes through a third controller.
	Detour     *Detour     `cbor:",omitempty"`
	Relay      *Relay      `cbor:",omitempty"`
	Presence   *Presence   `cbor:",omitempty"`
	Invitation *Invitation `cbor:",omitempty"`
	Raft       []byte      `cbor:",omitempty"`
}

// Detour names the controller for which a message is meant.
type Detour struct{ To Seat }

// Presence is what every controller keeps telling the others of itself.
type Presence struct {
	// Cluster is zero until the sender's map has partitions.
	Cluster clustermap.ClusterID
	Role    Role
	// Level is the highest that the sender's build supports.
	Level clustermap.Level
	// Hears lists the seats whose messages reach the sender directly.
	Hears seatSet
	// Patience is how long the sender may be silent and yet well, since it has lately been slow.
	Patience time.Duration `cbor:",omitempty"`
	// Zone and CertificateExpires are those of the sender's [CoreConfig].
	Zone               string `cbor:",omitempty"`
	CertificateExpires int64  `cbor:",omitempty"`
	// Time, from a leader, is the cluster's in Unix milliseconds, and ClockEpoch is its epoch. Both are zero below Level6.
	ClockEpoch clustermap.Version `cbor:",omitempty"`
	Time       int64              `cbor:",omitempty"`
	// Term and Folder describe an outsider's disk.
	Term   uint64
	Folder *Folder `cbor:",omitempty"`
	// Roster, from an outsider that hears only outsiders, lists them by seat.
	Roster []RaftID `cbor:",omitempty"`
}

// Folder is what an outsider's disk is ranked by.
type Folder struct {
	Last    LogPosition
	History clustermap.History
	// Needs is as [failover.State.Needs] has it.
	Needs clustermap.Stamp
	// Generations is the sum of the partitions' generations, which each forced recovery raises.
	Generations uint64 `cbor:",omitempty"`
	// Recoveries are those that the marks show.
	Recoveries clustermap.Recoveries `cbor:",omitzero"`
	Seating    Seating
	// Suspect says that the folder may lack what its seat once acknowledged.
	Suspect bool `cbor:",omitempty"`
}

// Role is a controller's part in the group.
type Role string

// A process starts as an outsider. It is a learner while it catches up, and then a voter or the leader.
const (
	Absent   Role = "absent"
	Outsider Role = "restarted"
	Learner  Role = "learner"
	Voter    Role = "voter"
	Leader   Role = "leader"
)

// Invitation gives an outsider the state with which to enter a group that lists it.
type Invitation struct {
	To       RaftID
	Term     uint64
	Snapshot []byte // Raft's own, with the membership
}

// AdminRequest is an admin command's question. Any controller answers with the
// Seats; only the leader takes an Order and gives a View.
type AdminRequest struct {
	// Have is the version of the asker's map.
	Have clustermap.Version
	// Level is the highest that the asker's build supports. [AdminLink.Ask] sets it.
	Level clustermap.Level `cbor:",omitempty"`
	// Detail asks for the goals, the outlook and usage too.
	Detail bool
	Order  *failover.Order `cbor:",omitempty"`
	// Refound permits a majority to found the group again without those that are
	// absent. That loses history if the disk of any one present is old or empty.
	// It also permits a founding under another list of controllers.
	Refound bool
	// Rebuild has a leader that lacks the nodes' map go on with the offers that it has.
	Rebuild bool
	// AcceptClocks has the leader take the machines' time.
	AcceptClocks *clock.Acceptance `cbor:",omitempty"`
	// Shown replaces any controller's note of what an operator was last shown of a recovery.
	Shown *Showing `cbor:",omitempty"`
}

// AdminReply answers an AdminRequest.
type AdminReply struct {
	Seats []SeatStatus
	// View is nil if this controller does not lead. An Order may then still take effect.
	View *View `cbor:",omitempty"`
	// Obstacle is why this controller does not found the group, although all are there.
	Obstacle string `cbor:",omitempty"`
	// Refused is why the Order was not carried out.
	Refused string `cbor:",omitempty"`
	// Shown is the note that the request has replaced.
	Shown Showing `cbor:",omitzero"`
}

// SeatStatus is what one controller hears of another.
type SeatStatus struct {
	Address string `json:"address"`
	Role    Role   `json:"role"`
	Zone    string `json:"zone,omitempty"`
	// CertificateExpires is that of its [CoreConfig].
	CertificateExpires int64 `json:"-" cbor:"expires,omitempty"`
}

// View is the cluster as its leader sees it.
type View struct {
	Map        *clustermap.Delta
	Health     []failover.NodeHealth
	Attendance []failover.Attendance
	Clocks     clock.Status
	Failovers  map[clustermap.PartitionID]*failover.Failover
	Goals      []failover.Goal   `cbor:",omitempty"`
	Outlook    *failover.Outlook `cbor:",omitempty"`
	// Laggards are as [failover.State.Laggards] has them.
	Laggards map[clustermap.PartitionID][]clustermap.NodeID `cbor:",omitempty"`
	// Doubts are as [failover.Director.Doubts] has them.
	Doubts map[clustermap.PartitionID][]clustermap.NodeID `cbor:",omitempty"`
	// Newcomers are as [failover.State.NewNodes] has them.
	Newcomers []clustermap.NodeID `cbor:",omitempty"`
	// Lowering is [failover.State.Lowering].
	Lowering clustermap.Version `cbor:",omitempty"`
	// Time is the cluster's in Unix milliseconds, or zero. PeerTrouble is as [failover.Director.PeerTrouble] has it.
	Time        int64  `cbor:",omitempty"`
	PeerTrouble string `cbor:",omitempty"`
	// ReadyTo is [failover.Director.ReadyTo].
	ReadyTo int64 `cbor:",omitempty"`
	// Halted is why the controllers change nothing, if that is so.
	Halted string `cbor:",omitempty"`
}
