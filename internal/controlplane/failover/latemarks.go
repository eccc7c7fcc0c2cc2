package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// A peer may be heard only after a folder has been admitted. Its mark still counts, for each failover that has yet to
// choose a leader (R7). That is the usual case when the peer is the third replica, since the failover waits for its answer.

// FoundLog is the length of a folder's log at its first start after an incarnation.
type FoundLog struct {
	After   clustermap.Incarnation `cbor:"1,keyasint"`
	Durable control.Mark           `cbor:"2,keyasint"`
}

// foundAt returns Found for the run that follows this one, with a log of some length. That log's growth since an earlier start proves nothing.
func (run *Run) foundAt(durable control.Mark, inherited []clustermap.Incarnation) (found []FoundLog) {
	for _, incarnation := range inherited {
		log := FoundLog{incarnation, durable}
		if i := slices.IndexFunc(run.Found, func(earlier FoundLog) bool { return earlier.After == incarnation }); i >= 0 {
			log = run.Found[i]
		}
		found = append(found, log)
	}
	return found
}

// exposes reports whether a node's folder is believed to hold an earlier process, and was found behind this mark of it.
func (s *State) exposes(mark NodeMark) bool {
	node := int(mark.Member.Node)
	return 0 < node && node <= len(s.Disks) && slices.ContainsFunc(s.Disks[node-1].Found, func(log FoundLog) bool {
		return log.After == mark.Member.Incarnation && log.Durable < mark.Durable
	})
}

// disinherit has a folder count as empty for a process and those before it. Sealed partitions forget what it has answered.
func (e *edit) disinherit(process clustermap.Member) {
	disk := &e.Disks[process.Node-1]
	isLost := func(i clustermap.Incarnation) bool { return i <= process.Incarnation }
	disk.Holds = slices.DeleteFunc(slices.Clone(disk.Holds), isLost)
	if disk.Found = slices.DeleteFunc(slices.Clone(disk.Found), func(log FoundLog) bool { return isLost(log.After) }); len(disk.Found) == 0 {
		disk.Found = nil // as it is once it has been stored
	}
	e.changeNode(process.Node).Holds = disk.Holds
	for id, old := range e.Failovers {
		if e.Map.Partitions[id].Phase == clustermap.Sealing && slices.ContainsFunc(old.Latest, answerOf(process.Node)) {
			f := *old
			f.Latest, f.Floor = slices.DeleteFunc(slices.Clone(f.Latest), answerOf(process.Node)), nil
			e.Failovers[id] = &f
		}
	}
}

// lateMarksCommand returns one for them alone, or nil.
func (d *Director) lateMarksCommand() *Command {
	if len(d.lateMarks) == 0 || d.state.Overtaken != 0 {
		return nil
	}
	return &Command{Marks: slices.Clone(d.lateMarks)}
}

// settleLateMarks forgets those that have been applied. Answers that were judged without them go too, and will be repeated.
func (d *Director) settleLateMarks() {
	before := len(d.lateMarks)
	if d.lateMarks = slices.DeleteFunc(d.lateMarks, func(mark NodeMark) bool { return !d.state.exposes(mark) }); len(d.lateMarks) < before {
		for i := range d.partitions {
			d.partitions[i].answers = nil
		}
	}
}
