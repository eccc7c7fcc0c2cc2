package engine

import (
	"math"
	"slices"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// Keys expire by partition time, which only log entries move. So a key that one
// reader has seen expire stays expired under any later primary, whatever its clock.

// Due reports whether an entry at now would let keys or request IDs expire.
func (e *Engine) Due(id clustermap.PartitionID, now int64) bool {
	p := e.store.Partition(id)
	idsDue, hasIDs := p.RequestIDs().TickDue(e.retention)
	return (hasIDs && idsDue <= idTime(p, now)) || mayHaveOverdueKeys(p, now)
}

// NeedsTime reports whether a call may ask for the time, set an expiry, or look at a key that has one. It looks no further than Prepare.
func (e *Engine) NeedsTime(id clustermap.PartitionID, c *call.Call) (needs bool) {
	defer survivePanic(id, func() { needs = true })
	switch {
	case c.Kind != call.Command:
		return true
	case c.Decode() != nil:
		return false
	case len(c.Commands) > preparedKeys, isKept(c):
		return true
	case slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.MaySetExpiry() || cmd.Spec.Is(command.ReadsClock) }):
		return true
	}
	p := e.store.Partition(id)
	return mayHaveOverdueKeys(p, math.MaxInt64) && maySeeExpiry(p, c)
}

// maySeeExpiry takes a key that it cannot tell of at once for one that has an expiry.
func maySeeExpiry(p *values.Partition, c *call.Call) bool {
	left := preparedKeys
	mayExpire := func(name []byte) bool {
		left--
		key, known := p.Summarize(name)
		return left < 0 || !known || key.ExpiresAt != 0 || key.FieldsExpire
	}
	for i := range c.Commands {
		cmd := &c.Commands[i]
		if seesAnyKey(cmd) {
			return true
		}
		for name := range cmd.Keys() {
			if mayExpire(name) {
				return true
			}
		}
	}
	return slices.ContainsFunc(c.Watches, func(watch command.Watch) bool { return mayExpire(watch.Key) })
}

func seesAnyKey(cmd *command.Command) bool {
	return cmd.Spec.Is(command.PerPartition | command.FollowsPatterns)
}

func mayHaveOverdueKeys(p *values.Partition, now int64) bool {
	next := p.NextExpiry()
	return next != 0 && next <= now && now > p.Time()
}

// seesOverdueKey reports whether a call could look at a key whose time
// has come at now, but not yet in the partition.
func (x *execution) seesOverdueKey(now int64) bool {
	if !mayHaveOverdueKeys(x.partition, now) {
		return false
	}
	overdue := func(name []byte) bool {
		moment := x.tx.ExpiryOf(name)
		return moment != 0 && moment <= now
	}
	c := x.call
	for i := range x.watchesAhead(c) {
		if overdue(c.Watches[i].Key) {
			return true
		}
	}
	for i := range x.headersAhead(c.Commands) {
		cmd := &c.Commands[i]
		x.tx.Step(1)
		if seesAnyKey(cmd) {
			return true
		}
		for k := range x.keysAhead(cmd) {
			if overdue(cmd.KeyAt(k)) {
				return true
			}
		}
	}
	return false
}
