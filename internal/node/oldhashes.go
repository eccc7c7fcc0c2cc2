package node

import (
	"context"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
)

// Release 0.3 could damage a hash, and differently at each replica. So a partition that has left its level is audited
// until all replicas agree, and its primary then logs a call.Agreement. Meanwhile:
//
//   - A replica that finds a hash miscounted tells the primary, which logs a call.Recount. That audit has no verdict.
//   - If no copy is outvoted, and they differ only in hashes, the backups take the primary's copy, one after another.
//
// A backup's report is one frame: the partition as a varint, and the hash's name as a string.
const purposeRecount peer.Purpose = "recount"

// firstReaudit is the wait before a partition's second such audit. Each further wait is twice as long.
const firstReaudit = time.Second

type reaudit struct {
	due  time.Time
	wait time.Duration
}

// auditOldHashes audits the partitions that this node leads while their hashes are in doubt.
func (a *auditor) auditOldHashes(ctx context.Context, longestWait time.Duration) {
	n, reaudits := a.node, map[clustermap.PartitionID]reaudit{}
	var restsUntil time.Time
	n.every(ctx, auditPause, func() {
		now := time.Now()
		if now.Before(restsUntil) {
			return
		}
		restsUntil = now.Add(firstReaudit)
		n.OnCore(func() {
			m, room := n.Map(), maxDigests/2-a.running
			for _, p := range m.Partitions {
				if p.Leader != n.self || !a.doubtsHashes(p.ID) || !hasAllReplicas(m, p) {
					delete(reaudits, p.ID)
					continue
				}
				if last := reaudits[p.ID]; !now.Before(last.due) && a.digesting[p.ID] == 0 {
					if restsUntil = now; room <= 0 {
						return
					}
					wait := min(max(2*last.wait, firstReaudit), longestWait)
					reaudits[p.ID], room = reaudit{now.Add(wait), wait}, room-1
					n.host.Propose(p.ID, call.AuditPayload())
				}
			}
		})
	})
}

func (a *auditor) doubtsHashes(p clustermap.PartitionID) bool {
	return a.node.life.Err() == nil && a.node.store.Partition(p).Settings().HashesInDoubt()
}

// hasAllReplicas reports whether each is up and in sync.
func hasAllReplicas(m *clustermap.Map, p *clustermap.Partition) bool {
	return len(p.InSync) == len(p.Replicas) && !slices.ContainsFunc(p.Replicas, func(r clustermap.Replica) bool { return m.Node(r.Node).Down })
}

// recount has every replica count a hash anew. It runs off the core. If the request is lost, the next audit makes it again.
func (a *auditor) recount(p clustermap.PartitionID, name []byte) {
	n, m := a.node, a.node.Map()
	n.logger.Warn("a hash's counts differ from its fields", "partition", p, "key", string(name))
	switch leader := m.Partitions[p].Leader; {
	case leader == n.self:
		a.proposeRecount(p, name)
	case m.Node(leader.Node) != nil:
		a.send(leader, purposeRecount, wire.AppendBytes(wire.AppendUint(nil, uint64(p)), name))
	}
}

func (a *auditor) receiveRecount(conn *peer.Conn) error {
	frame, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	in := wire.NewReader(frame)
	if p, name := in.Uint(), in.Bytes(); in.Err() == nil && p < uint64(len(a.node.Map().Partitions)) {
		a.proposeRecount(clustermap.PartitionID(p), name)
	}
	return in.Err()
}

func (a *auditor) proposeRecount(p clustermap.PartitionID, name []byte) {
	n, payload := a.node, call.RecountPayload(name)
	n.Post(func() {
		if n.life.Err() == nil {
			n.host.Propose(p, payload)
		}
	})
}

func (b ballot) awaitsRecount() bool {
	for _, found := range b.hashes {
		if found.Miscounts > 0 {
			return true
		}
	}
	return false
}

// settlesHashes reports whether they were in doubt at the audit, and every replica has voted.
func (b ballot) settlesHashes(p *clustermap.Partition) bool {
	return !slices.ContainsFunc(p.Replicas, func(r clustermap.Replica) bool {
		_, voted := b.hashes[r.Node]
		return !voted
	})
}

// differsOnlyInHashes reports whether a tie would go to the primary.
func (b ballot) differsOnlyInHashes(p *clustermap.Partition) bool {
	for _, found := range b.hashes {
		if found != b.hashes[p.Leader.Node] {
			return false
		}
	}
	return b.settlesHashes(p) && b.digests[p.Leader.Node] != inconsistentDigest
}

// yieldsHashes reports whether a node is the one backup that gives up its copy after a tie.
func (b ballot) yieldsHashes(m *clustermap.Map, p *clustermap.Partition, node clustermap.NodeID) bool {
	primary := p.Leader.Node
	if b.at.Epoch != p.Epoch || !b.differsOnlyInHashes(p) || !hasAllReplicas(m, p) {
		return false
	}
	_, support := b.count(m)
	for voter, digest := range b.digests {
		differs := digest != b.digests[primary]
		if support[digest] != support[b.digests[primary]] || differs && voter < node {
			return false
		}
	}
	return b.digests[node] != b.digests[primary]
}
