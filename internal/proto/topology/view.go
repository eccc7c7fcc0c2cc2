// Package topology shows a cluster map to clients, in the terms of Redis Cluster.
//
// Redis Cluster has whole nodes that are primaries or replicas, and its libraries keep one role for each address. A Tallow
// node leads some partitions and backs up others. So a node appears as a primary at its client port, and as a replica at
// its read port, if it has one.
//
// Libraries also expect all the slots of a primary to have the same replicas, which a node's partitions don't. So by
// default a read port appears only as the replica of its own node. [View.WithBackups] is for clients that ask for more.
package topology

import (
	"fmt"
	"net"
	"strconv"
	"sync"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// maxEncodings bounds a View's cache, since clients choose the version that they ask about.
const maxEncodings = 32

// A View is one version of the map as one node shows it. Thousands of clients
// ask at once after a failover, so each reply is encoded once, in wire form, and
// shared: callers must not change it. A View is safe for concurrent use.
type View struct {
	layout *clustermap.Map
	self   clustermap.NodeID
	ranges []slotRange
	shards []shard

	listsBackups bool
	withBackups  func() *View

	mu        sync.Mutex
	encodings map[encodingKey][]byte
	detoured  map[string]*View
}

// slotRange is a run of neighbouring slots that have one owner, and the same replicas.
type slotRange struct {
	first, last clustermap.Slot
	owner       clustermap.NodeID
	replicas    replicaList
}

// shard is a node and its slots. Shards are indexed like the map's nodes.
type shard struct {
	*clustermap.Node
	host   string
	port   int64
	ranges []slotRange
	hidden bool
	// readPort is zero if the node is never listed as a replica.
	readPort int64
}

type encodingKey struct {
	reply    string
	protocol resp.Protocol
	have     clustermap.Version
	role     Role
}

// NewView returns the view of a map from the node self.
func NewView(layout *clustermap.Map, self clustermap.NodeID) *View {
	return newView(layout, self, false, nil)
}

func newView(layout *clustermap.Map, self clustermap.NodeID, listsBackups bool, detours []Detour) *View {
	v := &View{layout: layout, self: self, listsBackups: listsBackups, encodings: make(map[encodingKey][]byte)}
	v.withBackups = sync.OnceValue(func() *View { return newView(layout, self, true, detours) })
	for _, node := range layout.Nodes {
		// A node checks its address before it registers.
		host, portText, _ := net.SplitHostPort(node.ClientAddr)
		port, _ := strconv.ParseInt(portText, 10, 32)
		s := shard{Node: node, host: host, port: port, hidden: layout.Hides(self, node.ID)}
		if layout.Level >= clustermap.Level6 { // until then, some nodes would not list it
			s.readPort = int64(node.ReadPort)
		}
		v.shards = append(v.shards, s)
	}
	ranges := make([]slotRange, 0, len(layout.Partitions))
	for _, partition := range layout.Partitions {
		first, last := partition.ID.Slots(len(layout.Partitions))
		owner := Owner(layout, partition)
		if v.shards[owner-1].hidden { // some clients refuse a map with a gap, so they are refused here instead
			owner = self
		}
		ranges = append(ranges, slotRange{first, last, owner, v.replicasOf(partition, owner)})
	}
	ranges = v.takeDetours(ranges, detours)
	v.evenReplicas(ranges)
	for _, r := range ranges {
		if n := len(v.ranges); n > 0 && v.ranges[n-1].owner == r.owner && v.ranges[n-1].replicas == r.replicas {
			v.ranges[n-1].last = r.last
		} else {
			v.ranges = append(v.ranges, r)
		}
	}
	for _, r := range v.ranges {
		owner := &v.shards[r.owner-1]
		owner.ranges = append(owner.ranges, r)
	}
	return v
}

// Owner returns the node to which clients should send a partition's requests.
// Some refuse a map with a gap, and all give up quickly on a dead address. So
// during a failover it names a live backup, which holds requests until there is
// a primary again.
func Owner(layout *clustermap.Map, partition *clustermap.Partition) clustermap.NodeID {
	isUp := func(member clustermap.Member) bool {
		node := layout.Node(member.Node)
		return node != nil && !node.Down && !node.Removed
	}
	if isUp(partition.Leader) {
		return partition.Leader.Node
	}
	for _, backup := range partition.Backups() {
		if isUp(backup) {
			return backup.Node
		}
	}
	return partition.Primary().Node
}

// Shows reports whether v is the view of layout from the node self.
func (v *View) Shows(layout *clustermap.Map, self clustermap.NodeID) bool {
	return v.layout == layout && v.self == self
}

// OwnPartitions returns, in order, the partitions that the view assigns to its own node.
func (v *View) OwnPartitions() []clustermap.PartitionID { return PartitionsOf(v.layout, v.self) }

// PartitionsOf is [View.OwnPartitions] without the cost of a view.
func PartitionsOf(layout *clustermap.Map, self clustermap.NodeID) (own []clustermap.PartitionID) {
	for _, partition := range layout.Partitions {
		if owner := Owner(layout, partition); owner == self || layout.Hides(self, owner) {
			own = append(own, partition.ID)
		}
	}
	return own
}

// Owners is a set of nodes, with a byte for each node of the map: 1 if it has slots.
type Owners string

// Owners returns the nodes that have slots, which are those that a client sends a command to when it wants all.
func (v *View) Owners() Owners {
	set := make([]byte, len(v.shards))
	for i, s := range v.shards {
		set[i] = byte(min(len(s.ranges), 1))
	}
	return Owners(set)
}

// Cover reports whether the set has every node of another.
func (o Owners) Cover(other Owners) bool {
	for i := range len(other) {
		if other[i] == 1 && (i >= len(o) || o[i] == 0) {
			return false
		}
	}
	return true
}

// A Role is one of the two in which a node appears.
type Role uint8

// A node is a Primary at its client port, and a Replica at its read port.
const (
	Primary Role = iota
	Replica
)

// An endpoint is a node in one role.
type endpoint struct {
	host string
	port int64
	// name is the 40 hexadecimal digits that Redis Cluster knows it by.
	name string
}

func (v *View) endpoint(id clustermap.NodeID, role Role) endpoint {
	s := &v.shards[id-1]
	return endpoint{s.host, [...]int64{Primary: s.port, Replica: s.readPort}[role], v.name(id, role)}
}

func (v *View) name(id clustermap.NodeID, role Role) string {
	return fmt.Sprintf("%08x%08x%024x", id, role, v.layout.Cluster)
}

// MyID returns the Redis Cluster name of the view's own node in a role.
func (v *View) MyID(role Role) string { return v.name(v.self, role) }

// RoleAt returns the role of the view's own node at one of its ports.
func (v *View) RoleAt(port uint16) Role {
	if self := v.layout.Node(v.self); self != nil && v.shards[v.self-1].readPort == int64(port) {
		return Replica
	}
	return Primary
}

// encoded returns the wire form of the neutral reply that build makes.
func (v *View) encoded(key encodingKey, build func() []byte) []byte {
	v.mu.Lock()
	defer v.mu.Unlock()
	wire, found := v.encodings[key]
	if !found {
		if len(v.encodings) == maxEncodings {
			clear(v.encodings)
		}
		wire = resp.Render(nil, build(), key.protocol)
		v.encodings[key] = wire
	}
	return wire
}
