package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

func (r *rig) awaitRefusalOfCopies() {
	r.t.Helper()
	r.awaitStatus("waiting for an operator", func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Unavailable, func(p *admin.Problem) bool {
			return strings.Contains(p.Reason, "no clean stop; only `tallow recover`")
		})
	})
}

// The copies have the originals' host in their addresses.
// cutOffPairAndCopyIt returns twins that are yet to start. Their k is "before", and the pair's is "after".
func (r *rig) cutOffPairAndCopyIt() (primary, third *process, twins []*process) {
	t := r.t
	primary, backup, third := r.replicas(board)
	set := func(value string) {
		testcluster.Eventually(t, func() error {
			reply, err := ask(primary, testcluster.Patience, "SET", "k", value)
			if err == nil && reply.Text() != "OK" {
				return fmt.Errorf("SET got %v", reply)
			}
			return err
		})
	}
	set("before")
	r.network.cutOneWay([]string{primary.Name, backup.Name}, []string{controllers}) // first, so that no failover can follow the pauses
	r.network.cutOneWay([]string{controllers}, []string{primary.Name, backup.Name})
	r.network.cut(third.Name, primary.Name, backup.Name)
	for _, original := range []*process{primary, backup} {
		twin := r.NewNode(original.Name)
		twin.Args = append(twin.Args, "--advertise", publicHost, "--listen", strings.Replace(twin.Addr, "127.0.0.1", publicHost, 1))
		twin.Args = append(twin.Args, "--peer-listen", strings.Replace(twin.PeerAddr, "127.0.0.1", publicHost, 1))
		twin.Addr = strings.Replace(twin.Addr, "127.0.0.1", publicHost, 1)
		copyFolder(t, original, twin)
		twins = append(twins, twin)
	}
	set("after")
	return primary, third, twins
}

func TestCopiesDoNotAnswerForAPairThatIsCutOff(t *testing.T) {
	t.Parallel()
	r := startRig(t, testcluster.Options{Partitions: 1, Binary: faultyBinary(t)})
	_, third, twins := r.cutOffPairAndCopyIt()
	startAll(twins...)
	r.awaitRefusalOfCopies()
	for _, node := range append(twins, third) {
		r.expectNoService(node, "GET", "k")
	}
}

func TestOnlyACrashAndAnotherMachineTogetherNeedAnOperator(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		restartOn := func(end func(), hardware, boot string) {
			r.update(500)
			end()
			for _, node := range r.Nodes {
				node.PlaceOn(hardware+node.Name, boot+node.Name)
			}
			r.StartAll()
		}
		stopNodes := func() {
			for _, node := range r.Nodes {
				node.Stop()
			}
		}
		restartOn(stopNodes, "first", "boot1")
		r.mend()
		restartOn(r.KillAll, "first", "boot2")
		r.mend()
		restartOn(stopNodes, "second", "boot3")
		r.mend()
		restartOn(r.KillAll, "third", "boot4")
		r.awaitRefusalOfCopies()
		if output, err := r.Run("recover", "--accept-data-loss"); err == nil || !strings.Contains(err.Error(), `--stopped "n1,n2,n3"`) {
			t.Fatalf("with no word on the former machines, recover said %s (%v)", output, err)
		}
		r.MustRun("recover", "--accept-data-loss", "--stopped", "n1,n2,n3")
		r.expectBoard(2000)
	})
}
