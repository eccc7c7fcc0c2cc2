package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// SetEdges waits until a key has so many edges, each of which answers its reads. The change goes on if ctx ends.
func (c *Client) SetEdges(ctx context.Context, order failover.HotOrder, progress Progress) (*Cluster, error) {
	slot := clustermap.SlotOf(order.Key)
	switch cluster, err := c.Fetch(ctx); {
	case err != nil:
		return nil, err
	case !cluster.Created():
		return nil, cluster.CheckCreated()
	case cluster.Level < clustermap.Level6: // a leader of the last release would take the order for an empty one
		return nil, failover.ErrEdgesNeedLevel
	case order.Edges > failover.MostEdgesIn(cluster.Map, slot):
		return nil, fmt.Errorf("%d edges need as many working nodes besides the key's primary, and there are %d; start more nodes first",
			order.Edges, failover.MostEdgesIn(cluster.Map, slot))
	}
	ordered, err := c.Submit(ctx, &failover.Order{Hot: &order})
	if err != nil || order.Auto {
		return ordered, err
	}
	return c.Await(ctx, progress, func(cluster *Cluster) (string, error) {
		hot := cluster.HotSlot(slot)
		if hot == nil || !hot.Manual || hot.Wanted != order.Edges {
			return "", fmt.Errorf("the edges of %q have since been set otherwise", order.Key)
		}
		return cluster.awaitedOfEdges(hot, ordered.Version)
	})
}

// awaitedOfEdges says what is left to wait for. It goes only by reports that know of some version of the map.
func (c *Cluster) awaitedOfEdges(hot *clustermap.HotSlot, ordered clustermap.Version) (string, error) {
	ready, changed := 0, ordered
	for _, edge := range hot.Edges {
		changed = max(changed, edge.Since)
		switch report := c.edgeReport(hot, edge); {
		case report == nil || report.AsOf < ordered || edge.Stage == clustermap.EdgeClosing:
		case report.NoCopy != "":
			return "", fmt.Errorf("%s relays the key's reads, since it can't keep a copy: %s", c.Node(edge.Node).Name, report.NoCopy)
		case edge.Stage != clustermap.EdgePreparing && !report.Filling && !report.CutOff:
			ready++
		}
	}
	if ready != hot.Wanted || len(hot.Edges) != hot.Wanted {
		return fmt.Sprintf("%d of %d edges are ready: %s", ready, hot.Wanted, c.hotStatus(hot).edgeList()), nil
	}
	if hot.Wanted == 0 {
		changed = c.Version // the edges that have gone must know of that
	}
	for _, node := range c.Nodes {
		if c.Heard(node.ID) && c.View.Health[node.ID-1].Have < changed {
			return "waiting for " + node.Name + " to get the newest map", nil
		}
	}
	return "", nil
}

func (c *Cluster) edgeReport(hot *clustermap.HotSlot, edge clustermap.Edge) *control.EdgeReport {
	reports := c.View.Health[edge.Node-1].Edges
	if i := slices.IndexFunc(reports, func(r control.EdgeReport) bool { return r.Slot == hot.Slot }); i >= 0 && c.Heard(edge.Node) {
		return &reports[i]
	}
	return nil
}

// HotStatus sums up a slot that has edges, or whose number of them an operator has set.
type HotStatus struct {
	Slot   clustermap.Slot `json:"slot"`
	Keys   []string        `json:"keys"`
	Wanted int             `json:"wanted"`
	// Manual says that an operator has chosen Wanted.
	Manual bool         `json:"manual"`
	Edges  []EdgeStatus `json:"edges"`
}

// EdgeStatus sums up an edge. Source is the node from which it pulls changes.
type EdgeStatus struct {
	Node         string `json:"node"`
	Address      string `json:"address"`
	State        string `json:"state"`
	Source       string `json:"source"`
	OpsPerSecond int64  `json:"ops_per_second"`
}

// HotSlots describes the cluster's.
func (c *Cluster) HotSlots() []HotStatus {
	all := []HotStatus{}
	for _, hot := range c.Hot {
		all = append(all, c.hotStatus(hot))
	}
	return all
}

func (c *Cluster) hotStatus(hot *clustermap.HotSlot) HotStatus {
	status := HotStatus{Slot: hot.Slot, Keys: []string{}, Wanted: hot.Wanted, Manual: hot.Manual, Edges: []EdgeStatus{}}
	for _, key := range hot.Keys {
		status.Keys = append(status.Keys, string(key))
	}
	for _, edge := range hot.Edges {
		node, source := c.Node(edge.Node), c.Node(edge.Source)
		if source == nil {
			source = c.Node(c.Map.PartitionOf(hot.Slot).Primary().Node)
		}
		e := EdgeStatus{Node: node.Name, Address: node.ClientAddr, State: c.edgeState(hot, edge), Source: source.Name}
		if usage := c.View.Health[edge.Node-1].Usage; usage != nil && c.Heard(edge.Node) {
			if i := slices.IndexFunc(usage.Slots, func(u control.SlotUsage) bool { return u.Slot == hot.Slot }); i >= 0 {
				e.OpsPerSecond = usage.Slots[i].OpsPerSecond
			}
		}
		status.Edges = append(status.Edges, e)
	}
	return status
}

func (c *Cluster) edgeState(hot *clustermap.HotSlot, edge clustermap.Edge) string {
	switch report := c.edgeReport(hot, edge); {
	case !c.Heard(edge.Node):
		return "silent"
	case report == nil || edge.Stage == clustermap.EdgeClosing:
	case report.CutOff:
		return "cut off"
	case report.Filling:
		return "filling"
	case report.NoCopy != "" && edge.Stage == clustermap.EdgeOpen:
		return "relaying"
	}
	return edge.Stage.String()
}

func (s HotStatus) edgeList() string {
	var edges []string
	for _, edge := range s.Edges {
		edges = append(edges, edge.Node+" "+edge.State)
	}
	return strings.Join(edges, ", ")
}

// Name returns the slot's newest key, or else its number.
func (s HotStatus) Name() string {
	if len(s.Keys) == 0 {
		return fmt.Sprint("slot ", s.Slot)
	}
	return s.Keys[len(s.Keys)-1]
}

// Summary is the line of text for a status.
func (s HotStatus) Summary() string {
	line := fmt.Sprintf("%.60q is to have %s, by its load", s.Name(), english.Plural(s.Wanted, "edge", ""))
	if s.Manual {
		line = strings.TrimSuffix(line, "by its load") + "as set by hand"
	}
	if len(s.Edges) > 0 {
		line += ": " + s.edgeList()
	}
	return line
}

// checkEdges leaves the cluster healthy, since the primary serves whatever its edges don't.
func checkEdges(c *Cluster, found *control.Findings) {
	for _, hot := range c.Hot {
		name := c.hotStatus(hot).Name()
		if most := failover.MostEdgesIn(c.Map, hot.Slot); most < hot.Wanted {
			found.Notice("%.60q is to have %d edges, and only %d nodes can be one; start more nodes", name, hot.Wanted, most)
		}
		for _, edge := range hot.Edges {
			if edge.Stage == clustermap.EdgeResting {
				found.Notice("the edge %s of %.60q rests, since its clients waited much longer than the others'", c.Node(edge.Node).Name, name)
			}
			if report := c.edgeReport(hot, edge); report != nil && report.NoCopy != "" {
				found.Notice("the edge %s sends the reads of %.60q on to its primary: %s", c.Node(edge.Node).Name, name, report.NoCopy)
			}
		}
	}
}
