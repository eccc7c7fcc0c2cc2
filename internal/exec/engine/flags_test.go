package engine_test

// This test watches random commands run, and requires of each row the flags for what its command was seen to do.
// The flags that only large values call for are checked in cost_test.go.

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// An observation is what one command did.
type observation struct {
	cmd command.Command
	// before and after have the generator's keys, and first and last are the command's.
	before, after map[string]keyState
	first, last   string
	returnedData  bool
	// readOthers says that the reply depended on keys that the command does not name.
	readOthers bool
}

type keyState struct {
	values.Summary
	version uint64
}

func (o *observation) anyKey(test func(name string, before, after keyState) bool) bool {
	for name, before := range o.before {
		if after := o.after[name]; before.version != after.version && test(name, before, after) {
			return true
		}
	}
	return false
}

func (o *observation) changed() bool {
	return o.anyKey(func(string, keyState, keyState) bool { return true })
}

func (o *observation) addedBytes() (total int64) {
	for name, before := range o.before {
		total += o.after[name].Bytes - before.Bytes
	}
	return total
}

// lengthened reports whether the last key gained elements of a type, other than by being replaced.
func (o *observation) lengthened(kind values.Type) bool {
	replaces := o.cmd.KeyCount() > 1 && !o.cmd.Spec.Is(command.MovesElement)
	return !replaces && o.after[o.last].Type == kind && o.after[o.last].Elements > o.before[o.last].Elements
}

func (o *observation) addedOwn(kind values.Type) bool { return o.lengthened(kind) && o.first == o.last }

func (o *observation) setExpiry() bool {
	return o.anyKey(func(_ string, before, after keyState) bool {
		return after.ExpiresAt != 0 && after.ExpiresAt != before.ExpiresAt && after.ExpiresAt != o.before[o.first].ExpiresAt
	})
}

// moved reports whether the last key got what the first one lost.
func (o *observation) moved() bool {
	lost, gained := o.after[o.first].Elements < o.before[o.first].Elements, o.after[o.last].Elements > o.before[o.last].Elements
	return lost && gained && o.after[o.last].Type == o.before[o.first].Type && o.cmd.Spec.Keys.Step == 1
}

func has(flags command.Flags) func(*command.Command) bool {
	return func(cmd *command.Command) bool { return cmd.Spec.Is(flags) }
}

var flagRules = []struct {
	deed string
	did  func(*observation) bool
	// declared asks the row, as the code that depends on it does.
	declared func(*command.Command) bool
	flags    command.Flags // without which some row must fail the rule
}{
	{"changed a key", (*observation).changed, (*command.Command).Changes, 0},
	{"added data", func(o *observation) bool { return o.addedBytes() > 0 }, has(command.MayGrow), command.MayGrow},
	{"set an expiry", (*observation).setExpiry, (*command.Command).MaySetExpiry, command.SetsExpiry | command.OptionsSetExpiry},
	{
		"returned data", func(o *observation) bool { return o.returnedData },
		func(cmd *command.Command) bool { return cmd.Takes() || cmd.ReadsData() || cmd.OnlyReads() },
		command.ReturnsData | command.OptionReturnsData | command.WritesIfStoring,
	},
	{
		"returned data that it kept", func(o *observation) bool { return o.returnedData && o.addedBytes() == 0 && o.cmd.Takes() },
		has(command.KeepsReturned | command.MayGrow), command.KeepsReturned,
	},
	{
		"returned or removed elements",
		func(o *observation) bool {
			return o.returnedData || o.addedBytes() < 0 && o.after[o.first].Type != values.TypeNone && !o.cmd.Spec.Is(command.MayGrow|command.Renames)
		},
		func(cmd *command.Command) bool { return cmd.Spec.Selects != command.NoElements }, 0,
	},
	{"read other keys", func(o *observation) bool { return o.readOthers }, has(command.FollowsPatterns), 0},
	{"moved data", (*observation).moved, has(command.Renames | command.MovesElement), command.Renames | command.MovesElement},
	{"pushed to a list", func(o *observation) bool { return o.lengthened(values.TypeList) }, has(command.Enqueues), command.Enqueues},
	{"added scores", func(o *observation) bool { return o.addedOwn(values.TypeSortedSet) }, has(command.AddsScores), command.AddsScores},
	{
		"added members", func(o *observation) bool { return o.addedOwn(values.TypeSet) || o.addedOwn(values.TypeSortedSet) },
		has(command.AddsMembers), command.AddsMembers,
	},
	{"added fields", func(o *observation) bool { return o.addedOwn(values.TypeHash) }, has(command.AddsFields), command.AddsFields},
	{
		"rewrote a key",
		func(o *observation) bool {
			return o.anyKey(func(_ string, _, after keyState) bool { return after.Type != values.TypeNone })
		},
		func(cmd *command.Command) bool { return !cmd.Spec.Is(command.OnlyDeletes | command.DeletesKeys) }, 0,
	},
}

// undeclared returns something that the command did, and that spec does not allow for.
func (o observation) undeclared(spec *command.Spec) (deed string) {
	o.cmd.Spec = spec
	for _, rule := range flagRules {
		if rule.did(&o) && !rule.declared(&o.cmd) {
			return rule.deed
		}
	}
	return ""
}

func (n *node) keyStates() map[string]keyState {
	states := map[string]keyState{}
	n.onCore(func() {
		tx := n.engine.Store().Partition(testPartition).Read()
		defer tx.End()
		for _, kind := range valueTypes {
			for _, name := range kind.keys {
				key := tx.Key([]byte(name))
				states[name] = keyState{values.Summary{Type: key.Type(), ExpiresAt: key.ExpiresAt(), Size: key.Size()}, key.Version()}
			}
		}
	})
	return states
}

// generatedMember finds stored data in a reply.
var generatedMember = regexp.MustCompile(`m\d`)

func (n *node) observe(g *generator, cmd command.Command) observation {
	o := observation{cmd: cmd, before: n.keyStates(), first: string(cmd.Key), last: string(cmd.KeyAt(cmd.KeyCount() - 1))}
	reply := n.finish(n.submit(cmd.AppendPayload(nil), cmd.Writes()))
	o.returnedData = reply.Kind != resp.Error && generatedMember.MatchString(reply.String())
	o.after = n.keyStates()
	isRepeatable := o.returnedData && !cmd.Writes() && cmd.Spec.Selects != command.RandomElements
	if isRepeatable && (g.chance(5) || strings.Contains(cmd.Spec.Syntax, "pattern")) {
		for name := range o.before {
			if !slices.ContainsFunc(slices.Collect(cmd.Keys()), func(key []byte) bool { return string(key) == name }) {
				n.call("thaw", name)
				n.call("del", name)
			}
		}
		o.readOthers = n.finish(n.submit(cmd.AppendPayload(nil), false)).String() != reply.String()
	}
	return o
}

func observeCommands(t *testing.T) map[*command.Spec][]observation {
	const steps = 100_000
	seen := map[*command.Spec][]observation{}
	n := newNode(t, engine.Options{})
	g := newGenerator(*seedFlag, 12, func(*command.Spec) bool { return true })
	for range steps {
		if g.chance(20) {
			refill := g.refill()
			n.call("thaw", refill[0][1])
			n.call(refill[0]...)
			n.call(refill[1]...)
		}
		if cmd, err := parse(g.command()); err == nil {
			seen[cmd.Spec] = append(seen[cmd.Spec], n.observe(g, cmd))
		}
	}
	return seen
}

func TestRowsHaveTheFlagsForWhatTheirCommandsDo(t *testing.T) {
	t.Parallel()
	seen := observeCommands(t)
	for spec, observations := range seen {
		if at := slices.IndexFunc(observations, func(o observation) bool { return o.undeclared(spec) != "" }); at >= 0 {
			t.Errorf("%.40q %s, and its row does not say so", observations[at].cmd.Args, observations[at].undeclared(spec))
		}
	}
	// The rules have teeth: some row fails each of them if it loses its flag.
	for _, rule := range flagRules {
		caught := rule.flags == 0
		for spec, observations := range seen {
			without := *spec
			without.Flags &^= rule.flags
			caught = caught || slices.ContainsFunc(observations, func(o observation) bool { return o.undeclared(&without) == rule.deed })
		}
		if !caught {
			t.Errorf("no command was seen to have %s", rule.deed)
		}
	}
}
