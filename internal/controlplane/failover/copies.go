package failover

import (
	"fmt"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A change of the number of copies is one number in the map. The steward then moves each partition to a
// target of that size, and its primary changes the quorum (R17).
// A census on an older map does without two machines, so no quorum falls until three have saved the lower number (R18).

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
		if e.Lowering = 0; copies == clustermap.LeastCopies && e.Map.Level >= clustermap.Level6 {
			e.Lowering = e.Map.Version
		}
	}
}

// knownLowering returns [State.Lowering] once enough nodes have saved it, and zero before.
func (d *Director) knownLowering() clustermap.Version {
	if since := d.state.Lowering; since != 0 && (d.isKnown(since) || broken.Rule("R18 a quorum falls before three machines know")) {
		return since
	}
	return 0
}

func (e *edit) confirmLowering(version clustermap.Version) {
	if version == e.Lowering {
		e.Lowering = 0
	}
}

// lowersEarly reports whether a change would lower a quorum while too few nodes know that it may.
func (s *State) lowersEarly(c *SetChange) bool {
	return s.Lowering != 0 && c.ExtraQuorum < s.Map.Partitions[c.Partition].ExtraQuorum
}
