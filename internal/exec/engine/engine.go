package engine

import (
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/script"
)

// DefaultIDRetention holds until SetIDRetention is called.
const DefaultIDRetention = 10 * time.Minute

// Options configures an Engine.
type Options struct {
	// NodeName is for errors.
	NodeName string
	Store    records.Options
	Packing  values.Packing
	// Halted has partitions whose entries, up to a position, are taken for ones that panic.
	Halted map[clustermap.PartitionID]clustermap.Position
}

// Stats counts what the engine has done since it was opened.
type Stats struct {
	// Retries counts writes that were answered from a request ID's stored reply.
	Retries uint64
	// Refusals counts writes that got OOM.
	Refusals uint64
	// GrantsExceeded counts the entries that were rolled back for want of a larger disk grant.
	GrantsExceeded uint64
	// ColdCalls counts the times that a call had to wait for the disk.
	ColdCalls uint64
	// Charged is the sum of the entries' meter readings. Replicas agree on those of writes.
	Charged uint64
	// PausedCalls counts the calls that did not end in their first slice.
	PausedCalls uint64
	// Bundled counts the entries that have been applied in bundles.
	Bundled uint64
	// SpilledReplies counts the replies of writes that have waited on the disk.
	SpilledReplies uint64
	Blocks         BlockStats
}

// Engine implements replica.Machine.
type Engine struct {
	// OnDenial, if set, is told at a primary of each command that a script's user may not run. It may be called off the core.
	OnDenial func(*acl.Denial)
	// OnUnsent, if set, is given the messages of each entry that has no reply to carry them, as at a backup, with the entry's time.
	OnUnsent func(clustermap.PartitionID, int64, []command.Message)
	// Now, if set, returns the time that an entry logged now would have. Prepare then gets ready for what has expired by that.
	Now func() int64

	nodeName  string
	store     *values.Store
	retention time.Duration
	clockLead int64
	restore   clustermap.Restore
	ledger    ledger
	idQuotas  idQuotas
	rewrites  rewrites
	trims     rewrites
	warmPages warmPages
	idWatches idWatches
	scripts   script.Cache
	habits    habits
	halted    map[clustermap.PartitionID]clustermap.Position
	// reindexing has the calls that wait for old request IDs to be indexed again.
	reindexing map[idPage][]func()
	stats      Stats

	executions
	bundler *bundler

	// The fields below are working memory, reused by each call that is looked at.
	callBuffers
	previewed call.Call
	accesses  []values.Access
}

// Open opens the store and returns the engine over it. Call it off the core.
func Open(options Options) (*Engine, error) {
	opened, err := values.Open(options.Store, options.Packing)
	if err != nil {
		return nil, fmt.Errorf("open the store: %w", err)
	}
	e := &Engine{
		nodeName:   options.NodeName,
		store:      opened,
		halted:     options.Halted,
		ledger:     ledger{store: opened},
		retention:  DefaultIDRetention,
		reindexing: map[idPage][]func(){},
		executions: executions{unfinished: map[clustermap.PartitionID]*execution{}},
	}
	e.bundler = e.newBundler()
	return e, nil
}

// Close flushes and closes the store. Call it off the core, while Post still works.
func (e *Engine) Close() error {
	e.store.OnCore(e.stopExecutions)
	return e.store.Close()
}

// Store returns the store, for reading statistics and flushing. Replace or
// delete a partition only through the Engine.
func (e *Engine) Store() *values.Store { return e.store }

// Stats returns the counters.
func (e *Engine) Stats() Stats { return e.stats }

// SetIDRetention sets how long request IDs are remembered. It is part of what
// entries mean, so every node must set the cluster's value before it applies any.
func (e *Engine) SetIDRetention(retention time.Duration) { e.retention = retention }

// SetClockLead admits request IDs dated so many more milliseconds ahead, for a time
// when most clocks have stepped and the stamps on entries have yet to follow.
func (e *Engine) SetClockLead(milliseconds int64) { e.clockLead = milliseconds }

// Applied returns the position of the partition's last applied entry.
func (e *Engine) Applied(id clustermap.PartitionID) clustermap.Position {
	return e.store.Partition(id).Applied()
}

// Flushed returns the partition's last entry whose effect would survive a crash.
func (e *Engine) Flushed(id clustermap.PartitionID) clustermap.Seq {
	return e.store.Partition(id).Durable().Seq
}

// decodeOrRefuse decodes a client's call, or else puts an error in reply.
func (e *Engine) decodeOrRefuse(c *call.Call, reply *call.Reply) bool {
	if e.restore.UnderWay() && !managesScripts(c) {
		refuse(reply, errRestoring)
		return false
	}
	err := c.Decode()
	if err != nil {
		refuse(reply, command.Error("ERR "+err.Error()))
	}
	return err == nil
}
