package failover

import (
	"fmt"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Recovery forces a partition that is stuck in Epoch to go on from the best
// answer present. Acknowledged writes beyond that answer are lost.
type Recovery struct {
	Partition clustermap.PartitionID
	Epoch     clustermap.Epoch
	// From are the copies that the operator counts on. Orders of release 0.1 name none.
	From []clustermap.Member `cbor:",omitempty"`
}

// NeedsForce reports whether p has a replica to go on from, which the rules don't allow to lead.
func NeedsForce(m *clustermap.Map, p *clustermap.Partition, f *Failover) bool {
	if p.Phase != clustermap.Sealing {
		return false
	}
	best, ok := f.Best(m)
	return ok && !f.MayLead(m, best.From)
}

// Unanswered returns a replica of the sealed partition p that is not down, and has yet to say where its log ends.
func Unanswered(m *clustermap.Map, p *clustermap.Partition, f *Failover) (node *clustermap.Node, found bool) {
	for _, replica := range p.Replicas {
		node := m.Node(replica.Node)
		if answer, _ := firstAnswer(node.ID, f.Latest); !node.Down && answer.From != node.Member() {
			return node, true
		}
	}
	return nil, false
}

// checkRecovery refuses an order that would now lose more than it did when it was given.
func (s *State) checkRecovery(r Recovery) error {
	p, f := s.partition(r.Partition), s.Failovers[r.Partition]
	if p == nil || p.Epoch != r.Epoch || !NeedsForce(s.Map, p, f) {
		return fmt.Errorf("partition %d is not stuck in epoch %d with a replica to go on from", r.Partition, r.Epoch)
	}
	for _, member := range r.From {
		answer, answered := firstAnswer(member.Node, f.standing(s.Map))
		if !answered || answer.From != member || s.Map.Node(member.Node).Down {
			return fmt.Errorf("partition %d has lost a replica that it was to go on from", p.ID)
		}
	}
	if node, found := Unanswered(s.Map, p, f); found && len(r.From) > 0 {
		return fmt.Errorf("%s has yet to say what it holds of partition %d", node.Name, p.ID)
	}
	return nil
}

// force takes the best answer as the floor. History may change here, so the
// generation rises, and the replicas are sealed again in its first epoch.
func (e *edit) force(r Recovery, unixSeconds int64) {
	f := *e.Failovers[r.Partition]
	if best, ok := f.Best(e.Map); ok {
		f.Floor, f.Least = &best.End, nil
		e.release(r.Partition)
		dated := e.forcedDate(unixSeconds)
		e.seal(r.Partition, r.Epoch.NextGeneration()+clustermap.Epoch(dated), f)
		e.changePartition(r.Partition).Dated = dated
	}
}

// forcedDate returns where the epochs of the next generation start. Old folders may have been forced into that generation
// before, and know nothing of it. So from Level5 that is at the time, above the epochs that it has had.
func (s *State) forcedDate(unixSeconds int64) uint32 {
	if leapsWithoutTime(s.Map.Level) {
		return 0
	}
	return date(unixSeconds)
}

// Attendance is what a recovery must know of a node before it gives up on it, or relies on it.
type Attendance struct {
	// Silence is how long this leader has listened without hearing the node. The map's
	// Down mark does not tell, since it may be from before the whole cluster stopped.
	Silence time.Duration
	// Disk has only what says whose writes the node's folder holds.
	Disk DiskRecord
}

// Holds reports whether the node's folder has all that an incarnation of it wrote (R7).
func (a *Attendance) Holds(incarnation clustermap.Incarnation) bool { return a.Disk.holds(incarnation) }

// Attendance returns that of node n at index n-1. The result may be handed out.
func (d *Director) Attendance(now time.Time) []Attendance {
	all := make([]Attendance, len(d.nodes))
	for i := range all {
		disk := &d.state.Disks[i]
		all[i] = Attendance{
			Silence: min(now.Sub(d.nodes[i].heard), now.Sub(d.since)),
			Disk:    DiskRecord{Run: Run{Holds: slices.Clone(disk.Holds)}, IntactSince: disk.IntactSince},
		}
	}
	return all
}
