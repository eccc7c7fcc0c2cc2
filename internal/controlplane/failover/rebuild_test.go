package failover

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// Controllers may rebuild the map, go back to an older folder before any node has taken it, and return to it later.
func TestRebuiltMapDoesNotVouchForVersionsThatItSkipped(t *testing.T) {
	base := &clustermap.Map{Cluster: 7, Version: 60, Eras: []clustermap.Era{{ID: 1, From: 1}}}
	offered := clustermap.Stamp{Cluster: 7, Era: 2, Version: 62}
	history := rebuild(base, []*control.Offer{{Stamp: offered}}, 0, Founding{Era: 3}, 0).Map.History()
	if !history.Contains(base.Stamp()) || !history.Contains(offered) {
		t.Error("the rebuilt map lacks one that it was built from")
	}
	if later := (clustermap.Stamp{Cluster: 7, Era: 2, Version: 63}); history.Contains(later) {
		t.Error("the rebuilt map vouches for a later one")
	}
}

func TestRebuildEndsAProcessThatSharesItsIncarnationWithAnother(t *testing.T) {
	node := &clustermap.Node{ID: 1, Name: "n1", Incarnation: 4}
	base := &clustermap.Map{Cluster: 7, Version: 60, Eras: []clustermap.Era{{ID: 1, From: 1}}, Nodes: []*clustermap.Node{node}}
	for era, goesOn := range map[clustermap.EraID]bool{1: true, 2: false} {
		welcomed := clustermap.Stamp{Cluster: 7, Era: era, Version: 50}
		offer := &control.Offer{Registration: control.Registration{Name: "n1"}, Running: node.Member(), Welcomed: welcomed, Stamp: welcomed}
		rebuilt := rebuild(base, []*control.Offer{offer}, 0, Founding{Era: 3}, 0).Map
		if rebuilt.Current(offer.Running) != goesOn {
			t.Errorf("a process that was welcomed in era %d: current is %v, want %v", era, !goesOn, goesOn)
		}
	}
}

func TestTwoRebuildsFromOneMapIssueDifferentIncarnations(t *testing.T) {
	base := &clustermap.Map{Cluster: 7, Version: 60, Nodes: []*clustermap.Node{{ID: 1, Name: "n1", Incarnation: 4}}}
	admit := func(era clustermap.EraID, after clustermap.Version) clustermap.Member {
		r := control.Registration{Level: clustermap.NewestLevel, Name: "n1", Boot: 1, Disk: 1}
		return rebuild(base, nil, after, Founding{Era: era}, 0).Apply(&Command{Registrations: []control.Registration{r}}).Admissions[0].Member
	}
	if first := admit(3, 0); first == admit(4, 0) || first == admit(3, 61+rebuildGap) {
		t.Errorf("%v is issued twice", first)
	}
}

func TestRemovedNodeStaysOutAfterARebuild(t *testing.T) {
	base := &clustermap.Map{Cluster: 7, Version: 60, Nodes: []*clustermap.Node{{ID: 1, Name: "n1", Incarnation: 4, Removed: true}}}
	state := rebuild(base, nil, 0, Founding{Era: 3}, 0)
	admitted := func(boot, disk uint64, seen clustermap.Version) bool {
		r := control.Registration{Level: clustermap.NewestLevel, Name: "n1", Boot: boot, Disk: disk, Seen: seen}
		return state.Apply(&Command{Registrations: []control.Registration{r}}).Admissions[0].Err == nil
	}
	if admitted(1, 1, 50) {
		t.Fatal("it came back on its old folder")
	}
	if !admitted(2, 2, 0) || !admitted(3, 2, state.Map.Version) {
		t.Error("it could not join with an empty folder, or restart on that")
	}
}

// rebuild has the controllers lose their state while every node runs.
func (s *script) rebuild() {
	var offers []*control.Offer
	for node := a; node <= spare; node++ {
		offers = append(offers, control.Holdings{Map: s.state.Map, Running: s.member(node)}.Offer(s.registration(node), clustermap.Stamp{}))
	}
	s.state = rebuild(s.state.Map, offers, 0, Founding{Era: 3}, 0)
	s.director = NewDirector(s.state, s.now)
}

func TestOnlyAWholeCopyMakesALaggardAfterARebuild(t *testing.T) {
	for name, test := range map[string]struct {
		before  func(*script)
		laggard bool
	}{
		"in the last set":     {func(*script) {}, true},
		"being filled":        {func(s *script) { s.record(a, b); s.wipe(c) }, false},
		"named, then emptied": {func(s *script) { s.wipe(c) }, false},
	} {
		s := newScript(t)
		test.before(s)
		s.rebuild()
		s.answer(a, 9)
		s.answer(b, 9)
		s.answer(c, 3)
		s.record(a, b)
		if got := s.state.Laggards()[0]; s.partition().Phase != clustermap.Active || (len(got) > 0) != test.laggard {
			t.Errorf("%s: the laggards are %v of %+v", name, got, s.partition())
		}
	}
}

// Controllers on old folders admit a node on an empty one, under the number that its own folder's process had.
func TestFolderFromAnotherHistoryIsNotTakenAtItsWord(t *testing.T) {
	s := newScript(t)
	base, stray := s.state.Map, s.registration(b)
	stray.Disk, stray.Holds = stray.Disk+100, []clustermap.Incarnation{s.member(b).Incarnation}
	for saved, believed := range map[clustermap.Version]bool{base.Version: true, base.Version + 1: false} {
		stray.Saved = clustermap.Stamp{Cluster: base.Cluster, Version: saved}
		s.state = rebuild(base, []*control.Offer{{Registration: stray, Stamp: stray.Saved}}, 0, Founding{Era: 3}, 0)
		s.director = NewDirector(s.state, s.now)
		s.startOn(b, stray)
		if s.state.Disks[b-1].holds(stray.Holds[0]) != believed {
			t.Errorf("a folder with map %d of %d: believed is %v", saved, base.Version, !believed)
		}
	}
}

// offerTo has a node that is starting offer a map, or a blank folder if that is nil.
func (s *script) offerTo(rebuilder *Rebuilder, node clustermap.NodeID, m *clustermap.Map) {
	r := s.registration(node)
	if m == nil {
		m, r.Disk, r.Seen = new(clustermap.Map), r.Boot, 0
	} else {
		r.Cluster, r.Seen, r.Saved = m.Cluster, m.Version, m.Stamp()
	}
	rebuilder.Hear(s.now, control.Holdings{Map: m}.Offer(r, clustermap.Stamp{}))
}

// rebuilderWithoutB has heard from all but b, which is down and in no set by the only map on offer. a has lost its folder.
func rebuilderWithoutB(s *script) *Rebuilder {
	s.kill(b)
	s.record(a, c)
	s.report(a, control.Report{SetChanges: []control.SetChange{{Partition: 1, Basis: s.state.Map.Partitions[1].Changed, InSync: s.members(a, c)}}})
	s.pass(2 * downAfter)
	rebuilder := NewRebuilder(NewState(), Founding{Era: 3})
	s.offerTo(rebuilder, c, s.state.Map)
	s.offerTo(rebuilder, spare, s.state.Map)
	s.offerTo(rebuilder, a, nil)
	return rebuilder
}

func TestRebuildWaitsForANodeThatMayHaveReturnedUnseen(t *testing.T) {
	s := newScript(t)
	if _, err := rebuilderWithoutB(s).Rebuild(s.now, false); err == nil || !strings.Contains(err.Error(), "wait for n2;") {
		t.Errorf("got %v", err)
	}
}

func TestRebuildWaitsForTheUnknownNodeThatSetItOff(t *testing.T) {
	s := newScript(t)
	later := s.state.Map.Stamp()
	later.Version++
	s.state.Overtaken = later.Version
	rebuilder := NewRebuilder(s.state, Founding{Era: 4})
	rebuilder.Expect("stranger", later)
	for node := a; node <= spare; node++ {
		s.offerTo(rebuilder, node, s.state.Map)
	}
	if _, err := rebuilder.Rebuild(s.now, false); err == nil || !strings.Contains(err.Error(), "wait for stranger;") {
		t.Errorf("got %v", err)
	}
}

func TestForcedRebuildCountsEachMissingReplicaAsAMember(t *testing.T) {
	s := newScript(t)
	state, err := rebuilderWithoutB(s).Rebuild(s.now, true)
	if err != nil {
		t.Fatal(err)
	}
	if set := state.Map.Partitions[0].InSync; !holdsNode(set, b) {
		t.Errorf("the set is %v", set)
	}
}

func TestRebuildKeepsWhatTheControllersDidWithNodesThatAreMissing(t *testing.T) {
	s := newScript(t)
	abandoned := s.state.Map
	s.rebuild()
	s.register(control.Registration{Level: clustermap.NewestLevel, Boot: 99, Disk: 99, Name: "newcomer"})
	s.apply(&Command{})
	s.state.Overtaken = abandoned.Version + 1
	rebuilder := NewRebuilder(s.state, Founding{Era: 4})
	for node := a; node <= spare; node++ {
		s.offerTo(rebuilder, node, abandoned)
	}
	if _, err := rebuilder.Rebuild(s.now, false); err == nil || !strings.Contains(err.Error(), "wait for newcomer;") {
		t.Errorf("got %v", err)
	}
	state, err := rebuilder.Rebuild(s.now, true)
	if err != nil {
		t.Fatal(err)
	}
	if state.Map.Partitions[0].Epoch <= s.partition().Epoch || state.LastIncarnation <= s.state.LastIncarnation {
		t.Error("an epoch or an incarnation is used again")
	}
}

func TestRebuildFromALaterMapWaitsForANodeThatOnlyTheControllersKnow(t *testing.T) {
	s := newScript(t)
	later := *s.state.Map
	later.Version += 100
	s.register(control.Registration{Level: clustermap.NewestLevel, Boot: 99, Disk: 99, Name: "newcomer"})
	s.state.Overtaken = later.Version
	rebuilder := NewRebuilder(s.state, Founding{Era: 4})
	for node := a; node <= spare; node++ {
		s.offerTo(rebuilder, node, &later)
	}
	if _, err := rebuilder.Rebuild(s.now, false); err == nil || !strings.Contains(err.Error(), "wait for newcomer;") {
		t.Errorf("got %v", err)
	}
}

func TestRebuildFromAMapThatListsNoFoldersTakesNoIntactNodeForEmpty(t *testing.T) {
	s := newScript(t)
	for _, node := range s.state.Map.Nodes {
		node.Disk, node.Holds = 0, nil
	}
	restarted := s.registration(b)
	restarted.Recall(s.state.Map)
	s.rebuild()
	s.startOn(b, restarted)
	s.answerAll()
	for _, answer := range s.state.Failovers[0].Latest {
		if answer.EmptyFor(s.partition().InSync[0]) {
			t.Errorf("%v counts as empty", answer.From)
		}
	}
}

func TestLaterRebuildFromOneMapGoesFurther(t *testing.T) {
	const now = 1_800_000_000
	base := newScript(t).state.Map
	base.Level = clustermap.Level5
	first, second := rebuild(base, nil, 0, Founding{Era: 3}, now).Map, rebuild(base, nil, 0, Founding{Era: 3}, now+60).Map
	if second.Version != first.Version+60 || second.Partitions[0].Epoch != first.Partitions[0].Epoch+60 {
		t.Errorf("map %d with epoch %d follows map %d with epoch %d", second.Version, second.Partitions[0].Epoch, first.Version, first.Partitions[0].Epoch)
	}
	if rise := rebuild(first, nil, 0, Founding{Era: 4}, now+60).Map.Partitions[0].Epoch - first.Partitions[0].Epoch; rise != rebuildGap+60 {
		t.Errorf("a minute after one rebuild, the next uses up %d epochs", rise)
	}
}

func TestRebuiltMapAdmitsNoProcessOfAnOlderCopy(t *testing.T) {
	node := &clustermap.Node{ID: 1, Name: "n1", Incarnation: 4}
	base := &clustermap.Map{Cluster: 7, Version: 60, Eras: []clustermap.Era{{ID: 1, From: 1}}, Nodes: []*clustermap.Node{node}}
	live, copied := clustermap.Stamp{Era: 1, Version: 50}, clustermap.Stamp{Era: 2, Version: 50}
	offer := &control.Offer{Registration: control.Registration{Name: "n1"}, Running: node.Member(), Welcomed: live, Stamp: base.Stamp()}
	m := rebuild(base, []*control.Offer{offer}, 0, Founding{Era: 3}, 0).Map
	if !m.Admits(node.Member(), live) {
		t.Error("the running process is refused")
	}
	if m.Admits(node.Member(), copied) || m.Admits(clustermap.Member{Node: 1, Incarnation: 5}, copied) {
		t.Error("a process of the copy is admitted")
	}
}
