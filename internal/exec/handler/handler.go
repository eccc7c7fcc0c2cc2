// Package handler runs the commands of package command against the store.
//
// Every handler validates first and mutates afterwards, so an error leaves
// nothing behind. A handler that writes depends only on its arguments, the
// logical state, and the entry's time and seed, so all replicas stay equal.
package handler

import (
	"fmt"
	"math/rand/v2"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/data/zset"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// handlers has the code of some rows of the command table, by name.
type handlers map[string]func(*run)

var byOpcode [command.OpcodeLimit]func(*run)

// bind is called by each file of handlers, for its own.
func bind(family handlers) { fill(&byOpcode, family) }

func fill[T func(*run) | func(*forecaster) Forecast](index *[command.OpcodeLimit]T, byName map[string]T) {
	for name, code := range byName {
		spec := command.Lookup([]byte(name))
		if spec == nil || spec.Opcode == 0 || index[spec.Opcode] != nil {
			panic(fmt.Sprintf("%q has no row of its own in the command table", name))
		}
		index[spec.Opcode] = code
	}
}

// Scope is what the commands of one call run in.
type Scope struct {
	Tx        *values.Tx
	Partition *values.Partition
	// Now is the partition's time for a logged call. For a read it may be later, and a block across slots has its own.
	// Handlers only compare expiries with it. For anything else they call readClock or showClock.
	Now int64
	// ReadsClock says that the call's outcome depends on the very value of Now, and ShowsClock that a reply tells it.
	ReadsClock, ShowsClock bool
	// Seed settles random choices, with SeedVersion. That is zero if it is the Tx's.
	Seed, SeedVersion uint64
	// InScript says that a script has called the command.
	InScript bool
	// builtByWrites is what the call's writes have used of MaxBuiltBytes.
	builtByWrites int
	// Unanswered has the questions whose answers were guessed. With any, the call must be undone.
	Unanswered []command.Question
	answers    map[command.Question][]byte
}

// Level is the feature level whose rules the call follows.
func (s *Scope) Level() clustermap.Level { return s.rules().Level }

func (s *Scope) rules() *clustermap.Settings {
	if s.Tx == nil { // a forecast
		return &s.Partition.State().Settings
	}
	return s.Tx.Rules()
}

func (s *Scope) readClock() int64 {
	s.ReadsClock = true
	return s.Now
}

func (s *Scope) showClock() int64 {
	s.ShowsClock = true
	return s.readClock()
}

// Runner runs commands, one at a time. It reuses its memory between them.
type Runner struct{ run run }

// Run runs one command and adds its reply to out. Commands of one call need
// different seeds, since a replica that wants no reply skips the reads.
func (r *Runner) Run(scope *Scope, cmd *command.Command, out *Output) {
	writes := cmd.Spec.Is(command.Write)
	if out.Mode == Muted && !writes && !cmd.Spec.Is(command.Publishes) { // every replica must charge for a message
		return
	}
	c := &r.run
	c.runState = runState{}
	c.Scope, c.Output, c.spec, c.args, c.writes, c.subscribers, c.isUnheeded = scope, out, cmd.Spec, cmd.Args, writes, cmd.Subscribers, cmd.IsUnheeded
	c.scratch = c.scratch[:0]
	start, exempt := len(out.Body), out.exempt
	if writes {
		c.built = scope.builtByWrites
	}
	byOpcode[cmd.Spec.Opcode](c)
	if c.Tx.HasUnusedFields() {
		c.useOtherFields(cmd)
	}
	if writes {
		scope.builtByWrites = c.built
	}
	if out.overflowed && out.Limit == 0 {
		out.overflowed = false
		c.fail(replyTooLarge(c.writes))
	}
	if c.failure != "" {
		out.Body, out.exempt = out.Body[:start], exempt
		out.Error(c.failure)
		if c.failure.Refusal() == command.Withheld {
			out.Withheld = c.failure
		}
	}
	c.args, out.prepaid = nil, false
}

// run is one command being run. Its first failure sticks and becomes the reply,
// so a handler can parse all its arguments and check once.
type run struct {
	*Scope
	*Output
	spec   *command.Spec
	args   [][]byte
	writes bool

	subscribers uint32
	isUnheeded  bool
	runState

	// These are working memory, reused by each command.
	scratch    []byte
	sketches   *sketchMemory
	increments []zset.Increment
}

// runState is the part of a run that starts at zero.
type runState struct {
	// wantsValues says that the picks of a hash need more than their names.
	wantsValues bool
	built       int // counts towards MaxBuiltBytes
	// elementsCharged is the size of the largest result that the command has paid for.
	elementsCharged int
	failure         command.Error
	generator       rand.PCG // see chance
	seeded          bool
	slab            []byte // see keep
}

func (c *run) fail(failure command.Error) {
	if c.failure == "" {
		c.failure = failure
	}
}

// require fails unless condition holds, and reports whether all is well so far.
func (c *run) require(condition bool, failure command.Error) bool {
	if !condition {
		c.fail(failure)
	}
	return c.ok()
}

func (c *run) ok() bool { return c.failure == "" }

// anyType lets a key of every type through source and key.
const anyType = values.TypeNone

// source returns the key at position i for reading. It must be absent or of the given type.
func (c *run) source(i int, kind values.Type) (*values.Key, bool) {
	key := c.Tx.Key(c.args[i])
	if c.Tx.HasUnusedFields() {
		c.useNamedFields(key)
	}
	actual := key.Type()
	return key, c.require(kind == anyType || actual == kind || actual == values.TypeNone, errWrongType)
}

// key is source for a key that the command changes, if it is a write. Every
// change to a key starts here, which is what makes a freeze complete.
func (c *run) key(i int, kind values.Type) (*values.Key, bool) {
	key, _ := c.source(i, kind)
	return key, c.require(!c.writes || !key.Frozen() || c.spec.Is(command.IgnoresFreeze), errFrozen)
}

func (c *run) hash(i int) (values.Hash, bool) {
	if key, ok := c.key(i, values.TypeHash); ok {
		return key.Hash(), true
	}
	return values.Hash{}, false
}

func (c *run) set(i int) (values.Set, bool) {
	if key, ok := c.key(i, values.TypeSet); ok {
		return key.Set(), true
	}
	return values.Set{}, false
}

func (c *run) list(i int) (values.List, bool) {
	if key, ok := c.key(i, values.TypeList); ok {
		return key.List(), true
	}
	return values.List{}, false
}

func (c *run) sortedSet(i int) (values.SortedSet, bool) {
	if key, ok := c.key(i, values.TypeSortedSet); ok {
		return key.SortedSet(), true
	}
	return values.SortedSet{}, false
}

func exists(key *values.Key) bool { return key.Type() != values.TypeNone }

// lengthOf returns the handler that replies with the length of a value of one type.
func lengthOf(kind values.Type) func(*run) {
	return func(c *run) {
		if key, ok := c.key(1, kind); ok {
			c.count(key.Len())
		}
	}
}

// countWhere replies with the number of items for which test holds.
func (c *run) countWhere(items [][]byte, test func([]byte) bool) {
	total := 0
	for _, item := range items {
		total += oneIf(test(item))
	}
	c.count(total)
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
