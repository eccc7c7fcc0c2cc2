package failover

import (
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// Command is one entry of the controllers' log: all that the leader had to
// record at one moment. So all of a node's partitions fail over together.
type Command struct {
	// Found names a cluster that has no ID yet.
	Found clustermap.ClusterID `cbor:",omitempty"`
	// Level raises the cluster's, before anything else in the command is carried out.
	Level clustermap.Level `cbor:",omitempty"`
	// Founding begins an era, or a new leader's part of one.
	Founding *Founding `cbor:",omitempty"`
	// WokeAt is when the leader found that it had slept, in Unix seconds. A command that has it has nothing else but Taken.
	WokeAt int64 `cbor:",omitempty"`
	// Taken, if set, is the last version that the leader can have sent to a node. Later ones may repeat forgotten ones. It needs Level6.
	Taken clustermap.Version `cbor:",omitempty"`
	// Rebuilt replaces the whole state. A command that has it has nothing else.
	Rebuilt *State `cbor:",omitempty"`
	// NodeEra and NodeHas name a map that a node reported and the leader lacked.
	NodeEra       clustermap.EraID       `cbor:",omitempty"`
	NodeHas       clustermap.Version     `cbor:",omitempty"`
	Marks         []NodeMark             `cbor:",omitempty"`
	Liveness      []Liveness             `cbor:",omitempty"`
	Stopping      []clustermap.Member    `cbor:",omitempty"`
	Barrings      []Barring              `cbor:",omitempty"`
	Registrations []control.Registration `cbor:",omitempty"`
	SetChanges    []SetChange            `cbor:",omitempty"`
	Deposals      []Deposal              `cbor:",omitempty"`
	Tallies       []Tally                `cbor:",omitempty"`
	// Present lists nodes that have answered the roll call.
	Present []clustermap.NodeID `cbor:",omitempty"`
	// Vouched lists held partitions whose witnesses have been heard.
	Vouched  []clustermap.PartitionID `cbor:",omitempty"`
	Inquests []Inquest                `cbor:",omitempty"`
	// Introduced lists newcomers that enough nodes now know of.
	Introduced []clustermap.NodeID `cbor:",omitempty"`
	Dormant    []clustermap.Member `cbor:",omitempty"`
	// Lowering is [State.Lowering], once enough nodes know of it.
	Lowering clustermap.Version `cbor:",omitempty"`
	// Handovers ask these partitions' primaries to yield to their successors.
	Handovers []clustermap.PartitionID `cbor:",omitempty"`
	// Moves start a part of the plan, and Balanced says that this round has been carried out.
	Moves    []Retarget `cbor:",omitempty"`
	Balanced uint64     `cbor:",omitempty"`
	// Reachable lists nodes that were avoided for their broken links, and are to have their share again.
	Reachable []clustermap.NodeID `cbor:",omitempty"`
	// Edges change those of hot slots. They need Level6.
	Edges []EdgeChange `cbor:",omitempty"`
	// Standby is what has come of following a source. It needs Level6.
	Standby *StandbyNews `cbor:",omitempty"`
	// Clock sets the cluster's time anew.
	Clock *clustermap.ClockChange `cbor:",omitempty"`
	Order *Order                  `cbor:",omitempty"`
	// OrderedAt is when the leader took up the order, in Unix seconds.
	OrderedAt int64 `cbor:",omitempty"`
}

func (c *Command) empty() bool {
	return c.Found == 0 && c.Level == 0 && c.NodeHas == 0 && c.Balanced == 0 && c.Lowering == 0 && c.Order == nil && c.Clock == nil && c.Standby == nil &&
		len(c.Marks)+len(c.Present)+len(c.Vouched)+len(c.Liveness)+len(c.Registrations)+len(c.SetChanges)+len(c.Inquests)+len(c.Introduced)+
			len(c.Deposals)+len(c.Tallies)+len(c.Handovers)+len(c.Stopping)+len(c.Barrings)+len(c.Moves)+len(c.Dormant)+len(c.Reachable)+len(c.Edges) == 0
}

func (c *Command) refused(err error) Outcome {
	outcome := Outcome{OrderErr: err}
	for _, registration := range c.Registrations {
		outcome.Admissions = append(outcome.Admissions, Admission{Boot: registration.Boot, Err: err})
	}
	return outcome
}

// NodeMark records how far a node's log was synced, and whether its process was seen to end.
type NodeMark struct {
	Member  clustermap.Member `cbor:"1,keyasint"`
	Durable control.Mark      `cbor:"2,keyasint"`
	Ended   bool              `cbor:"3,keyasint,omitempty"`
}

// Liveness sets or clears a node's Down mark.
type Liveness struct {
	Member clustermap.Member
	Down   bool
}

// SetChange is a leader's request, with its sender.
type SetChange struct {
	From clustermap.Member
	control.SetChange
}

// Deposal ends an epoch that has a leader, whether it resigned or failed.
type Deposal = control.Resignation

// Tally records answers to a sealed epoch and, if Candidate is set, nominates it.
type Tally struct {
	Partition clustermap.PartitionID
	Epoch     clustermap.Epoch
	Answers   []Answer
	Candidate clustermap.Member
}

// Order is an operator's request. It is carried out whole or refused whole.
type Order struct {
	Init    *Init         `cbor:",omitempty"`
	Restore *RestoreStep  `cbor:",omitempty"`
	Hot     *HotOrder     `cbor:",omitempty"`
	Home    *HomeOrder    `cbor:",omitempty"`
	Events  *EventsOrder  `cbor:",omitempty"`
	Standby *StandbyOrder `cbor:",omitempty"`
	// Users replace the map's, if those were last changed at the same version.
	Users *clustermap.Users `cbor:",omitempty"`
	// UsersEra, if set, must be the map's era for that, from Level5 on.
	UsersEra clustermap.EraID `cbor:",omitempty"`
	// Retargets send partitions elsewhere, and Cancellations send them back while they are on their way.
	Retargets     []Retarget               `cbor:",omitempty"`
	Cancellations []clustermap.PartitionID `cbor:",omitempty"`
	Memberships   []Membership             `cbor:",omitempty"`
	Rebalance     *Rebalance               `cbor:",omitempty"`
	// Copies, if set, is how many replicas each partition is to have.
	Copies int `cbor:",omitempty"`
	// Deposals start failovers that no backup is left to ask for.
	Deposals   []Deposal  `cbor:",omitempty"`
	Recoveries []Recovery `cbor:",omitempty"`
	// Introductions let newcomers join sets although too few nodes know of them.
	Introductions []clustermap.NodeID `cbor:",omitempty"`
	// Lowering is [State.Lowering], to let quorums fall although too few nodes know of it.
	Lowering clustermap.Version `cbor:",omitempty"`
}

// Init creates the partitions.
type Init struct {
	Targets     []placement.Target
	IDRetention time.Duration
}

// Retarget gives a partition a new goal.
type Retarget struct {
	Partition clustermap.PartitionID
	Goal      Goal
}

// Outcome is what the senders of a command's parts are waiting to hear.
type Outcome struct {
	Admissions []Admission
	OrderErr   error
	// Endings are for the log.
	Endings []Ending
}

// Admission is the outcome of a registration: a member, or an error.
type Admission struct {
	Boot   uint64
	Member clustermap.Member
	Err    error
}
