package handler

import (
	"bytes"
	"math"

	"lanternfall.example/tallow/internal/data/values"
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
	// added, unless it is empty, is the most that a union adds to a key that its block has written before.
	added values.Size
}

// Unless it surveys, a forecaster looks only at what is in memory, and takes other keys for empty.
type forecaster struct {
	run
	whole *callForecaster // if nil there is no Tx, and no tree is opened
}

// forecasts has the commands that are marked command.StreamsResult.
var forecasts = map[string]func(*forecaster) Forecast{
	"copy":             func(f *forecaster) Forecast { return f.result(f.sizeAt(1)) },
	"linsert":          (*forecaster).listEdit,
	"lrem":             (*forecaster).listEdit,
	"spop":             (*forecaster).pop,
	"zpopmin":          func(f *forecaster) Forecast { return f.popRanks(1, f.integer(2), false) },
	"zpopmax":          func(f *forecaster) Forecast { return f.popRanks(1, f.integer(2), true) },
	"zmpop":            (*forecaster).popFirstSortedSet,
	"sort":             (*forecaster).sorted,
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

// mostForecast bounds the keys and options that a forecast looks at if it cannot pause.
const mostForecast = 256

// ForecastOf looks at no sorted set's members.
func ForecastOf(p *values.Partition, cmd *command.Command) Forecast {
	if !cmd.MayStream() {
		return Forecast{}
	}
	return newForecaster(&Scope{Partition: p}, cmd, nil).forecast()
}

func (f *forecaster) forecast() Forecast {
	if f.isOld() {
		return Forecast{}
	}
	return forecasts[f.spec.Name](f)
}

func newForecaster(scope *Scope, cmd *command.Command, whole *callForecaster) *forecaster {
	return &forecaster{run{Scope: scope, spec: cmd.Spec, args: cmd.Args, writes: true}, whole}
}

// surveys reports whether the forecast may pause, and wait for the disk.
func (f *forecaster) surveys() bool { return f.whole != nil && f.whole.Surveys }

// looks returns how many of some keys the forecast looks at.
func (f *forecaster) looks(keys int) int {
	if f.whole != nil {
		return keys
	}
	return min(keys, mostForecast)
}

func (f *forecaster) sizeAt(i int) values.Size { return f.sizeOf(f.args[i]) }

func (f *forecaster) sizeOf(name []byte) values.Size {
	if f.whole != nil {
		return f.whole.sizeOf(name)
	}
	key, _ := f.Partition.Summarize(name)
	return key.Size
}

func smaller(a, b values.Size) values.Size {
	return values.Size{Elements: min(a.Elements, b.Elements), Bytes: min(a.Bytes, b.Bytes)}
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
	case f.whole == nil:
		return 0, false
	}
	set, ok := f.open(i, true)
	if !ok {
		return 0, false
	}
	return query.ranks(set).len(), true
}

// sorted measures what GET will fetch, if it can.
func (f *forecaster) sorted() Forecast {
	if !f.surveys() || !f.whole.measuresSort {
		return Forecast{Written: f.sizeAt(1)}
	}
	var size values.Size
	options, elements, _ := f.selectSorted()
	for i := range f.following(elements, options.gets...) {
		value, _ := options.get(&f.run, elements, i)
		size = size.Plus(values.Size{Elements: 1, Bytes: int64(len(value))})
		if !f.canBuild(size.Elements) {
			break
		}
	}
	return Forecast{Written: size}
}

func (f *forecaster) listEdit() Forecast {
	if whole := f.sizeAt(1); f.streams(whole) {
		return Forecast{Seldom: whole}
	}
	return Forecast{}
}

// popRanks never says Streams, since the set is loaded for the reply.
func (f *forecaster) popRanks(position int, count int64, highest bool) Forecast {
	whole := f.sizeAt(position)
	popped := atMost(max(count, 0), whole.Elements)
	if !f.ok() || !f.streams(whole) || !f.Partition.StreamsRemoval(whole, popped) {
		return Forecast{}
	}
	return Forecast{Written: f.kept(position, popped, func(set values.SortedSet) span {
		if highest {
			return span{max(set.Len()-popped, 0), set.Len()}
		}
		return span{0, min(popped, set.Len())}
	})}
}

func (f *forecaster) popFirstSortedSet() Forecast {
	request, ok := f.parseMultiPop("min", "max")
	for i := request.keys.start; ok && i < f.looks(request.keys.stop); i++ {
		if f.sizeAt(i).Elements > 0 {
			return f.popRanks(i, request.count, request.fromEnd)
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
	query := &rangeQuery{open: true}
	count, known := f.selected(query, 2)
	if !known || whole.Elements == 0 {
		return Forecast{Written: whole}
	}
	forecast := f.result(whole.Part(count))
	if f.whole == nil || !f.ok() || count == 0 || count == whole.Elements {
		return forecast
	}
	// The members that are there now are measured. On a tight disk, any others may all be in the range.
	var bytes, unseen int64 = 0, whole.Bytes
	if set, ok := f.open(2, !forecast.Streams); ok {
		bytes, unseen = f.measure(set, query.ranks(set)), whole.Bytes-f.Tx.Key(f.args[2]).Size().Bytes
	}
	if f.whole.Tight {
		bytes += longestMembers(count, unseen)
	}
	forecast.Written.Bytes = max(forecast.Written.Bytes, bytes)
	return forecast
}

// longestMembers bounds the bytes of some members, among others of so many bytes in all.
func longestMembers(count int, among int64) int64 {
	return min(among, int64(min(count, math.MaxInt32))*command.MaxMemberBytes)
}

// MostInStoredRanges bounds what a call's ranges store, if earlier writes move their sets' longest members into them.
func MostInStoredRanges(p *values.Partition, c *command.Call) (most int64) {
	if len(c.Streaming) > mostForecast {
		return beyondAnyDisk
	}
	for _, i := range c.Streaming {
		if cmd := &c.Commands[i]; cmd.Spec.Name == "zrangestore" {
			source, _ := p.Summarize(cmd.Args[2])
			most += longestMembers(ForecastOf(p, cmd).Written.Elements, source.Bytes)
		}
	}
	return most
}

// open returns the sorted set at position i. One that is not in memory is left to a survey, or left alone unless the command loads it.
func (f *forecaster) open(i int, commandLoads bool) (_ values.SortedSet, ok bool) {
	if !f.Partition.Resident(f.args[i], values.Hint{}) && (!commandLoads || !f.surveys()) {
		f.whole.Partial = f.whole.Partial || commandLoads
		return values.SortedSet{}, false
	}
	key := f.Tx.Key(f.args[i])
	if key.Type() != values.TypeSortedSet {
		return values.SortedSet{}, false
	}
	return key.SortedSet(), true
}

// measure returns the bytes of some members, since the set's average is no bound on them. It leaves many to a survey.
func (f *forecaster) measure(set values.SortedSet, ranks span) (bytes int64) {
	const mostAtOnce, scoreBytes = 4 * mostForecast, 8
	f.whole.measured += ranks.len()
	if !f.surveys() && f.whole.measured > mostAtOnce {
		f.whole.Partial = true
		return 0
	}
	for member := range set.Range(ranks.start, ranks.stop, false) {
		bytes += int64(len(member)) + scoreBytes
	}
	return bytes
}

// kept is the size of what a job writes as it removes so many members of the sorted set at position i.
// On a tight disk it is measured, if the set is in memory.
func (f *forecaster) kept(i, count int, removed func(values.SortedSet) span) values.Size {
	whole := f.sizeAt(i)
	kept := whole.Part(whole.Elements - count)
	if f.whole == nil || !f.whole.Tight || kept.Elements <= 0 || !f.ok() {
		return kept
	}
	if set, ok := f.open(i, false); ok {
		gap := removed(set)
		kept.Bytes = max(kept.Bytes, f.measure(set, span{0, gap.start})+f.measure(set, span{max(gap.start, gap.stop), set.Len()}))
	}
	return kept
}

func (f *forecaster) removal(by measure) Forecast {
	whole := f.sizeAt(1)
	if !f.streams(whole) {
		return Forecast{}
	}
	query := &rangeQuery{by: by}
	removed, _ := f.selected(query, 1)
	if removed < whole.Elements && !f.Partition.StreamsRemoval(whole, removed) {
		return Forecast{}
	}
	return Forecast{Streams: true, Written: f.kept(1, removed, query.ranks)}
}

func (f *forecaster) combination(op operation) Forecast {
	keys := sourcePositions(&f.run, toKey)
	var most, own values.Size
	seen := f.looks(keys.len())
	for i := range seen {
		size := f.sizeAt(keys.start + i)
		most = capped(op.widen(most, i, size))
		if op == union && bytes.Equal(f.args[keys.start+i], f.args[1]) {
			own = size
		}
	}
	if op == union && seen < keys.len() { // the other sources are taken to be like these
		most = most.Part(most.Elements / seen * keys.len())
	}
	if f.whole == nil || f.whole.seen == nil {
		return f.result(most)
	}
	// No member is in a set twice, however the block's results feed each other.
	forecast := f.result(smaller(most, f.whole.sources))
	if _, madeHere := f.whole.expected[string(f.args[1])]; madeHere {
		others := values.Size{Elements: most.Elements - own.Elements, Bytes: most.Bytes - own.Bytes}
		forecast.added = smaller(forecast.Written, others)
	}
	return forecast
}
