package engine

import (
	"cmp"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

const (
	errCrowded   command.Error = "OOM this sorted set does not fit in memory beside those that are being written; try again when they are idle"
	errIDCrowded command.Error = "OOM over a million request IDs bear this time; date each by its own event"
)

// Admit decides whether a write may be logged. Replicas differ in what they have
// free and in their clocks, so this cannot be left to Apply.
func (e *Engine) Admit(id clustermap.PartitionID, c *call.Call, now int64, reply *call.Reply) bool {
	defer survivePanic(id, func() { refuse(reply, errNotRun) })
	if c.Kind == call.Restore {
		return e.admitBatch(e.store.Partition(id), c, reply)
	}
	if !e.decodeOrRefuse(c, reply) {
		return false
	}
	if !c.Writes {
		return !e.refusesCrowded(c, e.store.Partition(id), reply)
	}
	p := e.store.Partition(id)
	if c.Step != nil {
		if admitted, decided := e.admitStep(c, p, now, reply); decided {
			return admitted
		}
	}
	if refusal := cmp.Or(e.misdated(c, p, now), e.refusesUndeclared(c, p, now)); refusal != "" {
		e.idWatches.end(c, p)
		refuse(reply, refusal)
		return false
	}
	switch {
	case watchesID(c): // it stores nothing, and must get its answer whatever is short
		e.idWatches.add(watchNameIn(p, command.ParseIDWatch(c.Commands[0].Args[2])), c)
		e.grantFor(c, p)
		return true
	case c.IDWatch != 0 && !e.idWatches.isInTurn(c, p) && !e.isSettled(c, p, now):
		refuse(reply, command.ErrIDWatchEnded)
		return false
	case c.IsMark() && !isMarkInReach(c, p, now) && !e.isSettled(c, p, now):
		refuse(reply, errMarkOutOfReach)
		return false
	case !e.hasRoomFor(c, p, now, reply):
		e.idWatches.end(c, p)
		return false
	}
	e.idWatches.noteAdmitted(c)
	return true
}

// hasRoomFor is the end of Admit for a write.
func (e *Engine) hasRoomFor(c *call.Call, p *values.Partition, now int64, reply *call.Reply) bool {
	idIsCrowded := c.RequestID != nil && p.RequestIDs().Crowded(c.ID.Time)
	refusal := e.shortage(c, p)
	if idIsCrowded {
		refusal = cmp.Or(refusal, errIDCrowded)
	}
	if refusal == "" || e.isSettled(c, p, now) {
		e.grantFor(c, p)
		c.HadRoom = refusal == "" && c.DiskNeed == 0 && c.Stops == 0
		return true
	}
	e.stats.Refusals++
	refuse(reply, refusal)
	return false
}

// refusesCrowded refuses a read that would evict a board that is being written, or whose boards would evict each other.
func (e *Engine) refusesCrowded(c *call.Call, p *values.Partition, reply *call.Reply) bool {
	if c.Crowded {
		e.stats.Refusals++
		refuse(reply, crowdingError(c, p))
	}
	return c.Crowded
}

// crowdsBackup reports whether a backup would evict a board that is being written to run a prepared call.
// As in hasMemoryFor, only a command that adds scores may do that.
func (e *Engine) crowdsBackup(c *call.Call, p *values.Partition) (crowds bool) {
	if c.Backups == nil || c.Backups.SortedSet == 0 || !p.HoldsSortedSets() {
		return false
	}
	e.visitPrepared(c, func(cmd *command.Command, keys int, hint values.Hint) {
		if hint.HeaderOnly || cmd.Spec.Is(command.AddsScores) || handler.ForecastOf(p, cmd).Streams {
			return
		}
		for k := range keys {
			crowds = crowds || !replaces(cmd, k) && p.IsArchiveOver(cmd.KeyAt(k), c.Backups.SortedSet)
		}
	})
	return crowds
}

// shortage returns the reason why there is no room for a call, or "".
func (e *Engine) shortage(c *call.Call, p *values.Partition) command.Error {
	if refusal := e.refusesGrowth(c); refusal != "" && (needsGrowth(c) || e.isRunningOut(c) && storesACopy(c, p)) {
		return refusal
	}
	if fits, _ := e.judgeLongWrite(c); !fits {
		return errLongWrite
	}
	var rewritten rewrite
	if c.Stops == 0 { // or it has paid its quotas already, and may have used them up
		if rewritten = e.rewriteOf(c, p); rewritten.tooLarge || rewritten.overQuota {
			return errRewriteQuota
		}
		if !e.takeQuota(c, p) {
			return errIDQuota
		}
	}
	if c.Crowded || e.crowdsBackup(c, p) {
		return crowdingError(c, p)
	}
	if !e.fitsOnDisk(c, p) {
		return errResultTooLarge
	}
	rewritten.spend()
	e.noteLongWrite(c)
	return ""
}

// isSettled reports whether a call's request ID keeps it from running.
// Such a call needs no room, and a retry must learn that its first attempt counted.
func (e *Engine) isSettled(c *call.Call, p *values.Partition, now int64) bool {
	return e.outcomeOf(c, p, now) != idtable.New
}

func replyLimit(p *values.Partition) int64 {
	return cmp.Or(p.Settings().StoredReplyBytes, handler.MaxReplyBytes)
}

// longRepliesPerLimit guesses the size of a long stored reply, which only reading it would tell.
const longRepliesPerLimit = 4

// ReplyBytes estimates how much stored data the reply of a prepared write will hold.
func (e *Engine) ReplyBytes(id clustermap.PartitionID, c *call.Call) (total int64) {
	defer survivePanic(id, func() { total = 0 })
	if c.Kind != call.Command || c.Decode() != nil {
		return 0
	}
	p := e.store.Partition(id)
	total, limit := handler.ReplyBytes(p, &c.Call), replyLimit(p)
	if total > 0 && c.RequestID != nil {
		outcome, stored, _ := e.lookUp(p, e.requestsOf(c, p.Settings().Level), p.Time()) // after an error the keys are the guide
		if c.Repeats = outcome == idtable.Stored; c.Repeats && !stored.AtHand() {
			return limit / longRepliesPerLimit
		}
	}
	return min(total, limit)
}
