package handler

import (
	"slices"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file tells, before a command runs, whether it will stream its result. No outcome depends on the answer.

// A Forecast is what can be told of a command from the sizes of its keys.
type Forecast struct {
	// Streams says that its sources need not be loaded, since a job will read them from the disk.
	Streams bool
	// Written is the most that the job will write.
	Written values.Size
	// Seldom is what a job writes for a few such commands in a hundred. The disk needs room for it, but none is set aside.
	Seldom values.Size
}

// A forecaster looks only at what is in memory, and takes other keys for empty. It has a Tx only if it may open trees.
type forecaster struct {
	run
	expected map[string]values.Size // results that are on their way
}

// forecasts has the commands that are marked command.StreamsResult.
var forecasts = map[string]func(*forecaster) Forecast{
	"copy":             func(f *forecaster) Forecast { return f.result(f.sizeAt(1)) },
	"linsert":          (*forecaster).listEdit,
	"lrem":             (*forecaster).listEdit,
	"spop":             (*forecaster).pop,
	"zrangestore":      (*forecaster).storedRange,
	"zremrangebyrank":  func(f *forecaster) Forecast { return f.removal(byRank) },
	"zremrangebyscore": func(f *forecaster) Forecast { return f.removal(byScore) },
	"zremrangebylex":   func(f *forecaster) Forecast { return f.removal(byName) },
	"sunionstore":      func(f *forecaster) Forecast { return f.combination(union) },
	"sinterstore":      func(f *forecaster) Forecast { return f.combination(intersection) },
	"sdiffstore":       func(f *forecaster) Forecast { return f.combination(difference) },
	"zunionstore":      func(f *forecaster) Forecast { return f.combination(union) },
	"zinterstore":      func(f *forecaster) Forecast { return f.combination(intersection) },
	"zdiffstore":       func(f *forecaster) Forecast { return f.combination(difference) },
}

// mostForecast bounds the commands of a call, and the keys and options of a command, that a forecast looks at, since it cannot pause.
const mostForecast = 256

// ForecastOf looks at no sorted set's members.
func ForecastOf(p *values.Partition, cmd *command.Command) Forecast {
	return forecast(p, nil, cmd, nil)
}

// ForecastDisk returns the bytes that the jobs of a call will write, and may write. expected has the sizes
// of keys that earlier commands are about to make, and gets those of these commands. The call must have one that may stream.
func ForecastDisk(p *values.Partition, tx *values.Tx, c *command.Call, expected map[string]values.Size) (bytes, seldom int64) {
	sample := c.Streaming[:min(len(c.Streaming), mostForecast)]
	for _, i := range sample {
		cmd := &c.Commands[i]
		if cmd.Renames() {
			if f := newForecaster(p, tx, cmd, expected); f.streams(f.sizeAt(1)) {
				expected[string(cmd.Args[2])] = f.sizeAt(1)
			}
			continue
		}
		next := forecast(p, tx, cmd, expected)
		written := next.Written
		seldom = max(seldom, next.Seldom.DiskBytes())
		if written.Elements == 0 {
			continue
		}
		bytes += written.DiskBytes()
		switch {
		case cmd.Spec.Is(command.ReplacesFirstKey):
			expected[string(cmd.Key)] = written
		case cmd.Spec.Is(command.MayGrow):
			expected[string(cmd.KeyAt(cmd.KeyCount()-1))] = written
		}
	}
	return bytes / int64(len(sample)) * int64(len(c.Streaming)), seldom
}

func forecast(p *values.Partition, tx *values.Tx, cmd *command.Command, expected map[string]values.Size) Forecast {
	if !cmd.MayStream() || p.Settings().Level < clustermap.Level2 {
		return Forecast{}
	}
	return forecasts[cmd.Spec.Name](newForecaster(p, tx, cmd, expected))
}

func newForecaster(p *values.Partition, tx *values.Tx, cmd *command.Command, expected map[string]values.Size) *forecaster {
	return &forecaster{run{Scope: &Scope{Partition: p, Tx: tx}, spec: cmd.Spec, args: cmd.Args, writes: true}, expected}
}

func (f *forecaster) sizeAt(i int) values.Size {
	key, _ := f.Partition.Summarize(f.args[i])
	sizes := []values.Size{key.Size, f.expected[string(f.args[i])]}
	return slices.MaxFunc(sizes, func(a, b values.Size) int { return a.Elements - b.Elements })
}

func (f *forecaster) result(most values.Size) Forecast {
	if !f.ok() || !f.streams(most) {
		return Forecast{}
	}
	return Forecast{Streams: true, Written: most}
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
	case f.Tx == nil || !f.Partition.Resident(f.args[i], values.Hint{}) || f.Tx.Key(f.args[i]).Type() != values.TypeSortedSet:
		return 0, false
	}
	return query.ranks(f.Tx.Key(f.args[i]).SortedSet()).len(), true
}

func (f *forecaster) listEdit() Forecast { return Forecast{Seldom: f.result(f.sizeAt(1)).Written} }

func (f *forecaster) pop() Forecast {
	whole := f.sizeAt(1)
	popped := atMost(max(f.integer(2), 0), whole.Elements)
	if !f.Partition.StreamsPop(whole, popped) {
		return Forecast{}
	}
	return Forecast{Streams: true, Written: whole.Part(whole.Elements - popped)}
}

func (f *forecaster) storedRange() Forecast {
	whole := f.sizeAt(2)
	if !f.streams(whole) {
		return Forecast{}
	}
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
	if removed < whole.Elements && !f.Partition.StreamsRemoval(whole, removed) {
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
