package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/peer"
)

// An audit checks that a partition's replicas hold the same data. The primary
// logs a call.Audit. Each replica that applies it takes a digest of its copy in
// the background, and sends the others one frame of varints:
//
//	partition | epoch | sequence number | digest | origin [| miscounts | digest of other keys] [| stamp] [| the digest's parts]
//
// The origin is the sender, unless its copy came by a snapshot and has not been through an audit at which three
// machines agreed. Then it is the origin that the snapshot named, since a copy and its source share one vote.
// A replica that finds itself outvoted is quarantined, and so gets a fresh copy. oldhashes.go says when the two after the origin
// are sent. The parts are sent from Level6 on, and serve only to explain a difference. The stamp is that of the auditID.
const purposeDigest peer.Purpose = "digest"

const (
	// maxDigests is how many a node works on at a time.
	maxDigests = 4
	// maxAudits also counts those that wait their turn. Each holds a snapshot, so the node sits out any more.
	maxAudits = 64
	// auditPause is how long a node waits before it looks again whether it can start an audit.
	auditPause = 100 * time.Millisecond
	// staleAudit is the age, in milliseconds, at which an audit is not worth replaying.
	staleAudit = 60_000
	// inconsistentDigest is the vote of a copy that cannot be read through. If all replicas have that fault, none is given up for it.
	inconsistentDigest = 0
)

// auditor is the node's serve.Machine: the engine, with audits added. It belongs to the core.
type auditor struct {
	*engine.Engine
	node *Node
	// running counts the digests that are under way or waiting. Each of the former has a place in workers.
	running int
	workers chan struct{}
	// digesting divides running by partition.
	digesting map[clustermap.PartitionID]int
	ballots   ballotBox
	// undecided has the partitions whose last audit found a difference, and no majority.
	undecided map[clustermap.PartitionID]tie

	agreed, disputed, skipped uint64
}

// A tie is an audit at which no copy was outvoted, although they differed.
type tie struct {
	inSync []clustermap.Member
	// mends says that the backups will take the primary's copy, so nobody should empty a node.
	mends bool
}

func newAuditor(n *Node) *auditor {
	return &auditor{
		Engine: n.engine, node: n, workers: make(chan struct{}, maxDigests), ballots: ballotBox{},
		digesting: map[clustermap.PartitionID]int{}, undecided: map[clustermap.PartitionID]tie{},
	}
}

func (a *auditor) Apply(p clustermap.PartitionID, entry *call.Entry, c *call.Call, reply *call.Reply, slice *call.Slice) (call.Progress, error) {
	progress, err := a.Engine.Apply(p, entry, c, reply, slice)
	if err != nil || progress.Unfinished() || c.Kind != call.Audit {
		return progress, err
	}
	switch n := a.node; {
	case n.host.Now()-entry.Time >= staleAudit || n.life.Err() != nil:
	case a.running >= maxAudits:
		a.skipped++
	default:
		a.running++
		a.digesting[p]++
		go a.digest(p, auditIDOf(entry, n.store.Partition(p).Settings().Level), n.originOf(p), a.Snapshot(p)) // closing the store ends it
	}
	return progress, nil
}

// start audits the partitions that this node leads in turn, each about once an interval. If
// digests take longer than that, a round takes longer too, and leaves no partition out.
func (a *auditor) start(ctx context.Context, interval time.Duration) {
	next, due := rand.IntN(clustermap.SlotCount), time.Now()
	for {
		count := len(a.node.Map().Partitions)
		if count == 0 {
			due = time.Now().Add(time.Second)
		} else {
			due = due.Add(interval / time.Duration(count))
		}
		// Short delays are made up for, but a long one does not end in a rush.
		if earliest := time.Now().Add(-auditPause); due.Before(earliest) {
			due = earliest
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(due)):
		}
		switch {
		case count == 0:
		case a.propose(clustermap.PartitionID(next % count)):
			next++
		default:
			due = time.Now().Add(auditPause)
		}
	}
}

// propose logs an audit if this node leads p. It returns false if the node is too busy with earlier ones.
func (a *auditor) propose(p clustermap.PartitionID) (done bool) {
	n := a.node
	if n.Map().Partitions[p].Leader != n.self {
		return true
	}
	n.OnCore(func() {
		done = a.running < maxAudits/4 // the rest is for the audits of other primaries
		if done {
			n.host.Propose(p, call.AuditPayload())
		}
	})
	return done
}

func (a *auditor) digest(p clustermap.PartitionID, at auditID, origin clustermap.NodeID, taken *snapshot.Snapshot) {
	n := a.node
	a.workers <- struct{}{}
	digest, hashes, err := examine(taken)
	<-a.workers
	if errors.Is(err, records.ErrMissingElements) {
		n.logger.Error("a copy contradicts itself", "partition", p, "error", err)
		digest, err = inconsistentDigest, nil
	}
	parts := taken.Parts()
	err = errors.Join(err, taken.Close())
	n.OnCore(func() {
		a.running--
		a.digesting[p]--
		if err == nil && n.life.Err() == nil {
			a.ballots.open(p, at).parts[n.self.Node] = parts
			a.vote(p, at, n.self.Node, origin, digest, hashes)
		}
	})
	if err != nil {
		n.logger.Debug("an audit ended early", "partition", p, "error", err)
		return
	}
	n.logger.Debug("took a digest", "partition", p, "position", at.Position, "digest", digest, "stamp", at.stamp)
	m, frame := n.Map(), wire.AppendUint(nil, uint64(p), uint64(at.Epoch), uint64(at.Seq), digest, uint64(origin))
	if hashes != nil {
		frame = wire.AppendUint(frame, hashes.Miscounts, hashes.OtherKeys)
	}
	if at.stamp != 0 {
		frame = wire.AppendUint(frame, at.stamp)
	}
	if m.Level >= clustermap.Level6 {
		frame = wire.AppendUint(frame, parts[:]...)
	}
	for _, other := range m.Partitions[p].Replicas {
		if other.Node != n.self.Node {
			a.send(m.Node(other.Node).Member(), purposeDigest, frame)
		}
	}
}

func examine(taken *snapshot.Snapshot) (uint64, *snapshot.HashFindings, error) {
	if taken.State.Settings.HashesInDoubt() {
		digest, hashes, err := taken.AuditHashes()
		return digest, &hashes, err
	}
	digest, err := taken.Digest()
	return digest, nil, err
}

// send leaves a replica that cannot be reached to the next audit.
func (a *auditor) send(to clustermap.Member, purpose peer.Purpose, frame []byte) {
	if conn, err := a.node.dial(a.node.life, to, purpose); err == nil {
		_ = conn.WriteFrame(frame)
		_ = conn.Close()
	}
}

func (a *auditor) receive(from clustermap.Member, conn *peer.Conn) error {
	frame, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	in := wire.NewReader(frame)
	p := clustermap.PartitionID(in.Uint())
	at := auditID{Position: clustermap.Position{Epoch: clustermap.Epoch(in.Uint()), Seq: clustermap.Seq(in.Uint())}}
	digest, origin := in.Uint(), clustermap.NodeID(in.Uint())
	var rest []uint64
	for in.Len() > 0 && in.Err() == nil {
		rest = append(rest, in.Uint())
	}
	var parts *snapshot.Parts
	if start := len(rest) - len(parts); start >= 0 {
		rest, parts = rest[:start], (*snapshot.Parts)(rest[start:])
	}
	if len(rest)%2 == 1 {
		at.stamp = rest[len(rest)-1]
	}
	var hashes *snapshot.HashFindings
	if len(rest) >= 2 {
		hashes = &snapshot.HashFindings{Miscounts: rest[0], OtherKeys: rest[1]}
	}
	if in.Err() == nil {
		a.node.OnCore(func() {
			if parts != nil {
				a.ballots.open(p, at).parts[from.Node] = *parts
			}
			a.vote(p, at, from.Node, origin, digest, hashes)
		})
	}
	return in.Err()
}

// originOf returns the node whose errors this node's copy of p would share, which may be itself. It runs on the core.
func (n *Node) originOf(p clustermap.PartitionID) clustermap.NodeID {
	return cmp.Or(n.store.Partition(p).Origin(), n.self.Node)
}

// vote records a digest, and judges this node's copy once enough have come.
func (a *auditor) vote(p clustermap.PartitionID, at auditID, voter, origin clustermap.NodeID, digest uint64, hashes *snapshot.HashFindings) {
	n, m, b := a.node, a.node.Map(), a.ballots.open(p, at)
	b.digests[voter], b.origins[voter] = digest, origin
	if hashes != nil {
		b.hashes[voter] = *hashes
	}
	own, voted := b.digests[n.self.Node]
	if !voted || !b.complete(m, m.Partitions[p]) {
		return
	}
	a.ballots.close(p, at)
	if b.awaitsRecount() {
		return
	}
	delete(a.undecided, p)
	machines, support := b.count(m)
	if len(support) == 1 {
		a.agreed++
		// No copy is left that could show the origin wrong, so from here on each errs by itself.
		if machines >= m.Copies() && n.originOf(p) == b.origins[n.self.Node] {
			n.store.Partition(p).Confirm()
		}
		if b.settlesHashes(m.Partitions[p]) && a.doubtsHashes(p) {
			n.host.Propose(p, call.AgreementPayload())
		}
		return
	}
	a.disputed++
	most := slices.Max(slices.Collect(maps.Values(support)))
	outvoted := support[own] < most
	n.logger.Error("replicas hold different data", "partition", p, "position", at.Position, "this_copy_is_outvoted", outvoted,
		"differing_parts", b.differences(n.self.Node), "own_parts", fmt.Sprintf("%x", b.parts[n.self.Node]))
	switch {
	case outvoted:
		n.host.Distrust(p)
	case b.yieldsHashes(m, m.Partitions[p], n.self.Node):
		n.logger.Warn("taking the primary's copy, since only hashes differ after an upgrade", "partition", p)
		n.host.Distrust(p)
	case most == 1:
		a.undecided[p] = tie{m.Partitions[p].InSync, b.differsOnlyInHashes(m.Partitions[p])}
	}
}

// findDisputes reports the partitions whose replicas differ with no majority, until one of them leaves the set or an audit finds otherwise.
func (a *auditor) findDisputes(found *control.Findings) {
	maps.DeleteFunc(a.undecided, func(p clustermap.PartitionID, t tie) bool {
		return slices.ContainsFunc(t.inSync, func(member clustermap.Member) bool {
			return !slices.Contains(a.node.Map().Partitions[p].InSync, member)
		})
	})
	tied := slices.Sorted(maps.Keys(a.undecided))
	if i := slices.IndexFunc(tied, func(p clustermap.PartitionID) bool { return !a.undecided[p].mends }); i >= 0 {
		found.Problem("its copy of partition %d differs from another, and no majority of independent copies says which is right; empty the node that is wrong", tied[i])
	} else if len(tied) > 0 {
		found.Problem("hashes of partition %d differ after an upgrade, and its backups are taking the primary's copy; keep its nodes running, and wait", tied[0])
	}
}
