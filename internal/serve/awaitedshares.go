package serve

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// The open shares of a key run back to back, and a waiter can't run between two of them. So where clients wait, only shares that
// just feed them hold keys together. Any other starts when the key's cluster has no open share, and is then its only one (G10).

// isAwaited reports whether a waiter would take from the key, or put something there.
func (l *line) isAwaited() bool { return l.users > len(l.readers) }

// awaitedLines yields a call's keys that are awaited, each with the command that names it.
func (ws *waiters) awaitedLines(c *command.Call) func(yield func(*command.Command, *line) bool) {
	return func(yield func(*command.Command, *line) bool) {
		for i := range c.Commands {
			for _, l := range ws.linesOf(&c.Commands[i]) {
				if l.isAwaited() && !yield(&c.Commands[i], l) {
					return
				}
			}
		}
	}
}

// onlyFeeds reports whether a share leaves each waiter the same element, however late that is served.
func (ws *waiters) onlyFeeds(share *command.Call) bool {
	for cmd, l := range ws.awaitedLines(share) {
		isChanged := func(w *waiter) bool { return w.pop.Count > 1 || w.pop.AtHead == cmd.PushesAtHead() }
		kind, _ := cmd.Push()
		if k := l.keyCluster(); kind != "list" || k.isJoint || slices.ContainsFunc(l.sleepers, isChanged) || slices.ContainsFunc(k.woken, isChanged) {
			return false
		}
	}
	return true
}

// limitSharing keeps a visitor from joining or passing the open shares on keys that are awaited.
func (a *admission) limitSharing(p *pending, v *twophase.Visitor) {
	ws := a.waiters
	if !v.Opens() {
		for range ws.awaitedLines(v.Call) {
			if p.Write { // the waiter that it feeds could not follow it past the shares
				v.ArrivedAfter = 0
			}
			break
		}
		return
	}
	if v.TakesTurns = !ws.onlyFeeds(v.Call); len(ws.active) > 0 && a.waitersComeBefore(p) {
		v.MustWait, ws.hasYielded = true, true
		return
	}
	gate, records := a.currentGate(), a.replica.host.Machine.Blocks(a.replica.id)
	isInTheWay := func(l *line) bool { return (v.TakesTurns || !l.isOnlyFed) && gate.HasOpenShare(records, []byte(l.key)) }
	for _, l := range ws.awaitedLines(v.Call) {
		v.MustWait = v.MustWait || isInTheWay(l)
		if k := l.keyCluster(); k.isJoint {
			for _, other := range ws.lines {
				v.MustWait = v.MustWait || other.keyCluster() == k && isInTheWay(other)
			}
		}
	}
}

// noteOpenShare is told of each open Prepare that is logged.
func (a *admission) noteOpenShare(share *command.Call) {
	ws, gate, records := a.waiters, a.currentGate(), a.replica.host.Machine.Blocks(a.replica.id)
	onlyFeeds := ws.onlyFeeds(share)
	for key := range share.Keys() {
		if l := ws.lines[string(key)]; l != nil {
			l.isOnlyFed = onlyFeeds && l.isAwaited() && (l.isOnlyFed || !gate.HasOpenShare(records, key))
		}
	}
}
