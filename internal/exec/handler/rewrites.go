package handler

import (
	"bytes"

	"lanternfall.example/tallow/internal/data/stream"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// Rewrites estimates what a call that adds no data still writes, and the disk holds until it has freed the old copies.
type Rewrites struct {
	// ByTrims is for trims of long lists, which may free far more than their elements' average size shows.
	ByTrims, ByOthers int64
}

// RewritesOf leaves out what jobs write, which the grant covers. It is zero for a call that only deletes whole keys, or finds none.
func RewritesOf(p *values.Partition, c *command.Call) (rewrites Rewrites) {
	scope := &Scope{Partition: p}
	if len(c.Streaming) > 0 && len(c.Streaming) <= mostForecast {
		scope.Tx = p.Read()
		defer scope.Tx.End()
	}
	var last []byte // a call writes each record once
	for i := range c.Commands {
		cmd, found := &c.Commands[i], false
		mayFreeMuch, freesMuch := trimsMuch(p, cmd)
		if !cmd.Changes() || cmd.Spec.Is(command.OnlyDeletes) || ExpiresAtOnce(p, cmd) || freesMuch {
			continue
		}
		total := &rewrites.ByOthers
		if mayFreeMuch {
			total = &rewrites.ByTrims
		}
		for name := range cmd.Keys() {
			record, spread := p.RewriteBytes(name, cmd.MaySetExpiry() || cmd.Spec.Is(command.Renames))
			switch {
			case record == 0 && found:
				*total += int64(len(name)) // a move creates its destination
			case last == nil || !bytes.Equal(name, last):
				*total += record
			}
			if spread && !found {
				*total += scope.removalBytes(cmd, name)
			}
			last, found = name, found || record > 0
		}
	}
	return rewrites
}

// trimsMuch reports whether a command may free so much of a list that the data bounds a flood of them, as it does deletes,
// and whether that is likely.
func trimsMuch(p *values.Partition, cmd *command.Command) (may, likely bool) {
	const much = 1 << 20
	if cmd.Spec.Selects != command.OutsideRanks {
		return false, false
	}
	list, _ := p.Summarize(cmd.Key)
	start, _ := parseInteger(cmd.Args[2])
	stop, _ := parseInteger(cmd.Args[3])
	return list.Bytes >= much, list.Part(list.Elements-clampSpan(start, stop, list.Elements).len()).Bytes >= much
}

// removalBytes is what a command writes to remove elements that have records of their own. A member's tombstone repeats its name.
func (s *Scope) removalBytes(cmd *command.Command, name []byte) int64 {
	key, _ := s.Partition.Summarize(name)
	if key.Type == values.TypeStream { // about a page is rewritten for each argument
		return min(int64(len(cmd.Args))*stream.PageBytes, key.DiskBytes())
	}
	switch cmd.Spec.Selects {
	case command.NamedElements:
		return values.Size{Elements: len(cmd.Args) - 2, Bytes: argumentBytes(cmd)}.DiskBytes()
	case command.CountedElements:
		return s.popBytes(key, poppedCount(cmd, key.Elements))
	case command.OutsideRanks:
		return values.ListCutBytes(key.Elements)
	case command.RankRange:
		return s.rangeRemovalBytes(cmd, key.Size, byRank)
	case command.ScoreRange:
		return s.rangeRemovalBytes(cmd, key.Size, byScore)
	case command.NameRange:
		return s.rangeRemovalBytes(cmd, key.Size, byName)
	case command.FoundElements, command.RandomElements:
		if key.Type != values.TypeList {
			return key.DiskBytes()
		}
		count, _ := parseInteger(cmd.Args[min(2, len(cmd.Args)-1)])
		return s.Partition.ListRemovalBytes(key.Size, count == 1 || count == -1)
	case command.NoElements, command.AllElements:
	}
	return 0
}

func (s *Scope) popBytes(key values.Summary, popped int) int64 {
	switch {
	case key.Type == values.TypeList:
		return values.ListCutBytes(popped)
	case key.Type == values.TypeSortedSet:
		return s.rankRemovalBytes(key.Size, popped)
	case values.StreamsPop(key.Size, popped, s.rules()):
		return 0
	}
	return tombstoneBytes(key.Size, popped)
}

// rangeRemovalBytes takes a range that it can't count for half of the set.
func (s *Scope) rangeRemovalBytes(cmd *command.Command, whole values.Size, by measure) int64 {
	forecaster := newForecaster(s, cmd)
	if s.Partition.Blocks().LockOn(cmd.Key) != nil { // its members can't be looked at
		forecaster = newForecaster(&Scope{Partition: s.Partition}, cmd)
	}
	removed, known := forecaster.selected(&rangeQuery{by: by}, 1)
	if !known {
		removed = whole.Elements / 2
	}
	return s.rankRemovalBytes(whole, removed)
}

func (s *Scope) rankRemovalBytes(whole values.Size, removed int) int64 {
	if s.Partition.Streams(whole) && s.Partition.StreamsRemoval(whole, removed, s.rules()) {
		return 0
	}
	return tombstoneBytes(whole, removed)
}

func tombstoneBytes(whole values.Size, removed int) int64 {
	if removed >= whole.Elements {
		return 0 // the key is deleted
	}
	return whole.Part(removed).DiskBytes()
}

func poppedCount(cmd *command.Command, length int) int {
	if len(cmd.Args) == 2 || cmd.EndsWithTimeout() {
		return 1
	}
	count, _ := parseInteger(cmd.Args[len(cmd.Args)-1])
	return atMost(max(count, 1), length)
}

// poppedTypes has, for each command of the form "key [count]" that removes and returns data, the type that it takes.
var poppedTypes [command.OpcodeLimit]values.Type

func bindPops(kind values.Type, names ...string) {
	for _, name := range names {
		poppedTypes[command.Lookup([]byte(name)).Opcode] = kind
	}
}

// SurelyPops reports whether a command that runs takes something from a key of some type.
func SurelyPops(cmd *command.Command, kind values.Type) bool {
	if poppedTypes[cmd.Spec.Opcode] != kind {
		return false
	}
	count, isNumber := parseInteger(cmd.Args[len(cmd.Args)-1])
	return len(cmd.Args) == 2 || len(cmd.Args) == 3 && isNumber && count > 0
}
