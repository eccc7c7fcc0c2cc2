package admin

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file says which losses a partition bears while some of its members cannot reach each other.

func (c *Cluster) brokenLinks() [][2]clustermap.NodeID {
	if c.View.Outlook == nil {
		return nil
	}
	return c.View.Outlook.BrokenLinks
}

// A mesh is the members of a set that are present, with the broken links among them.
type mesh struct {
	nodes  []clustermap.NodeID
	broken [][2]clustermap.NodeID
	quorum int
}

func (c *Cluster) meshOf(p *clustermap.Partition) mesh {
	m := mesh{quorum: p.Quorum()}
	for _, member := range p.InSync {
		if c.present(member) {
			m.nodes = append(m.nodes, member.Node)
		}
	}
	for _, link := range c.brokenLinks() {
		if slices.Contains(m.nodes, link[0]) && slices.Contains(m.nodes, link[1]) {
			m.broken = append(m.broken, link, [2]clustermap.NodeID{link[1], link[0]})
		}
	}
	return m
}

func (m mesh) without(lost ...clustermap.NodeID) mesh {
	m.nodes = slices.DeleteFunc(slices.Clone(m.nodes), func(node clustermap.NodeID) bool { return slices.Contains(lost, node) })
	return m
}

// formsSet reports whether some node reaches a quorum of the others.
func (m mesh) formsSet() bool {
	return slices.ContainsFunc(m.nodes, func(leader clustermap.NodeID) bool {
		reached := 0
		for _, other := range m.nodes {
			if other != leader && !slices.Contains(m.broken, [2]clustermap.NodeID{leader, other}) {
				reached++
			}
		}
		return reached >= m.quorum
	})
}

// bears reports whether a set is left after so many losses, whichever they are.
func (m mesh) bears(losses int) bool {
	switch {
	case len(m.broken) == 0:
		return len(m.nodes)-losses > m.quorum
	case losses == 0:
		return m.formsSet()
	}
	return !slices.ContainsFunc(m.nodes, func(lost clustermap.NodeID) bool { return !m.without(lost).bears(losses - 1) })
}
