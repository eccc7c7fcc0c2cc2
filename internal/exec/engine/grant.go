package engine

import (
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A committed entry can't be refused for one replica's disk. So the primary logs how much its partition may
// store, and every replica enforces that. This file is the replicas' side, and ledger.go the primary's.
//
// A write that exceeds the grant is rolled back, and stops the partition: the writes behind it are skipped too,
// until a grant that answers the stop. The primary can therefore log them all again, and their order holds.

// applyGrant ignores a grant that was logged before its primary knew of a stop.
func (x *execution) applyGrant() error {
	grant, err := x.call.DiskGrant()
	if stop := x.grant().StoppedAt; err == nil && (stop == 0 || stop == grant.StoppedAt) {
		grant.StoppedAt = 0
		x.setGrant(grant)
	}
	return err
}

func (x *execution) grant() *clustermap.DiskGrant { return &x.partition.State().Settings.DiskGrant }

func (x *execution) setGrant(grant clustermap.DiskGrant) {
	settings := x.partition.Settings()
	settings.DiskGrant = grant
	x.tx.SetSettings(settings)
}

// openGrant precedes a write, and reports whether that may run.
func (x *execution) openGrant() (runs bool) {
	c, grant := x.call, x.grant()
	if grant.StoppedAt != 0 {
		x.overGrant = x.reply != nil
		return false
	}
	carried := values.Size{Elements: c.ArgumentCount(), Bytes: int64(len(c.Payload))}
	if c.RequestID != nil {
		carried.Bytes += briefReplyBytes
	}
	x.tx.Carry(carried)
	if grant.Given {
		x.tx.LimitDisk(diskSpace{grant.Growth, grant.Spare}.forCall(c))
	}
	return true
}

// drawGrant follows a write that no other limit has refused. If the grant does not
// cover it, with a stored reply of some bytes, it takes the write back and stops the partition.
func (x *execution) drawGrant(replyBytes int) (covered bool) {
	x.tx.ChargeDisk(replyBytes)
	charge := x.tx.DiskCharge()
	if charge == 0 {
		return true
	}
	grant := *x.grant()
	if x.tx.ExceedsDiskLimit() {
		x.out.Discard()
		x.tx.RollBack()
		x.stats.GrantsExceeded++
		x.overGrant, x.call.DiskNeed, grant.StoppedAt = true, charge, x.entry.Seq
		x.setGrant(grant)
		return false
	}
	rewritten := x.tx.RewriteCharge()
	if x.ledger.noteDraw(charge, rewritten); rewritten > 0 {
		x.ledger.notePace(x.partition, x.entry.Seq, rewritten)
	}
	grant.Growth, grant.Spare = max(grant.Growth-charge, 0), max(grant.Spare-charge, 0)
	x.setGrant(grant)
	return true
}

// stopPartition has the primary start the write again, with all that are behind it in the log.
func (x *execution) stopPartition() {
	if !x.mayChangeState() {
		return
	}
	grant := *x.grant()
	x.overGrant, grant.StoppedAt = true, x.entry.Seq
	x.setGrant(grant)
}

// stopBehindRefusal is stopPartition for a write that keeps its refusal as its reply.
func (x *execution) stopBehindRefusal() {
	grant := *x.grant()
	x.stopped, grant.StoppedAt = true, x.entry.Seq
	x.setGrant(grant)
}

// stopBehindScript stops the partition after a script that has met a limit, unless that is fenced. The scripts that were
// pipelined behind it are in the log already. They are thus skipped, and the primary refuses them instead of logging them again.
func (x *execution) stopBehindScript(c *call.Call) {
	isScript := c.Writes && x.call.Step == nil && !c.IsBlock && c.Commands[0].IsWritingScript()
	if !isScript || !x.grant().Given || x.scope.Level() < sinceLimitsStopScripts {
		return
	}
	if x.reply != nil {
		x.reply.MetLimit = true
	}
	if !c.IsFenced() {
		x.stopBehindRefusal()
	}
}
