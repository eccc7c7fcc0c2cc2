package command

import (
	"iter"
	"strconv"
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
		last := len(args) - 1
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
	if positions.Keyword == "" {
		return
	}
	if at := sortDestination(args); at != 0 {
		c.keys.first, c.keys.count = int32(at), 1
	}
}

// ErrNumKeys is one of the errors for a numkeys below 1.
const ErrNumKeys Error = "ERR numkeys should be greater than 0"

// NoInputKey is that error for a command that combines sorted sets.
func NoInputKey(name string) Error {
	return Error("ERR at least 1 input key is needed for '" + name + "' command")
}

// badNumKeys returns Valkey's error for a numkeys that names no keys.
func (c *Command) badNumKeys() Error {
	name := c.Spec.Name
	count, err := strconv.Atoi(string(c.Args[c.Spec.Keys.CountAt]))
	switch positive := err == nil && count > 0; {
	case positive && name == "sintercard":
		return "ERR Number of keys can't be greater than number of args"
	case positive:
		return "ERR syntax error"
	case name == "msetex":
		return "ERR invalid numkeys value or out of range"
	case c.Spec.Group != "sorted-set" || name == "zmpop":
		return ErrNumKeys
	case err != nil:
		return ErrNotInteger
	}
	return NoInputKey(name)
}

// sortDestination returns the position of the key after SORT's last STORE, or
// 0. It skips the values of other options, which may themselves read "store".
func sortDestination(args [][]byte) int {
	destination := 0
	for i := 2; i < len(args)-1; i++ {
		switch {
		case IsWord(args[i], "limit"):
			i += 2
		case IsWord(args[i], "by"), IsWord(args[i], "get"):
			i++
		case IsWord(args[i], "store"):
			i++
			destination = i
		}
	}
	return destination
}

// KeyCount counts the command's keys, repeats included.
func (c *Command) KeyCount() int { return int(c.keys.leading + c.keys.count) }

// KeyAt returns one of the command's keys, counting from 0.
func (c *Command) KeyAt(i int) []byte {
	if i < int(c.keys.leading) {
		return c.Args[1]
	}
	return c.Args[int(c.keys.first)+(i-int(c.keys.leading))*int(c.keys.step)]
}

// ValueAt returns what follows a key, in a command whose keys and values come in pairs. It is nil if that is missing.
func (c *Command) ValueAt(i int) []byte {
	if at := int(c.keys.first) + i*int(c.keys.step) + 1; at < len(c.Args) {
		return c.Args[at]
	}
	return nil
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
