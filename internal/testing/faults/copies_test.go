package faults

import (
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// Each of five machines runs a node and a controller. The primary's dies with another, and both lose their disks.
func TestPairsOfMachinesDieWithTheirDisks(t *testing.T) {
	scenario(t, testcluster.Options{Nodes: 5, Controllers: 5, Env: []string{"TALLOW_COPIES=5"}}, func(r *rig) {
		const key = "pairs"
		for round := range setting(t, "TALLOW_TEST_ROUNDS", 3) {
			r.awaitMargin(2)
			primary := r.Primary(key)
			first, _ := strconv.Atoi(strings.TrimPrefix(primary.Name, "n"))
			second := (first + round%4) % 5
			victims := []*process{primary, r.Controllers[first-1], r.Nodes[second], r.Controllers[second]}
			r.expect(":"+strconv.Itoa(2*round+1), "INCR", key)
			for _, victim := range victims {
				victim.Pause() // so that no link closes, as in a power cut
			}
			r.expect(":"+strconv.Itoa(2*round+2), "INCR", key)
			r.awaitWrites()
			for _, victim := range victims {
				victim.Wipe()
			}
			r.awaitStatus("serving with no margin", func(s *admin.Status) bool { return s.Serving == 8 && s.CanLose == 0 })
			r.mend()
		}
	})
}

func TestCopiesChangeUnderLoadAndFaults(t *testing.T) {
	scenario(t, testcluster.Options{Nodes: 5}, func(r *rig) {
		const key = "copies"
		for _, copies := range []int{5, 3} {
			changed := make(chan error, 1)
			go func() { _, err := r.Run("copies", strconv.Itoa(copies)); changed <- err }()
			r.awaitStatus("changing", func(s *admin.Status) bool { return s.Copies == copies })
			r.Primary(key).Restart()
			if err := <-changed; err != nil {
				t.Fatal(err)
			}
			r.awaitStatus("limited by its three controllers", func(s *admin.Status) bool { return s.PartitionsCanLose == copies/2 && s.CanLose == 1 })
			r.await("locate lists every backup", func() bool { return len(r.locate(key).Backups) == copies-1 })
			r.awaitWrites()
		}
	})
}

// awaitMargin waits until the status and a node's metric say that the cluster can lose so many machines.
func (r *rig) awaitMargin(machines int) {
	r.t.Helper()
	r.awaitStatus("able to lose "+strconv.Itoa(machines), func(s *admin.Status) bool { return s.CanLose == machines })
	node := redis.NewClient(&redis.Options{Addr: r.Nodes[0].Addr})
	defer node.Close()
	r.await("the metric agrees", func() bool {
		info, _ := node.Info(r.t.Context(), "everything").Result()
		return strings.Contains(info, "cluster_can_lose_machines:"+strconv.Itoa(machines))
	})
}
