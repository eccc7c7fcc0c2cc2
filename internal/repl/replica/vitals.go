package replica

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/vitals"
)

// This file connects a Host to package vitals, which tells whether it is much slower than its peers.

// Examine takes what the node has measured of itself. Call it once in each [vitals.Period].
func (h *Host) Examine(sample vitals.Sample) {
	self := h.clusterMap.Node(h.self.Node)
	links := make([]*vitals.Link, 0, len(h.peers))
	for _, p := range h.peers {
		if node := h.clusterMap.Node(p.member.Node); node.Machine != self.Machine {
			p.link.Machine, p.link.Distant = node.Machine, node.Zone != self.Zone
			links = append(links, &p.link)
		}
	}
	before := h.vitals.Limp()
	h.vitals.HasLevel7 = h.clusterMap.Level >= clustermap.Level7
	h.vitals.Examine(h.now, sample, links)
	h.reportNow = h.reportNow || h.vitals.Limp() != before
}

// WantsTrials is [vitals.Monitor.WantsTrials].
func (h *Host) WantsTrials() bool { return h.vitals.WantsTrials() }

// CountPackets adds to the packets that the node has sent to member.
func (h *Host) CountPackets(member clustermap.Member, packets vitals.Packets) {
	if p := h.peer(member.Node); p != nil && p.member == member {
		p.link.Count(packets)
	}
}

// addPulse puts the node's vitals at the end of a frame that is about to leave, if they are due.
func (h *Host) addPulse(p *peer) {
	if pulse, due := h.vitals.Pulse(h.now, &p.link); due {
		p.outbox = (&message{kind: kindPulse, pulse: &pulse}).appendTo(p.outbox)
	}
}

// ailing reports whether p should be kept off the path of commits and reads, while another backup works.
func (p *peer) ailing() bool { return p.link.Condition() != vitals.Well }

// limps reports whether this node is slow just now, and the controllers have barred it for that.
func (h *Host) limps() bool {
	return h.vitals.Limp() != clustermap.NoBar && h.clusterMap.Node(h.self.Node).Bar.IsLimp()
}
