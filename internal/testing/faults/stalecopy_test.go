package faults

import (
	"testing"

	"lanternfall.example/tallow/internal/testing/faults/inject"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestLaggardDeletesItsCopyWhenANewOneDoesNotFit(t *testing.T) {
	scenario(t, testcluster.Options{Env: []string{"TALLOW_KEEP_LOG=1MiB"}}, func(r *rig) {
		r.update(1000)
		r.expectBoardOnEveryReplica(1000)
		_, laggard, _ := r.replicas(board)
		laggard.Kill()
		r.awaitDropped(board, laggard)
		for range 4 {
			r.writeBlobs(blobs)
		}
		for _, node := range r.Nodes {
			if node != laggard { // a clean stop lets go of the log
				node.Stop()
				node.Start()
			}
		}
		r.writeBlobs(blobs)
		r.inject(laggard, inject.Faults{DiskLow: true})
		laggard.Start()
		r.awaitLog(laggard, "deleting a copy that has fallen behind")
		r.mend()
		r.lead(board, laggard)
		r.expectBoard(1000)
		r.expectBlobs(blobs)
	})
}
