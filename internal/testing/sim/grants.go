package sim

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// FirstGrantSeed is the first of the seeds in whose runs some writes exceed their partition's disk grant.
const FirstGrantSeed = 1 << 40

// Only those runs have these events.
const (
	grantExceeded Event = "grant exceeded"
	writeSkipped  Event = "write skipped behind an exceeded grant"
)

// isLarge marks a write that needs a grant to itself.
func (op *operation) isLarge() bool { return op.node.plan.smallGrants && op.id%5 == 0 }

// stops marks a write that is answered and then stops its partition, as a script does that meets a limit.
func (op *operation) stops() bool { return op.Write && op.node.plan.smallGrants && op.id%23 == 0 }

func (s *store) AwaitsDiskSpace(p clustermap.PartitionID, c *call.Call) bool {
	s.mustBeIdle(p)
	return c.DiskNeed > 0 && s.chance(0.2)
}

// grantFor raises the grant for a write that has exceeded it, and answers a stop.
func (s *store) grantFor(p clustermap.PartitionID, c *call.Call) {
	if stop := s.partitions[p].grant.StoppedAt; s.operationIn(c.Payload).Write && (stop != 0 || c.DiskNeed > 0) {
		c.Grant = call.GrantPayload(clustermap.DiskGrant{Growth: c.DiskNeed, StoppedAt: stop})
	}
}

// drawGrant follows the engine's rules, and reports whether an entry's command runs.
func (s *store) drawGrant(p clustermap.PartitionID, entry *call.Entry, c *call.Call, reply *call.Reply) (runs bool, _ call.Progress) {
	grant, op := &s.partitions[p].grant, s.operationIn(c.Payload)
	switch {
	case c.Kind == call.Grant:
		if next, _ := c.DiskGrant(); grant.StoppedAt == 0 || grant.StoppedAt == next.StoppedAt {
			*grant = clustermap.DiskGrant{Growth: next.Growth}
		}
	case op == nil || !op.Write:
	case grant.StoppedAt != 0:
		if reply != nil {
			s.fail(brokenContract, "%v still waits for %v, which is skipped", op, entry.Position)
		}
		s.saw(writeSkipped)
		return false, call.Finished
	case op.isLarge() && grant.Growth == 0:
		s.saw(grantExceeded)
		grant.StoppedAt, c.DiskNeed = entry.Seq, 1
		return false, call.OverGrant
	case op.isLarge():
		grant.Growth--
	}
	return true, call.Finished
}

func (s *store) stopBehind(p clustermap.PartitionID, entry *call.Entry, op *operation) call.Progress {
	if op == nil || !op.stops() {
		return call.Finished
	}
	s.partitions[p].grant.StoppedAt = entry.Seq
	return call.Stopped
}

func (s *store) DiskClaimOf(c *call.Call) call.DiskClaim { return call.DiskClaim{Bytes: c.DiskNeed} }

func (s *store) HasDiskSpace(call.DiskClaim) bool { return !s.chance(0.1) }
