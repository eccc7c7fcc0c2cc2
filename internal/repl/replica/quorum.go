package replica

import (
	"cmp"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file counts backups, for any size of quorum.

// quorum returns how many counted backups must sync an entry, or echo a read.
func (l *leader) quorum() int { return 1 + int(l.extraQuorum) }

// topValues keeps the highest values that it is given, in falling order.
type topValues[T cmp.Ordered] [clustermap.MostQuorum]T

func (t *topValues[T]) add(value T) {
	for i, kept := range t {
		t[i], value = max(kept, value), min(kept, value)
	}
}

// reachedBy returns the highest value that so many have reached, or zero.
func (t *topValues[T]) reachedBy(quorum int) T { return t[quorum-1] }

// hasFollowers reports whether so many followers match.
func (l *leader) hasFollowers(count int, matches func(*follower) bool) bool {
	for _, f := range l.followers {
		if !matches(f) {
			continue
		}
		if count--; count == 0 {
			return true
		}
	}
	return false
}

func (r *replica) hasWorkingQuorum() bool {
	return r.lead.hasFollowers(r.lead.quorum(), func(f *follower) bool {
		return f.counts && f.state != copying && !f.peer.silent
	})
}

// bestPeers keeps the best partners that it is offered, the best first. Unused places are nil.
type bestPeers [clustermap.MostQuorum]*peer

// offer keeps a quorum of them at most.
func (b *bestPeers) offer(p *peer, quorum int) {
	for i := 0; i < quorum && p != nil; i++ {
		if b[i] == nil || p.isBetterThan(b[i]) {
			b[i], p = p, b[i]
		}
	}
}
