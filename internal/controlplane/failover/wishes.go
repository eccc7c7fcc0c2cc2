package failover

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file keeps the balancer from moving primaries for a load that does not last, such as a bulk load or a surge.

const (
	// Unasked, a node passes ordinary primaries on once every plan has wanted that for unevenFor.
	unevenFor = 30 * time.Second
	// A hot partition moves to roomier machines once every plan has wanted that for crowdedFor. Nodes report
	// at different moments, so a sudden change of load briefly makes equal machines look unequal.
	crowdedFor = 4 * time.Second
	// Where spare cores come and go, the next machine is soon crowded too. So each such move makes the
	// next wait restlessFactor times as long, up to longestCrowded, until it has stayed put for restlessMemory.
	restlessFactor = 8
	longestCrowded = 4 * time.Minute
	restlessMemory = 10 * time.Minute
)

// A wish is what successive plans can agree on: that a hot partition should move, or that a node should give up some other primaries.
type wish struct {
	hot   clustermap.PartitionID
	giver clustermap.NodeID // zero in a wish for a hot partition
}

// holdBackUnconfirmed takes from a new plan the moves for load that has yet to last.
func (d *Director) holdBackUnconfirmed() {
	earlier, toClear := d.wishes, d.machinesToClear()
	d.wishes = make(map[wish]time.Time)
	hotWaits := false
	for _, move := range d.queue {
		if w, forLoad := d.wishBehind(move); forLoad {
			d.wishes[w] = cmp.Or(earlier[w], d.now)
			hotWaits = hotWaits || w.giver == 0 && d.now.Sub(d.wishes[w]) < d.sizes[w.hot].patienceWithCrowding(d.now)
		}
	}
	if hotWaits {
		d.surveyWithin(crowdedFor / 2)
	}
	// The other moves make room where the hot partitions are to be, so they wait for those.
	d.queue = slices.DeleteFunc(d.queue, func(move placement.Move) bool {
		w, forLoad := d.wishBehind(move)
		if w.giver == 0 {
			return forLoad && d.now.Sub(d.wishes[w]) < d.sizes[w.hot].patienceWithCrowding(d.now)
		}
		isDue := toClear[d.state.Map.Node(w.giver).Machine] || d.now.Sub(d.wishes[w]) >= unevenFor
		return forLoad && (hotWaits || !isDue)
	})
}

// wishBehind reports whether nobody asked for a move, and only the load calls for it.
func (d *Director) wishBehind(move placement.Move) (w wish, forLoad bool) {
	if move.Cause != placement.Balance || d.basis.askedFor() {
		return wish{}, false
	}
	onlyHandover := len(move.To.Newcomers(move.From)) == 0
	if d.sizes[move.Partition].steady() {
		return wish{hot: move.Partition}, onlyHandover || !d.cramped(d.state.Map.Partitions[move.Partition])
	}
	return wish{giver: move.From.Preferred()}, onlyHandover
}

func (s *size) patienceWithCrowding(now time.Time) time.Duration {
	if now.Sub(s.fledAt) > restlessMemory {
		return crowdedFor
	}
	return s.nextPatience
}

// noteStart takes each move as it starts.
func (d *Director) noteStart(move placement.Move) {
	s := &d.sizes[move.Partition]
	if move.Cause == placement.Balance && len(move.To.Newcomers(move.From)) > 0 {
		s.copiedAt = d.now
	}
	if w, forLoad := d.wishBehind(move); forLoad && w.giver == 0 {
		s.fledAt, s.nextPatience = d.now, min(restlessFactor*s.patienceWithCrowding(d.now), longestCrowded)
		delete(d.wishes, w)
	}
}

// machinesToClear returns those of the hot partitions that have just changed their primary. They give up other primaries at once.
func (d *Director) machinesToClear() map[string]bool {
	machines := make(map[string]bool)
	for _, p := range d.state.Map.Partitions {
		if !d.sizes[p.ID].steady() {
			continue
		}
		if w := d.watch(p); w.formerPrimary != 0 && d.now.Sub(w.since) < unevenFor {
			for _, node := range d.state.Goals[p.ID].Target {
				machines[d.state.Map.Node(node).Machine] = true
			}
		}
	}
	return machines
}
