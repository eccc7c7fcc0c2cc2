package failover

import (
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

func (s *script) refound(era clustermap.EraID) {
	s.director = NewDirector(s.state, s.now)
	s.apply(&Command{Level: clustermap.NewestLevel})
	s.apply(&Command{Founding: &Founding{Era: era}})
}

func (s *script) restartAt(node clustermap.NodeID, address string) {
	r := s.registration(node)
	r.ClientAddr = address
	s.register(r)
}

// expectAddresses has a client update its routes at a node.
func (s *script) expectAddresses(routes *clustermap.Routes, at clustermap.NodeID, want ...string) *clustermap.Routes {
	s.Helper()
	routes, err := routes.Apply(s.state.Map.AppendRoutes(nil, routes.Version, at))
	if err != nil || !slices.Equal(routes.Addrs[:len(want)], want) {
		s.Fatalf("node %d gives %+v (%v), want the addresses %q", at, routes, err, want)
	}
	return routes
}

func newScriptWithAddresses(t *testing.T) *script {
	s := newScript(t)
	s.restartAt(a, "live-a")
	s.restartAt(b, "live-b")
	s.restartAt(c, "live-c")
	return s
}

func TestCopyOfAClusterGivesOutOnlyItsOwnAddresses(t *testing.T) {
	s := newScriptWithAddresses(t)
	s.refound(2)
	s.restartAt(a, "copy-a")
	routes := s.expectAddresses(new(clustermap.Routes), a, "copy-a", "copy-a", "copy-a")
	s.refound(3) // which a has run through
	s.report(a, control.Report{})
	routes = s.expectAddresses(routes, a, "copy-a", "copy-a", "copy-a")
	s.expectAddresses(new(clustermap.Routes), a, "copy-a", "copy-a", "copy-a")
	s.restartAt(b, "copy-b")
	s.expectAddresses(routes, a, "copy-a", "copy-b", "copy-a")
}

func TestRestartOfTheControllersHidesNoNodeThatReports(t *testing.T) {
	s := newScriptWithAddresses(t)
	s.refound(2)
	earlier := s.expectAddresses(new(clustermap.Routes), b, "live-a", "live-b", "live-c")
	s.restartAt(a, "live-a")
	s.expectAddresses(earlier, a, "live-a", "live-b", "live-c")
	fresh := s.expectAddresses(new(clustermap.Routes), a, "live-a", "live-a", "live-a")
	s.pass(0)
	s.expectAddresses(fresh, a, "live-a", "live-b", "live-c")
}
