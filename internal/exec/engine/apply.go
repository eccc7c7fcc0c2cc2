package engine

import (
	"log/slog"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// maxIdleReplyBytes is the largest buffer kept for replies that nobody waits for.
const maxIdleReplyBytes = 64 << 10

// Apply gives a slice to the partition's next committed entry. reply is nil if nobody waits.
// If the entry is left unfinished, the partition's next Apply must be for the same call.
func (e *Engine) Apply(id clustermap.PartitionID, entry *call.Entry, c *call.Call, reply *call.Reply, slice *call.Slice) (call.Progress, error) {
	if e.isHalted(id, entry.Position) {
		slog.Error("cannot apply an entry", "partition", id, "position", entry.Position, "error", errHalted)
		return call.Finished, errHalted
	}
	x, fresh := e.executionFor(id, c, reply)
	x.logged, x.entry = true, *entry
	progress, err := x.proceed(slice, fresh)
	if err != nil {
		slog.Error("cannot apply an entry", "partition", id, "position", entry.Position, "error", err)
	}
	return progress, err
}

func (x *execution) apply() error {
	p, tx, c := x.partition, x.tx, x.call
	if c.Kind != call.Settings || p.Settings().Level < sinceIDHolds { // the settings may hold the IDs' time
		x.ageRequestIDs(p, tx, x.entry.Time)
	}
	switch c.Kind {
	case call.Command:
		tx.RunOn(x.coroutine)
		return x.applyCommand()
	case call.Restore:
		tx.RunOn(x.coroutine)
		return x.applyBatch(p, tx, c.Payload, x.reply)
	case call.Settings:
		err := x.applySettings(p, tx, c, x.entry.Time)
		x.takeUpEvents()
		return err
	case call.Delivery:
		return x.applyDelivery()
	case call.Barrier:
		tx.RunOn(x.coroutine)
		return x.applyBarrier()
	case call.Grant:
		return x.applyGrant()
	case call.Recount:
		tx.RunOn(x.coroutine)
		tx.Recount(c.Payload[1:])
		tx.PrepareEnd(0)
	case call.Agreement:
		settings := *tx.Settings()
		settings.HashesAgreed = x.entry.Seq
		tx.SetSettings(settings)
	}
	return nil
}

// applySettings never lowers the level, even if the controllers have lost their history.
func (e *Engine) applySettings(p *values.Partition, tx *values.Tx, c *call.Call, now int64) error {
	settings, err := c.Settings()
	if err != nil {
		return err
	}
	last := p.Settings()
	settings.Level = max(settings.Level, last.Level)
	settings.LastOldVersion, settings.LeastSetBack, settings.DiskGrant = last.LastOldVersion, last.LeastSetBack, last.DiskGrant
	noteLevelsLeft(p, tx, &settings)
	if settings.ClockEpoch == 0 {
		settings.ClockEpoch, settings.ClockStepped = last.ClockEpoch, last.ClockStepped
	}
	if tx.SetSettings(settings); last.Level < sinceVersionLead {
		tx.RaiseVersions(tx.Version()) // which notes their lead
	}
	setBack := tx.Terms().SetBack
	switch {
	case settings.ClockEpoch == last.ClockEpoch:
	case last.ClockEpoch == 0:
		tx.ResetClock(now, 0)
	default:
		tx.ResetClock(now, settings.ClockStepped-last.ClockStepped)
	}
	if settings.Level >= sinceKeptIDsAgeAsKeys {
		tx.RequestIDs().SkipTime(setBack - tx.Terms().SetBack)
	}
	tx.RequestIDs().Follow(settings.IDHold.Time(now), e.retention)
	return settings.Level.CheckSupported()
}

func (x *execution) applyCommand() error {
	c := x.call
	err := c.Decode()
	if err != nil {
		return err
	}
	if x.reply == nil && !c.Writes {
		return nil // a logged read leaves nothing behind, so backups need not load its keys
	}
	if c.Writes && !x.openGrant() {
		return nil
	}
	x.scope = handler.Scope{Tx: x.tx, Partition: x.partition, Now: x.tx.Time(), Seed: uint64(x.entry.Seed) << 32}
	x.repeatDraw()
	x.startReply(c, x.reply)
	if c.Step != nil {
		err = x.applyStep()
	} else if c.RequestID != nil {
		err = x.executeOnce(c, x.partition, x.entry.Time)
	} else {
		x.executeInGrant(c)
		x.spillIfCrowded()
		x.tx.PrepareEnd(0)
	}
	x.confirmStop()
	x.stats.Charged += uint64(x.tx.Charged())
	waitsAgain := x.waitsAgain()
	x.deliver(x.reply)
	if x.reply != nil {
		x.reply.After, x.reply.WaitsAgain = x.tx.WhenWritten(), waitsAgain
	}
	return err
}

// startReply readies the output of a logged call.
func (x *execution) startReply(c *call.Call, reply *call.Reply) {
	var limit int
	if c.Writes {
		limit = int(x.scope.Partition.Settings().StoredReplyBytes)
	}
	switch {
	case reply != nil:
		x.out = handler.Output{Mode: modeFor(reply), Body: reply.Body[:0], Limit: limit}
	case limit > 0:
		x.out = handler.Output{Mode: handler.Measured, Body: x.unsent[:0], Limit: limit}
	default:
		x.out = handler.Output{Mode: handler.Muted, Body: x.unsent[:0]}
	}
	x.out.Owner = x.tx
}

// deliver hands the output to reply, or keeps its buffer if there is no reply.
func (x *execution) deliver(reply *call.Reply) {
	body, rest := x.out.Finish()
	messages := x.takeMessages()
	x.out.Body = nil
	if reply == nil {
		if messages != nil && x.OnUnsent != nil {
			x.OnUnsent(x.partition.ID(), x.entry.Time, messages)
		}
		if cap(body) <= maxIdleReplyBytes {
			x.unsent = body
		}
		return
	}
	reply.Messages = messages
	if c := x.call; c.IsBlock && !c.Writes {
		reply.Span = x.span(x.scope.Now)
	}
	if x.spilled != nil {
		reply.Body, reply.More, reply.Held, x.spilled = nil, x.spilled, x.spilled.held(), nil
		return
	}
	if reply.Body = body; x.out.Tail != nil {
		reply.SetTail(x.out.Tail)
		x.out.Tail = nil
	}
	if rest != nil {
		reply.More, reply.Held = rest, rest.Held()
	}
}

func refuse(reply *call.Reply, refusal command.Error) {
	reply.Body = resp.AppendError(reply.Body, string(refusal))
}
