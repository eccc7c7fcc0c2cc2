package replica

import (
	"lanternfall.example/tallow/internal/proto/control"
)

// Writes go on while the controllers are down, and those then can't tell a log that has shrunk meanwhile (R7).
// So nodes also tell their peers how far their logs are synced, and a peer reports that for a node that it has lost.

// peerMarks is what a peer and this node have told each other of their logs.
type peerMarks struct{ mark, toldMark control.Mark }

func (h *Host) tellMark(p *peer) {
	if h.synced > p.toldMark {
		p.toldMark = h.synced
		h.sendWithin(h.tuning.Heartbeat, p, &message{kind: kindMark, mark: h.synced}) // it needs no frame of its own
	}
}

// PeerMarks returns the last mark of every peer. While no controller records them, the node should save them for its next start.
func (h *Host) PeerMarks() []control.PeerMark { return h.marksOf(func(*peer) bool { return true }) }

func (h *Host) marksOfSuspects() []control.PeerMark {
	return h.marksOf(func(p *peer) bool { return p.suspected })
}

func (h *Host) marksOf(isWanted func(*peer) bool) (marks []control.PeerMark) {
	for _, p := range h.peers {
		if p.mark != 0 && isWanted(p) {
			marks = append(marks, control.PeerMark{Member: p.member, Durable: p.mark})
		}
	}
	return marks
}
