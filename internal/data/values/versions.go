package values

import "lanternfall.example/tallow/internal/proto/clustermap"

// Versions rise more slowly than the time in microseconds, since no partition applies a million entries a
// second. So a restore can pass all that any cluster has given out, without asking it, by going by that time.
// The arithmetic on VersionBase may wrap.

func versionAt(ownTime int64) uint64 { return uint64(ownTime) * 1000 }

// freshVersionAt is where a restore or a forced recovery starts from Level5, at least. It goes by Unix time, since another
// cluster knows nothing of this one's steps. The head start passes up to seven leaps that no backup has seen, and leaves versions below 2⁵³ until 2184.
func freshVersionAt(unixMilli int64) uint64 { return versionAt(unixMilli) + 1<<51 }

// withLead returns a partition's version, as if it had kept all its lead.
func withLead(version uint64, ownTime int64, settings clustermap.Settings) uint64 {
	if settings.VersionLead == 0 {
		return version
	}
	return max(version, versionAt(ownTime)+settings.VersionLead)
}

// Versions returns a number that, with the snapshot's age in microseconds, is above all that the partition has given out since.
func (p *PartitionInfo) Versions() uint64 {
	return withLead(p.VersionBase+p.Applied.KeyVersion(), p.Time, p.Settings)
}

// Versions returns that of a snapshot which is taken now.
func (p *Partition) Versions() uint64 { return withLead(p.Version(), p.State().OwnTime, p.Settings()) }

// OutrunVersions raises versions, from this entry on, to the partition time. Below Level2 the generation comes on top.
func (tx *Tx) OutrunVersions() {
	state, floor := tx.records.State, versionAt(tx.records.OwnTime)
	switch level := state.Settings.Level; {
	case level < sinceVersionsFollowTime:
		floor += state.Applied.KeyVersion() - uint64(state.Applied.Seq)
	case level >= sinceVersionLead:
		floor = freshVersionAt(state.Time())
	}
	tx.RaiseVersions(floor)
}

// RaiseVersions raises versions, from this entry on, to at least floor.
func (tx *Tx) RaiseVersions(floor uint64) {
	tx.mustBeWritable()
	tx.records.VersionBase += max(tx.Version(), floor) - tx.Version()
	if settings, now := &tx.records.Settings, versionAt(tx.records.OwnTime); settings.Level >= sinceVersionLead {
		settings.VersionLead = max(settings.VersionLead, max(floor, now)-now)
	}
}

// beginGeneration puts versions above all that lost entries gave out. The partition time is, if versions were not
// ahead of it before those entries, and it has run on since. Otherwise the generation's own leap stays.
//
// Two recoveries from the same old disks have the same generation. So from Level5 versions always rise with the time.
// They also keep a lead that was given them, and don't add to it, since a restore adds only a backup's age to its versions.
func (tx *Tx) beginGeneration(lastVersion uint64, lastTime int64) {
	state := tx.records.State
	level, now := state.Settings.Level, versionAt(state.OwnTime)
	timeSuffices := lastVersion < versionAt(lastTime+1)+state.Settings.VersionLead && lastTime < state.OwnTime
	switch {
	case level >= sinceVersionLead && timeSuffices:
		state.VersionBase += lastVersion - tx.Version()
		tx.RaiseVersions(max(freshVersionAt(state.Time()), withLead(lastVersion, lastTime, state.Settings)+now-versionAt(lastTime)))
	case level >= sinceVersionLead:
		tx.RaiseVersions(max(freshVersionAt(state.Time()), tx.Version()+now-versionAt(lastTime)))
	case level >= sinceVersionsFollowTime && timeSuffices:
		state.VersionBase -= tx.Version() - min(tx.Version(), now)
	}
}

// A field's expiry changes a hash, and is no entry. So from clustermap.Level5 a write sets a version aside for each
// field that may expire. The hash's version is the last of those, less the fields that are still to go.

// Version rises with each write to the key, and as its fields expire. It is 0 if the key is absent.
func (k *Key) Version() uint64 {
	k.tx.watch.hasReadVersion = true
	return k.currentVersion()
}

func (k *Key) currentVersion() uint64 {
	switch {
	case !k.exists():
		return 0
	case k.newVersion != 0:
		return k.newVersion
	case k.finalVersion != 0:
		return k.finalVersion - k.versionsToCome()
	}
	return k.version
}

// WriteVersion is that of the entry that last wrote the key, or 0 if it is absent.
func (k *Key) WriteVersion() uint64 {
	if !k.exists() {
		return 0
	}
	return k.version
}

func (h *header) versionsToCome() uint64 { return uint64(max(h.ExpiringFields(), 0)) }

// A hash that was last written at clustermap.Level4 has no versions of its own, so a partition sets some aside for all of them as it
// leaves that level. A hash moves into those with its first expiry after that. No replica can have swept that field
// under the old rules, so all agree on the moment, and no version changes unless its hash does.

// oldHashVersions is more than the fields of any hash.
const oldHashVersions = 1 << 30

// ReserveForOldHashes sets their versions aside, and returns the last.
func (tx *Tx) ReserveForOldHashes() uint64 {
	tx.RaiseVersions(tx.Version() + oldHashVersions)
	return tx.Version()
}

// noteExpired is told the expiry of a field that settling takes out of the hash.
func (h *header) noteExpired(moment int64, settings *clustermap.Settings) {
	if h.finalVersion == 0 && moment > settings.Level4Ended && h.version < settings.OldHashVersion {
		h.finalVersion = settings.OldHashVersion
	}
}

// advanceVersion precedes a change. A hash goes on within the versions that it has set aside, or each write would need them all again.
func (k *Key) advanceVersion() {
	entry := k.tx.Version()
	switch {
	case k.newVersion != 0 || k.tx.Settings().Level < sinceFieldVersions:
	case k.fields == nil:
		k.newVersion = entry
	default:
		k.newVersion = max(entry-min(k.versionsToCome(), entry), k.currentVersion()+1)
	}
	k.version, k.finalVersion = entry, 0
}

// HasVersionsFor reports whether k's value may be given to another key. That sets a version aside for each expiring field
// at no cost in time, so it must not take versions past those with which a restore would start in the next millisecond.
func (tx *Tx) HasVersionsFor(k *Key) bool {
	state, needed := tx.records.State, k.versionsToCome()
	ceiling := withLead(freshVersionAt(state.Time()+1), state.OwnTime+1, state.Settings)
	return needed == 0 || state.Settings.Level < sinceFieldVersions || tx.Version()+needed < ceiling
}

// ReserveNoVersions is for a changed key that is only a draft. Its version stays as its fields expire.
func (k *Key) ReserveNoVersions() { k.newVersion = 0 }

// reserveVersions precedes the saving of a key. No later entry gives out a version that its expiries may reach.
func (k *Key) reserveVersions() {
	if k.newVersion == 0 || !k.exists() {
		return
	}
	if toCome := k.versionsToCome(); toCome > 0 || k.newVersion != k.version {
		k.finalVersion = k.newVersion + toCome
		k.records.VersionBase += max(k.finalVersion, k.version) - k.version
	}
}
