package failover

import (
	"fmt"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A change of the number of copies is one number in the map. The steward then moves each partition to a
// target of that size, and its primary changes the quorum (R17).

func (s *State) checkCopies(copies int) error {
	if err := clustermap.CheckCopies(copies); err != nil || copies <= s.Map.Copies() {
		return err
	}
	if hasOnlyThreeCopies(s.Map.Level) {
		return errCopiesNeedLevel
	}
	machines := make(map[string]bool)
	for _, node := range s.Map.Nodes {
		if placement.Usable(node) {
			machines[node.Machine] = true
		}
	}
	if len(machines) < copies {
		return fmt.Errorf("%d copies need working nodes on %[1]d machines, and there are %d; start more nodes first", copies, len(machines))
	}
	return nil
}

func (e *edit) setCopies(copies int) {
	if copies != e.Map.Copies() {
		e.changeMap().ExtraCopies = uint8(copies - clustermap.LeastCopies)
		e.askForBalance()
	}
}
