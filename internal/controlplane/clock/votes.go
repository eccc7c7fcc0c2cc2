package clock

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// vote is a node's last word on the time.
type vote struct {
	control.ClockReading
	from    clustermap.Member
	heard   time.Time
	elapsed int64 // at heard, rounded up, so that no offset is too high
}

func (v *vote) wall() int64 { return v.Wall - v.elapsed }

// Hear takes the reading in a node's report. now must not be earlier than its arrival.
func (k *Keeper) Hear(now time.Time, m *clustermap.Map, report *control.Report) {
	timely := report.Clock.Keeper == k.id() && control.Timely(report.Clock.Echo, k.elapsed(now))
	if !timely || report.Clock.Wall == 0 || !m.Current(report.From) {
		return
	}
	for len(k.votes) < int(report.From.Node) {
		k.votes = append(k.votes, vote{})
	}
	k.votes[report.From.Node-1] = vote{ClockReading: report.Clock, from: report.From, heard: now, elapsed: k.elapsed(now) + 1}
}

// poll is the votes that count at one moment.
type poll struct {
	// machines counts all the cluster's, heard or not.
	machines int
	// wallOf has the clock of each machine that is heard, and walls has the same in order.
	wallOf map[string]int64
	walls  []int64
	// kept has, in order, the time of each machine that knows the cluster's.
	kept []int64
	// untold counts the nodes that are heard, and don't know it.
	untold int
	// recalled has, in order, the time that each machine's kernel has kept for a node that has just started.
	recalled []int64
	// last is the offset that would show the latest time that such a node has noted, if any has.
	// outdated says that all the notes are of earlier epochs.
	last     *int64
	outdated bool
}

// shown returns the time of most of the machines that are heard, however few those are.
func (p poll) shown() (offset int64, agreed bool) { return majorityTime(p.walls, len(p.walls)) }

func (k *Keeper) poll(now time.Time, m *clustermap.Map) poll {
	machines, wallOf, keptOf := map[string]bool{}, map[string]int64{}, map[string]int64{}
	recalledOf, untold, last, lastOfAny := map[string]int64{}, 0, int64(0), int64(0)
	for i, node := range m.Nodes {
		if node.Removed {
			continue
		}
		voter := broken.If("each node has a vote on the time", node.Name, node.Machine)
		machines[voter] = true
		if i >= len(k.votes) {
			continue
		}
		v := &k.votes[i]
		if v.from != node.Member() || now.Sub(v.heard) > patience {
			continue
		}
		keepHighest(wallOf, voter, v.wall())
		if v.Kept != 0 && v.Epoch == k.epoch {
			keepHighest(keptOf, voter, v.Kept-v.elapsed)
			continue
		}
		untold, lastOfAny = untold+1, max(lastOfAny, v.Memory.Last)
		if v.Memory.Epoch == k.epoch {
			if last = max(last, v.Memory.Last); v.Memory.Now != 0 {
				keepHighest(recalledOf, voter, v.Memory.Now-v.elapsed)
			}
		}
	}
	p := poll{machines: len(machines), wallOf: wallOf, walls: sortedValues(wallOf), kept: sortedValues(keptOf), untold: untold, recalled: sortedValues(recalledOf)}
	if lastOfAny != 0 {
		p.last, p.outdated = new(cmp.Or(last, lastOfAny)-k.elapsed(now)), last == 0
	}
	return p
}

// keepHighest keeps, of the votes of one machine's nodes, the one that was least delayed.
func keepHighest(votes map[string]int64, machine string, offset int64) {
	if earlier, voted := votes[machine]; !voted || offset > earlier {
		votes[machine] = offset
	}
}

func sortedValues(votes map[string]int64) []int64 { return slices.Sorted(maps.Values(votes)) }

// majorityTime returns the latest time that most machines have reached, given their votes in order. It counts as
// agreed if most have not passed it by more than the tolerance. While most clocks are right, it is then right too.
func majorityTime(votes []int64, machines int) (offset int64, agreed bool) {
	majority := machines/2 + 1
	if len(votes) < majority {
		return 0, false
	}
	reached, notPassed := votes[len(votes)-majority], votes[majority-1]
	return reached, control.ClocksAgree(reached, notPassed)
}
