package failover

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"lanternfall.example/tallow/internal/proto/control"
)

// A data folder can be copied, so a start on it does not prove that its last process has ended.

// ErrNameInUse refuses a registration for now: the other process may be about to stop.
var ErrNameInUse = errors.New("another process is running under this name")

func (d *Director) contested(r control.Registration) error {
	node := d.state.Map.NodeNamed(r.Name)
	if node == nil || d.silent(node.ID) {
		return nil
	}
	disk, err := d.state.Disks[node.ID-1], d.state.vet(r)
	switch {
	case errors.Is(err, ErrLostHistory) && d.nodes[node.ID-1].reported:
		// The process that is running agrees with the map, so this one is from a copy of the cluster.
	case err != nil || slices.Contains(disk.Boots, r.Boot):
		return nil
	case disk.ID == r.Disk && r.PeerAddr == node.PeerAddr && r.Durable >= disk.Durable && !d.nodes[node.ID-1].reported:
		return nil // it looks like a restart. Any other waits until a new leader has had the time to hear the last process
	}
	return fmt.Errorf("%w: %q is at %s", ErrNameInUse, r.Name, node.PeerAddr)
}

// originalMayRun reports whether a folder has turned up on another host, while the process that last wrote to it may be
// only cut off. That one could go on serving with another that is cut off too, so the newcomer must not answer for it (R16).
// Addresses and closed links prove nothing, so this decides only where the node itself could not tell.
func (d *Director) originalMayRun(r control.Registration) bool {
	m := d.state.Map
	node := m.NodeNamed(r.Name)
	if node == nil || r.Saved.Era != m.Stamp().Era { // controllers that stopped with it could not see how it ended
		return false
	}
	disk, w := &d.state.Disks[node.ID-1], &d.nodes[node.ID-1]
	current := disk.Run
	current.Until, current.Host = m.Version+1, hostOf(node.PeerAddr)
	current.Ended = node.Stopping || w.ended || disk.Ended && !w.reported
	return slices.ContainsFunc(append([]Run{current}, disk.Earlier...), func(run Run) bool {
		ended := run.Ended || slices.Contains(run.Holds, r.Ended)
		return run.left(r) && !ended && run.Host != "" && run.Host != hostOf(r.PeerAddr)
	})
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address) // a node has checked its own
	return host
}
