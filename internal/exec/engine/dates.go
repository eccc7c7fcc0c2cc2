package engine

import (
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// ageRequestIDs moves the partition's request IDs to the time of the entry being applied.
func (e *Engine) ageRequestIDs(p *values.Partition, tx *values.Tx, now int64) {
	if p.Settings().Level < sinceIDsFollowClock {
		tx.RequestIDs().Advance(now, e.retention)
		return
	}
	tx.RequestIDs().Follow(idTime(p, now), e.retention)
}

// idTime returns the time by which a partition's request IDs age.
func idTime(p *values.Partition, now int64) int64 { return p.Settings().IDHold.Time(now) }

func (e *Engine) lookUpID(p *values.Partition, request *idtable.Request, now int64) (idtable.Outcome, *idtable.Reply, error) {
	return p.RequestIDs().Lookup(request, idTime(p, now), e.retention)
}

func (e *Engine) mayRefuseID(p *values.Partition, date, now int64) bool {
	return p.RequestIDs().MayRefuse(date, idTime(p, now), e.retention)
}

// misdated returns the reason why a call's request ID keeps it out of the log, or "".
//
// An expired ID is usually left to Apply, which also sees the attempts that are still in the log. But the Go client
// replaces an ID of its own making, and only a refusal here holds back the requests that it has sent since.
func (e *Engine) misdated(c *call.Call, p *values.Partition, now int64) command.Error {
	if c.RequestID == nil || now == 0 || isKept(c) {
		return ""
	}
	ids := p.RequestIDs()
	dating := requestid.Dating{Time: now, Era: ids.Era()}
	if e.isTooFarAhead(c.ID.Time, now) {
		if outcome := e.outcomeOf(c, p, now); outcome == idtable.Stored || outcome == idtable.Reused {
			return ""
		}
		return command.Error(dating.RefuseAhead())
	}
	if !e.mayRefuseID(p, c.ID.Time, now) {
		return ""
	}
	if _, generated := c.ID.Era(); generated && e.outcomeOf(c, p, now) == idtable.Expired {
		return command.Error(dating.RefuseExpired())
	}
	return ""
}

// AdmitsID reports whether a request ID is a fresh, dated one that Admit would pass without a look-up, and take no note of.
func (e *Engine) AdmitsID(id clustermap.PartitionID, requestID []byte, now int64) bool {
	var parsed requestid.ID
	if parsed.Set(requestID) != nil || e.idWatches.dates[parsed.Time] || parsed.Keep > 0 || e.isTooFarAhead(parsed.Time, now) {
		return false
	}
	p := e.store.Partition(id)
	ids := p.RequestIDs()
	return !isOldDate(p, parsed.Time) && !e.mayRefuseID(p, parsed.Time, now) && !ids.Crowded(parsed.Time)
}

func (e *Engine) isTooFarAhead(date, now int64) bool {
	return date > now+e.clockLead+requestid.MaxLeadMilliseconds
}

// outcomeOf returns what the entries applied so far make of a call's request ID. It is New if that is unknown.
func (e *Engine) outcomeOf(c *call.Call, p *values.Partition, now int64) idtable.Outcome {
	if c.RequestID == nil {
		return idtable.New
	}
	if p.Blocks().LockOfPop(&c.Call) != nil {
		return idtable.Stored
	}
	outcome, _, err := e.lookUp(p, e.requestsOf(c, p.Settings().Level), now)
	if err != nil {
		return idtable.New
	}
	return outcome
}
