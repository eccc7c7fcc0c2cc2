package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
	"lanternfall.example/tallow/internal/tools/admin"
)

// saveDiskInPlace is SaveDisk as a snapshot of the block device does it: the lock file stays the same file.
func (r *rig) saveDiskInPlace(p *process) (rollBack func()) {
	lock, kept, putBack := p.Dir+"/lock", p.Dir+".lock", p.SaveDisk()
	return func() {
		p.Kill()
		r.must(os.Rename(lock, kept))
		putBack()
		r.must(os.Rename(kept, lock))
	}
}

// showAtAnotherPath has a process next find its folder under another name, as when a snapshot is mounted elsewhere.
func (r *rig) showAtAnotherPath(p *process) {
	other := filepath.Join(r.t.TempDir(), "mounted")
	r.must(os.Symlink(p.Dir, other))
	p.Args = append(p.Args, "--dir", other)
}

func (r *rig) awaitRecoveryAdvice() {
	r.t.Helper()
	r.awaitStatus("naming tallow recover", func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Unavailable, func(p *admin.Problem) bool { return strings.Contains(p.Reason, "tallow recover") })
	})
}

// Afterwards every folder is as if the write had never been sent.
func TestBothHoldersOfAWriteAreRolledBack(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*rig, *process){
		"after a kill": func(_ *rig, p *process) { p.Kill() },
		"after a stop and a reboot": func(r *rig, p *process) {
			p.Stop()
			p.Args = append(p.Args, "--marks-in-memory", r.t.TempDir())
		},
		"at another path": func(r *rig, p *process) {
			p.Kill()
			r.showAtAnotherPath(p)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRig(t, testcluster.Options{Partitions: 1, Env: []string{"TALLOW_SILENCE=4s"}})
			r.client = r.newClient()
			r.expect("+OK", "SET", board, "old")
			primary, backup, absent := r.replicas(board)
			absent.Kill()
			r.awaitDropped(board, absent)
			r.expect("+OK", "SET", board, "old")
			for _, seat := range r.Controllers {
				seat.Kill()
			}
			rollBackPrimary, rollBackBackup := r.saveDiskInPlace(primary), r.saveDiskInPlace(backup)
			r.expect("+OK", "SET", board, "new")
			end(r, primary)
			end(r, backup)
			rollBackPrimary()
			rollBackBackup()
			r.StartAll()

			r.awaitRecoveryAdvice()
			r.expectNoService(primary, "GET", board)
			r.awaitLog(backup, "as if put back from an older copy")
		})
	}
}

// No process is left that has seen the later writes.
func TestEveryFolderIsRolledBack(t *testing.T) {
	t.Parallel()
	for name, place := range map[string]func(*rig, *process){"in place": func(*rig, *process) {}, "at other paths": (*rig).showAtAnotherPath} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rollEveryFolderBack(t, place)
		})
	}
}

func rollEveryFolderBack(t *testing.T, place func(*rig, *process)) {
	r := startRig(t, testcluster.Options{Partitions: 1})
	r.client = r.newClient()
	r.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
	r.expect(":1", "INCR", board)
	r.KillAll()
	var rollBacks []func()
	for _, p := range slices.Concat(r.Controllers, r.Nodes) {
		rollBacks = append(rollBacks, r.saveDiskInPlace(p))
	}
	r.StartAll()
	r.awaitWhole()
	r.expect(":2", "INCR", board)
	r.KillAll()
	for _, rollBack := range rollBacks {
		rollBack()
	}
	for _, p := range slices.Concat(r.Controllers, r.Nodes) {
		place(r, p)
	}
	r.StartAll()
	r.awaitRecoveryAdvice()
	r.expectNoService(r.Nodes[0], "GET", board)
	if !slices.ContainsFunc(r.Controllers, func(p *process) bool { return strings.Contains(p.Log(), "each partition is held") }) {
		t.Error("the controllers took their folders for current")
	}

	if output, err := r.Run("recover"); err == nil || !strings.Contains(string(output), "lose any acknowledged write") {
		t.Fatalf("a dry run said %s (%v)", output, err)
	}
	r.MustRun("recover", "--accept-data-loss")
	r.awaitWhole()
	r.expect(":1", "INCRBY", board, 0)
}

func TestFoldersLeftBehindByAMoveAreOld(t *testing.T) {
	t.Parallel()
	r := startRig(t, testcluster.Options{Partitions: 1})
	r.client = r.newClient()
	r.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
	r.expect(":1", "INCR", board)
	all := slices.Concat(r.Controllers, r.Nodes)
	startAt := func(suffix string) {
		for _, p := range all {
			p.Args = append(p.Args, "--dir", p.Dir+suffix)
		}
		r.StartAll()
	}
	for _, p := range all {
		p.Stop()
		r.must(os.CopyFS(p.Dir+".moved", os.DirFS(p.Dir)))
	}
	r.KillAll()
	startAt(".moved")
	r.awaitWhole()
	r.expect(":2", "INCR", board)

	r.KillAll()
	startAt("")
	r.awaitRecoveryAdvice()
	r.expectNoService(r.Nodes[0], "GET", board)

	r.KillAll()
	startAt(".moved")
	r.awaitWhole()
	r.expect(":3", "INCR", board)

	// A recovery on the folders left behind gives up the moved ones.
	r.KillAll()
	startAt("")
	r.awaitRecoveryAdvice()
	r.MustRun("recover", "--accept-data-loss")
	r.awaitWhole()
	r.expect(":11", "INCRBY", board, 10)
	r.KillAll()
	startAt(".moved")
	r.awaitRecoveryAdvice()
	r.expectNoService(r.Nodes[0], "GET", board)
}

func TestTwoRecoveriesFromTheSameFoldersShareNoHistory(t *testing.T) {
	t.Parallel()
	r := startRig(t, testcluster.Options{Partitions: 1})
	r.client = r.newClient()
	r.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
	r.KillAll() // the nodes may not have heard of that level yet
	r.StartAll()
	r.awaitWhole()
	r.expect(":1", "INCR", board)
	r.KillAll()
	all, archive := slices.Concat(r.Controllers, r.Nodes), t.TempDir()
	for _, p := range all {
		r.must(os.CopyFS(p.Dir+".old", os.DirFS(p.Dir)))
	}
	r.StartAll()
	r.awaitWhole()
	r.expect(":2", "INCR", board)

	recoverAndWrite := func(key string, writes int) (versions []uint64) {
		r.KillAll()
		for _, p := range all {
			r.must(os.RemoveAll(p.Dir))
			r.must(os.CopyFS(p.Dir, os.DirFS(p.Dir+".old")))
		}
		r.StartAll()
		r.awaitRecoveryAdvice()
		r.MustRun("recover", "--accept-data-loss")
		r.awaitWhole()
		for i := range writes {
			r.expect(fmt.Sprint(":", i+1), "INCR", key)
			version, err := strconv.ParseUint(strings.TrimPrefix(sample.Do(t, r.client, "VERSION", key).String(), ":"), 10, 64)
			r.must(err)
			versions = append(versions, version)
		}
		r.MustRun("archive", archive, "--once")
		return versions
	}
	if undone, kept := recoverAndWrite("undone", 5), recoverAndWrite("kept", 50); slices.Min(kept) <= slices.Max(undone) {
		t.Errorf("versions %v came after %v", kept, undone)
	}
	fresh := startRig(t, testcluster.Options{Partitions: 1})
	fresh.client = fresh.newClient()
	fresh.MustRun("restore", archive)
	fresh.expect(":0", "EXISTS", "undone")
	fresh.expect(":50", "INCRBY", "kept", 0)
}

func TestFolderFromAnEarlierRecoveryLeavesTheMapAlone(t *testing.T) {
	t.Parallel()
	r := startRig(t, testcluster.Options{Partitions: 1})
	r.client = r.newClient()
	r.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
	r.expect(":1", "INCR", board)
	r.KillAll()
	all, stray := slices.Concat(r.Controllers, r.Nodes), r.Nodes[0]
	replace := func(dir, with string) {
		r.must(os.RemoveAll(dir))
		r.must(os.CopyFS(dir, os.DirFS(with)))
	}
	for _, p := range all {
		replace(p.Dir+".old", p.Dir)
	}
	r.StartAll()
	r.awaitWhole()
	r.expect(":2", "INCR", board)
	r.KillAll()
	recoverFromOld := func() {
		for _, p := range all {
			replace(p.Dir, p.Dir+".old")
		}
		r.StartAll()
		r.awaitRecoveryAdvice()
		r.MustRun("recover", "--accept-data-loss")
		r.awaitWhole()
	}
	// A rebuild adds this to the map's version, which puts the first history's far ahead.
	const rebuilt = 1_000_000
	recoverFromOld()
	r.KillAll()
	for _, seat := range r.Controllers {
		r.must(os.RemoveAll(seat.Dir))
	}
	r.StartAll()
	r.awaitWhole()
	r.KillAll()
	replace(stray.Dir+".first", stray.Dir)

	recoverFromOld()
	r.expect(":2", "INCR", board)
	stray.Kill()
	replace(stray.Dir, stray.Dir+".first")
	starts := strings.Count(stray.Log(), "msg=serving")
	stray.Start()
	testcluster.Eventually(t, func() error {
		if strings.Count(stray.Log(), "msg=serving") == starts {
			return errors.New("the node has not been admitted")
		}
		return nil
	})
	expectSecondHistory := func() {
		r.awaitStatus("healthy", func(s *admin.Status) bool {
			if s.MapVersion >= rebuilt {
				t.Fatal("the controllers gave up a serving map for that of one old folder")
			}
			return s.Healthy
		})
		r.expect(":2", "INCRBY", board, "0")
	}
	expectSecondHistory()

	r.KillAll()
	replace(stray.Dir, stray.Dir+".first")
	r.StartAll()
	expectSecondHistory()
}
