package placement

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/control"
)

var surveyCount = flag.Uint64("surveys", 1000, "how many random clusters to plan for")

// randomTown is small, since a few equal partitions make the ties at which a search could go round in circles.
func randomTown(t *testing.T, random *rand.Rand) *town {
	pick := func(choices ...int) int { return choices[random.IntN(len(choices))] }
	w := &town{TB: t, perMachine: pick(1, 1, 2, 3), zones: pick(1, 1, 2, 3, 4)}
	w.grow(w.perMachine * (3 + random.IntN(4)))
	targets, err := Initial(w.asMap().Nodes, 1+random.IntN(pick(12, 40, 200)), 3)
	if err != nil {
		t.Fatal(err)
	}
	size, load := pick(1, 1, 1<<20, 1<<30), pick(1, 1, 100, 10_000)
	for _, target := range targets {
		w.Partitions = append(w.Partitions, Partition{
			Target: target, Leader: target[0], Bytes: int64(random.IntN(size)), OpsPerSecond: int64(random.IntN(load) * pick(1, 1, 1, 1, 1, 1, 1, 50)),
			Steady: true, Rested: true, Pinned: random.IntN(30) == 0,
		})
	}
	w.grow(pick(0, 0, 1, 4))
	cores, unequal := pick(2, 3, 6, 7, 12, 24, 48, 96), pick(0, 0, 1)
	for i := range w.Nodes {
		node := &w.Nodes[i]
		node.Cores, node.Memory = cores+unequal*random.IntN(8), int64(1+unequal*random.IntN(4))<<30
		node.CPU = control.CPU{Used: 0.5, Idle: float64(random.IntN(cores))}
		node.Draining, node.Lost = random.IntN(10) == 0, random.IntN(20) == 0
		if random.IntN(5) == 0 {
			node.Disk = &control.Disk{Room: int64(random.IntN(8 * size))}
		}
	}
	return w
}

// The controllers make one plan at a time, so one that never ended would stop all repairs.
func TestEveryPlanEnds(t *testing.T) {
	for seed := range *surveyCount {
		w, ended := randomTown(t, rand.New(rand.NewPCG(seed, 0))), make(chan struct{})
		go func() {
			defer close(ended)
			for scope := Necessary; scope <= Even; scope++ {
				w.Plan(scope)
			}
		}()
		select {
		case <-ended:
		case <-time.After(time.Minute):
			t.Fatalf("the plan for seed %d does not end", seed)
		}
	}
}
