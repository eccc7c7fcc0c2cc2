package failover

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// A step of failover costs controllers and nodes time for each partition in it. So a hot
// partition, where most of the waiting clients are, takes its steps alone, and the others follow.
const (
	// A partition is hot if it has this many requests a second, and most of its node's.
	hotRate = 1000
	// maxPrecedence is the longest that the others wait.
	maxPrecedence = 75 * time.Millisecond
	// Within that, they wait for headStart after it serves again, while its new primary takes in thousands of clients.
	headStart = 30 * time.Millisecond
)

// hottest returns the node's hot partition, if it has one.
func hottest(usage *control.Usage) *control.PartitionUsage {
	var top *control.PartitionUsage
	var total float32
	for i, p := range usage.Partitions {
		if total += p.OpsPerSecond; top == nil || p.OpsPerSecond > top.OpsPerSecond {
			top = &usage.Partitions[i]
		}
	}
	if top == nil || top.OpsPerSecond < max(hotRate, total/2) {
		return nil
	}
	return top
}

// partitionsToReview returns the hot partitions that have just got into trouble, or else all.
func (d *Director) partitionsToReview() (urgent []*clustermap.Partition) {
	for _, w := range d.nodes {
		if w.hot == nil {
			continue
		}
		if p := d.state.partition(w.hot.Partition); p != nil && d.inTrouble(p) && !slices.Contains(urgent, p) {
			urgent = append(urgent, p)
		}
	}
	if len(urgent) == 0 {
		d.troubleSince = time.Time{}
	} else if d.troubleSince.IsZero() {
		d.troubleSince = d.now
	}
	if len(urgent) == 0 || d.now.Sub(d.troubleSince) >= maxPrecedence {
		return d.state.Map.Partitions
	}
	d.nextReview = d.now.Add(busyReviewInterval)
	return urgent
}

func (d *Director) inTrouble(p *clustermap.Partition) bool {
	if p.Phase != clustermap.Active {
		return p.Phase.FailsOver()
	}
	if !d.troubleSince.IsZero() && d.now.Sub(d.watch(p).since) < headStart {
		return true
	}
	accusers, _ := d.accusers(p, p.Leader)
	return accusers > 0
}
