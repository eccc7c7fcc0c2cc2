package command

import (
	"bytes"
	"iter"
	"slices"
	"strconv"
	"strings"
)

// KeyPositions locates a command's keys among its arguments, counting the name
// as position 0. First, Last and Step are as COMMAND reports them.
type KeyPositions struct {
	// First is the first fixed key, or 0 if there is none.
	First int
	// Last is the last fixed key; a negative value counts from the end.
	Last int
	// Step is the distance between keys.
	Step int
	// CountAt, unless 0, is where a "numkeys" argument stands; that many keys follow it.
	CountAt int
	// badCount has the errors for a numkeys that leaves the command without a key.
	badCount countErrors
	// find, unless nil, locates a run of keys that depends on the options.
	find func(args [][]byte) (first, count int)
}

// countErrors are Valkey's, which differ from one command to the next. In them NAME stands for the command's.
type countErrors struct{ notNumber, belowOne, tooHigh Error }

// Errors for a bad numkeys.
const (
	ErrNumKeys    Error = "ERR numkeys should be greater than 0"
	errNoInputKey Error = "ERR at least 1 input key is needed for 'NAME' command"
	errSyntax     Error = "ERR syntax error"
)

// NoInputKey is the error for a numkeys below 1, in a command that combines sorted sets.
func NoInputKey(name string) Error { return errNoInputKey.naming(name) }

func (e Error) naming(name string) Error { return Error(strings.Replace(string(e), "NAME", name, 1)) }

// Movable reports whether First, Last and Step alone do not find every key.
func (p *KeyPositions) Movable() bool { return p.CountAt != 0 || p.find != nil }

// IsOnlyFirst reports whether the first argument is the one key.
func (p *KeyPositions) IsOnlyFirst() bool { return p.First == 1 && p.Last == 1 && !p.Movable() }

// The positions that several families use.
var (
	noKeys      = KeyPositions{}
	oneKey      = KeyPositions{First: 1, Last: 1, Step: 1}
	twoKeys     = KeyPositions{First: 1, Last: 2, Step: 1}
	allKeys     = KeyPositions{First: 1, Last: -1, Step: 1}
	secondKey   = KeyPositions{First: 2, Last: 2, Step: 1}
	countedKeys = KeyPositions{Step: 1, CountAt: 1, badCount: countErrors{ErrNumKeys, ErrNumKeys, errSyntax}}
)

// keyPlaces locates one command's keys among its arguments: a leading key at position 1, if there
// is one, and then a run. It takes no list, so a command with a million keys is as quick to look at as any.
type keyPlaces struct {
	leading, first, count, step int32
}

// findKeys leaves out keys that a malformed numkeys would name. The command itself reports that mistake.
func (c *Command) findKeys() {
	positions, args := &c.Spec.Keys, c.Args
	c.keys = keyPlaces{step: int32(positions.Step)}
	switch {
	case positions.Movable():
		c.findMovableKeys()
	case positions.First == 0 || positions.First >= len(args):
	case positions.Last == positions.First:
		c.keys.first, c.keys.count = int32(positions.First), 1
	default:
		last := len(args) + positions.Last
		if positions.Last > 0 {
			last = min(positions.Last, last)
		}
		c.keys.first, c.keys.count = int32(positions.First), int32((last-positions.First)/positions.Step+1)
	}
	if c.KeyCount() > 0 {
		c.Key, c.HasKey = c.KeyAt(0), true
	}
}

func (c *Command) findMovableKeys() {
	positions, args := &c.Spec.Keys, c.Args
	if positions.First != 0 && len(args) > 1 {
		c.keys.leading = 1
	}
	if at := positions.CountAt; at != 0 && at < len(args) {
		count, err := strconv.Atoi(string(args[at]))
		if err == nil && count > 0 && count <= (len(args)-at-1)/positions.Step {
			c.keys.first, c.keys.count = int32(at+1), int32(count)
		}
	}
	if positions.find != nil {
		first, count := positions.find(args)
		c.keys.first, c.keys.count = int32(first), int32(count)
	}
}

// badNumKeys returns the error for a numkeys that names no keys.
func (c *Command) badNumKeys() Error {
	positions := &c.Spec.Keys
	switch count, err := strconv.Atoi(string(c.Args[positions.CountAt])); {
	case err != nil:
		return positions.badCount.notNumber
	case count < 1:
		return positions.badCount.belowOne.naming(c.Spec.Name)
	}
	return positions.badCount.tooHigh
}

// KeyCount counts the command's keys, repeats included.
func (c *Command) KeyCount() int { return int(c.keys.leading + c.keys.count) }

// KeyAt returns one of the command's keys, counting from 0.
func (c *Command) KeyAt(i int) []byte { return c.Args[c.keys.position(i)] }

func (p *keyPlaces) position(i int) int {
	if i < int(p.leading) {
		return 1
	}
	return int(p.first) + (i-int(p.leading))*int(p.step)
}

// Keys yields the command's keys in order.
func (c *Command) Keys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i := range c.KeyCount() {
			if !yield(c.KeyAt(i)) {
				return
			}
		}
	}
}

// Keys yields the keys that the call watches or names, with repeats.
func (c *Call) Keys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, watch := range c.Watches {
			if !yield(watch.Key) {
				return
			}
		}
		for i := range c.Commands {
			for k := range c.Commands[i].KeyCount() {
				if !yield(c.Commands[i].KeyAt(k)) {
					return
				}
			}
		}
	}
}

// KeySet returns the keys of some commands, sorted and distinct, in the memory of buffer.
func KeySet(buffer [][]byte, commands []Command) [][]byte {
	keys := buffer[:0]
	for i := range commands {
		keys = slices.AppendSeq(keys, commands[i].Keys())
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}
