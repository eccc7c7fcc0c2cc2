package pipeline

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// play starts a command for each letter: w writes, r reads, and o writes to another partition. Every read awaits writes.
// It then answers all that have been sent, until none is left, and returns those rounds.
func play(letters string) (rounds []string) {
	x := new(crossing)
	x.pipe.Init(x, time.Hour)
	x.pipe.Arrive(1, 1, false)
	for _, letter := range letters {
		c := new(Command)
		x.pipe.Add(c, 1)
		if c.Write = letter != 'r'; letter == 'o' {
			c.Partition = 1
		}
		x.pipe.Admit(c)
		if x.pipe.Start(c); !c.Write {
			x.pipe.AwaitWrites(c)
		}
		if x.pipe.Pass(c, !c.Write) {
			x.Send(c)
		}
	}
	for len(x.lanes[0]) > 0 {
		sent, round := x.lanes[0], ""
		x.lanes[0] = nil
		for _, c := range sent {
			round += letters[c.Number-1 : c.Number]
			x.pipe.Settle(c, command.NotRefused, 1)
			x.pipe.Answer(c, false)
		}
		rounds = append(rounds, round)
	}
	return rounds
}

func TestAReadAwaitsOnlyItsPartitionsWritesAndOnlyInAShortPipeline(t *testing.T) {
	for letters, want := range map[string][]string{
		"rrww":                     {"rrww"},
		"orw":                      {"orw"},
		"wwrrwwo":                  {"wwo", "rrww"},
		"wrwr":                     {"w", "rw", "r"},
		"wrwwwwwwwwwwwwwwwrwrwrwr": {"w", "rwwwwwwwwwwwwwwwrwrwrwr"},
	} {
		if got := play(letters); !slices.Equal(got, want) {
			t.Errorf("%s leaves as %v, not %v", letters, got, want)
		}
	}
}

// A shedding refuses the commands of slot 0 for overload, as a node does, or as a gateway does before it knows their partition.
type shedding struct {
	Pipeline
	isGateway bool
	run       *Command
}

func (s *shedding) dispatch(slot clustermap.Slot, traits Traits, staging command.Staging) (refused bool) {
	c := &Command{Slot: slot}
	c.Partition, c.Write = clustermap.PartitionID(slot), traits != 0
	s.Add(c, 1)
	s.Describe(c, traits, staging, nil)
	refusal := s.TakeTurn(c).Kind
	if refusal == command.NotRefused && s.isGateway && slot == 0 && !c.Patient {
		s.StopForOverload(c)
		refusal = command.Overloaded
	} else if refusal == command.NotRefused {
		if refusal = s.Admit(c).Kind; refusal == command.NotRefused && slot == 0 && !c.Patient {
			refusal = command.Overloaded
		}
	}
	merged := refusal == command.Overloaded && s.run != nil && s.Merge(s.run, c)
	if s.Settle(c, refusal, 1); !merged && refusal == command.Overloaded {
		s.run = c
	}
	return refusal == command.Overloaded
}

func TestJoiningARunLeavesWhatTheWholeDispatchWould(t *testing.T) {
	joined := map[bool]int{}
	for seed := range uint64(400) {
		random, isGateway := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		slow, quick := &shedding{isGateway: isGateway}, &shedding{isGateway: isGateway}
		slow.Arrive(1, 1, false)
		quick.Arrive(1, 1, false)
		for range 20 {
			slot, traits, staging := clustermap.Slot(random.IntN(5)/4), Traits(0), command.Staging{}
			if kind := random.IntN(40); kind < 20 {
				traits = []Traits{WriteWithID, PlainWrite}[kind/19]
				staging.AddWrite([]command.Flags{0, command.AddsScores, command.Enqueues}[kind%3])
			}
			refused := slow.dispatch(slot, traits, staging)
			if traits != PlainWrite && quick.run != nil && quick.JoinRun(quick.run, slot, staging.Stage()) {
				if joined[isGateway]++; !refused {
					t.Fatalf("seed %d: command %d would not have been refused", seed, slow.count)
				}
			} else {
				quick.dispatch(slot, traits, staging)
			}
			if quick.count != slow.count || !reflect.DeepEqual(&quick.refusals, &slow.refusals) {
				t.Fatalf("seed %d, command %d:\n got %+v\nwant %+v", seed, slow.count, &quick.refusals, &slow.refusals)
			}
		}
	}
	if joined[false] < 100 || joined[true] < 100 {
		t.Errorf("only so many have joined, by whether at a gateway: %v", joined)
	}
}

func TestAResendAfterALongRunOfRefusalsIsNotShed(t *testing.T) {
	for backlog, want := range map[int]int{longRun - 1: 0, 7000: longRun, 160_000: 160_000 / refusalsForOne} {
		s := &shedding{isGateway: true}
		s.Arrive(1, 1, false)
		for range backlog {
			if (s.run == nil || !s.JoinRun(s.run, 0, command.NoStage)) && !s.dispatch(0, WriteWithID, command.Staging{}) {
				t.Fatalf("command %d has passed a refusal", s.count)
			}
		}
		s.replies, s.run = replyQueue{}, nil // they have left
		s.Arrive(2, 2, false)
		served := 0
		for ; served < backlog && !s.dispatch(0, WriteWithID, command.Staging{}); served++ {
			s.Start(new(Command))
		}
		if served != want {
			t.Errorf("of a backlog of %d, the resend gets %d served, not %d", backlog, served, want)
		}
	}
}
