package admin

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// leastZones is how many zones it takes for none to have half of the replicas.
const leastZones = 3

// ZoneStatus says whether every partition would go on serving if any one zone were lost now.
type ZoneStatus struct {
	// Zones are those with a node that may hold replicas.
	Zones            []string `json:"zones"`
	SurvivesZoneLoss bool     `json:"survives_zone_loss"`
	// ZoneRisk says why not.
	ZoneRisk string `json:"zone_risk,omitempty"`
}

// zoneSummary is the line of text for a status.
func (z ZoneStatus) zoneSummary() string {
	names := "none"
	if len(z.Zones) > 0 {
		names = someNames(z.Zones)
	}
	if z.SurvivesZoneLoss {
		return names + "; the cluster survives the loss of any one zone"
	}
	return names + "; the cluster does not survive the loss of a zone: " + z.ZoneRisk
}

func (c *Cluster) zoneStatus() ZoneStatus {
	zones := []string{}
	for _, node := range c.usableNodes() {
		if node.Zone != "" {
			zones = append(zones, node.Zone)
		}
	}
	slices.Sort(zones)
	zones = slices.Compact(zones)
	risk := c.zoneRisk(zones)
	return ZoneStatus{Zones: zones, SurvivesZoneLoss: risk == "", ZoneRisk: risk}
}

// usableNodes returns those that may be given replicas.
func (c *Cluster) usableNodes() []*clustermap.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *clustermap.Node) bool { return !placement.Usable(node) || c.unreachable(node.ID) })
}

func (c *Cluster) zoneRisk(zones []string) string {
	exposed, cut := 0, false
	for _, p := range c.Partitions {
		if !c.bearsZoneLoss(p) {
			exposed++
			cut = cut || len(c.meshOf(p).broken) > 0
		}
	}
	usable := c.usableNodes()
	unnamed := c.nodesWhere(func(node *clustermap.Node) bool { return node.Zone == "" && slices.Contains(usable, node) })
	switch {
	case len(c.Partitions) == 0:
		return "it has not been created"
	case exposed == 0:
		return c.controllersZoneRisk(max(len(zones), leastZones))
	case len(zones) == 0:
		return "no node has a --zone"
	case len(unnamed) > 0:
		return "no --zone is given for " + someNames(unnamed)
	case len(zones) < leastZones:
		return "that takes working nodes in three zones"
	case cut:
		return "some replicas cannot reach each other"
	case c.Copies() > leastZones && placement.FullSpread(usable, c.Copies()) < c.Copies():
		return "the zones have too few machines or nodes to hold every partition with two replicas in each at most"
	case c.Copies() > leastZones:
		return partitionCount(exposed) + " would be left with too few replicas in sync"
	case placement.FullSpread(usable, c.Copies()) < c.Copies():
		return "a zone has too few nodes for a replica of every partition; it needs a ninth of them"
	}
	return partitionCount(exposed) + " " + english.PluralWord(exposed, "lacks", "lack") + " a replica in sync in each of three zones"
}

// bearsZoneLoss wants a primary and its quorum in the set outside each zone, and a sealing quorum outside the primary's.
func (c *Cluster) bearsZoneLoss(p *clustermap.Partition) bool {
	inZone := make(map[string][]clustermap.NodeID)
	for _, member := range p.InSync {
		zone := c.Node(member.Node).Zone
		if zone == "" || !c.present(member) {
			return false
		}
		inZone[zone] = append(inZone[zone], member.Node)
	}
	mesh := c.meshOf(p)
	for _, lost := range inZone {
		if !mesh.without(lost...).formsSet() {
			return false
		}
	}
	return c.works(p) && len(inZone[c.Node(p.Primary().Node).Zone]) <= p.Quorum()
}

// controllersZoneRisk takes a controller without a zone to be in that of a node on its host.
func (c *Cluster) controllersZoneRisk(zones int) string {
	zoneOf := make(map[string]string)
	for _, node := range c.usableNodes() {
		host, _, _ := net.SplitHostPort(node.PeerAddr)
		zoneOf[host] = node.Zone
	}
	seats := make(map[string][]string)
	voters := slices.DeleteFunc(slices.Clone(c.Seats), func(seat controller.SeatStatus) bool { return !seat.Votes() })
	for _, seat := range voters {
		host, _, _ := net.SplitHostPort(seat.Address)
		zone := cmp.Or(seat.Zone, zoneOf[host])
		seats[zone] = append(seats[zone], seat.Address)
		switch lost := len(seats[zone]); {
		case seat.Zone == "" && controller.IsLoopback(host):
		case zone == "":
			return "no --zone is given for the controller " + seat.Address
		case 2*lost >= len(c.Seats):
			return fmt.Sprintf("zone %s has half the controllers or more (%s)", zone, strings.Join(seats[zone], ", "))
		case 2*(len(voters)-lost) <= len(c.Seats):
			return fmt.Sprintf("too few controllers vote outside zone %s", zone)
		}
	}
	// Wherever the voters are, some zone has this many.
	lost := (len(voters) + zones - 1) / zones
	if len(voters) < len(c.Seats) && 2*(len(voters)-lost) <= len(c.Seats) {
		return "too few controllers vote"
	}
	return ""
}

// checkZones finds partitions that have over a quorum of replicas in one zone, although there are zones enough.
func checkZones(c *Cluster, found *control.Findings) {
	if placement.FullSpread(c.usableNodes(), c.Copies()) < c.Copies() {
		return
	}
	var narrow problems
	for _, p := range c.Partitions {
		var holders placement.Target
		for _, member := range p.InSync {
			holders = append(holders, member.Node)
		}
		if len(holders) >= c.Copies() && holders.Spread(c.Map) < c.Copies() {
			narrow.add(p.ID, inWords[c.Quorum()+1]+" replicas share a zone; one moves as soon as a node in another zone has room on its disk", nil)
		}
	}
	for _, problem := range narrow.sorted() {
		found.Problem("%s", problem)
	}
}
