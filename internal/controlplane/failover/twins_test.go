package failover

import (
	"errors"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

func TestCopyOfAFolderWaitsWhileTheOriginalRuns(t *testing.T) {
	s := newScript(t)
	twin := s.registration(a)
	expectRefusal := func(when string) {
		t.Helper()
		if err := s.director.Register(s.now, twin); !errors.Is(err, ErrNameInUse) {
			t.Fatalf("%s, the copy got %v", when, err)
		}
	}
	expectRefusal("while the original reports")
	s.restart(a)
	s.pass(10 * time.Second)
	expectRefusal("after the original has restarted")

	s.kill(a)
	if err := s.director.Register(s.now, twin); err != nil {
		t.Errorf("once the original has gone: %v", err)
	}
}

func TestRestartUnderANewLeaderDoesNotWait(t *testing.T) {
	s := newScript(t)
	s.director = NewDirector(s.state, s.now)
	if err := s.director.Register(s.now, s.registration(a)); err != nil {
		t.Error(err)
	}
}

func (s *script) cutOff(node clustermap.NodeID) { s.quiet[node] = true }

// stuckAfterReplacement ends the primary and a backup, and starts both again on their folders or on copies.
func stuckAfterReplacement(t *testing.T, end func(*script, clustermap.NodeID), start func(*control.Registration)) bool {
	s, pair := newScript(t), []clustermap.NodeID{a, b}
	folders := map[clustermap.NodeID]control.Registration{}
	for _, node := range pair {
		s.state.Map.Node(node).PeerAddr = "here:1"
		s.state.Disks[node-1].Holds = []clustermap.Incarnation{s.member(node).Incarnation} // the script starts below Level2
		s.report(node, control.Report{Durable: 100})
	}
	s.pass(2 * markInterval)
	for _, node := range pair {
		r := s.registration(node)
		r.Saved, r.PeerAddr, r.Holds = s.state.Map.Stamp(), "here:1", s.state.Disks[node-1].Holds
		folders[node] = r
	}
	for _, node := range pair {
		end(s, node)
	}
	s.pass(downAfter)
	for _, node := range pair {
		s.director.HungUp(s.member(node)) // a silent link times out
		r := folders[node]
		start(&r)
		if err := s.director.Register(s.now, r); err != nil {
			t.Fatal(err)
		}
		s.settle()
	}
	s.answerAll()
	return s.partition().Phase == clustermap.Sealing
}

func inPlace(*control.Registration) {}

func TestFoldersOnOtherHostsAnswerOnlyForProcessesThatHaveEnded(t *testing.T) {
	cutOff := (*script).cutOff
	newAddress := func(r *control.Registration) { r.PeerAddr = "elsewhere:1" }
	for name, test := range map[string]struct {
		end   func(*script, clustermap.NodeID)
		start func(*control.Registration)
		stuck bool
	}{
		"cut off, at another address": {cutOff, newAddress, true},
		"proven to have ended":        {cutOff, func(r *control.Registration) { newAddress(r); r.Ended = r.Holds[0] }, false},
		"relabelled":                  {cutOff, func(r *control.Registration) { r.Machine += "-new" }, false},
		"after a power cut":           {cutOff, inPlace, false},
		"killed":                      {func(s *script, node clustermap.NodeID) { s.kill(node) }, newAddress, false},
		"with the controllers":        {cutOff, func(r *control.Registration) { newAddress(r); r.Saved.Era++ }, false},
		"killed, before an election": {func(s *script, node clustermap.NodeID) {
			s.report(node, control.Report{})
			s.kill(node)
			s.pass(2 * markInterval)
			s.director = NewDirector(s.state, s.now)
		}, newAddress, false},
		"cut off, and after a start on an empty folder there": {func(s *script, node clustermap.NodeID) {
			s.cutOff(node)
			empty := s.registration(node)
			empty.Disk, empty.PeerAddr = empty.Boot, "elsewhere:1"
			s.register(empty)
			s.report(node, control.Report{Stopping: true})
		}, newAddress, true},
		"stopped": {func(s *script, node clustermap.NodeID) {
			s.report(node, control.Report{Stopping: true})
			s.cutOff(node)
		}, newAddress, false},
	} {
		if stuck := stuckAfterReplacement(t, test.end, test.start); stuck != test.stuck {
			t.Errorf("%s: stuck is %v", name, stuck)
		}
	}
}

func TestWaitingCopyDoesNotWinAnElectionOfTheControllers(t *testing.T) {
	s := newScript(t)
	behind, elsewhere := s.registration(a), s.registration(a)
	s.report(a, control.Report{Durable: 100})
	s.pass(2 * markInterval)
	elsewhere.PeerAddr, elsewhere.Durable = "elsewhere:1", 100
	s.director = NewDirector(s.state, s.now)
	for _, twin := range []control.Registration{behind, elsewhere} {
		if err := s.director.Register(s.now, twin); !errors.Is(err, ErrNameInUse) {
			t.Errorf("%+v got %v", twin, err)
		}
	}
}
