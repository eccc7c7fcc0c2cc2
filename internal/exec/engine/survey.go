package engine

import (
	"log/slog"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A primary must know what a write will store before it logs it. Nearly always a look at a few keys in
// memory tells. Otherwise it surveys the write: like a read, that keeps the partition, pauses and waits for the disk.

// A forecast is what a call with stored results is admitted by.
type forecast struct {
	handler.DiskForecast
	// unmeasured says that only the limit on a call bounds what it fetches.
	unmeasured bool
	// refusal, if set, says why the forecast could not be made.
	refusal command.Error
}

// Forecast looks at what a prepared write will store, and sets its NeedsSurvey. It returns
// false if the write must wait for others to be applied, and may then call ready.
func (e *Engine) Forecast(id clustermap.PartitionID, c *call.Call, ready func()) (mayStart bool) {
	defer survivePanic(id, func() { mayStart = true })
	c.Forecast, c.NeedsSurvey = nil, false
	if c.Kind != call.Command || c.Decode() != nil || len(c.Streaming) == 0 || c.Crowded {
		return true
	}
	p := e.store.Partition(id)
	f := e.glance(c, p)
	c.Forecast = f
	c.NeedsSurvey = f.Partial
	if !c.Fetches {
		return true
	}
	measurable, ahead := !c.FetchesAfterChange, e.fetchersUnderWay()
	// A measured result is promised its true size, so with room it need not wait behind a long sort of another partition.
	if measurable && !e.isTight(c) && !e.fitsFetchers(c, p, ahead+1) {
		c.NeedsSurvey = true
		return true
	}
	if !e.takeFetchTurn(c, p, ready) {
		c.NeedsSurvey = false
		return false
	}
	// One result may copy another. Those copies count as no fetchers, so only a call that is alone may go unmeasured, with room for twice its worst.
	results := storedResults(c)
	fits := results <= 1 && e.fitsFetchers(c, p, 1) || ahead == 0 && e.fitsFetchers(c, p, 2*results)
	c.NeedsSurvey = f.Partial || measurable && !fits
	return true
}

// storedResults counts the commands of a call that fill a key from others.
func storedResults(c *call.Call) (count int) {
	for _, i := range c.Streaming {
		if c.Commands[i].StoresResult() {
			count++
		}
	}
	return count
}

// glance forecasts a call from what is in memory.
func (e *Engine) glance(c *call.Call, p *values.Partition) *forecast {
	f := new(forecast)
	if len(c.Streaming) == 0 {
		return f
	}
	f.unmeasured = c.Fetches
	tx := p.Read()
	defer tx.End()
	f.Add(p, tx, &c.Call, e.outlook(c, p))
	return f
}

func (e *Engine) outlook(c *call.Call, p *values.Partition) handler.Outlook {
	return handler.Outlook{Tight: e.isTight(c), Earlier: func(key []byte) values.Size {
		size, _ := e.promises.sizeOf(p, key)
		return size
	}}
}

// restingDoubt returns how far off a call's forecast may be because it rests on that of an unapplied result, and how much of that is new.
// Such a forecast may also be far too high, and is promised all the same, so it is no guide unless it is tiny beside the room.
func (e *Engine) restingDoubt(c *call.Call, p *values.Partition) (all, added int64) {
	// tinyShare is about as many such calls as a node admits while a promise lasts.
	const tinyShare = 1 << 15
	doubt, unapplied := e.promises.doubt(p)
	if !unapplied {
		return 0, 0
	}
	tx, rests := p.Read(), false
	defer tx.End()
	var worst handler.DiskForecast
	worst.Add(p, tx, &c.Call, handler.Outlook{Tight: true, Earlier: func(key []byte) values.Size {
		size, promised := e.promises.sizeOf(p, key)
		rests = rests || promised
		return size
	}})
	switch {
	case worst.Partial, rests && worst.Bytes > e.roomFor(c)/tinyShare:
		return anySize, anySize
	case rests:
		return doubt + worst.Bytes, worst.Bytes
	}
	return 0, 0
}

// takeForecast returns the forecast of a call that is being admitted.
func (e *Engine) takeForecast(c *call.Call, p *values.Partition) *forecast {
	f, found := c.Forecast.(*forecast)
	c.Forecast = nil
	if !found {
		return e.glance(c, p)
	}
	return f
}

// Survey gives a slice to the forecast of a write that needs it. If that is left unfinished, the partition's next call must be the same.
func (e *Engine) Survey(id clustermap.PartitionID, c *call.Call, slice *call.Slice) call.Progress {
	f := c.Forecast.(*forecast)
	x, fresh := e.executionFor(id, c, nil)
	x.surveyed = f
	progress, err := x.proceed(slice, fresh)
	if err != nil {
		slog.Error("the forecast of a write failed", "partition", id, "error", err)
		f.refusal = errNotRun
	}
	return progress
}

// survey refuses a write for which it meets a limit on a call. The write would nearly always
// meet it too. One that first deletes what the survey has opened would not, and the rest of it has no forecast.
func (x *execution) survey() {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case values.Refusal:
			x.surveyed.refusal = command.Error(describeRefusal(cause))
		default:
			panic(cause)
		}
	}()
	f, outlook := x.surveyed, x.outlook(x.call, x.partition)
	f.DiskForecast, outlook.Surveys = handler.DiskForecast{}, true
	x.tx.RunOn(x.coroutine)
	x.tx.EnforceLimits()
	f.Add(x.partition, x.tx, &x.call.Call, outlook)
	f.unmeasured = x.call.FetchesAfterChange
}
