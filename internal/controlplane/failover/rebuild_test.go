package failover

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// Controllers may rebuild the map, go back to an older folder before any node has taken it, and return to it later.
func TestRebuiltMapDoesNotVouchForVersionsThatItSkipped(t *testing.T) {
	base := &clustermap.Map{Cluster: 7, Version: 60, Eras: []clustermap.Era{{ID: 1, From: 1}}}
	offered := clustermap.Stamp{Cluster: 7, Era: 2, Version: 62}
	history := rebuild(base, []*control.Offer{{Stamp: offered}}, 0, Founding{Era: 3}).Map.History()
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
		rebuilt := rebuild(base, []*control.Offer{offer}, 0, Founding{Era: 3}).Map
		if rebuilt.Current(offer.Running) != goesOn {
			t.Errorf("a process that was welcomed in era %d: current is %v, want %v", era, !goesOn, goesOn)
		}
	}
}

func TestRemovedNodeStaysOutAfterARebuild(t *testing.T) {
	base := &clustermap.Map{Cluster: 7, Version: 60, Nodes: []*clustermap.Node{{ID: 1, Name: "n1", Incarnation: 4, Removed: true}}}
	state := rebuild(base, nil, 0, Founding{Era: 3})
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
	s.state = rebuild(s.state.Map, offers, 0, Founding{Era: 3})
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
		s.state = rebuild(base, []*control.Offer{{Registration: stray, Stamp: stray.Saved}}, 0, Founding{Era: 3})
		s.director = NewDirector(s.state, s.now)
		s.startOn(b, stray)
		if s.state.Disks[b-1].holds(stray.Holds[0]) != believed {
			t.Errorf("a folder with map %d of %d: believed is %v", saved, base.Version, !believed)
		}
	}
}
