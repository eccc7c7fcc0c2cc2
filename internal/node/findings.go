package node

import (
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/serve"
)

// findings returns what this node has to tell `tallow status` about itself. It runs on the core,
// once for each usage report.
func (n *Node) findings() (found control.Findings) {
	if n.engine.DiskIsFull() {
		found.Notice("its disk is nearly full, down to its --disk-reserve, so it refuses writes that add data")
	}
	if n.puller != nil && n.host.IsCramped() {
		found.Problem("it takes nothing from the source until its disk has more room")
	}
	if n.host.IsFenced() {
		found.Problem(fencedFinding)
	}
	if n.damagedStores.Load() > 0 {
		found.Notice("it has set damaged data aside; check its disk, and delete %s once the cluster is healthy", n.folder.path(damagedDir))
	}
	if !n.mark.Kept() {
		found.Notice("it has nowhere to keep its mark, so an old copy of its folder may go unnoticed; see its log, and --marks-on-disk")
	}
	n.auditor.findDisputes(&found)
	n.findStalls(&found)
	n.findStrain(&found)
	n.findFeedLag(&found)
	return found
}

// findStalls reports the partitions that this node should serve, and that answer nobody.
func (n *Node) findStalls(found *control.Findings) {
	var count int
	var longest serve.Status
	for status := range n.host.Replicas() {
		if status.Stalled > 0 {
			count++
		}
		if status.Stalled > longest.Stalled {
			longest = status
		}
	}
	if count == 0 {
		return
	}
	reason := "it waits for a long command, a load or a commit"
	if !longest.Serving {
		reason = fmt.Sprintf("it is not ready to lead, with %d entries left to apply", longest.End.Seq-longest.Applied)
	}
	found.Problem("%d of its partitions answer nobody; partition %d has not for %v, since %s", count, longest.Partition, longest.Stalled.Round(time.Second), reason)
}

// worryingApplyLag is about a second of a failover if the entries are cold.
const worryingApplyLag = 20_000

// findStrain reports the partitions that are overloaded, or whose backups are far behind.
func (n *Node) findStrain(found *control.Findings) {
	var overloaded int
	var furthest serve.Status
	for status := range n.host.Replicas() {
		if status.Shedding {
			overloaded++
		}
		if status.ApplyLag > furthest.ApplyLag {
			furthest = status
		}
	}
	if overloaded > 0 {
		found.Notice("%d of its partitions are overloaded, and refuse some requests", overloaded)
	}
	if furthest.ApplyLag >= worryingApplyLag {
		found.Notice("a backup of partition %d has %d entries left to apply, so a failover to it would be slow", furthest.Partition, furthest.ApplyLag)
	}
}
