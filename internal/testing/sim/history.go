package sim

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// history is the one sequence of entries that a partition has committed. Whoever
// applies an entry first defines it, and every other replica and every answer must
// agree. Digests are chained, so a lost write shows as a fork at the next entry.
//
// A forced recovery may give up writes. The history then starts again, and
// nothing more is asked of earlier generations.
type history struct {
	*world
	id clustermap.PartitionID
	// since is the epoch of the last forced recovery. Controllers that have forgotten one can force its generation again.
	since   clustermap.Epoch
	first   clustermap.Seq
	commits []commit // from first on
	// shown is the newest state that a client has been told of.
	shown  answer
	stamps stamps
}

type commit struct {
	at     clustermap.Position
	digest uint64
}

func (h *history) covers(at clustermap.Position) bool {
	return at.Epoch.Generation() == h.since.Generation() && at.Epoch >= h.since
}

func (h *history) rewrite(since clustermap.Epoch) {
	h.since, h.commits, h.shown, h.stamps = since, nil, answer{}, stamps{}
}

// checkDurable requires what every failover relies on: that recorded members on over a quorum of machines have synced
// the last committed entry, and that the primary is one of them.
// It finds a flaw at once that would otherwise need several more faults to cost a write.
func (h *history) checkDurable() {
	if len(h.commits) == 0 || h.historyLost { // the recorded set may then be an old one, or a rebuilt one
		return
	}
	p, last := h.partition(h.id), h.commits[len(h.commits)-1].at
	// A fault that swaps a disk leaves the old one with its process, so it is not blamed on Tallow.
	holds := func(n *node) bool { return n != nil && n.disk.holds(h.id, last) }
	holders := map[*machine]bool{}
	for _, member := range p.InSync {
		if n := h.members[member]; holds(n) {
			holders[n.machine] = true
		}
	}
	if len(holders) <= p.Quorum() {
		h.fail(undurableCommit, "%v is committed, and not on the disks of %d machines of %v", last, p.Quorum()+1, p.InSync)
	}
	if !holds(h.members[p.Primary()]) {
		h.fail(undurableCommit, "%v is committed, and not on the disk of the primary of %v", last, p.InSync)
	}
}

func (h *history) agrees(c commit) bool {
	i := int(c.at.Seq) - int(h.first)
	return i >= 0 && i < len(h.commits) && h.commits[i] == c
}

func (h *history) applied(by clustermap.Member, entry *call.Entry, op *operation, digest uint64) {
	if !h.covers(entry.Position) {
		return
	}
	if len(h.commits) == 0 {
		h.first = entry.Seq
	}
	c := commit{entry.Position, digest}
	if entry.Seq == h.first+clustermap.Seq(len(h.commits)) {
		h.commits = append(h.commits, c)
		h.committed(entry, op)
	} else if !h.agrees(c) {
		h.fail(lostWrite, "%v applies %v, and another history was committed up to there", by, entry.Position)
	}
}

func (h *history) committed(entry *call.Entry, op *operation) {
	h.checkDurable()
	h.checkStamp(entry, op)
	if op == nil || !op.Write {
		return
	}
	if h.tookEffect(op) {
		h.fail(wrongOutcome, "%v is applied at %v and again at %v", op, op.effect, entry.Position)
	}
	op.effect = entry.Position
	h.checkRefusal(op)
}

func (h *history) tookEffect(op *operation) bool { return op.effect.Seq != 0 && h.covers(op.effect) }

func (h *history) checkRefusal(op *operation) {
	if op.refused && h.tookEffect(op) {
		h.fail(wrongOutcome, "%v is refused, and applied at %v", op, op.effect)
	}
}

func (h *history) finished(op *operation) {
	h.checkRefusal(op)
	got := op.answer
	if !op.succeeded || !h.covers(got.at) {
		return
	}
	if !h.agrees(commit{got.at, got.digest}) || op.Write && op.effect != got.at {
		h.fail(wrongOutcome, "%v is answered from %v, which is not in the history", op, got.at)
	}
	if h.covers(op.known.at) && got.written < op.known.written {
		h.fail(staleRead, "%v sees write %d, after a client was shown write %d", op, got.written, op.known.written)
	}
	if got.written > h.shown.written {
		h.shown = got
	}
}
