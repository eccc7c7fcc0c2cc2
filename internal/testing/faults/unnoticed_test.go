package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// loseMarks has a process next start as on a machine that has never run it.
func (r *rig) loseMarks(p *process) {
	p.Args = append(p.Args, "--marks-in-memory", r.t.TempDir(), "--marks-on-disk", r.t.TempDir())
}

// staleBoard waits for the cluster to be whole, and returns an error unless board is "new".
func (r *rig) staleBoard() error {
	r.awaitWhole()
	reply, err := r.newClient().Do(r.t.Context(), "GET", board)
	if r.must(err); reply.String() != `"new"` {
		return fmt.Errorf("a healthy cluster serves %v", reply)
	}
	return nil
}

func TestLimitFoldersLeftOnFormerMachinesPassForWhole(t *testing.T) {
	t.Parallel()
	r := startRig(t, testcluster.Options{Partitions: 1})
	r.client = r.newClient()
	r.expect("+OK", "SET", board, "old")
	r.KillAll()
	former := map[*process][]string{}
	for _, p := range slices.Concat(r.Controllers, r.Nodes) {
		r.must(os.CopyFS(p.Dir+".moved", os.DirFS(p.Dir)))
		former[p] = slices.Clone(p.Args)
		p.Args = append(p.Args, "--dir", p.Dir+".moved")
		r.loseMarks(p)
	}
	r.StartAll()
	r.awaitWhole()
	r.expect("+OK", "SET", board, "new")
	r.KillAll()
	for p, args := range former {
		p.Args = args
	}
	r.StartAll()
	knownbug.ExpectLimit(t, r.staleBoard())
}

// The write must be acknowledged, since one backup's death stops nothing even without the controllers.
func TestLimitBothHoldersAreRolledBackWithTheirMarks(t *testing.T) {
	t.Parallel()
	r := startRig(t, testcluster.Options{Partitions: 1})
	r.client = r.newClient()
	r.expect("+OK", "SET", board, "old")
	primary, backup, absent := r.replicas(board)
	for _, p := range append(slices.Clone(r.Controllers), absent) {
		p.Kill()
	}
	rollBackPrimary, rollBackBackup := r.saveDiskInPlace(primary), r.saveDiskInPlace(backup)
	r.expect("+OK", "SET", board, "new")
	rollBackPrimary()
	rollBackBackup()
	r.loseMarks(primary)
	r.loseMarks(backup)
	r.StartAll()
	knownbug.ExpectLimit(t, r.staleBoard())
}

// No commit waits for the third replica, but each has left for it before its reply (R19).
// That replica has also heard the others' marks, so it may take an operator to go on with it alone.
func TestThirdReplicaHasEveryWriteWhenBothOthersAreRolledBack(t *testing.T) {
	if setting(t, "TALLOW_TEST_ROLLBACKS", 0) == 0 {
		t.Skip("TCP holds frames back from a third node that gets no CPU; on a quiet machine, set TALLOW_TEST_ROLLBACKS=1")
	}
	t.Parallel()
	r := startRig(t, testcluster.Options{Partitions: 1})
	r.client = r.newClient()
	r.expect(":1", "INCR", board)
	r.awaitWhole()
	primary, backup, _ := r.replicas(board)
	for _, p := range r.Controllers {
		p.Kill()
	}
	rollBackPrimary, rollBackBackup := r.saveDiskInPlace(primary), r.saveDiskInPlace(backup)
	stop, acknowledged := r.keepCounting()
	r.await("writes are acknowledged", func() bool { return acknowledged() > 500 })
	primary.Kill()
	backup.Kill()
	stop()
	rollBackPrimary()
	rollBackBackup()
	r.loseMarks(primary)
	r.loseMarks(backup)
	r.StartAll()
	var count int64
	r.await("the partition serves", func() bool {
		_, _ = r.Run("recover", "--accept-data-loss") // it forces nothing that can go on by itself
		return slices.ContainsFunc(r.Nodes, func(node *process) bool {
			reply, _ := ask(node, testcluster.Patience, "INCRBY", board, "0")
			count = reply.Int
			return count > 0
		})
	})
	if count < acknowledged() {
		t.Errorf("the count is %d, after %d was acknowledged", count, acknowledged())
	}
}

// keepCounting has a few writers increment board, and gives the highest reply so far.
func (r *rig) keepCounting() (stop func(), highest func() int64) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var writers sync.WaitGroup
	var top atomic.Int64
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				reply, _ := r.client.Do(ctx, "INCR", board)
				count, _ := reply.Int() // zero after an error
				for seen := top.Load(); seen < count; seen = top.Load() {
					top.CompareAndSwap(seen, count)
				}
			}
		})
	}
	return func() { cancel(); writers.Wait() }, top.Load
}

// The third node is rolled back too, all but its peers' marks, so it stands for a peer that has none of the partition.
func TestPeerThatHasRestartedExposesARollbackOfBothHolders(t *testing.T) {
	t.Parallel()
	r := startRig(t, testcluster.Options{Partitions: 1})
	r.client = r.newClient()
	r.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
	r.expect("+OK", "SET", board, "old")
	primary, backup, peer := r.replicas(board)
	for _, p := range r.Controllers {
		p.Kill()
	}
	var rollBacks []func()
	for _, node := range r.Nodes {
		rollBacks = append(rollBacks, r.saveDiskInPlace(node))
	}
	file, versions := peer.Dir+"/peers", []string{""}
	r.await("the marks have been saved three times", func() bool {
		r.expect("+OK", "SET", board, "new")
		marks, _ := os.ReadFile(file) // it may not exist yet
		versions = slices.Compact(append(versions, string(marks)))
		return len(versions) > 3
	})
	for i, node := range r.Nodes {
		rollBacks[i]()
		r.loseMarks(node)
	}
	r.must(os.WriteFile(file, []byte(versions[3]), 0o600))
	startAll(r.Controllers...)
	peer.Start()
	r.await("the peer has registered", func() bool {
		reply, _ := ask(peer, testcluster.Patience, "CLUSTER", "INFO")
		return strings.Contains(reply.Text(), "cluster_state")
	})
	startAll(primary, backup)
	r.awaitRecoveryAdvice()
	r.expectNoService(peer, "GET", board)
}

func TestLimitCopiesWithTheSameHardwareIDServeBesideAPairThatIsCutOff(t *testing.T) {
	t.Parallel()
	r := startRig(t, testcluster.Options{Partitions: 1, Binary: faultyBinary(t)})
	for _, node := range r.Nodes {
		node.Stop()
		node.PlaceOn(node.Name, "first boot")
		node.Start()
		r.awaitWhole()
	}
	primary, _, twins := r.cutOffPairAndCopyIt()
	for _, twin := range twins {
		twin.PlaceOn(twin.Name, "second boot")
	}
	startAll(twins...)
	var symptom error
	r.await("a copy or the third node serves", func() bool {
		return slices.ContainsFunc(slices.Concat(twins, r.Nodes), func(node *process) bool {
			reply, _ := ask(node, testcluster.Patience, "GET", "k")
			if reply.Text() == "before" {
				symptom = errors.New("a write that the pair acknowledged is lost")
			}
			return symptom != nil || node != primary && reply.Text() == "after"
		})
	})
	knownbug.ExpectLimit(t, symptom)
}
