package engine

import (
	"log/slog"
	"math/rand/v2"

	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Read gives a slice to a call that changes nothing. It returns call.NeedsLog if the answer would hide a key that
// has not yet expired in the log. If the call is left unfinished, the partition's next Read must be for the same one.
func (e *Engine) Read(id clustermap.PartitionID, c *call.Call, now int64, reply *call.Reply, slice *call.Slice) call.Progress {
	slice.Used = 0
	if p := e.store.Partition(id); !p.Busy() {
		switch {
		case transfer.IsProbe(c.Payload):
			e.answerProbe(p, reply)
			return call.Finished
		case !e.decodeOrRefuse(c, reply):
			return call.Finished
		case c.Writes:
			return call.NeedsLog
		case e.refusesCrowded(c, p, reply):
			return call.Finished
		}
	}
	x, fresh := e.executionFor(id, c, reply)
	if x.entry.Time = now; fresh {
		x.readSeed = rand.Uint64()
	}
	progress, err := x.proceed(slice, fresh)
	if err != nil {
		slog.Error("a read failed", "partition", id, "error", err)
		refuse(reply, errInternal)
	}
	return progress
}

func (x *execution) read() {
	p, tx, now := x.partition, x.tx, x.entry.Time
	tx.RunOn(x.coroutine)
	x.needsLog = x.passage(x.call) == nil && x.seesOverdueKey(now+x.expiryMargin)
	if x.needsLog {
		return
	}
	x.scope = handler.Scope{Tx: tx, Partition: p, Now: max(now, tx.Time()), Seed: x.readSeed}
	x.repeatDraw()
	x.out = handler.Output{Mode: modeFor(x.reply), Body: x.reply.Body, Owner: tx}
	x.execute(x.call)
	x.deliver(x.reply)
}

func modeFor(reply *call.Reply) handler.Mode {
	if reply.Whole {
		return handler.Whole
	}
	return handler.Streamed
}
