package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// rememberedLeaders bounds Failover.Tried.
const rememberedLeaders = 12

// depose starts an attempt: it raises the epoch and leaves the in-sync set as it is (R5, R10).
func (e *edit) depose(d Deposal) {
	p := e.partition(d.Partition)
	if p == nil || p.Epoch != d.Epoch || p.Leader.Node == 0 {
		return
	}
	e.noteEnding(p, d.Reason)
	if broken.Rule("R10 a failed candidate is left out of the set") && p.Phase == clustermap.Levelling && len(p.InSync) > 2 && p.Primary() != p.Leader {
		e.changePartition(p.ID).InSync = slices.DeleteFunc(slices.Clone(p.InSync), func(m clustermap.Member) bool { return m == p.Leader })
		delete(e.Failovers, p.ID)
	}
	var next Failover
	if earlier := e.Failovers[p.ID]; earlier != nil {
		next = *earlier
	}
	next.Successor = d.Successor
	next.Tried = append([]clustermap.Member{p.Leader}, next.Tried[:min(len(next.Tried), rememberedLeaders-1)]...)
	epoch := p.Epoch + 1
	if broken.Rule("R8 an epoch gets a second candidate") && p.Phase != clustermap.Active {
		epoch = p.Epoch
	}
	e.seal(p.ID, epoch, next)
}

func (e *edit) seal(id clustermap.PartitionID, epoch clustermap.Epoch, f Failover) {
	p := e.changePartition(id)
	p.Epoch, p.Phase, p.Leader, p.Successor = epoch, clustermap.Sealing, clustermap.Member{}, 0
	f.Latest, f.Doubted = nil, e.doubts(id)
	e.Failovers[id] = &f
}

// tally counts answers. Nomination ends Sealing, so an epoch has one candidate at most (R8).
func (e *edit) tally(t Tally) {
	p := e.partition(t.Partition)
	if p == nil || p.Epoch != t.Epoch || p.Phase != clustermap.Sealing {
		return
	}
	f := e.Failovers[p.ID].withAnswers(e.Map, p, t.Answers)
	e.Failovers[p.ID] = f
	if f.MayLead(e.Map, t.Candidate) {
		p = e.changePartition(p.ID)
		p.Phase, p.Leader = clustermap.Levelling, t.Candidate
		if e.Map.Level >= clustermap.Level7 && (len(f.Recorded) == 0 || f.Rebuilt) {
			answer, _ := firstAnswer(t.Candidate.Node, f.Latest)
			p.Resumed = clustermap.Position{Epoch: p.Epoch, Seq: answer.End.Seq}
		}
	}
}

// changeSet is the only way that an in-sync set changes (R11), and the only way
// to activation (R10). A request with the right basis always raises Changed, even
// if it is malformed, since that is how the leader learns that it is settled (R12).
func (e *edit) changeSet(c SetChange) {
	p := e.partition(c.Partition)
	if p == nil || p.Phase == clustermap.Sealing || p.Leader != c.From || p.Changed != c.Basis && !broken.Rule("R11 the set changes without compare-and-set") {
		return
	}
	if e.mustWait(&c) && !broken.Rule("R15 a set changes while it is in doubt") {
		return
	}
	p = e.changePartition(p.ID)
	if validSet(p, c.InSync) && e.validQuorum(p, c) && e.onSeparateMachines(c.InSync) && !e.addsEmptyCopy(p, c.InSync) {
		e.noteLapses(p, c.InSync)
		p.InSync, p.Former, p.Phase = slices.Clone(c.InSync), nil, clustermap.Active
		p.ExtraQuorum = c.ExtraQuorum
		delete(e.Failovers, p.ID)
	}
}

// validSet lets a set name superseded incarnations: the leader may already have
// relied on one, and it is the set that tells a later failover whom to ask.
func validSet(p *clustermap.Partition, set []clustermap.Member) bool {
	if len(set) < 2 || set[0] != p.Leader {
		return false
	}
	for i, member := range set {
		_, assigned := p.Replica(member.Node)
		if !assigned || holdsNode(set[:i], member.Node) {
			return false
		}
	}
	return true
}

// validQuorum lets a quorum stay, or become the cluster's (R17). The set must have that many backups.
func (s *State) validQuorum(p *clustermap.Partition, c SetChange) bool {
	quorum := 1 + int(c.ExtraQuorum)
	return (quorum == p.Quorum() || quorum == s.Map.Quorum()) && len(c.InSync) > quorum
}

// onSeparateMachines reports whether no two members share a machine (R13). Release 0.1 had no such rule.
func (s *State) onSeparateMachines(set []clustermap.Member) bool {
	if broken.Rule("R13 the controllers accept any set") {
		return true
	}
	return acceptsAnySet(s.Map.Level) || !slices.ContainsFunc(set, func(member clustermap.Member) bool {
		return s.Map.MachineTaken(set, member.Node)
	})
}

// addsEmptyCopy reports whether a late request would bring in a superseded process for which no folder vouches
// any more (R7). It would count as a bad disk in the next failover, though none need have gone bad.
func (s *State) addsEmptyCopy(p *clustermap.Partition, set []clustermap.Member) bool {
	return !acceptsAnySet(s.Map.Level) && slices.ContainsFunc(set, func(member clustermap.Member) bool {
		vouched := s.Map.Current(member) || s.Disks[member.Node-1].holds(member.Incarnation)
		return !vouched && !slices.Contains(p.InSync, member)
	})
}

func holdsNode(set []clustermap.Member, node clustermap.NodeID) bool {
	return slices.ContainsFunc(set, func(m clustermap.Member) bool { return m.Node == node })
}
