package replica

import (
	"time"
)

// This file gathers all partitions' messages to a peer into frames, within the peer's window.

// startFrame makes sure that a frame leaves for p at the first Flush after delay.
func (h *Host) startFrame(p *peer, delay time.Duration) {
	if len(p.outbox) > 0 {
		p.sendBy = min(p.sendBy, h.now+delay)
		return
	}
	p.sendBy = h.now + delay
	var state health
	if p.silent {
		state |= deaf
	}
	if h.stalled {
		state |= stalled
	}
	p.outbox = appendFrameHeader(p.outbox, p.member.Incarnation, state)
}

func (h *Host) send(p *peer, m *message) { h.sendWithin(0, p, m) }

// sendWithRound leaves m for the next frame, which a round or its echo brings on if anyone waits.
func (h *Host) sendWithRound(p *peer, m *message) { h.sendWithin(h.tuning.Heartbeat, p, m) }

func (h *Host) sendWithin(delay time.Duration, p *peer, m *message) {
	h.startFrame(p, delay)
	if p.outbox = m.appendTo(p.outbox); len(p.outbox) >= h.tuning.ChunkBytes {
		h.flushPeer(p)
	}
}

// flushPeers sends the frames that are due.
func (h *Host) flushPeers() {
	for _, p := range h.peers {
		h.hedge(p)
	}
	for _, p := range h.peers {
		h.stepRounds(p)
		if h.vitals.Probe(h.now, &p.link) {
			h.startFrame(p, 0)
		}
		h.flushIfDue(p)
	}
}

func (h *Host) flushIfDue(p *peer) {
	if len(p.outbox) > 0 && p.sendBy <= h.now {
		h.flushPeer(p)
	}
}

func (h *Host) flushPeer(p *peer) {
	h.addRounds(p)
	h.addPulse(p)
	h.stats.BytesSent += uint64(len(p.outbox))
	h.network.Send(p.member, p.outbox)
	p.outbox, p.sentAt = p.outbox[:0], h.now
	p.frames++
	if cap(p.outbox) > min(4*h.tuning.ChunkBytes, MaxLentFrame) {
		p.outbox = nil
	}
}

// waitForRoom has f's replica stepped again when p acknowledges something.
func (p *peer) waitForRoom(f *follower) {
	if !f.blocked {
		f.blocked, p.blocked = true, append(p.blocked, f)
	}
}

// release gives bytes back to the window.
func (p *peer) release(bytes int) {
	if bytes == 0 {
		return
	}
	p.unacked -= bytes
	for _, f := range p.blocked {
		f.blocked = false
		f.replica.Touch()
	}
	p.blocked = p.blocked[:0]
}
