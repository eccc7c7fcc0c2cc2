package values

import (
	"bytes"
	"iter"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Every command reaches a key through Tx.Key, so this is where the locks of blocks across slots are enforced (T2).

// Locked is the panic with which a Tx ends a call that meets a locked key. Follow it with RollBack.
type Locked struct {
	// Key is nil if the call would delete all keys. Within UnderLock, it is one that the lock lacks.
	Key []byte
}

// Blocks returns the partition's locks and commit records.
func (p *Partition) Blocks() *twophase.Records { return p.State().Blocks }

// Blocks returns them as the Tx has left them.
func (tx *Tx) Blocks() *twophase.Records { return tx.records.Blocks }

// SetBlocks replaces them.
func (tx *Tx) SetBlocks(blocks *twophase.Records) {
	tx.mustBeWritable()
	tx.records.Blocks = blocks
	tx.partition.listBlocks()
}

func (p *Partition) listBlocks() {
	if !p.mayHaveBlocks {
		p.mayHaveBlocks, p.store.withBlocks = true, append(p.store.withBlocks, p)
	}
}

// AllBlocks yields the records of each partition that has any, and spends no time on the others.
func (s *Store) AllBlocks() iter.Seq2[records.PartitionID, *twophase.Records] {
	return func(yield func(records.PartitionID, *twophase.Records) bool) {
		s.withBlocks = slices.DeleteFunc(s.withBlocks, func(p *Partition) bool {
			p.mayHaveBlocks = p.Blocks() != nil || p.Busy()
			return !p.mayHaveBlocks
		})
		for _, p := range s.withBlocks {
			if p.Blocks() != nil && !yield(p.ID(), p.Blocks()) {
				return
			}
		}
	}
}

// lockBytes is the memory of all partitions' locks when they were last counted, and that of those admitted since.
type lockBytes struct{ counted, admitted int }

// AdmitsLock reports whether the store's locks stay within a limit, with one more whose payload has some size.
func (s *Store) AdmitsLock(size, limit int) bool {
	const besidesPayload, countsPerLimit = 512, 32
	b := &s.lockBytes
	if size += besidesPayload; b.admitted+size > limit/countsPerLimit || b.counted+b.admitted+size > limit {
		*b = lockBytes{}
		for _, blocks := range s.AllBlocks() {
			for _, lock := range blocks.Locks() {
				b.counted += lock.Bytes() + besidesPayload
			}
		}
	}
	b.admitted += size
	return b.counted+b.admitted <= limit
}

func (tx *Tx) mustBeUnlocked(name []byte) {
	if among := tx.watch.among; among != nil {
		if !among.Covers(name) {
			panic(Locked{bytes.Clone(name)})
		}
		return
	}
	hold := tx.watch.hold
	if hold != nil && hold.Covers(name) {
		return
	}
	if broken.Rule("T2 a read passes a lock") && !tx.Logged() {
		return
	}
	if tx.lock != nil && !tx.lock.Covers(name) || tx.lock == nil && tx.records.Blocks.LockOn(name) != nil || hold != nil && tx.mayHaveChanged(name) {
		if broken.Rule("T2 a write passes a lock") && tx.Logged() {
			return
		}
		panic(Locked{bytes.Clone(name)})
	}
}

// mayHaveChanged reports whether a key that a hold lacks may have been otherwise when the hold began. That is so if it is absent
// by the entry's own time, or a hash, since replicas differ in what they have swept. Writes to a sorted set are only noted, as it may be a hot board.
func (tx *Tx) mayHaveChanged(name []byte) bool {
	l := tx.getKey(name)
	if !l.exists() || l.expiredAt(tx.watch.present) || l.kind == TypeHash {
		return true
	}
	isWritten := tx.watch.hold.SeedVersion <= l.version && l.version < tx.Version()
	if isWritten && l.kind == TypeSortedSet {
		tx.watch.OutrunsHold = true
		return false
	}
	return isWritten
}

// UnderHold runs work at an earlier time, which is no earlier than a lock's, on the entry's own terms otherwise.
// It may use the lock's keys, and any others for which mayHaveChanged is false. The Tx must have no key open.
func (tx *Tx) UnderHold(hold *twophase.Lock, ownTime int64, work func()) {
	state, w := tx.records.State, &tx.watch
	setBack := state.SetBack
	w.hold, w.present, state.OwnTime, state.SetBack = hold, state.OwnTime, ownTime, hold.SetBack
	defer func() { w.hold, state.OwnTime, state.SetBack = nil, w.present, setBack }()
	work()
}

// AmongShares runs work at the time of some keys that open shares hold, with access to those and no others. The Tx must have no key open.
func (tx *Tx) AmongShares(keys *twophase.Lock, ownTime int64, work func()) {
	state := tx.records.OwnState()
	present := state.OwnTime
	tx.watch.among, state.OwnTime = keys, ownTime
	defer func() { tx.watch.among, state.OwnTime = nil, present }()
	work()
}

// Reach moves the partition's time on to a block's, which another partition's clock has told. It returns the latter on this one's own line.
func (tx *Tx) Reach(unixMilli int64) (ownTime int64) {
	tx.mustBeWritable()
	state := tx.records.State
	ownTime = state.ToOwnTime(unixMilli)
	state.OwnTime = max(state.OwnTime, ownTime)
	return ownTime
}

// StartOver is RollBack for a call that then runs again, and is charged only for that.
func (tx *Tx) StartOver() {
	tx.RollBack()
	tx.meter = meter{}
}

// Terms returns those of the entry being applied, as far as the store knows them.
func (tx *Tx) Terms() twophase.Terms {
	state := tx.records.State
	terms := twophase.Terms{OwnTime: state.OwnTime, SetBack: state.SetBack, Version: tx.Version(), Settings: state.Settings}
	terms.Settings.Events = "" // see Partition.Events
	return terms
}

// UnderLock runs work on a lock's terms, with access to its keys and no others. The Tx must have no other key open.
func (tx *Tx) UnderLock(lock *twophase.Lock, work func()) {
	state := tx.records.State
	ownTime, setBack, versionBase, settings := state.OwnTime, state.SetBack, state.VersionBase, state.Settings
	state.VersionBase -= tx.Version() - lock.Version
	state.OwnTime, state.SetBack = broken.If("T3 a locked key expires", ownTime, lock.OwnTime), lock.SetBack
	tx.lock, state.Settings = lock, lock.Settings
	defer func() {
		tx.lock, state.OwnTime, state.SetBack, state.VersionBase, state.Settings = nil, ownTime, setBack, versionBase, settings
	}()
	work()
}

// ExpectOnly has the Tx note whether it uses a key that a lock lacks, from now on.
func (tx *Tx) ExpectOnly(lock *twophase.Lock) {
	w := &tx.watch
	w.expected, w.strays, w.strayBytes, w.hasReadVersion = lock, nil, 0, false
}

// bytesPerStray is what a lock needs for a key beside its name.
const bytesPerStray = 64

func (w *deadlineWatch) noteStray(name []byte) {
	if w.strayBytes > twophase.MaxPopBytes || w.strays[string(name)] {
		return
	}
	if w.strays == nil {
		w.strays = map[string]bool{}
	}
	w.strays[string(name)] = true
	w.strayBytes += len(name) + bytesPerStray
}

// Strays returns those keys in no order, and whether they are few enough for a pop's lock.
func (tx *Tx) Strays() (names [][]byte, fit bool) {
	for name := range tx.watch.strays {
		names = append(names, []byte(name))
	}
	return names, tx.watch.strayBytes <= twophase.MaxPopBytes
}

// HasReadVersion reports whether it has been asked for a key's version since then.
func (tx *Tx) HasReadVersion() bool { return tx.watch.hasReadVersion }

// SaveDiskMeter returns what takes back all later charges to the disk.
func (tx *Tx) SaveDiskMeter() (restore func()) {
	saved := tx.meter.disk
	return func() { tx.meter.disk = saved }
}

// Rules returns the settings by which commands choose how to work. Below clustermap.Level5 a share chose by its partition's, not its lock's.
func (tx *Tx) Rules() *clustermap.Settings {
	if current := &tx.partition.State().Settings; current.Level < sinceLocksKeepSettings {
		return current
	}
	return tx.Settings()
}

// IsUnderLock reports whether UnderLock or UnderHold is running. One replica alone may be trying the former's work, which must change nothing outside the Tx.
func (tx *Tx) IsUnderLock() bool { return tx.lock != nil || tx.watch.hold != nil }

// lags reports whether the Tx may be running at an earlier time than its partition's.
func (tx *Tx) lags() bool { return tx.IsUnderLock() || tx.watch.among != nil }

// SeedVersion returns the version that random picks mix into their seed. A share keeps it from round to round.
func (tx *Tx) SeedVersion() uint64 {
	if tx.lock != nil {
		return tx.lock.SeedVersion
	}
	return tx.Version()
}

// AbsenceVersion returns the version from which an absent key is watched. A share keeps that of the entry before its first round.
func (tx *Tx) AbsenceVersion() uint64 {
	if tx.lock != nil {
		return tx.lock.SeedVersion - 1
	}
	tx.MustBeAlone()
	return tx.partition.Version()
}

// MayRenumber reports whether a share of several rounds has changed the key. Each round that takes more keys gives it another version.
func (tx *Tx) MayRenumber(key *Key) bool {
	return tx.lock != nil && tx.lock.Version != tx.lock.SeedVersion && key.WriteVersion() == tx.Version()
}

// timeOf returns the time, on the partition's own line, by which a key expires. A lock stops it (T3).
func timeOf(state *records.State, name []byte) int64 {
	if lock := state.Blocks.LockOn(name); lock != nil {
		if broken.Enabled && broken.Rule("T3 a snapshot leaves out a locked key whose time has come") {
			return state.OwnTime
		}
		return state.Blocks.OwnTimeOf(lock)
	}
	return state.OwnTime
}
