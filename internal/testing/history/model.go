package history

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// ClockTolerance is how far the cluster's time may be from the recorder's. Nodes
// take clocks within a second of each other to agree.
const ClockTolerance = 1100 * time.Millisecond

// A group has one key of each type, named by these letters: a string, a hash, a set, a list and a sorted set.
const keyLetters = "shtlz"

func keyName(group string, letter byte) string {
	if !strings.HasPrefix(group, "{") {
		group = "{" + group + "}"
	}
	return group + ":" + string(letter)
}

func keyIndex(key string) int { return strings.IndexByte(keyLetters, key[len(key)-1]) }

// state is all the keys of a group. It is never changed in place.
type state [len(keyLetters)]value

// value is one key. It is absent if it has no items.
type value struct {
	items []item
	about
}

// item is a string's number, a field and its number, a member and its score, or an element.
type item struct {
	name   string
	number int64
}

// about is what is known of a key besides its items.
type about struct {
	// The key falls due at some time between these two, or never if they are zero.
	dueFrom, dueBy time.Duration
	// seenVersion is the last version that anyone was told, and drift what has happened since.
	seenVersion uint64
	drift       drift
}

type drift uint8

const (
	untouched drift = iota
	rewritten       // by a write that left it the same, which may or may not count as a change
	changed
)

// groupModel is a single copy of one group's keys. It has several possible states
// where the record cannot tell when a key expired, or what a lost SPOP took.
func groupModel() porcupine.Model {
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{state{}} },
		Step: func(from, input, _ any) (next []any) {
			for _, s := range from.(state).step(input.(*Attempt)) {
				next = append(next, s)
			}
			return next
		},
		Equal: func(a, b any) bool {
			left, right := a.(state), b.(state)
			return slices.EqualFunc(left[:], right[:], value.equal)
		},
		DescribeOperation: func(input, _ any) string { return input.(*Attempt).String() },
		DescribeState:     func(s any) string { return fmt.Sprintf("%+v", s) },
	}
	return model.ToModel()
}

func (v value) equal(other value) bool {
	return v.about == other.about && slices.Equal(v.items, other.items)
}

// step returns every state that op, with the replies that it got, can lead to.
func (s state) step(op *Attempt) (next []state) {
	states := []state{s}
	for _, command := range op.Commands {
		states = branch(states, command, func(v value) []value { return v.age(op) })
	}
	answered := op.Outcome == Answered
	if op.IfVersion != "" {
		version, _ := strconv.ParseUint(op.IfVersion, 10, 64)
		conflict := slices.Equal(op.Replies, []string{"!CONFLICT"})
		if conflict || !answered {
			next = branch(states, op.Commands[0], func(v value) []value { return v.notAt(version) })
		}
		if conflict {
			return next
		}
		states = branch(states, op.Commands[0], func(v value) []value { return v.at(version) })
	}
	if answered && len(op.Replies) != len(op.Commands) {
		return nil
	}
	for i, command := range op.Commands {
		c := call{Command: command, op: op}
		if answered {
			c.reply = &op.Replies[i]
		}
		states = branch(states, command, c.run)
		if command.name() == "PEXPIREAT" { // a time that has passed deletes the key at once, even inside a block
			states = branch(states, command, func(v value) []value { return v.age(op) })
		}
	}
	return append(next, states...)
}

// branch replaces each state by one for each value that the command's key can take next.
func branch(states []state, command Command, successors func(value) []value) (next []state) {
	index := keyIndex(command.key())
	for _, s := range states {
		for _, s[index] = range successors(s[index]) {
			next = append(next, s)
		}
	}
	return next
}

// age lets the key expire if op may have run late enough, and insists if it must have.
func (v value) age(op *Attempt) []value {
	switch {
	case v.dueBy == 0 || op.Return < v.dueFrom-ClockTolerance:
		return []value{v}
	case op.Call > v.dueBy+ClockTolerance:
		return []value{v.deleted()}
	}
	return []value{v, v.deleted()}
}

func (v value) deleted() value {
	return value{about: about{seenVersion: v.seenVersion, drift: changed}}
}

// at returns the value once it is known to be at a version, or nothing if it cannot be.
func (v value) at(version uint64) []value {
	switch {
	case len(v.items) == 0 && version == 0:
		return []value{v}
	case len(v.items) == 0, version < v.seenVersion:
		return nil
	case version == v.seenVersion && v.drift == changed, version > v.seenVersion && v.drift == untouched:
		return nil
	}
	v.seenVersion, v.drift = version, untouched
	return []value{v}
}

// notAt returns the value, or nothing if it is certainly at that version.
func (v value) notAt(version uint64) []value {
	if len(v.items) == 0 && version == 0 || len(v.items) > 0 && v.drift == untouched && version == v.seenVersion {
		return nil
	}
	return []value{v}
}

// call is one command of an operation.
type call struct {
	Command
	op    *Attempt
	reply *string // nil if it was lost
}

func (c call) number(index int) int64 {
	number, _ := strconv.ParseInt(c.Command[index], 10, 64)
	return number
}

// run returns the values that the command can leave behind while giving its reply.
func (c call) run(before value) (next []value) {
	if c.name() == "VERSION" {
		if version, err := strconv.ParseUint(*c.reply, 10, 64); err == nil {
			return before.at(version)
		}
		return nil
	}
	spec := commands[c.name()]
	choices := 1
	if spec.random {
		choices = max(1, len(before.items))
	}
	for choice := range choices {
		after := value{items: slices.Clone(before.items), about: before.about}
		if reply := spec.run(&after, c, choice); c.reply != nil && reply != *c.reply {
			continue
		}
		switch {
		case spec.reads:
		case len(after.items) == 0:
			after = after.deleted()
		case !after.equal(before):
			after.drift = changed
		default:
			after.drift = max(after.drift, rewritten)
		}
		next = append(next, after)
	}
	return next
}
