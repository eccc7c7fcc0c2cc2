package clustermap

import (
	"slices"
	"strings"
	"time"
	"unicode"
)

// Map is one version of the cluster's layout. A Map that has been handed out is
// never changed: a new version replaces whole Node and Partition values and
// shares the rest.
type Map struct {
	Cluster     ClusterID
	Version     Version
	Level       Level
	IDRetention time.Duration
	Restore     Restore
	Clock       Clock
	// ExtraCopies is by how much [Map.Copies] exceeds LeastCopies. It is zero below Level4.
	ExtraCopies uint8 `cbor:",omitempty"`
	// Eras lists the latest foundings of the controllers' group, oldest first, and Controllers the addresses of the last.
	Eras        []Era    `cbor:",omitempty"`
	Controllers []string `cbor:",omitempty"`
	RollCall    RollCall `cbor:",omitzero"`
	Users       Users    `cbor:",omitzero"`
	// Hot has the hot slots, in order. There are none below Level6.
	Hot []*HotSlot `cbor:",omitempty"`
	// Home has the zones in which primaries stay while they can, in order. There are none below Level6.
	Home    []string `cbor:",omitempty"`
	Standby Standby  `cbor:",omitzero"`
	// Events has the feeds, and the setting of keyspace notifications.
	Events Events `cbor:",omitzero"`
	// Nodes holds node n at index n-1. Removed nodes keep their place.
	Nodes []*Node
	// Partitions is empty until the cluster is initialised.
	Partitions []*Partition
}

// Node is what the cluster knows of a storage node.
type Node struct {
	ID      NodeID
	Changed Version // the map version that last changed this value
	// Incarnation is the node's newest process. Earlier ones count for nothing.
	Incarnation Incarnation
	Name        string
	Machine     string
	Zone        string
	ClientAddr  string
	PeerAddr    string
	// ReadPort is a second port for clients on the host of ClientAddr, or zero. Stock clients are shown it as a replica.
	ReadPort uint16 `cbor:",omitempty"`
	Memory   int64  // the process's budget in bytes
	Cores    int    `cbor:",omitempty"` // that the process can keep busy, and shares with the other nodes of its machine
	// Level is the highest that its build supports.
	Level Level
	// Build is the version of its binary. It is only shown.
	Build  string `cbor:",omitempty"`
	Access Access
	// Bar says why it is to lead nothing, if there is a reason.
	Bar Bar
	// Down says that the controllers have not heard from it lately. It guides
	// placement and status, never safety.
	Down bool
	// Stopping says that its process is handing over its primaries in order to end.
	Stopping bool
	// Draining says that it is to hold no replicas.
	Draining bool
	Removed  bool
	// Disk is the ID of the folder that its incarnation started on, and Holds lists the incarnations all of whose writes
	// are there, oldest first. The folder saves this, so it outlasts the controllers' records.
	Disk  uint64        `cbor:",omitempty"`
	Holds []Incarnation `cbor:",omitempty"`
	// Processes are those of its incarnation, and of the earlier ones that sets name. Release 0.3 told of none.
	Processes []Process `cbor:",omitempty"`
	// Forgot says that it has lost its folder while the controllers hold partitions, so that it can't vouch for their map.
	// LostDisk is that folder's ID, unless it was rolled back.
	Forgot   bool   `cbor:",omitempty"`
	LostDisk uint64 `cbor:",omitempty"`
	// Dormant says that it is down, and that the cluster has gone on without it. Woke is the version at which that last ended.
	Dormant bool    `cbor:",omitempty"`
	Woke    Version `cbor:",omitempty"`
	// Admitted is the era of its incarnation, where a rebuild has since dropped that era from the map's history.
	Admitted EraID `cbor:",omitempty"`
}

// Member returns the node's newest incarnation.
func (n *Node) Member() Member { return Member{n.ID, n.Incarnation} }

// SharesZone reports whether two nodes are in one zone. A node without a zone may be anywhere, so it shares none.
func (n *Node) SharesZone(other *Node) bool { return n.Zone != "" && n.Zone == other.Zone }

// Phase is the step that a partition has reached in its epoch.
type Phase uint8

// A failover raises the epoch and runs through Sealing and Levelling to Active.
const (
	// Active: Leader is the primary, and serves.
	Active Phase = iota
	// Sealing: there is no leader. Every replica reports where its log ends.
	Sealing
	// Levelling: Leader is the candidate, and brings another replica level.
	Levelling
	// Following: the cluster is a standby. There is no leader, and each replica pulls the source's entries, whose epochs
	// have nothing to do with the partition's. InSync has those that keep up, and one member at least.
	Following
)

// FailsOver reports whether the phase is a step of a failover.
func (p Phase) FailsOver() bool { return p == Sealing || p == Levelling }

func (p Phase) String() string { return [...]string{"active", "sealing", "levelling", "following"}[p] }

// Partition says who holds and leads one partition.
type Partition struct {
	ID PartitionID `cbor:"1,keyasint,omitempty"`
	// Changed is the map version that last changed this value. A leader's request
	// to change InSync names it, and succeeds only if it is still current.
	Changed Version `cbor:"2,keyasint,omitempty"`
	Epoch   Epoch   `cbor:"3,keyasint,omitempty"`
	Phase   Phase   `cbor:"4,keyasint,omitempty"`
	// Leader is the only member that may append in Epoch; nobody while Sealing.
	Leader Member `cbor:"5,keyasint,omitempty"`
	// InSync is the recorded set: the last active primary first, then its backups.
	// It has a quorum of backups or more, each on a node in Replicas. They started on separate
	// machines, unless release 0.1 recorded them. Every committed entry is on the
	// first and on a quorum of the others. A failover leaves it alone until activation.
	InSync []Member `cbor:"6,keyasint,omitempty"`
	// Replicas are the nodes that should keep a copy. Any other node deletes its own.
	Replicas []Replica `cbor:"7,keyasint,omitempty"`
	// Successor, if set, asks the primary to finish its writes and hand over to that node.
	Successor NodeID `cbor:"8,keyasint,omitempty"`
	// Former is the last set that served, while InSync is one that a rebuild of the map has made up.
	Former []Member `cbor:"9,keyasint,omitempty"`
	// ExtraQuorum is by how much [Partition.Quorum] exceeds one. It changes only as InSync does.
	ExtraQuorum uint8 `cbor:"10,keyasint,omitempty"`
	// Dated is how much of Epoch stands for time, which the controllers add where they may have forgotten epochs. It is zero below Level5.
	Dated uint32 `cbor:"11,keyasint,omitempty"`
	// Resumed has the last epoch that began from the disks alone, with no process of the set left, and the length of the log
	// that it went on from. A standby that holds more of an earlier epoch thus knows those disks to be old. It needs Level7.
	Resumed Position `cbor:"12,keyasint,omitzero"`
}

// Replica assigns a copy of a partition to a node.
type Replica struct {
	Node NodeID `cbor:"1,keyasint,omitempty"`
	// Since is the map version that made the assignment. It tells this copy from
	// one that the node held, and deleted, earlier.
	Since Version `cbor:"2,keyasint,omitempty"`
	// Leaving asks the primary to drop the node from the in-sync set once every
	// replica that stays is in it.
	Leaving bool `cbor:"3,keyasint,omitempty"`
	// Discard asks the node to delete its copy, and to leave it empty. It is set only at a standby (S4), but lasts
	// into any phase, until the node has said that it has. Since changes whenever it does.
	Discard bool `cbor:"4,keyasint,omitempty"`
	// Discarded says that it has done so, and that Since is from after that.
	Discarded bool `cbor:"5,keyasint,omitempty"`
}

// Primary returns the last active primary. It serves only if Phase is Active.
func (p *Partition) Primary() Member { return p.InSync[0] }

// LastServed returns the last set that served, which is InSync unless a rebuild has made that up.
func (p *Partition) LastServed() []Member {
	if p.Former != nil {
		return p.Former
	}
	return p.InSync
}

// Backups returns the in-sync set without the primary.
func (p *Partition) Backups() []Member { return p.InSync[1:] }

// Replica returns node's assignment, if it has one.
func (p *Partition) Replica(node NodeID) (Replica, bool) {
	i := slices.IndexFunc(p.Replicas, func(r Replica) bool { return r.Node == node })
	if i < 0 {
		return Replica{}, false
	}
	return p.Replicas[i], true
}

// Moving reports whether p has a replica that is to leave, or a primary that is to hand over.
func (p *Partition) Moving() bool {
	return p.Successor != 0 || slices.ContainsFunc(p.Replicas, func(r Replica) bool { return r.Leaving })
}

// Node returns the node with the given ID, or nil.
func (m *Map) Node(id NodeID) *Node {
	if id == 0 || int(id) > len(m.Nodes) {
		return nil
	}
	return m.Nodes[id-1]
}

// NodeNamed returns the node with the given name, or else with that [PlainName]. It returns nil if there is none or it was removed.
func (m *Map) NodeNamed(name string) *Node {
	for _, n := range m.Nodes {
		if n.Name == name && !n.Removed {
			return n
		}
	}
	for _, n := range m.Nodes {
		if !n.Removed && PlainName(n.Name) == name {
			return n
		}
	}
	return nil
}

// PlainName drops what release 0.1 let into a node's name, and nobody can give now: quotes, invisible characters and stray space.
func PlainName(name string) string {
	visible := strings.Map(func(r rune) rune {
		if r == '"' || r == '\'' || !unicode.IsPrint(r) && !unicode.IsSpace(r) {
			return -1
		}
		return r
	}, name)
	return strings.Join(strings.Fields(visible), " ")
}

// Current reports whether member is its node's newest incarnation.
func (m *Map) Current(member Member) bool {
	n := m.Node(member.Node)
	return n != nil && !n.Removed && n.Incarnation == member.Incarnation
}

// LeastMemory returns that of the smallest node with a replica of p.
func (m *Map) LeastMemory(p *Partition) int64 {
	least := m.Node(p.Replicas[0].Node).Memory
	for _, replica := range p.Replicas[1:] {
		least = min(least, m.Node(replica.Node).Memory)
	}
	return least
}

// MachineTaken reports whether set names another node of node's machine. An in-sync set has room for only one.
func (m *Map) MachineTaken(set []Member, node NodeID) bool {
	return slices.ContainsFunc(set, func(other Member) bool {
		return other.Node != node && m.Node(other.Node).Machine == m.Node(node).Machine
	})
}
