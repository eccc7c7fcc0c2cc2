package faults

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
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

func TestOpenBugFoldersLeftOnFormerMachinesPassForWhole(t *testing.T) {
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
	knownbug.Expect(t, "L5", r.staleBoard())
}
