package faults

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

func TestMarksShowARecoveryThatEveryFolderPresentLacks(t *testing.T) {
	t.Parallel()
	for name, nodeKeepsMarks := range map[string]bool{"of the node": true, "of the controllers": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRig(t, testcluster.Options{Partitions: 1})
			r.client = r.newClient()
			r.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
			r.expect("+OK", "SET", board, "old")
			primary, backup, survivor := r.replicas(board)
			r.KillAll()
			startAll(append([]*process{survivor}, r.Controllers...)...)
			r.awaitLog(r.AddNode(), "serving")
			r.MustRun("recover", "--accept-data-loss", "--stopped", primary.Name+","+backup.Name)

			r.KillAll()
			for _, p := range append([]*process{survivor}, r.Controllers...) {
				if p.Wipe(); (p == survivor) != nodeKeepsMarks {
					r.loseMarks(p)
				}
			}
			startAll(append([]*process{primary, backup, survivor}, r.Controllers...)...)
			r.awaitRecoveryAdvice()
			r.expectNoService(primary, "GET", board)
		})
	}
}
