package pipeline

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A crossing has a connection's commands go three ways, each of which keeps its own order and takes its own time.
type crossing struct {
	Owner
	pipe  Pipeline
	lanes [3][]*Command
}

func (x *crossing) Send(c *Command)                { x.lanes[c.way] = append(x.lanes[c.way], c) }
func (*crossing) Claim(*Command, bool, bool) Claim { return NotReady }

func (*crossing) Assure(*Command) bool  { return false }
func (*crossing) IsStale(*Command) bool { return false }

func TestWaysKeepOrder(t *testing.T) {
	for seed := range uint64(300) {
		random, x := rand.New(rand.NewPCG(seed, 0)), new(crossing)
		x.pipe.Init(x, time.Hour)
		x.pipe.Arrive(1, 1, false)
		var unfinished []*Command
		tookWay := false
		for left := 200; left > 0 || len(unfinished) > 0; {
			if way := random.IntN(len(x.lanes)); len(x.lanes[way]) > 0 {
				c := x.lanes[way][0]
				at := slices.Index(unfinished, c)
				if slices.ContainsFunc(unfinished[:at], func(earlier *Command) bool { return earlier.Partition == c.Partition }) {
					t.Fatalf("seed %d: command %d has passed an earlier one of its partition, against rule 4", seed, c.Number)
				}
				x.lanes[way], unfinished = x.lanes[way][1:], slices.Delete(unfinished, at, at+1)
				x.pipe.Settle(c, command.NotRefused, 1)
				x.pipe.Answer(c, false)
			} else if left > 0 {
				c := x.add(random)
				unfinished, left, tookWay = append(unfinished, c), left-1, tookWay || c.way != 0
			} else if len(slices.Concat(x.lanes[:]...)) == 0 {
				t.Fatalf("seed %d: %d commands wait for good", seed, len(unfinished))
			}
		}
		if !tookWay {
			t.Fatalf("seed %d: all reads went to their partitions", seed)
		}
	}
}

func TestOnlyADeepPipelineSendsItsReadsToThePartition(t *testing.T) {
	x := new(crossing)
	x.pipe.Init(x, time.Hour)
	x.pipe.Arrive(1, 1, false)
	for i := range 2 * mostWaiting { // writes and reads alternate, and the first never returns
		c := new(Command)
		x.pipe.Add(c, 1)
		if c.Write = i%2 == 0; !c.Write && x.pipe.TakeWay(c, 0, 1) != (i <= mostWaiting) {
			t.Fatalf("command %d goes way %d", i, c.way)
		}
		x.pipe.Admit(c)
		x.pipe.Start(c)
		x.pipe.Pass(c, true)
	}
}

func (x *crossing) add(random *rand.Rand) *Command {
	c := new(Command)
	x.pipe.Add(c, 1)
	c.Write, c.Partition = random.IntN(3) == 0, clustermap.PartitionID(random.IntN(2))
	if way := Way(random.IntN(len(x.lanes))); !c.Write && way != 0 {
		x.pipe.TakeWay(c, c.Partition, way)
	}
	x.pipe.Admit(c)
	if x.pipe.Start(c); x.pipe.Pass(c, random.IntN(2) == 0) {
		x.Send(c)
	}
	return c
}
