package serve

import (
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/replica"
)

// idleMachine applies every entry at once, to nothing.
type idleMachine struct{ Machine }

func (idleMachine) Prepare(clustermap.PartitionID, *call.Call, func()) bool { return true }
func (idleMachine) LookAhead(clustermap.PartitionID, []call.Entry)          {}
func (idleMachine) Preview([]call.Previewed)                                {}
func (idleMachine) ApplyBundle(clustermap.PartitionID, []call.Committed, *call.Slice) (int, error) {
	return 0, nil
}

func (idleMachine) Apply(_ clustermap.PartitionID, _ *call.Entry, _ *call.Call, _ *call.Reply, slice *call.Slice) (call.Progress, error) {
	slice.Used = entryTime
	return call.Finished, nil
}

// farBehind is as many entries as a backup may have to apply without counting as one that is catching up.
const farBehind = 2000

// An entry takes so long that a backup's step has backupStep of them.
const backupStep = 25

var entryTime = DefaultTuning().FlushTime / backupStepDivisor / backupStep

// instantLog is synced as soon as it is written, and serves any entry that is asked for.
type instantLog struct{ replica.Log }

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
	for _, count := range counts {
		replica.NewBackupFixture(h.Host, entriesFrom(1, count))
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
	h := backupsBehind(tuning, append([]int{10 * farBehind}, others...)...)
	applyOnce(h)
	for _, other := range h.partitions[1:] {
		if catchingUp := h.partitions[0]; catchingUp.Applied() == 0 || other.Applied() < other.Commit() {
			t.Errorf("the copy applied %d entries, and another partition %d of %d", catchingUp.Applied(), other.Applied(), other.Commit())
		}
	}
}

func TestBackupAppliesInStepsThatGrowWithItsBacklog(t *testing.T) {
	for backlog, want := range map[int]clustermap.Seq{10: 10, 200: backupStep, 1600: 1600 / backlogDivisor} {
		h := backupsBehind(DefaultTuning(), backlog)
		if applyOnce(h); h.partitions[0].Applied() != want {
			t.Errorf("it applied %d entries of %d, not %d", h.partitions[0].Applied(), backlog, want)
		}
	}
}

func TestReplicaThatUsedUpATurnGoesToTheBack(t *testing.T) {
	tuning := DefaultTuning()
	tuning.FlushTime = entryTime
	h := backupsBehind(tuning, farBehind, 1)
	applyOnce(h)
	applyOnce(h)
	if busy, other := h.partitions[0], h.partitions[1]; busy.Applied() == busy.Commit() || other.Applied() == 0 {
		t.Errorf("the busy partition applied %d of %d entries, and the other %d of 1", busy.Applied(), busy.Commit(), other.Applied())
	}
}

func TestCopyThatCatchesUpLeavesMostMemoryToOthers(t *testing.T) {
	tuning := DefaultTuning()
	tuning.TailBytes = 64 << 10
	h := backupsBehind(tuning, 10*farBehind)
	h.Flush()
	if h.Stats().TailBytes > tuning.TailBytes/2 {
		t.Errorf("its entries take %d of %d bytes", h.Stats().TailBytes, tuning.TailBytes)
	}
	for h.Flush() {
	}
	if r := h.partitions[0]; r.Applied() != r.Commit() {
		t.Errorf("it applied %d of %d entries", r.Applied(), r.Commit())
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
		machine.room, h.partitions[0].waiting = step.room, false
		h.partitions[0].apply()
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
	if short := h.partitions[long]; short.Applied() != short.Commit() {
		t.Errorf("the other partition applied %d of %d entries", short.Applied(), short.Commit())
	}
}
