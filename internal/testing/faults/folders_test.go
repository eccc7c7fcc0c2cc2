package faults

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// unmount kills the processes and leaves them empty folders. The result does the same, and gives them their own back.
func (r *rig) unmount(processes ...*process) (mount func()) {
	r.t.Helper()
	move := func(from, to string) {
		for _, p := range processes {
			p.Kill()
		}
		for _, p := range processes {
			r.must(os.RemoveAll(p.Dir + to))
			r.must(os.Rename(p.Dir+from, p.Dir+to))
		}
	}
	move("", ".own")
	return func() { move(".own", "") }
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) awaitTrouble(text string) {
	r.t.Helper()
	r.awaitStatus(text, func(s *admin.Status) bool { return !s.Healthy && strings.Contains(s.Trouble, text) })
}

func startAll(processes ...*process) {
	for _, p := range processes {
		p.Start()
	}
}

// listControllers changes what p's next start takes as --controllers, and returns what it was.
func listControllers(p *process, list string) (old string) {
	flag := slices.Index(p.Args, "--controllers") + 1
	old, p.Args[flag] = p.Args[flag], list
	return old
}

// Their own folders return at the end, by which time those are old.
func TestMapIsRebuiltFromTheNodes(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*rig){"running": func(*rig) {}, "restarted": (*rig).KillAll} {
		t.Run(name, func(t *testing.T) {
			scenario(t, testcluster.Options{}, func(r *rig) {
				r.update(1000)
				stop(r)
				mount := r.unmount(r.Controllers...)
				r.mend()
				r.Primary(board).Kill()
				r.update(1000)
				r.mend()
				stop(r)
				mount()
				r.mend()
				r.expectBoardOnEveryReplica(2000)
			})
		})
	}
}

func TestRebuildWithANodeMissingNeedsTheOperator(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.update(1000)
		missing := r.Primary(board)
		r.KillAll()
		r.unmount(r.Controllers...)
		startAll(slices.DeleteFunc(slices.Concat(r.Controllers, r.Nodes), func(p *process) bool { return p == missing })...)
		r.awaitTrouble("wait for " + missing.Name + ";")
		if output, err := r.Run("recover"); err == nil {
			t.Fatalf("it went ahead unconfirmed: %s", output)
		}
		r.MustRun("recover", "--accept-data-loss")
		r.update(1000)
		r.mend()
		r.expectBoardOnEveryReplica(2000)
	})
}

// A node stays away, so that no rebuild can stand in for the folder.
func TestOneGoodFolderCuresTheControllers(t *testing.T) {
	t.Parallel()
	for name, prepare := range forgetfulDisks {
		t.Run(name, func(t *testing.T) {
			scenario(t, testcluster.Options{}, func(r *rig) {
				var forgetAll []func()
				for _, p := range r.Controllers {
					forgetAll = append(forgetAll, prepare(p))
				}
				r.Primary(board).Restart()
				r.mend()
				r.update(1000)
				good := r.Controllers[2]
				restore := good.SaveDisk()
				r.KillAll()
				for _, forget := range forgetAll {
					forget()
				}
				startAll(slices.Concat(r.Controllers, r.Nodes[:2])...)
				r.awaitTrouble("lost history")
				restore()
				good.Start()
				r.awaitStatus("cured", func(s *admin.Status) bool { return s.Trouble == "" })
				r.mend()
				r.expectBoardOnEveryReplica(1000)
			})
		})
	}
}

func TestWholeClusterStartsOnceOnEmptyFolders(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.update(1000)
		r.KillAll()
		mountControllers, mountNodes := r.unmount(r.Controllers...), r.unmount(r.Nodes[:2]...)
		startAll(slices.Concat(r.Controllers, r.Nodes[:2])...)
		r.awaitStatus("a new cluster has two nodes", func(s *admin.Status) bool { return len(s.Nodes) == 2 })
		r.Nodes[2].Start()
		r.awaitStatus("too many are empty", func(s *admin.Status) bool {
			return len(s.Unavailable) > 0 && strings.Contains(s.Unavailable[0].Reason, "empty disk")
		})
		mountNodes()
		r.mend()
		mountControllers()
		r.mend()
		r.expectBoardOnEveryReplica(1000)
	})
}

func TestControllerThatListsOnlyItselfForksNothing(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*process){"on its own folder": (*process).Kill, "on an empty one": (*process).Wipe} {
		t.Run(name, func(t *testing.T) {
			scenario(t, testcluster.Options{}, func(r *rig) {
				stray := r.Controllers[2]
				prepare(stray)
				whole := listControllers(stray, stray.Addr)
				stray.Start()
				for _, node := range r.Nodes {
					node.Restart()
					r.update(200)
					r.awaitStatus("in sync", func(s *admin.Status) bool { return s.Partitions > 0 && s.InSync == s.Partitions })
				}
				stray.Kill()
				listControllers(stray, whole)
				r.mend()
				r.expectBoardOnEveryReplica(600)
				for _, p := range r.Controllers {
					if strings.Contains(p.Log(), "rebuilt the map") {
						t.Errorf("%s rebuilt the map", p.Name)
					}
				}
			})
		})
	}
}

func TestNodesFindALeaderThatTheirListLacks(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		leader := r.leader()
		follower := r.Controllers[slices.IndexFunc(r.Controllers, func(p *process) bool { return p != leader })]
		for _, node := range r.Nodes {
			listControllers(node, follower.Addr)
			node.Restart()
			r.mend()
		}
		follower.Kill()
		r.Primary(board).Kill()
		r.update(1000)
		r.mend()
		r.expectBoardOnEveryReplica(1000)
	})
}

// The controllers' records say which folders are strays, and a rebuild has no records.
func TestRebuildDoesNotTakeEmptyFoldersForIntact(t *testing.T) {
	tooManyEmpty := func(s *admin.Status) bool {
		return s.Trouble == "" && s.Serving == 0 && len(s.Unavailable) == 1 && strings.Contains(s.Unavailable[0].Reason, "empty disk")
	}
	scenario(t, testcluster.Options{}, func(r *rig) {
		// swap exchanges each node's folder for the one under its mount point, which is empty at first.
		swap := func() {
			r.KillAll()
			for _, p := range r.Nodes {
				r.must(errors.Join(os.MkdirAll(p.Dir+".other", 0o700), os.Rename(p.Dir, p.Dir+".swap"),
					os.Rename(p.Dir+".other", p.Dir), os.Rename(p.Dir+".swap", p.Dir+".other")))
			}
		}
		for boot, controllersSeeIt := range []bool{true, false} {
			r.update(1000)
			swap()
			if controllersSeeIt {
				startAll(slices.Concat(r.Controllers, r.Nodes)...)
				r.awaitStatus("too many are empty", tooManyEmpty)
			}
			r.unmount(r.Controllers...)
			startAll(slices.DeleteFunc(slices.Concat(r.Controllers, r.Nodes), (*process).Running)...)
			r.awaitStatus("too many are empty after a rebuild", tooManyEmpty)
			swap()
			r.mend()
			r.expectBoardOnEveryReplica(1000 * (boot + 1))
		}
	})
}

// The folder that is left happens to be current, which the controllers cannot know.
func TestControllersOnMostlyEmptyFoldersWaitForThePrimary(t *testing.T) {
	t.Parallel()
	for name, release := range map[string]func(r *rig, primary, spare *process){
		"until it returns":           func(_ *rig, primary, _ *process) { primary.Start() },
		"until all others are heard": func(_ *rig, _, spare *process) { spare.Start() },
		"until an operator steps in": func(r *rig, primary, spare *process) {
			output, err := r.Run("recover")
			if err == nil || !strings.Contains(string(output)+err.Error(), "that "+primary.Name+" took with other replicas") {
				r.t.Fatalf("a dry run said %s (%v)", output, err)
			}
			r.MustRun("recover", "--accept-data-loss", "--stopped", primary.Name+","+spare.Name)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, testcluster.Options{Nodes: 4, Partitions: 1}, func(r *rig) {
				r.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
				r.update(1000)
				keeper := r.leader()
				primary, backup, other := r.replicas(board)
				spare := r.Nodes[slices.IndexFunc(r.Nodes, func(p *process) bool { return p != primary && p != backup && p != other })]
				for _, seat := range r.Controllers {
					if seat.Kill(); seat != keeper {
						seat.Wipe()
					}
				}
				primary.Kill()
				spare.Kill() // with which the primary may have gone on
				startAll(r.Controllers...)
				r.awaitStatus("waiting for the primary", func(s *admin.Status) bool {
					return slices.ContainsFunc(s.Unavailable, func(p *admin.Problem) bool {
						return strings.Contains(p.Reason, "tallow recover") && slices.Equal(p.WaitsFor, []string{primary.Name})
					})
				})
				r.expectNoService(backup, "ZCARD", board)
				release(r, primary, spare)
				r.update(1000)
				r.expectBoard(2000)
			})
		})
	}
}
