package pipeline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

const spreadPartitions = 6

// A job is a command or a spread block. It takes effect in all its slots at one instant.
type job struct {
	Command
	slots                        []clustermap.Slot
	block                        *Spread
	isReady, hasRun, hasReturned bool
	// isRefused may be set before it has returned.
	isRefused bool
}

func (j *job) String() string { return fmt.Sprint("#", j.Number, " on ", j.slots) }

func (j *job) sharesPartitionWith(slots []clustermap.Slot) bool {
	return slices.ContainsFunc(j.slots, func(own clustermap.Slot) bool {
		return slices.ContainsFunc(slots, func(slot clustermap.Slot) bool {
			return slot.Partition(spreadPartitions) == own.Partition(spreadPartitions)
		})
	})
}

// slotsWithData returns those in which a limit may withhold what it reads.
func (j *job) slotsWithData() (slots []clustermap.Slot) {
	if j.block == nil && !j.Write || j.block != nil && j.block.HomeReturnsData {
		slots = append(slots, j.Slot)
	}
	if j.block != nil && j.block.OthersReturnData {
		slots = append(slots, j.block.Others...)
	}
	return slots
}

// A league plays one pipeline of matches, trades, reading blocks and single commands. Each partition runs what it is sent in order.
type league struct {
	Owner
	*testing.T
	*rand.Rand
	pipe Pipeline
	jobs []*job
	next *job
	// sent has what each partition has yet to run, and returning what has an outcome.
	sent      [spreadPartitions][]*job
	returning []*job
	// stopped says that a partition has refused a command, and so refuses the rest.
	stopped  [spreadPartitions]bool
	overlaps int
}

func jobOf(c *Command) *job { return c.Owner.(*job) }

func (l *league) Send(c *Command) { l.sent[c.Partition] = append(l.sent[c.Partition], jobOf(c)) }

func (l *league) Refuse(c *Command, _ command.Error) {
	jobOf(c).isRefused, l.returning = true, append(l.returning, jobOf(c))
}

func (*league) Assure(*Command) bool  { return false }
func (*league) IsStale(*Command) bool { return false }

func (*league) Claim(c *Command, isClear, isAwaited bool) Claim {
	switch j := jobOf(c); {
	case !j.isReady:
		return NotReady
	case j.block.Opens && (isAwaited || !isClear):
		return InOrder
	case isClear:
		return Alone
	}
	return NeedsClear
}

func (l *league) draw() *job {
	anySlot := func() clustermap.Slot {
		return clustermap.Slot(100 + l.IntN(2*spreadPartitions)*clustermap.SlotCount/(2*spreadPartitions))
	}
	const board = 100
	j := &job{slots: []clustermap.Slot{anySlot()}}
	if j.Write = l.IntN(4) > 0; l.IntN(2) == 0 {
		j.slots[0] = board
	}
	if other := anySlot(); other != j.slots[0] && l.IntN(3) > 0 {
		j.slots = append(j.slots, other)
		j.block = &Spread{Slot: j.slots[0], Others: j.slots[1:], PartitionCount: spreadPartitions, Opens: j.slots[0] == board && l.IntN(8) > 0}
		j.block.HomeReturnsData, j.block.OthersReturnData = !j.Write && l.IntN(2) == 0, !j.Write
	}
	return j
}

func (l *league) dispatch() {
	p, j := &l.pipe, l.next
	if p.IsPaused() || j.block != nil && p.AwaitOverlap(j.block) {
		return
	}
	c := &j.Command
	l.jobs, l.next, c.Owner = append(l.jobs, j), l.draw(), j
	p.Add(c, 1)
	p.Describe(c, traitsOf(j), command.Staging{}, nil)
	c.Slot, c.Partition = j.slots[0], j.slots[0].Partition(spreadPartitions)
	refusal := p.TakeTurn(c)
	if refusal.Kind == command.NotRefused && j.block != nil {
		refusal = p.AdmitSpread(c, j.block)
	} else if refusal.Kind == command.NotRefused {
		refusal = p.Admit(c)
	}
	if j.isRefused = refusal.Kind != command.NotRefused; j.isRefused {
		l.answer(j)
	} else if p.Start(c); p.Pass(c, false) {
		l.Send(c)
	}
}

func traitsOf(j *job) Traits {
	if j.Write {
		return WriteWithID
	}
	return ReturnsData
}

func (l *league) answer(j *job) {
	outcome := command.NotRefused
	if j.hasReturned = true; j.isRefused {
		outcome = command.Unavailable
	}
	l.pipe.Settle(&j.Command, outcome, 1)
	l.pipe.Answer(&j.Command, false)
}

func (l *league) run(partition int, fails bool) {
	j := l.sent[partition][0]
	l.sent[partition], l.returning, l.stopped[partition] = l.sent[partition][1:], append(l.returning, j), l.stopped[partition] || fails
	if j.isRefused = l.stopped[partition]; j.isRefused {
		return
	}
	j.hasRun = true
	for _, earlier := range l.jobs[:slices.Index(l.jobs, j)] {
		switch {
		case !earlier.hasRun && j.sharesPartitionWith(earlier.slots):
			l.Fatalf("%v has run and %v has not, against rule 4", j, earlier)
		case !earlier.hasReturned && j.Write && j.sharesPartitionWith(earlier.slotsWithData()):
			l.Fatalf("%v has not waited for %v, against rule 5", j, earlier)
		case !earlier.hasReturned && j.block != nil && earlier.block != nil && j.Slot == earlier.Slot && !earlier.Write:
			l.overlaps++
		}
	}
}

func TestSpreadBlocksKeepOrder(t *testing.T) {
	const jobs, mostSteps = 40, 20_000
	overlaps := 0
	for seed := range uint64(1000) {
		l := &league{T: t, Rand: rand.New(rand.NewPCG(seed, 0))}
		l.pipe.Init(l, time.Hour)
		l.pipe.Arrive(1, 1, false)
		l.next = l.draw()
		for steps := 0; len(l.jobs) < jobs || l.pipe.UnderWay() > 0; steps++ {
			switch partition := l.IntN(spreadPartitions); {
			case steps == mostSteps:
				t.Fatalf("seed %d: %d commands wait for good", seed, l.pipe.UnderWay())
			case len(l.jobs) < jobs && l.IntN(2) == 0:
				l.dispatch()
			case len(l.sent[partition]) > 0:
				l.run(partition, l.IntN(2*jobs) == 0)
			case len(l.returning) > 0 && l.IntN(4) == 0:
				at := l.IntN(len(l.returning))
				j := l.returning[at]
				l.returning = slices.Delete(l.returning, at, at+1)
				l.answer(j)
			case len(l.jobs) > 0:
				j := l.jobs[l.IntN(len(l.jobs))]
				j.isReady = true
				l.pipe.Retry(j.Partition)
			}
		}
		overlaps += l.overlaps
	}
	if overlaps == 0 {
		t.Error("no block has run while a reading one of its board was under way")
	}
}

func (*league) Backlog() Backlog   { return Backlog{End: 1} }
func (*league) HasDelivered() bool { return true }

func TestInputBehindASpreadBlockThatIsShedIsDrainedAtOnce(t *testing.T) {
	for outcome, drains := range map[command.Refusal]bool{command.Overloaded: true, command.Unavailable: false} {
		l, c := new(league), new(Command)
		l.pipe.Init(l, time.Hour)
		l.pipe.Arrive(1, 1, false)
		l.pipe.Add(c, 1)
		l.pipe.AdmitSpread(c, &Spread{PartitionCount: spreadPartitions})
		l.pipe.Settle(c, outcome, 1)
		l.pipe.Answer(c, false)
		if sends := l.pipe.BeforeSending(1, true); sends == drains || l.pipe.IsDraining() != drains {
			t.Errorf("after the refusal %d, replies may leave: %t", outcome, sends)
		}
	}
}
