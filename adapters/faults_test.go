package adapters

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

const board = "{season:7}"

// A worker uses one adapted client in every way, and checks each reply.
type worker struct {
	name   string
	obey   driver
	turns  atomic.Int64
	failed atomic.Bool
}

// turn pushes numbers in a pipeline, counts in a call, a block and a watched block, and pops the numbers again.
func (w *worker) turn(n int) error {
	const depth = 20
	list, counter := board+w.name+":list", board+w.name+":counter"
	var pushes, pops, lengths, numbers []string
	for i := range depth {
		number := fmt.Sprint(n*depth + i)
		pushes, pops = append(pushes, "RPUSH "+list+" "+number), append(pops, "LPOP "+list)
		lengths, numbers = append(lengths, fmt.Sprint(i+1)), append(numbers, number)
	}
	watched := newOrder("watched", "STRLEN "+counter, "INCR "+counter)
	watched.Key = counter
	for _, step := range []struct {
		order order
		want  []string
	}{
		{newOrder("pipeline", pushes...), lengths},
		{newOrder("calls", "INCR "+counter), []string{fmt.Sprint(4*n + 1)}},
		{newOrder("block", "INCR "+counter, "INCR "+counter), []string{fmt.Sprint(4*n + 2), fmt.Sprint(4*n + 3)}},
		{watched, []string{fmt.Sprint(4*n + 4)}},
		{newOrder("calls", pops[:2]...), numbers[:2]},
		{newOrder("pipeline", pops[2:]...), numbers[2:]},
	} {
		if got := w.obey(step.order); !slices.Equal(got, step.want) {
			return fmt.Errorf("%s of %v gave %q, want %q", step.order.Kind, step.order.Commands[0], got, step.want)
		}
	}
	return nil
}

// connectAll skips the test if a library is missing.
func connectAll(t *testing.T, cluster *testcluster.Cluster) (workers []*worker) {
	for _, to := range targets(cluster, cluster.Node(cluster.Locate(board).Backups[0]).Addr) {
		workers = append(workers, &worker{name: to.String(), obey: to.connect(t)})
	}
	return workers
}

// keepWorking has the workers take turns until stop is called. progress waits until each has taken two more.
func keepWorking(t *testing.T, workers []*worker, turn func(*worker, int) error) (progress, stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	for _, w := range workers {
		running.Go(func() {
			for ; !stopped.Load(); w.turns.Add(1) {
				if err := turn(w, int(w.turns.Load())); err != nil {
					t.Errorf("%s: %v", w.name, err)
					w.failed.Store(true)
					return
				}
			}
		})
	}
	progress = func() {
		goals := map[*worker]int64{}
		for _, w := range workers {
			goals[w] = w.turns.Load() + 2
		}
		for w, goal := range goals {
			testcluster.Eventually(t, func() error {
				if w.turns.Load() < goal && !w.failed.Load() {
					return fmt.Errorf("%s is stuck", w.name)
				}
				return nil
			})
		}
	}
	return progress, func() { stopped.Store(true); running.Wait() }
}

func TestWritesCountOnceAndInOrderAcrossFaults(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*testcluster.Cluster){
		"a killed primary": func(c *testcluster.Cluster) { c.Primary(board).Kill() },
		"a silent primary": func(c *testcluster.Cluster) { c.Primary(board).Pause() },
		"moves":            moveAround,
		"an outage":        outlastTheGateway,
	} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{Gateway: true, DefaultTimeouts: true})
			progress, stop := keepWorking(t, connectAll(t, cluster), (*worker).turn)
			defer stop()
			progress()
			fault(cluster)
			progress()
		})
	}
}

// outlastTheGateway leaves writes in the primary's log, uncommitted, for longer than the gateway tries one.
func outlastTheGateway(cluster *testcluster.Cluster) {
	for _, name := range cluster.Locate(board).Backups {
		cluster.Node(name).Pause()
		defer cluster.Node(name).Resume()
	}
	time.Sleep(6 * time.Second)
}

func moveAround(cluster *testcluster.Cluster) {
	for _, node := range slices.Concat(cluster.Nodes, cluster.Nodes) {
		cluster.MustRun("move", "--key", board, "--to", node.Name)
	}
}

func TestWalksCoverAPartitionThatMoves(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	witness, workers := dialWitness(t, cluster), connectAll(t, cluster)
	fill := func() {
		var sets []client.Command
		for i := range 30 {
			sets = append(sets, client.Command{"SET", fmt.Sprint(board, i), 1}, client.Command{"SET", i, 1})
		}
		witness.Pipeline(t.Context(), sets...)
		if size, err := witness.DBSize(t.Context()); size != 60 || err != nil {
			t.Fatalf("%d of 60 keys were stored, %v", size, err)
		}
	}
	fill()
	progress, stop := keepWorking(t, workers, func(w *worker, _ int) error {
		if counts := strings.Join(w.obey(order{Kind: "walk"}), " "); counts != "60 60 60" {
			return fmt.Errorf("SCAN, KEYS and DBSIZE counted %s of 60 keys", counts)
		}
		return nil
	})
	defer stop()
	progress()
	moveAround(cluster)
	progress()
	stop()
	for i, w := range workers {
		fill()
		cluster.MustRun("move", "--key", board, "--to", cluster.Nodes[i%len(cluster.Nodes)].Name)
		reply := w.obey(order{Kind: "flush"})
		if left, err := witness.DBSize(t.Context()); !slices.Equal(reply, []string{"OK"}) || left != 0 || err != nil {
			t.Errorf("FLUSHALL by %s gave %q and left %d keys, %v", w.name, reply, left, err)
		}
	}
}
