package tap

import (
	"context"
	"fmt"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// cutTimeout is longer than a node waits to be confirmed.
	cutTimeout = 2 * time.Second
	// SurveyInterval is long enough between two surveys to find the busiest node.
	SurveyInterval = 100 * time.Millisecond
	// SurveyPatience, for one in a series of cuts, keeps a node that hangs from delaying the next for longer than its failover does.
	SurveyPatience = 500 * time.Millisecond
)

// A cutLink is a cutNode that is reached over the network.
type cutLink struct {
	cluster Cluster
	links   Links
	node    *clustermap.Node
	// released is the node's last answer to a release, until that is collected.
	released transfer.Reply
	// versions is the highest that it has reported with its ends.
	versions uint64
	// has is the newest map that it has named.
	has clustermap.Version
}

func (l *cutLink) ends(ctx context.Context, hold time.Duration) ([]clustermap.LogPosition, error) {
	request := transfer.Request{Verb: transfer.VerbEnds, Hold: hold}
	if standby := &l.cluster.Map().Standby; standby.Role == clustermap.Yielding {
		request.Map = standby.Changed // a node that has yet to hear of that still takes writes
	}
	reply, err := l.ask(ctx, request)
	l.versions = max(l.versions, uint64(reply.Number))
	return reply.Ends, err
}

func (l *cutLink) release(ctx context.Context) ([]clustermap.LogPosition, error) {
	reply, err := l.ask(ctx, transfer.Request{Verb: transfer.VerbRelease})
	l.released, l.has = reply, max(l.has, clustermap.Version(reply.Number>>transfer.MapShift))
	return reply.Ends, err
}

func (l *cutLink) ask(ctx context.Context, request transfer.Request) (transfer.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, cutTimeout)
	defer cancel()
	reply, err := l.links.Exchange(ctx, l.cluster, l.node.PeerAddr, request, nil)
	if err == nil {
		err = ctx.Err() // which has closed the link
	}
	if err != nil {
		l.links.Close()
		return transfer.Reply{}, fmt.Errorf("%s: %w", l.node.Name, err)
	}
	return reply, nil
}

// A Cutter takes the cuts of one cluster, for one goroutine. Its links stay open between them, so that no hold waits for a handshake.
type Cutter struct {
	cutter
	cluster Cluster
	links   map[clustermap.NodeID]*cutLink
	// primaries are from the last survey, the busiest first.
	primaries []cutNode
	surveys   int
}

// NewCutter opens no link yet.
func NewCutter(cluster Cluster) *Cutter {
	return &Cutter{cutter: cutter{partitions: len(cluster.Map().Partitions), hold: usualHold}, cluster: cluster, links: map[clustermap.NodeID]*cutLink{}}
}

// Survey must come just before each Take. It holds nothing, and fails if a cut would. It takes two to find the busiest node.
func (c *Cutter) Survey(ctx context.Context) (knowsBusiest bool, err error) {
	if c.primaries, err = c.survey(ctx, c.nodes()); err == nil {
		c.surveys++
	}
	return c.surveys > 1, err
}

// Take makes one attempt. The result has yet to pass C5.
func (c *Cutter) Take(ctx context.Context) (Cut, error) { return c.takeSparingly(ctx, c.primaries) }

// nodes returns those that may lead a partition. The map can be out of date, so that is all but those that are down and lead none.
func (c *Cutter) nodes() (nodes []cutNode) {
	m := c.cluster.Map()
	leads := map[clustermap.NodeID]bool{}
	for _, p := range m.Partitions {
		leads[p.Leader.Node] = true
	}
	for _, node := range m.Nodes {
		if node.Removed || node.Down && !leads[node.ID] {
			continue
		}
		if c.links[node.ID] == nil {
			c.links[node.ID] = &cutLink{cluster: c.cluster}
		}
		c.links[node.ID].node = node
		nodes = append(nodes, c.links[node.ID])
	}
	return nodes
}

// Delivered follows a Take. It names the open pops whose replies may have been delivered by the instant, unless some node is too old to tell.
func (c *Cutter) Delivered() (names []string, isKnown bool) {
	isKnown = true
	for _, link := range c.links {
		if reply := link.released; reply.Outcome == transfer.Done {
			names = append(names, strings.Fields(reply.Reason)...)
			isKnown = isKnown && reply.Number&transfer.NamesPops != 0
		}
		link.released = transfer.Reply{}
	}
	return names, isKnown
}

// Versions returns the highest [transfer.Source.Versions] that any survey has found.
func (c *Cutter) Versions() (versions uint64) {
	for _, link := range c.links {
		versions = max(versions, link.versions)
	}
	return versions
}

// NewestMap returns the newest that a primary has had at any Take, as far as they say.
func (c *Cutter) NewestMap() (newest clustermap.Version) {
	for _, link := range c.links {
		newest = max(newest, link.has)
	}
	return newest
}

// Close closes its links.
func (c *Cutter) Close() {
	for _, link := range c.links {
		link.links.Close()
	}
}
