package replica

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
)

// This file chooses which backups confirm a primary's reads. Those need only a quorum, the partners. A node takes as few
// partners as will cover its partitions, so that each round carries as much as it can. Any other backup is asked when a partner is late.
// Entries go to all backups. Those of a hot partition, and any full batch, wait for no round.

const (
	// A round is late after this many times the usual, and leastLate at least.
	lateFactor, leastLate = 3, time.Millisecond
	// A peer gives way to one whose rounds take half as long and are this much shorter, as one in the same zone does.
	leastGain = 500 * time.Microsecond
	// A batch of so many entries, or so many bytes, is worth a frame and a sync of its own.
	fullBatch, fullBatchBytes = 8, 32 << 10
)

// rankPeers orders the peers as partners. Each in turn is the one that backs up the most
// partitions that are led here and lack a partner. Ties go round the ring of nodes, which spreads the duty.
func (h *Host) rankPeers() {
	var uncovered []*leader
	for _, r := range h.replicas {
		if r != nil && r.lead != nil && len(r.lead.voters) >= r.lead.quorum() {
			uncovered = append(uncovered, r.lead)
		}
	}
	for _, p := range h.peers {
		p.rank = len(h.peers)
	}
	for rank := 0; len(uncovered) > 0; rank++ {
		covers := make([]int, len(h.peerByNode))
		var candidates []*peer
		for _, l := range uncovered {
			for _, p := range l.voters {
				covers[p.member.Node]++
				if covers[p.member.Node] == 1 && p.rank > rank {
					candidates = append(candidates, p)
				}
			}
		}
		best := slices.MinFunc(candidates, func(a, b *peer) int {
			aNode, bNode := a.member.Node, b.member.Node
			return cmp.Or(cmp.Compare(covers[bNode], covers[aNode]), cmp.Compare(aNode-h.self.Node, bNode-h.self.Node))
		})
		best.rank = rank
		uncovered = slices.DeleteFunc(uncovered, func(l *leader) bool {
			return l.hasFollowers(l.quorum(), func(f *follower) bool { return f.counts && f.peer.rank <= rank })
		})
	}
}

// isBetterThan reports whether p is the better partner.
func (p *peer) isBetterThan(other *peer) bool {
	if broken.Rule("reads are confirmed by a backup that is ailing") {
		return p.rank < other.rank
	}
	switch {
	case p.silent != other.silent:
		return other.silent
	case p.ailing() != other.ailing():
		return other.ailing()
	case p.asking.late != other.asking.late:
		return other.asking.late
	case p.isMuchSlowerThan(other) || other.isMuchSlowerThan(p):
		return p.asking.usualWithSync < other.asking.usualWithSync
	}
	return p.rank < other.rank
}

func (p *peer) isMuchSlowerThan(other *peer) bool {
	usual := other.asking.usualWithSync
	return usual > 0 && p.asking.usualWithSync > usual+max(usual, leastGain)
}

// chooseVoters returns the peers that should confirm the next reads.
func (l *leader) chooseVoters() (chosen bestPeers) {
	for _, p := range l.voters {
		chosen.offer(p, l.quorum())
	}
	return chosen
}

// requestSync has the follower asked to sync what it is being sent, as soon as anyone waits for that.
func (f *follower) requestSync(entries, bytes int) {
	r, now, link := f.replica, f.replica.host.now, &f.peer.asking
	raced := r.lead.heat.hot && entries > 0 || entries >= fullBatch || bytes >= fullBatchBytes
	joining := !f.counts || f.needs != 0 || r.config.Successor != 0
	switch {
	case raced || joining || f.nudge && f.applyAwaited():
		link.syncAtOnce(now)
	case f.synced < r.End().Seq:
		link.needSync(now)
	default:
		link.needSync(now + r.host.tuning.Linger)
	}
}

// hedge turns to the other backups when a peer's round has become late.
func (h *Host) hedge(p *peer) {
	link := &p.asking
	if link.late || !link.inFlight() {
		return
	}
	link.late = p.silent || h.now-link.timed.began > max(lateFactor*(*link.usualTime(link.timed.ask)), leastLate)
	if !link.late {
		return
	}
	h.askOtherVoters(p)
}
