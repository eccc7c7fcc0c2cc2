package conn

import (
	"slices"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// On one plain server, a worker that pops a job finds all that was written before the push. So at a gateway a call that
// hands over work waits at its gate for the earlier writes of lower [command.Stage] to other partitions, and is refused
// if one of them is refused or in doubt. Within its own partition it does not wait, so only a refusal before the log stops it.

// stages follows one connection's writes.
type stages struct {
	acrossPartitions bool
	// unanswered counts the writes of each stage.
	unanswered [command.LastStage + 1]int32
	// failed has, for each stage, the latest command whose refusal has kept a write from running, and refusedIn
	// the same for the partitions in which a call was refused as a result.
	failed    [command.LastStage + 1]uint64
	refusedIn map[clustermap.PartitionID]uint64
}

// staged is a call's part in that.
type staged struct {
	stage, awaits command.Stage
	key           uint64 // a hash of its first key
	// blocker is the write that it waits for, and blocks has the partitions in which calls wait for this one.
	blocker *Call
	blocks  []clustermap.PartitionID
}

// OrderAcrossPartitions must be called before the connection's first command.
func (c *Conn) OrderAcrossPartitions() { c.order.stages.acrossPartitions = true }

// enterStage is told of the command or block being dispatched.
func (op *Call) enterStage(staging command.Staging, key []byte) {
	if s := &op.conn.order.stages; !op.conn.order.tagged && staging != (command.Staging{}) {
		op.staged = staged{stage: staging.Stage(), awaits: staging.Awaits(), key: xxh3.Hash(key)}
		op.Stage, op.Awaits = op.stage, op.awaits
		s.unanswered[op.stage]++
	}
}

// enterStageOfSpan makes a write to several partitions one of data. Nothing is under way beside it, so only its failure matters.
func (op *Call) enterStageOfSpan() {
	if s := &op.conn.order.stages; s.acrossPartitions && op.stage == command.NoStage {
		op.stage = command.DataStage
		s.unanswered[op.stage]++
	}
}

// FollowsFailedWrite reports whether a call, whose Partition is set, must be refused for the sake of that order.
func (op *Call) FollowsFailedWrite() bool {
	s := &op.conn.order.stages
	if failed := slices.Max(s.failed[:op.awaits+1]); op.Follows(failed) {
		s.noteRefusalIn(op.Partition, failed)
		return true
	}
	return s.refusedIn != nil && op.Follows(s.refusedIn[op.Partition])
}

// noteRefusalIn records the cause and not the refused call, or a client that never pauses would be refused for good.
func (s *stages) noteRefusalIn(partition clustermap.PartitionID, cause uint64) {
	if s.refusedIn == nil {
		s.refusedIn = map[clustermap.PartitionID]uint64{}
	}
	s.refusedIn[partition] = max(s.refusedIn[partition], cause)
}

// awaitsWrite reports whether a started call must wait for a write to another partition, which will then open its gate.
// No call may be waiting before it at that gate.
func (op *Call) awaitsWrite() bool {
	if op.awaits == command.NoStage || !op.conn.order.stages.acrossPartitions {
		return false
	}
	if op.blocker == nil {
		if op.blocker = op.findBlocker(); op.blocker != nil {
			op.blocker.blocks = append(op.blocker.blocks, op.Partition)
		}
	}
	return op.blocker != nil
}

// findBlocker returns the latest such write, which is likely to be the last to end.
func (op *Call) findBlocker() *Call {
	if slices.Max(op.conn.order.stages.unanswered[:op.awaits+1]) == 0 {
		return nil
	}
	for earlier := op.nextStarted; earlier != nil; earlier = earlier.nextStarted {
		switch samePartition := earlier.Partition == op.Partition; {
		case samePartition && earlier.awaits >= op.awaits:
			return nil // it has done the rest of the waiting
		case !samePartition && earlier.stage != command.NoStage && earlier.stage <= op.awaits:
			return earlier
		}
	}
	return nil
}

// joinStage gives a write that must wait behind another to the same key that one's stage. So the LTRIM
// or EXPIRE after each push of a pipeline does not make the next push wait for a commit of its own.
func (op *Call) joinStage(waiting []*Call) {
	if op.stage == command.NoStage || len(waiting) == 0 {
		return
	}
	if last := waiting[len(waiting)-1]; last.key == op.key && last.stage > op.stage {
		unanswered := &op.conn.order.stages.unanswered
		unanswered[op.stage]--
		op.stage = last.stage
		unanswered[op.stage]++
	}
}

// leaveStage is told of each call that has its answer, or is released without one.
func (op *Call) leaveStage() {
	o, stage, blocks := &op.conn.order, op.stage, op.blocks
	if stage == command.NoStage {
		return
	}
	op.staged = staged{}
	o.stages.unanswered[stage]--
	if op.isError() && op.refusal() == command.Redirected { // perhaps before it was started as a write
		op.noteRedirectedWrite()
	}
	if stage < command.LastStage && op.isError() {
		op.noteWriteError(stage)
	}
	for _, partition := range blocks {
		if waiting := o.gates[partition].waiting; len(waiting) > 0 && waiting[0].blocker == op {
			waiting[0].blocker = nil
			op.openGate(partition, o.barrier)
		}
	}
}

// noteWriteError lets later calls go on after an error that a plain server would give too, such as WRONGTYPE.
func (op *Call) noteWriteError(stage command.Stage) {
	switch refusal := op.refusal(); {
	case refusal == command.NotRefused:
	case refusal != command.Withheld && !op.conn.order.stages.acrossPartitions: // its partition refuses what follows
	case refusal == command.OutOfTurn, refusal == command.Overloaded && op.Outcome == 0: // it may only follow another
		op.refuseHandovers(stage, op.Since)
	default:
		op.conn.beginLull(op.Number, lullTime)
		op.refuseHandovers(stage, op.Number)
	}
}

// noteOversizedWrite is told of a command being dispatched that is too large to take, and may be a write.
func (op *Call) noteOversizedWrite(spec *command.Spec) {
	if !op.conn.order.tagged && (spec == nil || spec.Is(command.Write|command.Wrapper)) {
		op.conn.beginLull(op.Number, lullTime)
		op.refuseHandovers(command.DataStage, op.Number)
	}
}

// refuseHandovers refuses the later calls that wait for a failed write of some stage, and all behind them at their gates.
func (op *Call) refuseHandovers(stage command.Stage, cause uint64) {
	o := &op.conn.order
	o.stages.failed[stage] = max(o.stages.failed[stage], cause)
	for partition, g := range o.gates {
		first := slices.IndexFunc(g.waiting, func(later *Call) bool { return later.Number > op.Number && later.awaits >= stage })
		if first < 0 {
			continue
		}
		o.stages.noteRefusalIn(partition, cause)
		for _, refused := range g.waiting[first:] {
			refused.resumeWith(command.ErrOutOfTurn)
		}
		g.waiting = slices.Delete(g.waiting, first, len(g.waiting))
		o.keepGate(partition, g)
	}
}
