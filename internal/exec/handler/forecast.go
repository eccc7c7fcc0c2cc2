package handler

import (
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file tells, before a command runs, how large a result it will store, and whether it will stream it. No outcome depends on the answer.

// A Forecast is what can be told of a command from the sizes of its keys.
type Forecast struct {
	// Streams says that its sources need not be loaded, since a job will read them from the disk.
	Streams bool
	// Written is the most that it will store, with a job or without.
	Written values.Size
	// Seldom is what a job writes for a few such commands in a hundred. The disk needs room for it, but none is set aside.
	Seldom values.Size
}

// A forecaster looks only at what is in memory, and takes other keys for empty. It has a Tx only if it may open trees.
type forecaster struct {
	run
	expected func(key []byte) values.Size // of results that are on their way; may be nil
}

// forecasts has the commands that are marked command.StreamsResult.
var forecasts = map[string]func(*forecaster) Forecast{
	"copy":             func(f *forecaster) Forecast { return f.result(f.sizeAt(1)) },
	"linsert":          (*forecaster).listEdit,
	"lrem":             (*forecaster).listEdit,
	"spop":             (*forecaster).pop,
	"zpopmin":          func(f *forecaster) Forecast { return f.popRanks(1, f.integer(2)) },
	"zpopmax":          func(f *forecaster) Forecast { return f.popRanks(1, f.integer(2)) },
	"zmpop":            (*forecaster).popFirstSortedSet,
	"sort":             func(f *forecaster) Forecast { return Forecast{Written: f.sizeAt(1)} },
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

// A DiskForecast is what a call will store, beyond what it carries.
type DiskForecast struct {
	// Bytes will be written, and Seldom may be.
	Bytes, Seldom int64
	// Sizes has the keys that it makes, but for small ones.
	Sizes map[string]values.Size
	small func(values.Size) bool
}

func (d *DiskForecast) expect(key []byte, size values.Size) {
	if d.small(size) {
		return
	}
	if d.Sizes == nil {
		d.Sizes = map[string]values.Size{}
	}
	d.Sizes[string(key)] = size
}

// ForecastDisk takes a call of which a command may stream. earlier gives the sizes of keys that earlier calls are about to make.
// A forecast that rests on others can be far too high, so only on a tight disk does one rest on results too small to stream.
func ForecastDisk(p *values.Partition, tx *values.Tx, c *command.Call, tight bool, earlier func(key []byte) values.Size) DiskForecast {
	const leastExpected = 256
	d := DiskForecast{small: func(size values.Size) bool { return size.DiskBytes() < leastExpected || !tight && !p.Streams(size) }}
	expected := func(key []byte) values.Size { return larger(d.Sizes[string(key)], earlier(key)) }
	sample, passed := c.Streaming[:min(len(c.Streaming), mostForecast)], 0
	for _, i := range sample {
		for ; passed < min(int(i), 16*mostForecast); passed++ { // a block may fill a key before it copies it
			if cmd := &c.Commands[passed]; cmd.Spec.Is(command.MayGrow) && !cmd.MayStream() {
				before := newForecaster(p, tx, cmd, expected).sizeOf(cmd.Key)
				d.expect(cmd.Key, before.Plus(values.Size{Elements: 1, Bytes: argumentBytes(cmd)}))
			}
		}
		cmd := &c.Commands[i]
		if cmd.Renames() {
			d.expect(cmd.Args[2], newForecaster(p, tx, cmd, expected).sizeAt(1))
			continue
		}
		next := forecast(p, tx, cmd, expected)
		written := next.Written
		d.Seldom = max(d.Seldom, next.Seldom.DiskBytes())
		if written.Elements == 0 {
			continue
		}
		d.Bytes += written.DiskBytes()
		switch {
		case cmd.Spec.Is(command.ReplacesFirstKey):
			d.expect(cmd.Key, written)
		case cmd.Spec.Is(command.MayGrow):
			d.expect(cmd.KeyAt(cmd.KeyCount()-1), written)
		}
	}
	d.Bytes = d.Bytes / int64(len(sample)) * int64(len(c.Streaming))
	return d
}

func forecast(p *values.Partition, tx *values.Tx, cmd *command.Command, expected func([]byte) values.Size) Forecast {
	if !cmd.MayStream() || p.Settings().Level < clustermap.Level2 {
		return Forecast{}
	}
	return forecasts[cmd.Spec.Name](newForecaster(p, tx, cmd, expected))
}

func newForecaster(p *values.Partition, tx *values.Tx, cmd *command.Command, expected func([]byte) values.Size) *forecaster {
	return &forecaster{run{Scope: &Scope{Partition: p, Tx: tx}, spec: cmd.Spec, args: cmd.Args, writes: true}, expected}
}

func (f *forecaster) sizeAt(i int) values.Size { return f.sizeOf(f.args[i]) }

func (f *forecaster) sizeOf(name []byte) values.Size {
	key, _ := f.Partition.Summarize(name)
	if f.expected == nil {
		return key.Size
	}
	return larger(key.Size, f.expected(name))
}

func larger(a, b values.Size) values.Size {
	return values.Size{Elements: max(a.Elements, b.Elements), Bytes: max(a.Bytes, b.Bytes)}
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
	case f.Tx == nil || !f.Partition.Resident(f.args[i], values.Hint{}) || f.Tx.Key(f.args[i]).Type() != values.TypeSortedSet:
		return 0, false
	}
	return query.ranks(f.Tx.Key(f.args[i]).SortedSet()).len(), true
}

func (f *forecaster) listEdit() Forecast {
	if whole := f.sizeAt(1); f.streams(whole) {
		return Forecast{Seldom: whole}
	}
	return Forecast{}
}

// popRanks never says Streams, since the set is loaded for the reply.
func (f *forecaster) popRanks(position int, count int64) Forecast {
	whole := f.sizeAt(position)
	popped := atMost(max(count, 0), whole.Elements)
	if !f.ok() || !f.streams(whole) || !f.Partition.StreamsRemoval(whole, popped) {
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
	if !f.Partition.StreamsPop(whole, popped) {
		return Forecast{}
	}
	return Forecast{Streams: true, Written: whole.Part(whole.Elements - popped)}
}

func (f *forecaster) storedRange() Forecast {
	whole := f.sizeAt(2)
	count, known := f.selected(&rangeQuery{open: true}, 2)
	if !known || whole.Elements == 0 {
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
