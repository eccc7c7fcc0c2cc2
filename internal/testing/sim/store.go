package sim

import (
	"errors"
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// partitionData stands for a partition's keys. It is one register, which every
// write changes in a way that depends on all entries before it.
type partitionData struct {
	applied   clustermap.Position
	written   clustermap.Seq // the last write
	digest    uint64
	condemned bool
	grant     clustermap.DiskGrant
}

func mix(digest uint64, values ...uint64) uint64 {
	for _, value := range values {
		digest = (digest ^ value) * 0x9e3779b97f4a7c15
		digest ^= digest >> 29
	}
	return digest
}

// store implements serve.Machine. The node's disk holds what has been flushed.
type store struct {
	*node
	partitions []storedPartition
}

type storedPartition struct {
	partitionData
	damaged   bool // the Host knows not to trust it
	flushing  bool
	replacing bool // by a snapshot, or by nothing
	warming   bool
	failing   bool         // the next Apply finds it damaged
	running   *runningCall // is unfinished
}

func newStore(n *node) *store {
	s := &store{node: n}
	for _, data := range n.disk.data {
		s.partitions = append(s.partitions, storedPartition{partitionData: data, damaged: data.condemned})
	}
	return s
}

func (s *store) Applied(p clustermap.PartitionID) clustermap.Position { return s.partitions[p].applied }

func (s *store) Flushed(p clustermap.PartitionID) clustermap.Seq { return s.disk.data[p].applied.Seq }

func (s *store) Warming(p clustermap.PartitionID) bool {
	return s.partitions[p].warming || s.instance.keptWarming
}

func (s *store) Prepare(_ clustermap.PartitionID, c *call.Call, ready func()) bool {
	if c.Kind != call.Command {
		return true
	}
	if waiting := s.instance.loads; waiting != nil {
		*waiting = append(*waiting, func() { s.background(ready) })
		return false
	}
	if s.surge != nil {
		return s.surge.admits(ready)
	}
	if !s.chance(s.plan.coldData) || s.operationIn(c.Payload).cameInSurge() {
		return true
	}
	s.saw(dataLoaded)
	s.background(ready)
	return false
}

func (s *store) Admit(p clustermap.PartitionID, c *call.Call, _ int64, reply *call.Reply) bool {
	s.mustBeIdle(p)
	if s.chance(s.plan.coldData / 8) {
		reply.Body = append(reply.Body, outOfMemory...)
		return false
	}
	s.grantFor(p, c)
	return true
}

// AdmitsID is never asked, since no operation is a score update.
func (s *store) AdmitsID(clustermap.PartitionID, []byte, int64) bool { return false }

// AdmitsMark is never asked either.
func (s *store) AdmitsMark(clustermap.PartitionID, *call.Call, int64) bool { return false }

func (s *store) NeedsTime(p clustermap.PartitionID, c *call.Call) bool {
	s.mustBeIdle(p)
	return s.operationIn(c.Payload).needsTime()
}

func (s *store) LoadAhead(call.Upcoming) bool { return true }

func (s *store) Preview([]call.Previewed) {}

func (s *store) LookAhead(clustermap.PartitionID, []call.Entry) {}

func (s *store) Apply(p clustermap.PartitionID, entry *call.Entry, c *call.Call, reply *call.Reply, slice *call.Slice) (call.Progress, error) {
	if progress := s.proceed(p, c, slice); progress.Unfinished() {
		return progress, nil
	}
	return s.applyAtOnce(p, entry, c, reply)
}

func (s *store) applyAtOnce(p clustermap.PartitionID, entry *call.Entry, c *call.Call, reply *call.Reply) (call.Progress, error) {
	data := s.use(p)
	op := s.operationIn(c.Payload)
	panics := op != nil && op.poison != nil && op.poison(s.node)
	if data.failing || panics && op.spoils {
		s.markDamaged(p)
		return call.Finished, errors.New("the copy is damaged")
	}
	if panics {
		s.tracef("%v panics at %v of partition %d", s.self, entry.Position, p)
		s.saw(entryPanicked)
		s.provoke(s.instance)
		return call.Finished, call.ErrPanicked
	}
	if runs, progress := s.drawGrant(p, entry, c, reply); !runs {
		s.advance(p, entry, nil)
		return progress, nil
	}
	s.advance(p, entry, op)
	if reply != nil {
		reply.Body = data.appendAnswer(reply.Body, op)
	}
	return s.stopBehind(p, entry, op), nil
}

// advance gives an entry its effect. op is nil if it has no command.
func (s *store) advance(p clustermap.PartitionID, entry *call.Entry, op *operation) {
	data := s.use(p)
	if entry.Seq != data.applied.Seq+1 {
		s.fail(brokenContract, "%v applies %v to partition %d after %v", s.self, entry.Position, p, data.applied)
	}
	s.checkLineage(p, entry)
	before := data.partitionData
	data.applied = entry.Position
	data.digest = mix(data.digest, uint64(entry.Epoch), uint64(entry.Time), uint64(entry.Seed))
	if op != nil {
		data.digest = mix(data.digest, op.id)
	}
	if op != nil && op.Write {
		data.written = entry.Seq
	}
	if s.pair != nil {
		s.pair.noteApplied(s.node, p, before, data.partitionData)
	}
	s.histories[p].applied(s.self, entry, op, data.digest)
	if !data.flushing {
		data.flushing = true
		s.post(&s.process, s.upTo(s.plan.flushTime), func() { s.flush(p) })
	}
}

func (s *store) Read(p clustermap.PartitionID, c *call.Call, _ int64, reply *call.Reply, slice *call.Slice) call.Progress {
	if progress := s.proceed(p, c, slice); progress.Unfinished() {
		return progress
	}
	data := s.use(p)
	if s.chance(0.05) || s.instance.overdue {
		return call.NeedsLog
	}
	op := s.operationIn(c.Payload)
	reply.Body, reply.More = data.appendAnswer(reply.Body, op), op.openStream()
	return call.Finished
}

func (s *store) Due(clustermap.PartitionID, int64) bool { return !s.healed && s.chance(0.02) }

func (s *store) Drop(p clustermap.PartitionID, done func()) {
	s.saw(copyDropped)
	s.replace(p, partitionData{}, done)
}

// use returns a partition that the Host has the right to read or change.
func (s *store) use(p clustermap.PartitionID) *storedPartition {
	data := &s.partitions[p]
	if data.damaged || data.replacing {
		s.fail(untrustedData, "%v uses partition %d while it is damaged or being replaced", s.self, p)
	}
	return data
}

func (s *store) markDamaged(p clustermap.PartitionID) {
	s.tracef("%v finds partition %d damaged", s.self, p)
	s.saw(copyDamaged)
	s.partitions[p].damaged, s.partitions[p].failing = true, false
}

// distrust does what an audit does to a copy that is outvoted.
func (s *store) distrust(p clustermap.PartitionID) {
	s.markDamaged(p)
	s.host.Distrust(p)
}

func (s *store) Condemn(p clustermap.PartitionID) {
	s.partitions[p].condemned = true
	s.background(func() { s.flush(p) })
}

func (s *store) Condemned(p clustermap.PartitionID) bool { return s.partitions[p].condemned }

func (s *store) replace(p clustermap.PartitionID, with partitionData, done func()) {
	s.mustBeIdle(p)
	s.partitions[p] = storedPartition{partitionData: with, replacing: true}
	s.background(func() {
		s.flush(p)
		s.background(func() {
			s.partitions[p].replacing, s.partitions[p].warming = false, true
			s.background(func() { s.partitions[p].warming = false })
			done()
		})
	})
}

func (s *store) flush(p clustermap.PartitionID) {
	s.disk.data[p], s.partitions[p].flushing = s.partitions[p].partitionData, false
}

// crash may keep a flush that the Host had not heard of.
func (s *store) crash() {
	for p := range s.partitions {
		if s.chance(0.25) {
			s.flush(clustermap.PartitionID(p))
		}
	}
}

func (s *store) anyDamage() bool {
	return slices.ContainsFunc(s.partitions, func(p storedPartition) bool { return p.damaged || p.failing || p.replacing })
}

// Recall finds nothing, since the simulator's operations have no request IDs.
func (s *store) Recall(p clustermap.PartitionID, _ *call.Call, _ int64, _ *call.Reply) bool {
	s.mustBeIdle(p)
	return false
}

func (*store) ReplyBytes(clustermap.PartitionID, *call.Call) int64 { return 0 }

func (*store) Unread(clustermap.PartitionID, []byte, call.Cursor, int) int { return 0 }
func (*store) EmptyReply(clustermap.PartitionID, *call.Call, int64) []byte { return nil }
func (*store) MayWait(clustermap.PartitionID, *call.Call, int64) bool      { return false }
func (*store) Stock(clustermap.PartitionID, []byte) call.Stock             { return call.Stock{} }
func (*store) ReportChanges(clustermap.PartitionID, func([]byte))          {}
