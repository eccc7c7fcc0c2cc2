package handler

import (
	"iter"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file adds up the forecasts of a call's commands.

// A DiskForecast is what a call will store, beyond what it carries.
type DiskForecast struct {
	// Bytes will be written, and Seldom may be.
	Bytes, Seldom int64
	// Sizes has the keys that it makes from other keys.
	Sizes map[string]values.Size
	// Partial says that only a survey can tell it all.
	Partial bool
}

// An Outlook is what a forecast goes by, beside the partition.
type Outlook struct {
	// Earlier gives the sizes of keys that earlier calls are about to make.
	Earlier func(key []byte) values.Size
	// Tight says that the disk has little room, so that what can't be seen counts at its worst.
	Tight bool
	// Surveys says that the Tx can pause. The forecast then covers a call of any length, and reads what it needs from the disk.
	Surveys bool
}

type callForecaster struct {
	Scope
	Outlook
	*DiskForecast
	// measuresSort says that the command is a SORT that fetches, and sees its keys as they are now.
	measuresSort bool
	// measured counts the members of sorted sets that have been looked at.
	measured int
	// expected has the most that the keys hold which the commands so far have written.
	expected map[string]values.Size
	// sources is all that a block's results can be made of: its arguments, and the keys that it has seen, each once.
	sources values.Size
	seen    map[string]bool // nil for a single command
	// grewLarge says that one command has added enough to a key for a job to write it.
	grewLarge bool
}

// Add takes a call of which a command may stream. What it has added stays if the Tx refuses to go on.
func (d *DiskForecast) Add(p *values.Partition, tx *values.Tx, c *command.Call, outlook Outlook) {
	w := &callForecaster{Scope: Scope{Partition: p, Tx: tx}, Outlook: outlook, DiskForecast: d}
	commands := c.Commands[:c.Streaming[len(c.Streaming)-1]+1]
	if !w.Surveys && isLong(commands) {
		d.Partial = true
		return
	}
	if len(commands) > 1 {
		w.seen = map[string]bool{}
	}
	changed := false
	for i := range w.ahead(len(commands), func(i int, batch *values.Batch) { addHeaders(batch, &commands[i]) }) {
		cmd := &commands[i]
		switch {
		case cmd.Renames():
			w.expectMade(cmd.Args[2], w.sizeOf(cmd.Args[1]))
		case cmd.MayStream():
			w.measuresSort = w.Surveys && !changed && cmd.CopiesOtherKeys()
			w.addResult(cmd)
			if cmd.Spec.Is(command.MayGrow) && !cmd.StoresResult() {
				w.addArguments(cmd)
			}
		case cmd.MovesElement():
			source := w.sizeOf(cmd.Args[1])
			if !w.Tight { // or a few hundred such blocks on a long queue would be promised the whole disk
				source = source.Part(1)
			}
			both := w.sizeOf(cmd.Args[2]).Plus(values.Size{Elements: 1, Bytes: source.Bytes})
			both.Bytes = min(both.Bytes, w.sources.Bytes+w.Bytes)
			w.expect(cmd.Args[2], both)
		case cmd.Spec.Name == "smove":
			w.expect(cmd.Args[2], w.sizeOf(cmd.Args[2]).Plus(values.Size{Elements: 1, Bytes: int64(len(cmd.Args[3]))}))
		case cmd.Spec.Is(command.MayGrow):
			w.addArguments(cmd)
		}
		changed = changed || cmd.Changes()
	}
}

func isLong(commands []command.Command) bool {
	looks := mostForecast
	for i := 0; i < len(commands) && looks >= 0; i++ {
		looks -= max(commands[i].KeyCount(), 1)
	}
	return looks < 0
}

// ahead yields 0 to count-1. A survey may pause at each, and loads what the next ones want.
func (w *callForecaster) ahead(count int, want func(i int, batch *values.Batch)) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range w.Tx.Ahead(count, want) {
			if w.Surveys {
				w.Tx.Step(1)
			}
			if !yield(i) {
				return
			}
		}
	}
}

func addHeaders(batch *values.Batch, cmd *command.Command) {
	for i := 0; i < cmd.KeyCount() && !batch.Full(); i++ {
		batch.Add(cmd.KeyAt(i), values.Hint{HeaderOnly: true})
	}
}

// keysOf yields the numbers of a command's keys.
func (w *callForecaster) keysOf(cmd *command.Command) iter.Seq[int] {
	return w.ahead(cmd.KeyCount(), func(i int, batch *values.Batch) { batch.Add(cmd.KeyAt(i), values.Hint{HeaderOnly: true}) })
}

// addArguments follows a command that fills keys, which a later one may copy.
func (w *callForecaster) addArguments(cmd *command.Command) {
	var bytes int64
	for _, arg := range cmd.Args[1:] {
		bytes += int64(len(arg))
	}
	w.sources = w.sources.Plus(values.Size{Elements: len(cmd.Args), Bytes: bytes})
	if cmd.Spec.Keys.Step != 2 {
		w.expect(cmd.Key, w.sizeOf(cmd.Key).Plus(values.Size{Elements: 1, Bytes: bytes}))
		return
	}
	for i := range w.keysOf(cmd) {
		w.expect(cmd.KeyAt(i), w.sizeOf(cmd.KeyAt(i)).Max(values.Size{Elements: 1, Bytes: int64(len(cmd.ValueAt(i)))}))
	}
}

func (w *callForecaster) addResult(cmd *command.Command) {
	if w.Surveys && cmd.KeyCount() > 2 { // so that many headers are read in each wait
		for i := range w.keysOf(cmd) {
			w.sizeOf(cmd.KeyAt(i))
		}
	}
	next := newForecaster(&w.Scope, cmd, w).forecast()
	written := capped(next.Written)
	w.Seldom = max(w.Seldom, next.Seldom.DiskBytes())
	stored := written
	if next.added.Elements > 0 && !w.Tight && !w.grewLarge {
		stored = next.added // a block that sums small sets into one key stores that once
	}
	if written.Elements > 0 {
		w.Bytes = min(w.Bytes+stored.DiskBytes(), beyondAnyDisk)
	}
	switch {
	case cmd.Spec.Is(command.ReplacesFirstKey):
		w.expectMade(cmd.Key, written)
	case cmd.StoresResult():
		w.expectMade(cmd.KeyAt(cmd.KeyCount()-1), written)
	}
}

// beyondAnyDisk keeps forecasts that rest on each other from overflowing.
const beyondAnyDisk = 1 << 52

func capped(size values.Size) values.Size {
	return values.Size{Elements: min(size.Elements, beyondAnyDisk), Bytes: min(size.Bytes, beyondAnyDisk)}
}

// sizeOf returns the most that a key holds, now or once the commands so far have run.
func (w *callForecaster) sizeOf(name []byte) values.Size {
	before := w.presentSizeOf(name).Max(w.Earlier(name))
	if w.seen != nil && before.Elements > 0 && !w.seen[string(name)] {
		w.seen[string(name)], w.sources = true, capped(w.sources.Plus(before))
	}
	return before.Max(w.expected[string(name)])
}

func (w *callForecaster) presentSizeOf(name []byte) values.Size {
	if w.Surveys {
		return w.Tx.SizeOf(name)
	}
	key, known := w.Partition.Summarize(name)
	w.Partial = w.Partial || !known
	return key.Size
}

// expect never lowers a size, since the command may fail and leave the key as it was.
func (w *callForecaster) expect(key []byte, size values.Size) {
	was := w.expected[string(key)]
	w.grewLarge = w.grewLarge || w.Partition.Streams(values.Size{Elements: size.Elements - was.Elements, Bytes: size.Bytes - was.Bytes})
	if w.expected == nil {
		w.expected = map[string]values.Size{}
	}
	w.expected[string(key)] = was.Max(size)
}

// expectMade is for a key that is made from others, which later calls must know of too.
func (w *callForecaster) expectMade(key []byte, size values.Size) {
	w.expect(key, size)
	if w.Sizes == nil {
		w.Sizes = map[string]values.Size{}
	}
	w.Sizes[string(key)] = w.expected[string(key)]
}
