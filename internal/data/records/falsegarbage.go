package records

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// When Pebble 2.1.7 splits a table, for a patch or a staged copy, it guesses how many bytes of blob files each part refers to.
// A low guess looks like garbage that no rewrite frees, so Pebble would rewrite that one file for ever, and no other.

// falseGarbage stops rewrites after one that freed nothing, until a compaction may have replaced the guesses.
type falseGarbage struct {
	seen  atomic.Bool
	found chan struct{}
}

// watchRewrites must follow the other settings of these options.
func (d *disk) watchRewrites(options *pebble.Options) {
	g, events, policy := &d.falseGarbage, options.EventListener, options.Experimental.ValueSeparationPolicy
	g.found = make(chan struct{}, 1)
	rewritten := events.BlobFileRewriteEnd
	events.BlobFileRewriteEnd = func(info pebble.BlobFileRewriteInfo) {
		d.garbageTarget.noteRewrite(info)
		if rewritten(info); info.Err == nil && info.Output.ValueSize >= info.Input.ValueSize {
			g.seen.Store(true)
			signal(g.found)
		}
	}
	events.CompactionEnd = func(info pebble.CompactionInfo) {
		if info.Err == nil {
			g.seen.Store(false)
		}
	}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		current := policy()
		if g.seen.Load() {
			current.TargetGarbageRatio = 1
		}
		return current
	}
}

// compactSplitTables runs until the store closes. A table that is written anew has exact figures.
func (d *disk) compactSplitTables() {
	for untilClosed(d, d.falseGarbage.found) {
		// One compaction may take in several. The count ends the round if some do not fit.
		split := d.splitTables()
		for tries := len(split); tries > 0 && len(split) > 0 && !d.Closing(); tries-- {
			keys := split[tries%len(split)]
			// Pebble rewrites no table that has nothing above it. The store has no range keys, so this deletes nothing.
			d.Check(d.db.RangeKeyDelete(keys.From, keys.To, pebble.NoSync))
			d.compact(keys)
			split = d.splitTables()
		}
	}
}

// splitTables returns the bounds of the parts of split tables that refer to blob files.
func (d *disk) splitTables() (bounds []Span) {
	levels, err := d.db.SSTables()
	d.Check(err)
	for _, tables := range levels {
		for _, table := range tables {
			if table.Virtual && len(table.GetBlobReferenceFiles()) > 0 {
				bounds = append(bounds, Span{table.Smallest.UserKey, justAfter(table.Largest.UserKey)})
			}
		}
	}
	return bounds
}
