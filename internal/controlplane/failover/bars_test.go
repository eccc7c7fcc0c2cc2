package failover

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

func (s *script) restartWith(node clustermap.NodeID, access clustermap.Access) {
	r := s.registration(node)
	r.Access = access
	s.register(r)
	s.report(node, control.Report{})
}

func (s *script) expectBars(want ...clustermap.Bar) {
	s.Helper()
	for i, node := range s.state.Map.Nodes {
		if node.Bar != want[i] {
			s.Errorf("node %d: %v; want: %v", node.ID, node.Bar, want[i])
		}
	}
}

func TestBarsFollowTheMajorityThroughAChangeOfPassword(t *testing.T) {
	const none, other = clustermap.NoBar, clustermap.OtherPassword
	s := newScript(t)
	for node := a; node <= spare; node++ {
		s.restartWith(node, clustermap.Access{Password: 1})
	}
	s.restartWith(a, clustermap.Access{Password: 1, TLS: true})
	s.expectBars(clustermap.OtherTLS, none, none, none)
	s.restartWith(a, clustermap.Access{Password: 2})
	s.restartWith(b, clustermap.Access{Password: 2})
	s.expectBars(other, other, none, none)
	s.restartWith(c, clustermap.Access{Password: 2})
	s.expectBars(none, none, none, other)
	s.restartWith(spare, clustermap.Access{Password: 2})
	s.expectBars(none, none, none, none)
}

func TestNodeStartedAfterAChangeOfSecretIsNotBarred(t *testing.T) {
	const none, underOld, underNew = clustermap.NoBar, 1, 2
	s := newScript(t)
	for node := a; node <= spare; node++ {
		s.restartWith(node, clustermap.Access{Password: underOld})
		s.report(node, control.Report{Passwords: []uint64{underNew}})
	}
	for node := a; node < spare; node++ {
		s.restartWith(node, clustermap.Access{Password: underNew})
		s.expectBars(none, none, none, none)
	}
	s.director = NewDirector(s.state, s.now)
	s.report(a, control.Report{})
	s.expectBars(none, none, none, none)
	s.restartWith(spare, clustermap.Access{Password: 3})
	s.expectBars(none, none, none, clustermap.OtherPassword)

	s.mustOrder(Order{Users: &clustermap.Users{OwnPassword: true}})
	s.expectBars(none, none, none, none)
}

func TestBarredPrimaryYieldsAndIsGivenNothingBack(t *testing.T) {
	s := newScript(t)
	s.report(a, control.Report{Usage: &control.Usage{BadCertificate: true}})
	s.pass(time.Second)
	if successor := s.partition().Successor; successor != b {
		t.Fatalf("the successor is %d", successor)
	}
	s.resign(a, b)
	for _, node := range []clustermap.NodeID{a, b, c} {
		s.answer(node, 1)
	}
	s.record(b, a, c)
	s.mustOrder(Order{Retargets: []Retarget{{Goal: Goal{Target: placement.Target{a, b, c}, Prompt: true, Cause: placement.Operator}}}})
	s.pass(time.Minute)
	s.expect(2, clustermap.Active, b)
	if s.partition().Successor != 0 || s.state.Goals[0].Prompt {
		t.Errorf("the successor is %d, and the goal %+v", s.partition().Successor, s.state.Goals[0])
	}
}
