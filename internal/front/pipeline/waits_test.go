package pipeline

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A script is one pipeline at a gateway, whose commands are started and answered by hand. Its spread blocks are always ready.
type script struct {
	Owner
	pipe          Pipeline
	sent, refused []*Command
}

func newScript() *script {
	s := new(script)
	s.pipe.Init(s, time.Hour)
	s.pipe.ServeAsOneServer()
	s.pipe.Arrive(1, 1, false)
	return s
}

func (s *script) Send(c *Command)                    { s.sent = append(s.sent, c) }
func (s *script) Refuse(c *Command, _ command.Error) { s.refused = append(s.refused, c) }
func (*script) IsStale(*Command) bool                { return false }
func (*script) Claim(*Command, bool, bool) Claim     { return InOrder }
func (*script) Backlog() Backlog                     { return Backlog{End: 1} }
func (*script) HasDelivered() bool                   { return true }

// A line describes one command.
type line struct {
	partition            clustermap.PartitionID
	writes               []command.Flags
	pops, isSpread, read bool
}

var (
	dataWrite  = []command.Flags{0}
	pushWrite  = []command.Flags{command.Enqueues}
	matchWrite = []command.Flags{command.AddsScores, command.Enqueues}
)

func (s *script) start(l line) *Command {
	const count = 4
	p, c := &s.pipe, new(Command)
	p.Add(c, 1)
	var staging command.Staging
	for _, flags := range l.writes {
		staging.AddWrite(flags)
	}
	traits := PlainWrite
	if c.Write = !l.read; l.read {
		traits = 0
	}
	c.Takes, c.Removes, c.Provisional, c.Partition = l.pops, l.pops, l.pops, l.partition
	c.Slot, _ = l.partition.Slots(count)
	p.Describe(c, traits, staging, []byte("key"))
	if l.isSpread {
		elsewhere, _ := clustermap.PartitionID(count - 1).Slots(count)
		p.AdmitSpread(c, &Spread{Slot: c.Slot, Others: []clustermap.Slot{elsewhere}, PartitionCount: count, Opens: true})
	} else {
		p.Admit(c)
	}
	if p.Start(c); p.Pass(c, false) {
		s.Send(c)
	}
	p.Retry(c.Partition)
	return c
}

func (s *script) answer(c *Command, outcome command.Refusal) {
	s.pipe.Settle(c, outcome, 1)
	s.pipe.Answer(c, false)
}

func (s *script) hasSent(c *Command) bool { return slices.Contains(s.sent, c) }

func TestPopWaitsForEveryEarlierReply(t *testing.T) {
	for name, first := range map[string]line{"write": {writes: dataWrite}, "match": {writes: dataWrite, isSpread: true}} {
		s := newScript()
		earlier, pop := s.start(first), s.start(line{writes: dataWrite, pops: true})
		if !s.hasSent(earlier) || s.hasSent(pop) {
			t.Errorf("a pop has started before the reply of a %s of its partition", name)
		}
		if s.answer(earlier, command.NotRefused); !s.hasSent(pop) {
			t.Errorf("a pop still waits after the reply of a %s", name)
		}
	}
}

func TestMatchThatPushesWaitsForTheWritesOfItsHome(t *testing.T) {
	s := newScript()
	write, match := s.start(line{writes: dataWrite}), s.start(line{writes: matchWrite, isSpread: true})
	if s.answer(write, command.Withheld); s.hasSent(match) || !slices.Contains(s.refused, match) {
		t.Error("a match pushes its job behind a write that a limit has stopped")
	}
}

func TestPushWaitsForAWriteThatWasQueuedBehindAPushToItsKey(t *testing.T) {
	s := newScript()
	read, tend, sort := s.start(line{read: true}), s.start(line{writes: pushWrite}), s.start(line{writes: dataWrite})
	job := s.start(line{partition: 1, writes: pushWrite})
	s.answer(read, command.NotRefused)
	s.answer(tend, command.NotRefused)
	if s.answer(sort, command.Withheld); s.hasSent(job) || !slices.Contains(s.refused, job) {
		t.Error("a job is pushed although a limit has stopped the write of its data")
	}
}

func TestCommandsBehindAMatchInDoubtShareItsDoubt(t *testing.T) {
	s := newScript()
	match := s.start(line{writes: dataWrite, isSpread: true})
	behind, elsewhere := s.start(line{writes: dataWrite}), s.start(line{partition: 1, writes: dataWrite})
	s.answer(behind, command.NotRefused)
	s.answer(elsewhere, command.NotRefused)
	if s.answer(match, command.InDoubt); !behind.IsBehindDoubt() || elsewhere.IsBehindDoubt() {
		t.Errorf("in doubt: the write in the match's partition %t, and one in another %t", behind.IsBehindDoubt(), elsewhere.IsBehindDoubt())
	}
}

func TestDrainKeepsNoPopsReply(t *testing.T) {
	s := newScript()
	p, pop, drained := &s.pipe, s.start(line{writes: dataWrite, pops: true}), new(Command)
	p.beginDrain()
	p.Add(drained, 1)
	p.StopForDrain(drained)
	s.answer(drained, command.OutOfTurn)
	if s.answer(pop, command.NotRefused); !p.BeforeSending(1, true) || p.Judge(1) != AsItIs {
		t.Fatal("a drain keeps the reply of a pop that has taken its element")
	}
	if p.Sent(1); !p.IsDraining() || p.Judge(1) != NotYet {
		t.Error("the drain's refusals leave with the pop's reply")
	}
}
