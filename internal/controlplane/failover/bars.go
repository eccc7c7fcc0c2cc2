package failover

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Barring sets or lifts a node's bar. A node that clients can't use is admitted all the same: if it
// were refused, the first node to return after a power cut could shut out the others.
type Barring struct {
	Member clustermap.Member
	Bar    clustermap.Bar
}

func (e *edit) bar(b Barring) {
	if e.Map.Current(b.Member) {
		e.changeNode(b.Member.Node).Bar = b.Bar
	}
}

// newBars returns the bars that differ from the map's.
func (d *Director) newBars() (barrings []Barring) {
	usual := usualAccess(d.state.Map)
	d.trackLimpBars()
	for _, node := range d.state.Map.Nodes {
		if bar := d.barOf(node, usual); bar != node.Bar && !node.Removed {
			barrings = append(barrings, Barring{Member: node.Member(), Bar: bar})
		}
	}
	return barrings
}

func (d *Director) barOf(node *clustermap.Node, usual clustermap.Access) clustermap.Bar {
	badCertificate := node.Bar == clustermap.BadCertificate // until a new leader has heard from the node
	if usage := d.nodes[node.ID-1].usage; usage != nil {
		badCertificate = usage.BadCertificate
	}
	switch {
	case badCertificate:
		return clustermap.BadCertificate
	case node.Access.Password == 0:
	case node.Access.Password != usual.Password && d.hasOtherPassword(node, usual.Password):
		return clustermap.OtherPassword
	case node.Access.TLS != usual.TLS:
		return clustermap.OtherTLS
	}
	return d.limpBar(node)
}

// hasOtherPassword tells whether a node's digest differs from the usual one for its password, and not for a secret that has since been replaced.
func (d *Director) hasOtherPassword(node *clustermap.Node, usual uint64) bool {
	if d.state.Map.Users.OwnPassword {
		return false
	}
	agreeing, areHeard := []uint64{usual}, false
	for i, other := range d.state.Map.Nodes {
		if other.Access.Password == usual {
			agreeing, areHeard = append(agreeing, d.nodes[i].passwords...), areHeard || d.nodes[i].reported
		}
	}
	w := &d.nodes[node.ID-1]
	if !areHeard || !w.reported {
		return node.Bar == clustermap.OtherPassword
	}
	agrees := func(digest uint64) bool { return slices.Contains(agreeing, digest) }
	return !agrees(node.Access.Password) && !slices.ContainsFunc(w.passwords, agrees)
}

// A camp is the nodes that demand the same of clients.
type camp struct {
	access  clustermap.Access
	up, all int
	oldest  clustermap.Incarnation
}

// usualAccess returns what most of the nodes that are up demand. A tie goes to the camp with
// more nodes in all, and then to the one with the process that has run longest.
func usualAccess(m *clustermap.Map) clustermap.Access {
	var camps []camp
	for _, node := range m.Nodes {
		if node.Removed || node.Access.Password == 0 {
			continue
		}
		i := slices.IndexFunc(camps, func(c camp) bool { return c.access == node.Access })
		if i < 0 {
			i, camps = len(camps), append(camps, camp{access: node.Access, oldest: node.Incarnation})
		}
		camps[i].all++
		if !node.Down {
			camps[i].up++
		}
		camps[i].oldest = min(camps[i].oldest, node.Incarnation)
	}
	if len(camps) == 0 {
		return clustermap.Access{}
	}
	return slices.MaxFunc(camps, func(a, b camp) int {
		return cmp.Or(cmp.Compare(a.up, b.up), cmp.Compare(a.all, b.all), cmp.Compare(b.oldest, a.oldest))
	}).access
}
