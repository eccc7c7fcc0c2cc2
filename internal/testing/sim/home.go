package sim

import (
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// FirstHomeSeed begins the seeds in which an operator keeps changing the home zones, and a key's edges.
const FirstHomeSeed = 2 * FirstEdgeSeed

const ledFromHome Event = "led from home"

func (p *plan) allowHome() {
	p.zones = max(p.zones, 2)
	p.faults = append(p.faults, slices.Repeat([]fault{{"order: home", (*world).orderHome, always}}, 1+len(p.faults)/4)...)
}

func (w *world) orderHome(inst *instance) (cancel func()) {
	zones := []string{inst.machine.zone, pick(w.random, w.machines...).zone}
	w.order(failover.Order{Home: &failover.HomeOrder{Zones: zones[:pick(w.random, 0, 1, 1, 1, 2, 2)]}})
	return nil
}

// requireHomecoming demands that each partition with a sound replica at home comes to be led from there, unless it is pinned.
// It draws nothing in a run without a home. After a jam, primaries stay put for two minutes.
func (w *world) requireHomecoming() {
	if len(w.maps.latest.Home) == 0 {
		return
	}
	var goals []failover.Goal
	w.awaitFor(3*patience, func() string {
		w.ask(nil, func(view *controller.View) { goals = view.Goals })
		m := w.maps.latest
		if len(goals) == 0 {
			return "the controllers do not answer"
		}
		for _, p := range m.Partitions {
			canLead := func(r clustermap.Replica) bool { return !m.IsAway(r.Node) && m.Node(r.Node).Bar == clustermap.NoBar }
			if !m.IsAway(p.Primary().Node) {
				w.saw(ledFromHome)
			} else if !goals[p.ID].Pinned && slices.ContainsFunc(p.Replicas, canLead) {
				return fmt.Sprintf("partition %d is led from outside %v, with the goal %+v", p.ID, m.Home, goals[p.ID])
			}
		}
		return ""
	})
}
