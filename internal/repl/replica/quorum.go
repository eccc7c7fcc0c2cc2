package replica

import (
	"cmp"
	"time"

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

// HasWorkingQuorum reports whether a leader has enough live backups to commit.
func (r *Replica) HasWorkingQuorum() bool {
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

// HearsQuorum reports whether a leader has heard from a quorum in the last second. It does not wait for a backup to count as silent, which takes seconds on a busy machine.
func (r *Replica) HearsQuorum() bool {
	return r.lead.hasFollowers(r.lead.quorum(), func(f *follower) bool { return f.counts && r.host.now-f.peer.heardAt < time.Second })
}

// BackupsApplied returns the last entry that a quorum of a leader's working backups have said that they applied.
func (r *Replica) BackupsApplied() clustermap.Seq {
	var applied topValues[clustermap.Seq]
	for _, f := range r.lead.followers {
		if f.working() {
			applied.add(f.applied)
		}
	}
	return applied.reachedBy(r.lead.quorum())
}

// WatchBackupsApplied says whether the leader is to ask for news of that, instead of waiting for the next acks.
func (r *Replica) WatchBackupsApplied(watch bool) { r.lead.watchesApplied = watch }
