package replica

import (
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// idleMachine applies every entry at once, to nothing.
type idleMachine struct{ Machine }

func (idleMachine) Prepare(clustermap.PartitionID, *call.Call, func()) bool { return true }
func (idleMachine) Preview([]call.Previewed)                                {}
func (idleMachine) ApplyRun(clustermap.PartitionID, []call.Committed, *call.Slice) (int, error) {
	return 0, nil
}

func (idleMachine) Apply(_ clustermap.PartitionID, _ *call.Entry, _ *call.Call, _ *call.Reply, slice *call.Slice) (call.Progress, error) {
	slice.Used = entryTime
	return call.Finished, nil
}

// An entry takes so long that a backup's step has backupStep of them.
const backupStep = 25

var entryTime = DefaultTuning().FlushTime / backupStepDivisor / backupStep

// instantLog is synced as soon as it is written, and serves any entry that is asked for.
type instantLog struct{ Log }

func (instantLog) Append(clustermap.PartitionID, clustermap.Epoch, []call.Entry) {}
func (instantLog) Mark() control.Mark                                            { return 0 }
func (instantLog) Longest(clustermap.PartitionID, clustermap.Seq) int            { return 0 }

func (instantLog) Read(_ clustermap.PartitionID, from clustermap.Seq, _ int, done func([]call.Entry)) {
	done(entriesFrom(from, 1000))
}

func entriesFrom(first clustermap.Seq, count int) (entries []call.Entry) {
	for i := range clustermap.Seq(count) {
		entries = append(entries, call.Entry{Position: clustermap.Position{Epoch: 1, Seq: first + i}, Payload: []byte("call")})
	}
	return entries
}

// backupsBehind returns a Host with a backup for each count, which has so many committed entries to apply.
func backupsBehind(tuning Tuning, counts ...int) *Host {
	h := New(Config{Tuning: tuning, Ports: Ports{Log: instantLog{}, Machine: idleMachine{}}})
	for id, count := range counts {
		r := newReplica(h, clustermap.PartitionID(id), &clustermap.Partition{Epoch: 1})
		h.replicas = append(h.replicas, r)
		r.accept(&message{entries: entriesFrom(1, count), commit: clustermap.Seq(count)})
		r.writeLog()
	}
	h.Synced(0)
	return h
}

// applyOnce flushes twice, since a backup lets its sync start in the first.
func applyOnce(h *Host) {
	h.Flush()
	h.Flush()
}

func TestCopyThatCatchesUpLeavesMostOfEachTurnToOthers(t *testing.T) {
	tuning := DefaultTuning()
	others := slices.Repeat([]int{backupStep}, backupStepDivisor/2)
	h := backupsBehind(tuning, append([]int{10 * handoverBacklog}, others...)...)
	applyOnce(h)
	for _, other := range h.replicas[1:] {
		if catchingUp := h.replicas[0]; catchingUp.applied == 0 || other.applied < other.commit {
			t.Errorf("the copy applied %d entries, and another partition %d of %d", catchingUp.applied, other.applied, other.commit)
		}
	}
}

func TestBackupAppliesInStepsThatGrowWithItsBacklog(t *testing.T) {
	for backlog, want := range map[int]clustermap.Seq{10: 10, 200: backupStep, 1600: 1600 / backlogDivisor} {
		h := backupsBehind(DefaultTuning(), backlog)
		if applyOnce(h); h.replicas[0].applied != want {
			t.Errorf("it applied %d entries of %d, not %d", h.replicas[0].applied, backlog, want)
		}
	}
}

func TestReplicaThatUsedUpATurnGoesToTheBack(t *testing.T) {
	tuning := DefaultTuning()
	tuning.FlushTime = entryTime
	h := backupsBehind(tuning, handoverBacklog, 1)
	applyOnce(h)
	applyOnce(h)
	if busy, other := h.replicas[0], h.replicas[1]; busy.applied == busy.commit || other.applied == 0 {
		t.Errorf("the busy partition applied %d of %d entries, and the other %d of 1", busy.applied, busy.commit, other.applied)
	}
}

func TestCopyThatCatchesUpLeavesMostMemoryToOthers(t *testing.T) {
	tuning := DefaultTuning()
	tuning.TailBytes = 64 << 10
	h := backupsBehind(tuning, 10*handoverBacklog)
	h.Flush()
	if h.tailBytes > tuning.TailBytes/2 {
		t.Errorf("its entries take %d of %d bytes", h.tailBytes, tuning.TailBytes)
	}
	for h.Flush() {
	}
	if r := h.replicas[0]; r.applied != r.commit {
		t.Errorf("it applied %d of %d entries", r.applied, r.commit)
	}
}

// coldMachine has the data of no entry, and takes some number of loads ahead.
type coldMachine struct {
	idleMachine
	room, loaded int
}

func (*coldMachine) Prepare(clustermap.PartitionID, *call.Call, func()) bool { return false }

func (m *coldMachine) LoadAhead(call.Upcoming) bool {
	if m.loaded == m.room {
		return false
	}
	m.loaded++
	return true
}

func TestBackupThatWaitsForTheDiskLoadsEachLaterEntryOnce(t *testing.T) {
	h, machine := backupsBehind(DefaultTuning(), 1000), &coldMachine{}
	h.Machine = machine
	for _, step := range []struct{ room, want int }{{10, 10}, {1000, loadAheadEntries - 1}, {1000, loadAheadEntries - 1}} {
		machine.room, h.replicas[0].waiting = step.room, false
		h.replicas[0].apply()
		if machine.loaded != step.want {
			t.Errorf("with room for %d it loaded %d entries ahead, not %d", step.room, machine.loaded, step.want)
		}
	}
}

// endlessMachine never finishes an entry of the first few partitions, and counts the slices of each.
type endlessMachine struct {
	idleMachine
	slices []int
}

func (m endlessMachine) Apply(p clustermap.PartitionID, e *call.Entry, c *call.Call, reply *call.Reply, slice *call.Slice) (call.Progress, error) {
	if int(p) >= len(m.slices) {
		return m.idleMachine.Apply(p, e, c, reply, slice)
	}
	m.slices[p]++
	slice.Used = slice.Time
	return call.Paused, nil
}

func TestLongCallsTakeTurnsAtOneSliceAFlush(t *testing.T) {
	const long, rounds = 4, 10
	h, machine := backupsBehind(DefaultTuning(), 1, 1, 1, 1, 500), endlessMachine{slices: make([]int, long)}
	h.Machine = machine
	applyOnce(h)
	for range long * rounds {
		h.Flush()
	}
	if want := slices.Repeat([]int{1 + rounds}, long); !slices.Equal(machine.slices, want) {
		t.Errorf("the long calls had %v slices, not %v", machine.slices, want)
	}
	if short := h.replicas[long]; short.applied != short.commit {
		t.Errorf("the other partition applied %d of %d entries", short.applied, short.commit)
	}
}
