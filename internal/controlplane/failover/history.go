package failover

import (
	"errors"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// rememberedEras bounds Map.Eras.
const rememberedEras = 64

// ErrLostHistory means that a node has acted on a map that the controllers lack.
var ErrLostHistory = errors.New("the controllers have lost history")

// Founding describes a controllers' group. It is the first command of each of its leaders.
type Founding struct {
	Era         clustermap.EraID
	Controllers []string
}

// beginEra only passes over a version if the era has begun already. The last leader's folder may end in
// a change that it never committed, and must not pass for another map of that version if it is the only one left.
func (e *edit) beginEra(f *Founding) {
	m := e.changeMap()
	if len(m.Eras) > 0 && m.Stamp().Era == f.Era {
		if broken.Rule("controllers two leaders use one version") {
			return
		}
		m.Version++
		return
	}
	m.Controllers = f.Controllers
	e.addEras(clustermap.Era{ID: f.Era, From: m.Version})
}

func (e *edit) addEras(eras ...clustermap.Era) {
	m := e.changeMap()
	eras = slices.Concat(m.Eras, eras)
	m.Eras = eras[max(len(eras)-rememberedEras, 0):]
	callRoll(m, e.LastIncarnation)
}

// resumeEra is for controllers that may have gone on from this very state before. The versions after taken count as skipped,
// so a node that has one of them from the forgotten history shows these controllers to be out of date.
func (e *edit) resumeEra(unixSeconds int64, taken clustermap.Version) {
	eras := leapVersions(e.before, e.before.Version, e.before.Stamp().Era, unixSeconds)
	if known := e.before.Eras; taken != 0 && len(known) > 0 && !broken.Rule("R15 versions that were issued unawares stay in the history") {
		eras[0].From = min(eras[0].From, max(taken, known[len(known)-1].From)+1)
	}
	e.changeMap().Version = eras[1].From
	e.addEras(eras...)
	e.Doubt(false)
}

// leapVersions returns two eras with which to go on from a version. The first has the versions that are skipped, under
// an ID that no map has, so a node that has taken one of those from other controllers shows these to be out of date.
func leapVersions(m *clustermap.Map, from clustermap.Version, era clustermap.EraID, unixSeconds int64) []clustermap.Era {
	var dated uint32
	for _, p := range m.Partitions {
		dated = max(dated, p.Dated)
	}
	to, _ := leap(m, from, dated, unixSeconds)
	return []clustermap.Era{{ID: ^era, From: from + 1}, {ID: era, From: to}}
}

// settle notes how far the map has come that the next command is planned on, and that is therefore committed.
// A group that idles on old folders gains no standing by that.
func (s *State) settle() { s.Settled = max(s.Settled, s.Map.LastChangeWithNodes()) }

// Needs returns a map that another state must have passed through, if it is to replace this one without loss.
func (s *State) Needs() clustermap.Stamp {
	switch {
	case s.Overtaken != 0:
		return clustermap.Stamp{Cluster: s.Map.Cluster, Era: s.OvertakenEra, Version: s.Overtaken}
	case s.Map.Created():
		return s.Map.History().StampAt(s.Settled)
	}
	return clustermap.Stamp{}
}

// Halted returns why the controllers refuse to change anything, or nil.
func (s *State) Halted() error {
	if s.Overtaken == 0 {
		return nil
	}
	return lostHistory(s.Overtaken)
}

func lostHistory(version clustermap.Version) error {
	return fmt.Errorf("%w: their folders lack map version %d, which a node has seen", ErrLostHistory, version)
}
