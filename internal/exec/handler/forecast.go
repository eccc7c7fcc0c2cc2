package handler

import (
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file tells from the headers in memory whether a command will stream its result, and about how large
// that is. It takes other keys for empty. It only spares loads and second runs: the meter enforces the limits.

// A Forecast is what can be told of a command from the sizes of its keys.
type Forecast struct {
	// Streams says that its sources need not be loaded, since a job will read them from the disk.
	Streams bool
	// Written is about what it will store, with a job or without.
	Written values.Size
	// Rewritten is the list that a job writes anew for a few such commands in a hundred.
	// Replicas differ in which, so the meter counts only calls that must add up to one.
	Rewritten values.Size
}

// A forecaster looks at a sorted set's members only if its Scope has a Tx.
type forecaster struct{ run }

// forecasts has some of the commands that are marked command.StreamsResult, by name. Each needs one.
type forecasts map[string]func(*forecaster) Forecast

var forecastByOpcode [command.OpcodeLimit]func(*forecaster) Forecast

func bindForecasts(family forecasts) { fill(&forecastByOpcode, family) }

// mostForecast bounds the keys and options that the forecast of a command looks at, since it cannot pause.
const mostForecast = 256

// ForecastOf looks at no sorted set's members.
func ForecastOf(p *values.Partition, cmd *command.Command) Forecast {
	if !cmd.MayStream() {
		return Forecast{}
	}
	f := newForecaster(&Scope{Partition: p}, cmd)
	if f.isOld() {
		return Forecast{}
	}
	return forecastByOpcode[cmd.Spec.Opcode](f)
}

// ForecastBytes returns the disk space of a call's results, and of the largest list that it may rewrite. It goes by the first commands of a long call.
func ForecastBytes(p *values.Partition, c *command.Call) (written, rewritten int64) {
	looks := 4 * mostForecast
	for _, i := range c.Streaming {
		if looks -= min(c.Commands[i].KeyCount(), mostForecast); looks < 0 {
			break
		}
		forecast := ForecastOf(p, &c.Commands[i])
		written, rewritten = written+forecast.Written.DiskBytes(), max(rewritten, forecast.Rewritten.DiskBytes())
	}
	return written, rewritten
}

func newForecaster(scope *Scope, cmd *command.Command) *forecaster {
	return &forecaster{run{Scope: scope, spec: cmd.Spec, args: cmd.Args, writes: true}}
}

func (f *forecaster) sizeAt(i int) values.Size {
	key, _ := f.Partition.Summarize(f.args[i])
	return key.Size
}

func (f *forecaster) result(most values.Size) Forecast {
	if !f.ok() {
		return Forecast{}
	}
	return Forecast{Streams: f.streams(most), Written: most}
}

// selected counts the members of the key at position i that a query selects, if that can be told.
func (f *forecaster) selected(query *rangeQuery, i int) (count int, known bool) {
	if len(f.args) > mostForecast {
		return 0, false
	}
	query.parse(&f.run, i+1)
	switch {
	case !f.ok():
		return 0, true
	case query.by == byRank:
		return clampSpan(query.low.rank, query.high.rank, f.sizeAt(i).Elements).len(), true
	case f.Tx == nil || !f.Partition.Resident(f.args[i], values.Hint{}):
		return 0, false
	}
	key := f.Tx.Key(f.args[i])
	if key.Type() != values.TypeSortedSet {
		return 0, false
	}
	return query.ranks(key.SortedSet()).len(), true
}

func (f *forecaster) listEdit() Forecast {
	if whole := f.sizeAt(1); f.streams(whole) {
		return Forecast{Rewritten: whole}
	}
	return Forecast{}
}

// popRanks never says Streams, since the set is loaded for the reply.
func (f *forecaster) popRanks(position int, count int64) Forecast {
	whole := f.sizeAt(position)
	popped := atMost(max(count, 0), whole.Elements)
	if !f.ok() || !f.streams(whole) || !f.Partition.StreamsRemoval(whole, popped, f.rules()) {
		return Forecast{}
	}
	return Forecast{Written: whole.Part(whole.Elements - popped)}
}

func (f *forecaster) popFirstSortedSet() Forecast {
	request, ok := f.parseMultiPop("min", "max")
	for i := request.keys.start; ok && i < min(request.keys.stop, mostForecast); i++ {
		if f.sizeAt(i).Elements > 0 {
			return f.popRanks(i, request.count)
		}
	}
	return Forecast{}
}

func (f *forecaster) pop() Forecast {
	whole := f.sizeAt(1)
	popped := atMost(max(f.integer(2), 0), whole.Elements)
	if !values.StreamsPop(whole, popped, f.rules()) {
		return Forecast{}
	}
	return Forecast{Streams: true, Written: whole.Part(whole.Elements - popped)}
}

func (f *forecaster) storedRange() Forecast {
	whole := f.sizeAt(2)
	count, known := f.selected(&rangeQuery{open: true}, 2)
	if !known {
		return Forecast{Written: whole}
	}
	return f.result(whole.Part(count))
}

func (f *forecaster) removal(by measure) Forecast {
	whole := f.sizeAt(1)
	if !f.streams(whole) {
		return Forecast{}
	}
	removed, _ := f.selected(&rangeQuery{by: by}, 1)
	if removed < whole.Elements && !f.Partition.StreamsRemoval(whole, removed, f.rules()) {
		return Forecast{}
	}
	return Forecast{Streams: true, Written: whole.Part(whole.Elements - removed)}
}

func (f *forecaster) combination(op operation) Forecast {
	keys := sourcePositions(&f.run, toKey)
	var most values.Size
	seen := min(keys.len(), mostForecast)
	for i := range seen {
		most = op.widen(most, i, f.sizeAt(keys.start+i))
	}
	if op == union && seen < keys.len() { // the other sources are taken to be like these
		most = most.Part(most.Elements / seen * keys.len())
	}
	return f.result(most)
}
