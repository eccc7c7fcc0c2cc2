package replica

import "lanternfall.example/tallow/internal/proto/clustermap"

// Synced returns the last entry on a leader's own disk, and the last that it knows to be on some backup's. It is for measurements only.
func (r *Replica) Synced() (own, atBackup clustermap.Seq) {
	for _, f := range r.lead.followers {
		atBackup = max(atBackup, f.synced)
	}
	return r.synced, atBackup
}
