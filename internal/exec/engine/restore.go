package engine

import (
	"encoding/binary"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/feed"
)

// A restore fills partitions through their logs, so its data is replicated, moved
// and recovered like any write. A batch that is accepted gets an empty reply.

const (
	errRestoring  command.Error = "LOADING the cluster is being restored from a backup"
	errTypeTooNew command.Error = "ERR the backup has a type of value or of request ID that needs a higher feature level; finish the upgrade first"
	errSuperseded command.Error = "ERR this restore is over, or another has taken its place"
	errBatchGap   command.Error = "ERR the partition lacks an earlier batch of this restore; run it again"
)

// SetRestore says which restore is under way, if any. Meanwhile the engine admits
// that one's batches and scripts, and no other call. Applying an entry does not depend on it.
func (e *Engine) SetRestore(restore clustermap.Restore) { e.restore = restore }

// managesScripts reports whether a call only keeps a script or libraries, as a restore does before it opens the cluster,
// or forgets them all, which may be needed to make room for that.
func managesScripts(c *call.Call) bool {
	if c.Decode() != nil || c.IsBlock || c.Step != nil || len(c.Commands) != 1 {
		return false
	}
	only := &c.Commands[0]
	return only.Spec == command.ReadCatalog || only.Spec == command.SwapCatalog ||
		only.Spec.Is(command.ChangesShelf) && (command.IsWord(only.Args[2], "keep") || command.IsWord(only.Args[2], "clear"))
}

// While a partition is being filled its metadata says which batch comes next, so that
// one sent again after a failover counts once. No client can write meanwhile, and
// the first departure afterwards replaces it. Numbers are big-endian:
//
//	| format (1) | version of the last batch (8) | attempt (8) | next number (8) |
const restoreMarkFormat = 2

func restoreMark(version uint64, next transfer.Place) []byte {
	metadata := binary.BigEndian.AppendUint64([]byte{restoreMarkFormat}, version)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(metadata, next.Attempt), next.Number)
}

func parseRestoreMark(metadata []byte) (version uint64, next transfer.Place, ok bool) {
	if len(metadata) == 0 || metadata[0] != restoreMarkFormat {
		return 0, next, false
	}
	number := binary.BigEndian.Uint64
	return number(metadata[1:]), transfer.Place{Attempt: number(metadata[9:]), Number: number(metadata[17:])}, true
}

// loadForProbe loads the headers of the feeds' streams.
func (e *Engine) loadForProbe(p *values.Partition, c *call.Call, ready func()) {
	for _, inbox := range feed.UnpackInboxes(p.Feeds().Inboxes) {
		e.load(p, c, []byte(inbox.Key), headerOnly, ready)
	}
}

// answerProbe does not count those streams, which come back at once after FLUSHALL.
func (e *Engine) answerProbe(p *values.Partition, reply *call.Reply) {
	keys := p.KeyCount()
	for _, inbox := range feed.UnpackInboxes(p.Feeds().Inboxes) {
		if key, _ := p.Summarize([]byte(inbox.Key)); inbox.Feed != 0 && key.Type == values.TypeStream {
			keys--
		}
	}
	reply.Body = wire.AppendUint(reply.Body, uint64(keys), nextPlace(p.State().Metadata, e.restore.Attempt).Number)
}

// nextPlace returns that of the attempt's next batch.
func nextPlace(metadata []byte, attempt uint64) transfer.Place {
	if _, next, _ := parseRestoreMark(metadata); next.Attempt == attempt {
		return next
	}
	return transfer.Place{Attempt: attempt}
}

// loadForBatch loads the key that a batch goes on with, and what proves its other keys new.
func (e *Engine) loadForBatch(p *values.Partition, c *call.Call, ready func()) {
	batch := transfer.OpenBatch(c.Payload)
	if batch.IsFirst() {
		return
	}
	name, kind := batch.FirstKey()
	hint := values.Hint{Additions: true, Runs: []values.Run{{First: -1, Last: -1}}}
	if kind == values.TypeSortedSet {
		hint = headerOnly // most batches need no tree
	}
	e.load(p, c, name, hint, ready)
	e.fetch(p, c, p.NewKeysNeeds(), ready)
}

// admitBatch keeps out of the log a batch that is stale, malformed or too much for the disk.
// The restore command has checked that its sorted sets fit, before it closed the cluster.
func (e *Engine) admitBatch(p *values.Partition, c *call.Call, reply *call.Reply) bool {
	batch := transfer.OpenBatch(c.Payload)
	switch level, err := batch.Check(); {
	case !e.restore.UnderWay() || batch.Attempt != e.restore.Attempt:
		refuse(reply, errSuperseded)
	case err != nil:
		refuse(reply, command.Error("ERR a batch is "+err.Error()))
	case level > p.Settings().Level:
		refuse(reply, errTypeTooNew)
	case batch.IsFirst() && batch.Empty(): // it deletes the partition's keys, which may be what makes room
		return true
	case e.refusesGrowth(c) != "":
		refuse(reply, e.refusesGrowth(c))
	default:
		return true
	}
	return false
}

func (x *execution) applyBatch(p *values.Partition, tx *values.Tx, payload []byte, reply *call.Reply) error {
	batch := transfer.OpenBatch(payload)
	next := nextPlace(tx.Metadata(), batch.Attempt)
	if !batch.IsDue(next) {
		if batch.Number > next.Number && reply != nil {
			refuse(reply, errBatchGap)
		}
		return nil
	}
	if justEmptied := next.Number == 1 && p.KeyCount() == 0; batch.IsFirst() && !justEmptied {
		clearForRestore(p, tx)
		x.ageRequestIDs(p, tx, tx.Time())
		if events := p.Events(); events != nil {
			x.addGap(events, feed.Restored)
		}
	}
	err := batch.Fill(tx)
	tx.SetMetadata(restoreMark(tx.Version(), batch.Next()))
	tx.PrepareEnd(0)
	return err
}

// clearForRestore empties a partition. Its request IDs go too, or the retry of a write that
// the restore undoes would be acknowledged without running. Before Level2 they stayed.
func clearForRestore(p *values.Partition, tx *values.Tx) {
	tx.OutrunVersions()
	switch {
	case p.Settings().Level >= sinceRestoresClearIDs:
		tx.Reset()
	case p.KeyCount() > 0:
		tx.DeleteAll()
	}
}
