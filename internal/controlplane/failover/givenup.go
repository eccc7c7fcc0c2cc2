package failover

import (
	"errors"
	"maps"

	"lanternfall.example/tallow/internal/proto/control"
)

var (
	// ErrGivenUp refuses a folder whose map the controllers lack only because a forced recovery has left it behind, or because it has run in a drill.
	ErrGivenUp = errors.New("the cluster has gone on without the history in its folder")
	// ErrUndecided refuses such a folder for now: it may be the controllers that are behind.
	ErrUndecided = errors.New("the history in its folder was given up or is a drill's, and too few other nodes have started to tell which one to go on with")
)

// dismiss returns nil if r's map, which the controllers lack, counts against them. One that was given up or is a stray does
// only if over a quorum of machines have gone back, as they do when an operator goes back on purpose.
func (d *Director) dismiss(r control.Registration) error {
	m := d.state.Map
	if !r.Stray && (!r.GivenUp || m.Generation() == 0) {
		return nil
	}
	d.givenUp[r.Machine] = true
	wentBack, absent := maps.Clone(d.givenUp), make(map[string]bool)
	for _, id := range d.absentees() {
		node := m.Node(id)
		if absent[node.Machine] = true; node.Forgot {
			wentBack[node.Machine] = true
		}
	}
	switch {
	case len(absent) <= m.Quorum():
		return ErrGivenUp
	case len(wentBack) <= m.Quorum():
		return ErrUndecided
	}
	return nil
}
