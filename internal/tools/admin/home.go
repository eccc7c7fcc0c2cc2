package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// SetHome names the zones in which primaries stay, or none, and waits for those that can go there now. They go on if ctx ends.
func (c *Client) SetHome(ctx context.Context, zones []string, progress Progress) (*Cluster, error) {
	switch cluster, err := c.Fetch(ctx); {
	case err != nil:
		return nil, err
	case !cluster.Created():
		return nil, cluster.CheckCreated()
	case cluster.Level < clustermap.Level6: // an older controller would ignore the order
		return nil, failover.ErrHomeNeedsLevel
	}
	if _, err := c.Submit(ctx, &failover.Order{Home: &failover.HomeOrder{Zones: zones}}); err != nil {
		return nil, err
	}
	zones = slices.Compact(slices.Sorted(slices.Values(zones)))
	return c.Await(ctx, progress, func(cluster *Cluster) (string, error) {
		if !slices.Equal(cluster.Home, zones) {
			return "", errors.New("the cluster has since been given another home")
		}
		if returning := cluster.reasonsAway()[awayReturning]; returning > 0 {
			return english.Plural(returning, "primary", "primaries") + " to hand over", nil
		}
		return cluster.unacknowledged(), nil
	})
}

// HomeStatus says where primaries are to stay, and how many are elsewhere.
type HomeStatus struct {
	Home          []string `json:"home,omitempty"`
	PrimariesAway int      `json:"primaries_away"`
}

// HomeSummary is the line of text for a status.
func (h HomeStatus) HomeSummary() string {
	if len(h.Home) == 0 {
		return "none"
	}
	return fmt.Sprintf("%s; %s away", strings.Join(h.Home, ", "), english.Plural(h.PrimariesAway, "primary", "primaries"))
}

// Why a primary is away.
const (
	awayPinned    = "pinned there by `tallow move`, until `tallow rebalance --unpin`"
	awayHomeless  = "no replica is at home"
	awayWaiting   = "no replica at home can lead now"
	awayReturning = "on the way back"
)

func (c *Cluster) reasonsAway() map[string]int {
	counts := make(map[string]int)
	for _, p := range c.Partitions {
		if c.IsAway(p.Primary().Node) {
			counts[c.reasonAway(p)]++
		}
	}
	return counts
}

func (c *Cluster) reasonAway(p *clustermap.Partition) string {
	isAtHome := func(r clustermap.Replica) bool { return !c.IsAway(r.Node) && !r.Leaving }
	canLead := func(r clustermap.Replica) bool {
		node := c.Node(r.Node)
		return isAtHome(r) && placement.Usable(node) && node.Bar == clustermap.NoBar && !c.unreachable(r.Node) && failover.InSync(c.Map, p, r.Node)
	}
	switch goals := c.View.Goals; {
	case goals != nil && goals[p.ID].Pinned && c.IsAway(goals[p.ID].Target.Preferred()):
		return awayPinned
	case !slices.ContainsFunc(p.Replicas, isAtHome):
		return awayHomeless
	case !slices.ContainsFunc(p.Replicas, canLead):
		return awayWaiting
	}
	return awayReturning
}

// checkHome gives only notices: a primary that is away serves as well as any.
func checkHome(c *Cluster, found *control.Findings) {
	counts := c.reasonsAway()
	for _, reason := range []string{awayPinned, awayHomeless, awayWaiting, awayReturning} {
		if counts[reason] > 0 {
			found.Notice("%s away from home: %s", english.Plural(counts[reason], "primary is", "primaries are"), reason)
		}
	}
}
