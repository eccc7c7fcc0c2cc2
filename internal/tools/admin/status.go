package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// topKeys is how many of the hottest, and of the largest, keys a status lists.
const topKeys = 5

// Status sums up a cluster.
type Status struct {
	// Healthy says that every partition has a primary, all its replicas are in sync and ready, and there is no problem.
	Healthy bool `json:"healthy"`
	control.Findings
	// Trouble is what keeps the cluster as a whole from working, if anything.
	Trouble     string                  `json:"trouble,omitempty"`
	MapVersion  clustermap.Version      `json:"map_version"`
	Level       clustermap.Level        `json:"feature_level"`
	Controllers []controller.SeatStatus `json:"controllers"`
	Partitions  int                     `json:"partitions"`
	Serving     int                     `json:"serving"`
	InSync      int                     `json:"in_sync"`
	Moving      int                     `json:"moving"`
	Margin
	ZoneStatus
	HomeStatus
	// Standby is nil unless the cluster is a standby, has been one, or is handing over to one.
	Standby *StandbyStatus `json:"standby,omitempty"`
	// Backlog is what repair, draining and balancing have yet to do, and Waiting what they hold back.
	Backlog Backlog `json:"backlog"`
	Waiting string  `json:"waiting,omitempty"`
	// Unavailable partitions don't serve. Degraded ones do, with too few replicas in sync and ready.
	Unavailable []*Problem   `json:"unavailable"`
	Degraded    []*Problem   `json:"degraded"`
	Nodes       []NodeStatus `json:"nodes"`
	Hottest     []KeyStatus  `json:"hottest_keys"`
	Largest     []KeyStatus  `json:"largest_keys"`
	HotSlots    []HotStatus  `json:"hot_slots"`
	Feeds       []FeedStatus `json:"feeds,omitempty"`
	// Archives are as their commands last told the nodes.
	Archives []control.ArchiveReport `json:"archives"`
}

// NodeStatus sums up a node. Bytes and OpsPerSecond are those of the partitions that it leads.
type NodeStatus struct {
	Name         string           `json:"name"`
	State        string           `json:"state"`
	Machine      string           `json:"machine"`
	Zone         string           `json:"zone,omitempty"`
	Address      string           `json:"address"`
	Version      string           `json:"version"`
	Level        clustermap.Level `json:"feature_level"` // the highest that it supports
	Primaries    int              `json:"primaries"`
	Replicas     int              `json:"replicas"`
	Lagging      int              `json:"lagging"`
	Bytes        int64            `json:"bytes"`
	HeldBytes    int64            `json:"held_bytes"` // of all its replicas
	OpsPerSecond float64          `json:"ops_per_second"`
	DiskFree     int64            `json:"disk_free"`
}

// KeyStatus is a key's operations a second, or its size in bytes.
type KeyStatus struct {
	Key    string `json:"key"`
	Node   string `json:"node"`
	Amount int64  `json:"amount"`
}

// Status describes the cluster, or the controllers if they have no leader.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	cluster, err := c.Glance(ctx)
	if noLeader := (*NoLeaderError)(nil); errors.As(err, &noLeader) {
		status := &Status{Trouble: err.Error(), Controllers: noLeader.Seats}
		if absent := len(noLeader.absent()); absent > 0 && 2*absent < len(noLeader.Seats) {
			status.Trouble += "; if it is gone for good, see `tallow recover`"
		}
		return status, nil
	} else if err != nil {
		return nil, err
	}
	status := cluster.Status()
	status.Feeds = c.feeds(ctx, cluster)
	return status, nil
}

// levelInForce is the feature level whose commands every node takes. A raise counts once it has reached all that are up.
func (c *Cluster) levelInForce() clustermap.Level {
	level := c.Level
	for _, node := range c.Nodes {
		if !node.Down && !node.Removed {
			level = min(level, cmp.Or(c.View.Health[node.ID-1].Level, level))
		}
	}
	return level
}

// Status sums up c.
func (c *Cluster) Status() *Status {
	s := &Status{
		Findings: c.findings(), Trouble: c.View.Halted, MapVersion: c.Version, Level: c.levelInForce(),
		Controllers: c.Seats, Partitions: len(c.Partitions), Margin: c.margin(), ZoneStatus: c.zoneStatus(), Archives: c.archives(), HotSlots: c.HotSlots(),
		HomeStatus: HomeStatus{Home: c.Home, PrimariesAway: c.PrimariesAway()}, Standby: c.standbyStatus(),
	}
	if len(c.Partitions) == 0 {
		s.Trouble = cmp.Or(s.Trouble, ErrNotCreated.Error())
	}
	if c.Restore.UnderWay() {
		s.Trouble = cmp.Or(s.Trouble, "a restore has not finished, so clients get LOADING; if it was interrupted, run `tallow restore` again, or with --abandon")
	}
	s.Trouble = cmp.Or(s.Trouble, c.roleTrouble())
	for _, node := range c.Nodes {
		s.addNode(c, node)
	}
	var unavailable, degraded problems
	for _, p := range c.Partitions {
		switch lagging := s.count(c, p); {
		case !c.works(p):
			reason, awaited := c.Obstacle(p)
			unavailable.add(p.ID, reason, c.Names(awaited))
		case len(lagging) > 0:
			s.Serving++
			degraded.add(p.ID, "a replica is not in sync", c.Names(lagging))
		case len(c.Loading(p)) > 0:
			s.Serving++
			degraded.add(p.ID, reasonLoading, c.Names(c.Loading(p)))
		default:
			s.Serving++
			s.InSync++
		}
	}
	if outlook := c.View.Outlook; outlook != nil {
		s.Backlog, s.Waiting = c.backlog(planned), outlook.Waiting
		if outlook.Balancing.Paused && s.Waiting == "" {
			s.Waiting = "balancing is paused until the next `tallow rebalance`"
		}
	}
	s.Healthy = s.Trouble == "" && s.InSync == s.Partitions && len(s.Problems) == 0
	s.Unavailable, s.Degraded = unavailable.sorted(), degraded.sorted()
	s.Hottest, s.Largest = top(s.Hottest), top(s.Largest)
	s.Nodes = slices.DeleteFunc(s.Nodes, func(n NodeStatus) bool { return n.State == stateRemoved })
	slices.SortFunc(s.Nodes, func(a, b NodeStatus) int { return compareNames(a.Name, b.Name) })
	return s
}

func (s *Status) addNode(c *Cluster, node *clustermap.Node) {
	status := NodeStatus{
		Name: node.Name, State: c.condition(node), Machine: node.Machine, Zone: node.Zone, Address: node.ClientAddr,
		Version: node.Build, Level: node.Level,
	}
	if usage := c.View.Health[node.ID-1].Usage; usage != nil && c.Heard(node.ID) {
		status.DiskFree = usage.Disk.Free
		for _, partition := range usage.Partitions {
			status.Bytes += partition.Bytes
			status.OpsPerSecond += float64(partition.OpsPerSecond)
		}
		s.Hottest, s.Largest = appendKeys(s.Hottest, node, usage.Hottest), appendKeys(s.Largest, node, usage.Largest)
	}
	s.Nodes = append(s.Nodes, status)
}

// count adds p to its nodes' figures, and returns the nodes that lag.
func (s *Status) count(c *Cluster, p *clustermap.Partition) []clustermap.NodeID {
	if p.Phase == clustermap.Active {
		s.Nodes[p.Leader.Node-1].Primaries++
	}
	if p.Moving() {
		s.Moving++
	}
	for _, replica := range p.Replicas {
		s.Nodes[replica.Node-1].Replicas++
		if outlook := c.View.Outlook; outlook != nil {
			s.Nodes[replica.Node-1].HeldBytes += outlook.Bytes[p.ID]
		}
	}
	lagging := c.Lagging(p)
	for _, node := range lagging {
		s.Nodes[node-1].Lagging++
	}
	return lagging
}

const (
	stateUp      = "up"
	stateRemoved = "removed"
)

func (c *Cluster) condition(node *clustermap.Node) string {
	switch {
	case node.Removed:
		return stateRemoved
	case node.Down:
		return "down"
	case !c.Heard(node.ID):
		return "silent"
	case c.unreachable(node.ID):
		return "unreachable"
	case node.Stopping:
		return "stopping"
	case node.Draining:
		return "draining"
	}
	return stateUp
}

func appendKeys(keys []KeyStatus, node *clustermap.Node, usage []control.KeyUsage) []KeyStatus {
	for _, key := range usage {
		keys = append(keys, KeyStatus{Key: string(key.Key), Node: node.Name, Amount: key.Amount})
	}
	return keys
}

func top(keys []KeyStatus) []KeyStatus {
	slices.SortStableFunc(keys, func(a, b KeyStatus) int { return cmp.Compare(b.Amount, a.Amount) })
	return keys[:min(len(keys), topKeys)]
}

// compareNames puts n2 before n10.
func compareNames(a, b string) int {
	stem := func(name string) string { return strings.TrimRight(name, "0123456789") }
	return cmp.Or(strings.Compare(stem(a), stem(b)), cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}
