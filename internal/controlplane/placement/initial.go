package placement

import (
	"cmp"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// A node leads this many copysets. They share one backup, its partner, so that all of its
	// reads can travel in the rounds of one link. Each has another standby, which spreads a dead node's work.
	ledCopysets = 2
	// copysetsPerNode bounds a node's peers at twice this number, whatever the cluster's size.
	copysetsPerNode = ledCopysets * clustermap.LeastCopies
	// pairsPerNode is how many pairs of nodes there are in the copysets that one leads.
	pairsPerNode = 1 + 2*ledCopysets
	// repicks is how often every standby is chosen again, now that the others are known.
	repicks = 2
)

// site is a node while it is being placed.
type site struct {
	*clustermap.Node
	machine  *machine
	partner  *site
	runs     [ledCopysets]run
	copysets int
	peers    map[*site]int // counts the copysets shared with each
	replicas int
}

// machine counts the places in copysets that its nodes have yet to take.
type machine struct {
	vacancies  int
	neighbours peerings[*machine]
	// bounded says that its nodes must share their neighbours, or there would be too many pairs.
	bounded bool
}

// run is a stretch of neighbouring partitions with one primary and one copyset.
type run struct {
	standby *site
	length  int
}

// Initial places the partitions of a new cluster. Nodes are grouped into copysets of three. Each node
// leads an equal share of neighbouring partitions, which it divides among the copysets that it leads.
func Initial(nodes []*clustermap.Node, partitions, copies int) ([]Target, error) {
	if partitions < 1 || partitions > clustermap.SlotCount {
		return nil, fmt.Errorf("the number of partitions must be from 1 to %d, not %d", clustermap.SlotCount, partitions)
	}
	sites, machines := make([]*site, len(nodes)), make(map[string]*machine)
	for i, node := range nodes {
		if machines[node.Machine] == nil {
			machines[node.Machine] = &machine{}
		}
		sites[i] = &site{Node: node, machine: machines[node.Machine], copysets: ledCopysets, peers: make(map[*site]int)}
		sites[i].machine.vacancies += copysetsPerNode - ledCopysets
	}
	if len(machines) < copies {
		return nil, fmt.Errorf("a cluster needs nodes on at least %d machines, and these are on %d (see --machine)",
			copies, len(machines))
	}
	if allAlike(nodes, len(machines)) && len(nodes) == clustermap.LeastCopies+1 {
		return everyCopyset(nodes, partitions), nil
	}
	for _, m := range machines {
		m.bounded = min(pairsPerNode*len(nodes), pairsOf(len(machines))) > mostPairs(len(machines), clustermap.LeastCopies)
	}
	formCopysets(sites)
	for p := range partitions {
		sites[p%len(sites)].leadOneMore()
	}
	targets := make([]Target, 0, partitions)
	for _, s := range sites {
		targets = append(targets, s.targets()...)
	}
	complete(nodes, targets, copies)
	return targets, nil
}

// allAlike reports whether any three of the nodes are as far apart as any other three.
func allAlike(nodes []*clustermap.Node, machines int) bool {
	zones := make(map[string]bool)
	for _, node := range nodes {
		zones[node.Zone] = true
	}
	return machines == len(nodes) && (len(zones) == 1 || len(zones) == len(nodes))
}

// everyCopyset has each of four nodes lead all three of its copysets. It shares partitions with all the others
// anyway, and so none of them is a backup of everything that it leads.
func everyCopyset(nodes []*clustermap.Node, partitions int) (targets []Target) {
	others := len(nodes) - 1
	for i, node := range nodes {
		backup := func(place int) clustermap.NodeID { return nodes[(i+1+place%others)%len(nodes)].ID }
		led := (partitions + others - i) / len(nodes)
		for run := range others {
			targets = append(targets, slices.Repeat([]Target{{node.ID, backup(run), backup(run + 1)}}, (led+others-1-run)/others)...)
		}
	}
	return targets
}

// complete adds the copies beyond three, and changes the targets that pickMember left narrow because a zone is small.
func complete(nodes []*clustermap.Node, targets []Target, copies int) {
	survey, scope := Survey{Copies: copies}, Spread
	if copies > clustermap.LeastCopies {
		scope = Even
	}
	for _, node := range nodes {
		for len(survey.Nodes) < int(node.ID) {
			survey.Nodes = append(survey.Nodes, Node{Node: &clustermap.Node{Removed: true}})
		}
		survey.Nodes[node.ID-1].Node = node
	}
	for _, target := range targets {
		survey.Partitions = append(survey.Partitions, Partition{Target: target})
	}
	for _, move := range survey.Plan(scope) {
		targets[move.Partition] = move.To
	}
}

func formCopysets(sites []*site) {
	for _, first := range sites {
		for s := first; s.partner == nil; s = s.partner { // a ring, as far as the machines allow
			s.partner = pickMember(sites, func(other *site) bool { return other.partner != nil }, s)
			s.partner.join(ledCopysets, s)
		}
	}
	for range 1 + repicks {
		for i := range ledCopysets {
			for _, s := range sites {
				s.pickStandby(&s.runs[i], sites)
			}
		}
	}
}

func (s *site) pickStandby(r *run, sites []*site) {
	if r.standby != nil {
		r.standby.join(-1, s, s.partner)
		r.standby = nil
	}
	r.standby = pickMember(sites, s.hasStandby, s, s.partner)
	r.standby.join(+1, s, s.partner)
}

// join puts s in some copysets with the members, or takes it out of them.
func (s *site) join(copysets int, members ...*site) {
	s.copysets += copysets
	s.machine.vacancies -= copysets
	for _, member := range members {
		s.peers[member] += copysets
		member.peers[s] += copysets
		s.machine.neighbours.count(member.machine, copysets)
		member.machine.neighbours.count(s.machine, copysets)
	}
}

// pickMember never reuses a machine. It spreads over zones, unless that would load a small zone's nodes with half
// as much again as the rest. Next it evens out the nodes' copysets, and passes over the sites to avoid. Then it makes
// the fewest new pairs of machines, evens out the machines' copysets, so that the last vacancies are not all on one, and prefers new peers.
func pickMember(sites []*site, avoid func(*site) bool, members ...*site) *site {
	var best *site
	var bestCost [7]int
	for _, s := range sites {
		if slices.ContainsFunc(members, func(m *site) bool { return m.machine == s.machine }) {
			continue
		}
		cost := [7]int{s.copysets / (copysetsPerNode * 3 / 2), 0, s.copysets, 0, 0, -s.machine.vacancies, 0}
		if avoid(s) {
			cost[3] = 1
		}
		for _, member := range members {
			cost[6] += member.peers[s]
			if s.machine.bounded && member.machine.neighbours.shares(s.machine) == 0 {
				cost[4]++
			}
			if member.Zone == s.Zone {
				cost[1]++
			}
		}
		if best == nil || slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = s, cost
		}
	}
	return best
}

func (s *site) hasStandby(other *site) bool {
	return slices.ContainsFunc(s.runs[:], func(r run) bool { return r.standby == other })
}

// leadOneMore lengthens a shortest run: the one whose standby holds least.
func (s *site) leadOneMore() {
	chosen := &s.runs[0]
	for i := range s.runs {
		r := &s.runs[i]
		if cmp.Or(cmp.Compare(r.length, chosen.length), cmp.Compare(r.standby.replicas, chosen.standby.replicas)) < 0 {
			chosen = r
		}
	}
	chosen.length++
	for _, holder := range []*site{s, s.partner, chosen.standby} {
		holder.replicas++
	}
}

// targets lists the partitions that s leads. The second place goes to each
// backup for a third of them, so that the death of s spreads its work.
func (s *site) targets() []Target {
	var targets []Target
	for _, r := range s.runs {
		toPartner := r.length / (ledCopysets + 1)
		targets = append(targets, slices.Repeat([]Target{{s.ID, s.partner.ID, r.standby.ID}}, toPartner)...)
		targets = append(targets, slices.Repeat([]Target{{s.ID, r.standby.ID, s.partner.ID}}, r.length-toPartner)...)
	}
	slices.SortFunc(targets, slices.Compare) // joins runs that came out alike
	return targets
}
