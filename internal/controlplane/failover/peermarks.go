package failover

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// A process that this leader never heard may have written much since its last recorded mark. Its peers know how much (R7).

func (d *Director) hearPeerMark(mark control.PeerMark) {
	switch late := (NodeMark{Member: mark.Member, Durable: mark.Durable}); {
	case broken.Rule("R7 a peer's word on a log counts for nothing"):
	case d.state.Map.Current(mark.Member):
		w := &d.nodes[mark.Member.Node-1]
		w.durable = max(w.durable, mark.Durable)
	case d.state.exposes(late) && !slices.Contains(d.lateMarks, late):
		d.lateMarks = append(d.lateMarks, late)
	}
}

// peerPatience is how long a registration waits for a peer that is not heard. That outlasts the redialling after a
// cut has healed. It must end, since a peer that died in the same power cut may never return.
const peerPatience = 5 * time.Second

// A peerWait is that of the processes that have asked to take a node's place.
type peerWait struct {
	firstAsked, lastAsked time.Time
	// waited leaves out the time in which none was asking, since what kept it away may have kept the peers away too.
	waited time.Duration
}

func (w *peerWait) begun() bool { return !w.firstAsked.IsZero() }

func (w *peerWait) noteAsking(now time.Time) {
	if !w.begun() {
		w.firstAsked, w.lastAsked = now, now
	}
	w.waited += min(now.Sub(w.lastAsked), silentAfter)
	w.lastAsked = now
}

// awaitsPeers reports whether a folder without an exact mark is put off, until each node that may run has said what it knows.
// That includes one that is down, which may only have been cut off from the controllers.
func (d *Director) awaitsPeers(r control.Registration) bool {
	m := d.state.Map
	node := m.NodeNamed(r.Name)
	if node == nil || !m.Created() {
		return false
	}
	wait := &d.nodes[node.ID-1].successors
	wait.noteAsking(d.now)
	return r.Unmarked && r.Disk == node.Disk && wait.waited < peerPatience && slices.ContainsFunc(m.Nodes, func(other *clustermap.Node) bool {
		return !other.Removed && !other.Dormant && !d.nodes[other.ID-1].hasToldMarks(wait.firstAsked)
	})
}

// hasToldMarks is true of a node that has restarted, since its registration has those that it saved. One that runs
// reports a peer's mark only once it has missed that peer, which it may not have in its first report after a pause.
func (w *nodeWatch) hasToldMarks(since time.Time) bool {
	return w.successors.begun() || w.reported && w.heard.After(since) && w.heard.Sub(w.healthySince) >= control.HeartbeatInterval
}

// reachedByPeers returns the highest mark that any offer has for a process.
func reachedByPeers(process clustermap.Member, offers []*control.Offer) (reached control.Mark) {
	for _, offer := range offers {
		for _, mark := range offer.Registration.PeerMarks {
			if mark.Member == process {
				reached = max(reached, mark.Durable)
			}
		}
	}
	return reached
}
