package records

import (
	"bytes"
	"slices"
)

// A copy that waits for space holds back its stripe's later layers, and so the deletion of its own result. Once that has been
// committed the copy may be given up. The layers from the copy to the deletion then reach Pebble as one batch,
// since a crash between them would leave a key with half of its records.

// noteDeletedResults follows a change that has cleared some spans in the open layer.
func (p *Partition) noteDeletedResults() {
	l := p.stripe.open
	for _, j := range p.jobs {
		covers := func(keys Span) bool {
			return bytes.Compare(keys.From, j.keys.From) <= 0 && bytes.Compare(j.keys.To, keys.To) <= 0
		}
		if j.deletedIn == nil && l != nil && slices.ContainsFunc(l.cleared, covers) {
			j.deletedIn = l
		}
	}
}

// giveUpDeletedResults cancels their jobs, unless a snapshot is to be taken before the deletion.
func (s *Store) giveUpDeletedResults() {
	for i := range s.writeback.stripes {
		stripe := &s.writeback.stripes[i]
		for at, h := range stripe.held {
			if h.job == nil || h.job.ended || h.job.givenUp || h.job.deletedIn == nil {
				continue
			}
			if h.job.deletedIn == stripe.open {
				s.cut(stripe)
			}
			later := stripe.held[at:]
			stop := slices.IndexFunc(later, func(next hold) bool { return next.snapshots || next.layer == h.job.deletedIn })
			if stop >= 0 && !later[stop].snapshots {
				h.job.givenUp = true
				h.job.cancel()
			}
		}
	}
}

// releasable returns how many of the first holds must be let go together, or 0 if they still wait for a job.
func releasable(held []hold) int {
	var awaited []*layer
	for i, h := range held {
		switch {
		case h.job == nil:
			awaited = slices.DeleteFunc(awaited, func(l *layer) bool { return l == h.layer })
		case !h.job.ended:
			return 0
		case h.job.givenUp:
			awaited = append(awaited, h.job.deletedIn)
		}
		if len(awaited) == 0 {
			return i + 1
		}
	}
	return 0
}

// commitTogether gives Pebble the layers of some holds as one batch. It runs on the committer, before their tasks.
func (d *disk) commitTogether(held []hold) {
	all := newLayer()
	for _, h := range held {
		l := h.layer
		if l == nil {
			continue
		}
		for _, c := range l.changes {
			c.offset, c.clears = c.offset+len(all.arena), c.clears+int32(len(all.cleared))
			all.changes = append(all.changes, c)
		}
		all.arena, all.cleared = append(all.arena, l.arena...), append(all.cleared, l.cleared...)
		l.committed = true
	}
	d.Check(d.commit(all))
}
