package engine

import (
	"bytes"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Prepare reports whether a call can run without waiting for the disk. If not, it
// loads what is missing and then calls ready.
func (e *Engine) Prepare(id clustermap.PartitionID, c *call.Call, ready func()) (prepared bool) {
	defer survivePanic(id, func() { prepared = true }) // a running call loads what it lacks
	// A held call is asked about again and again. Each answer must be cheap, or a slow
	// disk would fill the core's time and never be caught up with.
	if c.Loads != nil && c.Loads.Left > 0 {
		return false
	}
	var writes bool
	switch {
	case c.Kind == call.Restore:
		writes = !transfer.IsProbe(c.Payload)
	case c.Kind != call.Command:
		return true // it needs no data
	case c.DecodeShort() == nil:
		writes = c.Writes
	case !c.Decoded():
		e.decodeAside(c, ready)
		return false
	default:
		return true // running it will report the error
	}
	if p := e.store.Partition(id); writes && p.Congested() {
		p.WhenRelieved(ready)
		return false
	}
	if p := e.store.Partition(id); writes && p.SweepLags() {
		p.WhenSwept(ready)
		return false
	}
	if e.awaitExpiredFields(e.store.Partition(id), c, ready) {
		c.Loads.Last = true
		return false
	}
	// A call asks for each thing once. If its keys outweigh the cache, a second round would evict the first.
	if ended := c.Loads; ended != nil {
		c.Loads = nil
		if !ended.Last && c.Kind == call.Command {
			e.loadBigSortedSets(e.store.Partition(id), c, ready)
		}
		return c.Loads == nil
	}
	c.Crowded = false
	switch p := e.store.Partition(id); {
	case c.Kind != call.Restore:
		e.loadForCommands(p, c, ready)
	case writes:
		e.loadForBatch(p, c, ready)
	default:
		e.loadForProbe(p, c, ready)
	}
	return c.Loads == nil
}

// LoadAhead starts the loads of a later entry or request. It returns false while enough are under way.
func (e *Engine) LoadAhead(later call.Upcoming) (started bool) {
	defer survivePanic(later.Partition, func() { started = true })
	c := &e.previewed
	c.Reset(later.Payload)
	c.Committed = later.Committed
	if !e.store.HasIdleLoaders(priorityOf(c)) {
		return false
	}
	if c.Kind == call.Command && c.DecodeShort() == nil {
		e.loadForCommands(e.store.Partition(later.Partition), c, func() {})
	}
	return true
}

func priorityOf(c *call.Call) records.Priority {
	if c.Committed {
		return records.Urgent
	}
	return records.Usual
}

// preparedKeys bounds the work of Prepare, which cannot pause. A call loads its other keys when it runs.
const preparedKeys = 256

func (e *Engine) loadForCommands(p *values.Partition, c *call.Call, ready func()) {
	if c.Committed && !c.Writes {
		return // the primary loaded its keys before logging it
	}
	if c.Committed && c.Step != nil {
		if c.Step.Kind == twophase.Prepare {
			return // only the primary tries its commands, and has just loaded their keys
		}
		adoptShortShare(p, c)
	}
	e.loadRequestIDs(p, c, ready)
	for _, watch := range c.Watches[:min(len(c.Watches), preparedKeys)] {
		e.load(p, c, watch.Key, headerOnly, ready)
	}
	if mayBeTooMuch := len(c.Commands) > 1 && !c.Committed; !mayBeTooMuch && usesOnlyResidentKeys(p, c.Commands) {
		return // as for nearly every call, which is spared the hint
	}
	e.weighOpening(p, c)
	e.visitPrepared(c, func(cmd *command.Command, keys int, hint values.Hint) {
		e.loadKeys(p, c, cmd, keys, hint, ready)
		if hint.Ranks && keys == 0 {
			e.fetch(p, c, p.KeyRanksNeeds(), ready)
		}
	})
}

// usesOnlyResidentKeys is a quick test, for commands of one key each.
func usesOnlyResidentKeys(p *values.Partition, commands []command.Command) bool {
	for i := range min(len(commands), preparedKeys) {
		cmd := &commands[i]
		repeatsKey := i > 0 && bytes.Equal(cmd.Key, commands[i-1].Key)
		if cmd.KeyCount() != 1 || !repeatsKey && !p.WhollyResident(cmd.Key) {
			return false
		}
	}
	return true
}

// visitPrepared gives each of a call's first commands, with the number of its keys that Prepare loads.
func (e *Engine) visitPrepared(c *call.Call, visit func(cmd *command.Command, keys int, hint values.Hint)) {
	const membersPerKey = 4
	for i, left := 0, preparedKeys; i < len(c.Commands) && left > 0; i++ {
		cmd := &c.Commands[i]
		keys, hint := min(cmd.KeyCount(), left), e.hint(cmd)
		hint.Priority, hint.Sharers = priorityOf(c), min(len(c.Commands)*max(keys, 1), preparedKeys)-1
		visit(cmd, keys, hint)
		left -= max(keys, 1) + len(hint.Members)/membersPerKey
	}
}

// loadKeys loads no value that a job will read from the disk, or that the command replaces.
func (e *Engine) loadKeys(p *values.Partition, c *call.Call, cmd *command.Command, keys int, hint values.Hint, ready func()) {
	streams := handler.ForecastOf(p, cmd).Streams
	for i := range keys {
		switch name := cmd.KeyAt(i); {
		case streams || replaces(cmd, i):
			e.load(p, c, name, headerOnly, ready)
		case !p.Resident(name, hint) && e.hasMemoryFor(p, c, cmd, name, hint):
			e.loadValue(p, c, name, hint, ready)
		}
	}
}

// loadValue loads one big sorted set for a call at most, since several may not fit in memory together.
// Unless the headers show that they do, it loads none: that could evict the one that the call opens first.
func (e *Engine) loadValue(p *values.Partition, c *call.Call, name []byte, hint values.Hint, ready func()) {
	missing := p.NeedsOf(name, hint)
	big := missing.BigSortedSet()
	if big && (c.NamesTooMuch || c.Loads != nil && c.Loads.Last) {
		return
	}
	p.Load(name, hint, e.await(c, ready))
	c.Loads.Last = c.Loads.Last || big
}

func replaces(cmd *command.Command, key int) bool {
	return key == 0 && cmd.Spec.Is(command.ReplacesFirstKey)
}

// loadBigSortedSets is a call's second round. Only the headers can say whether such a set is needed, and has room.
func (e *Engine) loadBigSortedSets(p *values.Partition, c *call.Call, ready func()) {
	e.weighOpening(p, c)
	e.visitPrepared(c, func(cmd *command.Command, keys int, hint values.Hint) {
		if handler.ForecastOf(p, cmd).Streams {
			return
		}
		for k := range keys {
			name := cmd.KeyAt(k)
			missing := p.NeedsOf(name, hint)
			if missing.BigSortedSet() && !replaces(cmd, k) && e.hasMemoryFor(p, c, cmd, name, hint) {
				e.loadValue(p, c, name, hint, ready)
			}
		}
	})
}

// hasMemoryFor lets only a command that adds scores displace a board that is being written. It marks any
// other call as crowded, for the primary to refuse. An entry in the log runs all the same, and loads the set then.
func (e *Engine) hasMemoryFor(p *values.Partition, c *call.Call, cmd *command.Command, name []byte, hint values.Hint) bool {
	missing := p.NeedsOf(name, hint)
	crowded := !cmd.Spec.Is(command.AddsScores) && p.DisplacesLiveSet(&missing)
	c.Crowded = c.Crowded || crowded
	return !crowded
}

// load has a call wait for a key, unless what it needs of that is in memory.
func (e *Engine) load(p *values.Partition, c *call.Call, name []byte, hint values.Hint, ready func()) {
	if !p.Resident(name, hint) {
		hint.Priority = priorityOf(c)
		p.Load(name, hint, e.await(c, ready))
	}
}

func (e *Engine) fetch(p *values.Partition, c *call.Call, missing records.Needs, ready func()) {
	if !missing.None() {
		p.Fetch(missing, e.await(c, ready))
	}
}

// await adds one to the loads that a call waits for, and returns what ends that one.
func (e *Engine) await(c *call.Call, ready func()) (done func()) {
	if c.Loads == nil {
		c.Loads = new(call.Loads)
		e.stats.ColdCalls++
	}
	loads := c.Loads
	loads.Left++
	return func() {
		loads.Left--
		if loads.Left == 0 {
			ready()
		}
	}
}
