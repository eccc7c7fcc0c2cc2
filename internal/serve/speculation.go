package serve

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file decides whether to accept the reply of a speculative read, which has run on a socket thread. See
// [call.Speculation].
//
// The read ran after it arrived, on all the entries applied until then. If those include this epoch's marker, it saw
// every acknowledged write unless a newer primary existed. Its confirmation rules that out, as for any read (R4).

// acceptsSpeculation has a request's speculation confirmed, or else drops it. Other connections' held requests
// and running calls are no obstacle, since a speculation takes nothing that they wait for.
func (r *partition) acceptsSpeculation(p pending) bool {
	if !p.IsSpeculative() {
		return false
	}
	speculation := p.Speculation
	p.Speculation = call.Speculation{}
	current := !p.AtBackup && r.isCurrent(speculation) || p.AtBackup && r.isCurrentAtBackup(&p, speculation)
	if p.Abandoned.Load() || !current || p.SeesEarlier() && (r.overtakes(p.Conn, speculation) || r.admission.followsHeldRun(&p)) {
		p.Reply.Discard()
		r.host.stats.SpeculationsDropped++
		return false
	}
	r.host.stats.SpeculationsAccepted++
	if p.AtBackup {
		r.host.stats.BackupReads++
		r.host.finish(p.Request, call.Done)
		return true
	}
	r.awaitConfirmation(p)
	r.shedder.noteStart()
	return true
}

func (r *partition) isCurrent(speculation call.Speculation) bool {
	if !r.Serving() || r.host.Map().Restore.UnderWay() {
		return false
	}
	ranWhileServing := speculation.At.Epoch == r.Epoch() && speculation.At.Seq >= r.ServesFrom()
	now := r.host.Now()
	return ranWhileServing && now != 0 && now < speculation.Until
}

// overtakes reports whether an earlier request of a connection has seen more than a speculation, or may yet.
func (r *partition) overtakes(conn uint64, speculation call.Speculation) bool {
	if r.admission.held.flows[conn] != nil || r.inflight.runsRequest() && r.running.Conn == conn {
		return true
	}
	if r.inflight.seen == nil {
		r.inflight.seen = newSeenTable(r.End().Seq)
	}
	return speculation.At.Seq < r.inflight.seen.by(conn)
}

// A seenTable has the latest entry that each connection's requests have seen on the core, or will see in the log.
// Connections share its places, so it errs on the high side. A replica has one only while speculations come in pipelines.
type seenTable [2048]clustermap.Seq

// newSeenTable takes every connection to have seen the end of the log.
func newSeenTable(end clustermap.Seq) *seenTable {
	t := new(seenTable)
	for i := range t {
		t[i] = end
	}
	return t
}

func (t *seenTable) by(conn uint64) clustermap.Seq { return t[conn%uint64(len(t))] }

// note does nothing to a nil table.
func (t *seenTable) note(conn uint64, seq clustermap.Seq) {
	if t != nil {
		t[conn%uint64(len(t))] = max(t.by(conn), seq)
	}
}

// Serves reports whether this node takes a partition's requests.
func (h *Host) Serves(id clustermap.PartitionID) bool {
	r := h.partition(id)
	return r != nil && r.Serving()
}

// ServesAsBackup reports whether this node takes a partition's reads after READONLY, as a backup.
func (h *Host) ServesAsBackup(id clustermap.PartitionID) bool {
	r := h.partition(id)
	return r != nil && r.IsReadableBackup()
}
