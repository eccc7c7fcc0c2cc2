package serve

import (
	"cmp"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/repl/replica"
)

// A backup answers a read only from a state that its primary had while the read was waiting (B1 to B4). Until the
// protocol says that it has such a state, the read is held like any other request, which keeps its connection's order.

// answersAsBackup reports whether a request is better off here than at the primary.
func (r *partition) answersAsBackup(p *pending) bool {
	return p.AtBackup && !p.Write && r.IsReadableBackup()
}

func (h *Host) hasWaitedLong(p *pending) bool { return h.now-p.arrived >= h.tuning.Resend }

// dispatchAtBackup is dispatch for a read that this backup may answer. One that has waited long for the backup's state or data
// goes to the primary. One that only waits its turn stays, since a backup with too many reads has a busier primary still.
func (a *admission) dispatchAtBackup(p pending) obstacle {
	r, h := a.replica, a.replica.host
	why := a.startAtBackup(p)
	if h.hasWaitedLong(&p) && (why == noReadIndex || why == notLoaded || why == noTurn && r.running != nil) {
		h.redirect(p.Request)
		return none
	}
	return why
}

func (a *admission) startAtBackup(p pending) obstacle {
	r, h := a.replica, a.replica.host
	switch standing := r.SeekIndex(cmp.Or(p.Index.Ticket, p.ticket)); {
	case standing == replica.IndexAhead:
		return noReadIndex
	case standing == replica.IndexOutOfReach:
		h.redirect(p.Request)
	case r.running != nil:
		return noTurn
	case !r.share.hasTime():
		r.share.yield()
		return noTurn
	case !p.HasReplyMemory(a.retry):
		return noReplyMemory
	case !h.Machine.Prepare(r.id, h.callOf(p.Request), a.retry):
		return notLoaded
	case p.Call.Level > h.Level() || p.Call.Crowded:
		h.redirect(p.Request)
	default:
		_, now := r.ReadIndex()
		r.run(&runningCall{call: p.Call, pending: p, now: now})
	}
	return none
}

// endBackupRead leaves to the primary whatever has met an overdue key, a lock or one of this node's limits (B4).
func (r *partition) endBackupRead(p pending, progress call.Progress) {
	h := r.host
	if chargeReply(p.Request); progress != call.Finished && !broken.Rule("B4 a backup answers a read that needs the log") || holdsBack(p.Request) {
		h.redirect(p.Request)
		return
	}
	r.inflight.seen.note(p.Conn, r.Applied())
	h.stats.BackupReads++
	h.finish(p.Request, call.Done)
}
