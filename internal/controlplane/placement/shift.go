package placement

import (
	"iter"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// The planner lowers one cost: the squares of the nodes' distances from a fair
// share, plus a charge for each node with too many peers.
const (
	// crowdingCost is charged for the square of the peers beyond holder.wantedPeers.
	crowdingCost = 0.001
	// lightestTried is how many nodes are considered for their lightness alone.
	lightestTried = 4
)

// shift passes some of one copyset's replicas from one of its members to another node. With no from, it adds replicas.
type shift struct {
	source   *copyset
	from, to *holder
	piece    []*item
	weight   int64
}

// receivers yields nodes that could take from's place in c: the lightest, the
// lightest of those that would spread c over the most zones, and any that would
// bring those who stay fewer new peers. All have room for weight. It may repeat itself.
func (l *layout) receivers(c *copyset, from *holder, weight int64) iter.Seq[*holder] {
	stay := c.members.without(from)
	fits := func(h *holder) bool {
		return h != from && !onMachineOf(stay, h) && h.hasRoom(weight)
	}
	fewestClashes := l.fewestClashes(stay)
	return func(yield func(*holder) bool) {
		var tried [clustermap.MostCopies]int // by zoneClashes
		for _, h := range l.usable {
			if clashes := zoneClashes(stay, h); tried[clashes] < lightestTried && fits(h) {
				if tried[clashes]++; !yield(h) {
					return
				}
			}
			if tried[fewestClashes] == lightestTried {
				break
			}
		}
		if l.isBounded() {
			for _, h := range stay.commonNeighbours() {
				if fits(h) && !yield(h) {
					return
				}
			}
		}
		for _, stayer := range stay {
			for _, peer := range stayer.peers {
				if peer.with.usable() && fits(peer.with) && !yield(peer.with) {
					return
				}
			}
		}
	}
}

// cut fills in the piece: neighbouring items, as near to amount as they come.
// If every one is too heavy for that, it is the lightest.
func (s *shift) cut(amount int64, movable func(*item) bool) {
	s.piece, s.weight = s.piece[:0], 0
	var lightest *item
	for _, it := range slices.Backward(s.source.items) {
		switch {
		case !movable(it):
		case s.weight+it.weight/2 <= amount:
			s.piece, s.weight = append(s.piece, it), s.weight+it.weight
		case it.weight <= amount:
			return
		case lightest == nil || it.weight < lightest.weight:
			lightest = it
		}
	}
	if len(s.piece) == 0 && lightest != nil {
		s.piece, s.weight = append(s.piece, lightest), lightest.weight
	}
}

// kept returns a copy that the next cut leaves alone.
func (s shift) kept() shift {
	s.piece = slices.Clone(s.piece)
	return s
}

// crowding returns by how much the shift would change the charge for peers.
func (s *shift) crowding() (cost float64) {
	whole := len(s.piece) == len(s.source.items)
	met, parted := 0, 0
	for _, stayer := range s.source.members.without(s.from) {
		change := 0
		if stayer.shares(s.to) == 0 {
			change, met = change+1, met+1
		}
		if whole && stayer.shares(s.from) == 1 {
			change, parted = change-1, parted+1
		}
		cost += stayer.crowding(change)
	}
	return cost + s.to.crowding(met) + s.from.crowding(-parted)
}

func (h *holder) crowding(change int) float64 {
	if h == nil || !h.usable() {
		return 0
	}
	before, after := max(len(h.peers)-h.wantedPeers, 0), max(len(h.peers)+change-h.wantedPeers, 0)
	return crowdingCost * float64(after*after-before*before)
}
