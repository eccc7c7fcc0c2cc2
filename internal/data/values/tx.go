package values

import (
	"bytes"
	"context"

	"lanternfall.example/tallow/internal/base/coroutine"
	"lanternfall.example/tallow/internal/base/invariant"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

const (
	// searchedKeys is the most handles that a Tx finds by looking at each.
	searchedKeys = 8
	// keptBufferBytes is the largest scratch buffer that outlives a Tx.
	keptBufferBytes = 64 * kibibyte
)

// Tx is the access of one log entry, or one read, to a partition. It sees its own writes, and
// nothing else does before End. Each partition may have one open, for as many turns as it likes:
// see records.Tx. It must not be used after End or Abandon.
type Tx struct {
	records   records.Tx
	partition *Partition
	entryTime int64
	meter     meter
	watch     deadlineWatch
	live      liveLists
	// leavesUnsettled has spread hashes opened as they are stored.
	leavesUnsettled bool
	lock            *twophase.Lock  // see UnderLock
	keys            []*Key          // those beyond its length are kept for reuse
	byName          map[string]*Key // the keys after the first searchedKeys
	// Messages are those that the call has published. A rollback drops them.
	Messages []command.Message
	told     told
	outbox   []byte // its end, which has no record yet
	dropped  idChanges

	// keyBuffer and valueBuffer hold one record while it is being put together.
	keyBuffer, valueBuffer []byte
	isJoint                bool // see joint.go
}

func (p *Partition) takeTx() *Tx {
	s := p.store
	if len(s.idleTxs) == 0 {
		return &Tx{partition: p}
	}
	last := len(s.idleTxs) - 1
	tx := s.idleTxs[last]
	s.idleTxs, tx.partition = s.idleTxs[:last], p
	return tx
}

// Read starts a read-only Tx at partition time. The partition must not be Busy.
func (p *Partition) Read() *Tx {
	tx := p.takeTx()
	tx.records.BeginRead(p.Partition)
	return tx
}

// write starts a Tx that changes records and stays at the applied position.
func (p *Partition) write() *Tx {
	tx := p.takeTx()
	tx.records.Begin(p.Partition)
	p.sharedIsStale = p.shared != nil
	return tx
}

// Apply starts applying one log entry. The partition must not be Busy.
func (p *Partition) Apply(position records.Position, unixMilli int64) *Tx {
	tx := p.write()
	tx.entryTime = unixMilli
	tx.advanceTo(position)
	return tx
}

func (tx *Tx) advanceTo(position records.Position) {
	state := tx.records.State
	generation, version, reached := state.Applied.Epoch.Generation(), tx.Version(), state.OwnTime
	state.Applied, state.OwnTime = position, max(state.OwnTime, state.ToOwnTime(tx.entryTime))
	if position.Epoch.Generation() > generation {
		tx.beginGeneration(version, reached)
	}
}

// RunOn lets the Tx pause and wait on a coroutine. See records.Tx.RunOn.
func (tx *Tx) RunOn(c *coroutine.Coroutine) { tx.records.RunOn(c) }

// Step counts work that the caller does itself, in units of up to a microsecond, and may pause.
func (tx *Tx) Step(count int) { tx.records.Step(count) }

// StepOver is Step for the handling of one item of some size.
func (tx *Tx) StepOver(size int) { tx.records.StepOver(size) }

// Await waits until done is called on the core. The Tx must run on a coroutine.
func (tx *Tx) Await(start func(done func())) { tx.records.Await(start) }

// OffCore runs a job in the background, and waits for it. See records.Tx.OffCore.
func (tx *Tx) OffCore(job func(ctx context.Context)) { tx.records.OffCore(job) }

// Detach has the call go on off the core. See records.Tx.Detach.
func (tx *Tx) Detach() { tx.records.Detach() }

// Attach brings the call back to the core, if it has left.
func (tx *Tx) Attach() { tx.records.Attach() }

// Compute runs work that takes about so many steps, cannot pause, and uses only what belongs to its call.
// It leaves long work to another goroutine.
func (tx *Tx) Compute(steps int, work func()) {
	const mostStepsOnCore = 256
	if steps > mostStepsOnCore {
		tx.OffCore(func(context.Context) { work() })
		return
	}
	tx.Step(steps)
	work()
}

// Logged reports whether the Tx applies a log entry.
func (tx *Tx) Logged() bool { return tx.records.Writable() }

// Time is the partition time.
func (tx *Tx) Time() int64 { return tx.records.Time() }

// ResetClock says that the cluster's clock was set anew before this entry. See records.Tx.ResetClock.
func (tx *Tx) ResetClock(unixMilli, step int64) {
	tx.records.ResetClock(unixMilli, step)
	if tx.records.Applied.Epoch.Generation() > tx.partition.State().Applied.Epoch.Generation() {
		tx.RaiseVersions(tx.Version()) // the generation noted its lead over a time that included the step
	}
}

// RequestIDs returns the request-ID table that the entry works on. See records.Partition.RequestIDs.
func (tx *Tx) RequestIDs() *idtable.Table { return tx.records.RequestIDs() }

// Version is what the entry being applied gives to the keys that it changes.
func (tx *Tx) Version() uint64 { return tx.records.VersionBase + tx.records.Applied.KeyVersion() }

// Metadata returns what SetMetadata last stored.
func (tx *Tx) Metadata() []byte { return tx.records.Metadata }

// SetMetadata stores a few hundred bytes of the caller's own replicated state. They are
// always in memory, and are saved, copied and rolled back with the partition.
func (tx *Tx) SetMetadata(metadata []byte) {
	tx.mustBeWritable()
	tx.records.Metadata = bytes.Clone(metadata)
}

// Settings are those that the call follows: the partition's, or within UnderLock the lock's.
func (tx *Tx) Settings() *clustermap.Settings { return &tx.records.Settings }

// SetSettings replaces the partition's settings, from the next entry on. It keeps the versions' lead, which this entry may have raised.
func (tx *Tx) SetSettings(settings clustermap.Settings) {
	tx.mustBeWritable()
	settings.VersionLead = tx.records.Settings.VersionLead
	tx.records.Settings = settings
}

// End commits the changes with the applied position, and invalidates every Key.
func (tx *Tx) End() {
	p, wrote := tx.partition, tx.records.Writable()
	tx.records.RunOn(nil)
	if wrote {
		tx.isJoint = false
		tx.writeOutbox()
		tx.saveKeysForGood()
		tx.writePutOffRecord(true)
	}
	tx.records.Commit()
	if wrote && len(tx.keys) == 1 && tx.keys[0].spread() { // a busy board is likely to be looked up next, too
		p.store.rememberSaved(tx.keys[0])
	}
	tx.releaseKeys()
	tx.retire()
	if wrote {
		p.sweepIfDue()
	}
}

// Open reports whether the Tx can be abandoned. After a panic in End it may not.
func (tx *Tx) Open() bool { return tx.records.Open() }

// Abandon ends a Tx as if it had never begun. Changes to the request-ID table stay.
func (tx *Tx) Abandon() {
	tx.releaseKeys()
	tx.records.Abandon()
	tx.retire()
}

// RollBack takes back the entry's changes, and invalidates every Key. The Tx stays open.
// It costs what the changes did, and evicts nothing.
func (tx *Tx) RollBack() {
	tx.MustBeAlone()
	tx.Messages, tx.told, tx.dropped, tx.outbox = nil, told{}, idChanges{}, tx.outbox[:0]
	position := tx.records.Applied
	tx.releaseKeys()
	tx.records.RollBack()
	tx.advanceTo(position)
}

// DeleteAll deletes every key in constant time, and keeps the request IDs, the commit records and the metadata. Handles stay valid.
func (tx *Tx) DeleteAll() {
	if tx.records.Blocks.HasLocks() {
		panic(Locked{})
	}
	tx.records.ReplaceArea()
	tx.reopenKeys()
	if report := tx.partition.KeyChanged; report != nil {
		report(nil)
	}
}

// Reset is DeleteAll that also forgets the outbox, and every request ID, lock and commit record. It replaces the table that RequestIDs returns.
func (tx *Tx) Reset() {
	tx.records.Blocks = nil
	tx.EmptyOutbox()
	tx.records.ReplaceHome()
	tx.reopenKeys()
}

func (tx *Tx) reopenKeys() {
	tx.live = liveLists{}
	for _, k := range tx.keys {
		tx.Step(1)
		name := bytes.Clone(k.name())
		k.release()
		k.open(tx, name)
		k.used = true
	}
}

func (tx *Tx) mustBeWritable() {
	invariant.Check(tx.records.Writable(), "only a writable Tx changes keys")
}

func (tx *Tx) saveKeys() {
	tx.writeOutbox()
	for _, k := range tx.keys {
		tx.Step(1)
		k.save(false)
	}
	tx.writePutOffRecord(false)
}

// PutReply saves the keys, and then a long reply as the last changes. See records.Tx.PutReply.
func (tx *Tx) PutReply(request idtable.Request, reply []byte) (parts [][]byte) {
	tx.MustBeAlone()
	tx.saveKeys()
	tx.Hold(int64(len(reply)))
	return tx.records.PutReply(request, reply)
}

// PrepareEnd follows a writer's last change, and does all of End that may take long or depends on the values. It is the last
// chance to pause, so a request ID is recorded after it, with a reply of the given size.
func (tx *Tx) PrepareEnd(replyBytes int) {
	if len(tx.keys) > searchedKeys || tx.meter.used > keptBufferBytes || tx.records.HasLargeChanges() {
		tx.saveKeys()
		if rewritten := min(tx.meter.disk.rewritten, tx.records.ChangedBytes()); rewritten > SmallRewriteBytes && len(tx.keys) > 0 {
			tx.records.AwaitSpaceToRewrite(rewritten)
		}
		tx.releaseKeys()
		tx.records.PrepareCommit(replyBytes)
	} else {
		tx.saveKeysForGood()
	}
	tx.dropReplies()
}

// DropReply frees the room of a long stored reply. No rollback could undo that, so from clustermap.Level5 it waits for PrepareEnd.
func (tx *Tx) DropReply(request idtable.Request) {
	tx.MustBeAlone()
	if tx.dropped.replies = append(tx.dropped.replies, request); tx.Settings().Level < sinceDropsWait {
		tx.dropReplies()
	}
}

// ForgetKeptIDs forgets all of the partition's kept request IDs. It too waits for PrepareEnd.
func (tx *Tx) ForgetKeptIDs() {
	tx.MustBeAlone()
	tx.dropped.allKept = true
}

// idChanges are those that wait for PrepareEnd.
type idChanges struct {
	replies []idtable.Request
	allKept bool
}

func (tx *Tx) dropReplies() {
	for _, request := range tx.dropped.replies {
		tx.RequestIDs().ReplaceLongReply(request, idtable.DroppedReply)
	}
	if tx.dropped.allKept {
		tx.RequestIDs().ForgetKept()
	}
	tx.dropped = idChanges{}
}

// saveKeysForGood follows a writer's last change.
func (tx *Tx) saveKeysForGood() {
	for i, k := range tx.keys {
		k.save(i == len(tx.keys)-1)
	}
}

func (tx *Tx) releaseKeys() {
	tx.live = liveLists{}
	if len(tx.keys) > 16*searchedKeys {
		tx.keys = nil
	}
	for _, k := range tx.keys {
		k.release()
	}
	tx.keys, tx.byName = tx.keys[:0], nil
}

func (tx *Tx) retire() {
	tx.Messages, tx.told, tx.dropped, tx.outbox = nil, told{}, idChanges{}, tx.outbox[:0]
	s := tx.partition.store
	if p := tx.partition; p.sharedIsStale {
		p.sharedIsStale = false
		p.publishShared()
	}
	tx.meter, tx.watch, tx.isJoint = meter{}, deadlineWatch{}, false
	tx.partition, s.idleTxs = nil, append(s.idleTxs, tx)
}

func reusable(buffer []byte) []byte {
	if cap(buffer) > keptBufferBytes {
		return nil
	}
	return buffer[:0]
}

// keep holds on to a key that was built in keyBuffer, so that the buffer can grow.
func (tx *Tx) keep(key []byte) []byte {
	tx.keyBuffer = key
	return key
}

// Key returns a key's handle, never nil. The same name gives the same handle.
func (tx *Tx) Key(name []byte) *Key {
	tx.Step(1)
	if w := &tx.watch; w.expected != nil && !w.expected.Covers(name) {
		w.noteStray(name)
	}
	count := len(tx.keys)
	for _, k := range tx.keys[:min(count, searchedKeys)] {
		if bytes.Equal(k.name(), name) {
			if !k.used { // by this entry of a joint Tx
				k.use()
			}
			return k
		}
	}
	if k := tx.byName[string(name)]; k != nil {
		return k
	}
	if tx.lock != nil || tx.records.Blocks.HasLocks() {
		tx.mustBeUnlocked(name)
	}
	if count < cap(tx.keys) && tx.keys[:count+1][count] != nil {
		tx.keys = tx.keys[:count+1]
	} else {
		tx.keys = append(Grow(tx, tx.keys, 1), &Key{})
	}
	k := tx.keys[count]
	k.open(tx, name)
	if count == searchedKeys {
		tx.byName = map[string]*Key{}
	}
	if count >= searchedKeys {
		tx.byName[string(name)] = k
	}
	k.use()
	return k
}

// use follows a call's first mention of a key.
func (k *Key) use() {
	k.used = true
	k.noteDeadlines()
	k.chargeKey()
}
