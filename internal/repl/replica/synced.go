package replica

import "lanternfall.example/tallow/internal/proto/clustermap"

// Synced returns the last entry on a leader's own disk, and the last that it knows to be on some backup's. It is for measurements only.
func (r *Replica) Synced() (own, atBackup clustermap.Seq) {
	for _, f := range r.lead.followers {
		atBackup = max(atBackup, f.synced)
	}
	return r.synced, atBackup
}

// WatchSyncs says whether a leader is to get a step whenever those may have changed, even if nothing commits.
func (r *Replica) WatchSyncs(watch bool) { r.watchesSyncs = watch }
