package serve

import (
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file keeps each line's stock up to date with the end of the log. That lets a waiter be logged right behind the push
// that feeds it, so that the two share a sync. Only plain pushes and pops are followed. After any other write the stock is
// unknown until that entry has been applied, and is then read from the data.

const absent = "none"

func (l *line) isAbsent() bool { return l.isExact && l.stock.Type == absent }

// unpromised counts the elements that a sleeper may be woken for.
func (l *line) unpromised() int { return l.stock.Elements - len(l.promises) }

// add notes that the key gets elements of a type, unless it has another. A negative count is an unknown one.
func (l *line) add(kind string, count int) {
	if l.stock.Type != absent && l.stock.Type != kind {
		kind = "" // the other value may have expired
	}
	l.stock = call.Stock{Type: kind, Elements: l.stock.Elements + count}
	l.isExact = l.isExact && kind != "" && count >= 0
}

// take notes a pop from a key whose stock is exact, and returns how many elements that gets.
func (l *line) take(pop command.Pop) (count int) {
	if l.stock.Type != pop.Type {
		return 0
	}
	count = min(pop.Count, l.stock.Elements)
	if l.stock.Elements -= count; l.stock.Elements == 0 {
		l.stock.Type = absent
	}
	return count
}

// knows reports whether a line's stock is exact, after reading it from the data if need be. Its Type is then empty only
// for a key that is not in memory.
func (a *admission) knows(l *line) bool {
	if r := a.replica; !l.isExact && a.isIdle(l) {
		if l.stock, l.isExact = r.host.Machine.Stock(r.id, []byte(l.key)), true; l.stock.Type == "" && l.isSeenEmpty {
			l.stock.Type = absent
		}
	}
	return l.isExact
}

// isIdle reports whether the data shows all that has been logged for a key. It does not until a provisional pop has its verdict.
func (a *admission) isIdle(l *line) bool {
	r := a.replica
	if l.awake > 0 || l.lastWrite > r.Applied() || r.running != nil || !r.Serving() {
		return false
	}
	lock := r.host.Machine.Blocks(r.id).LockOn([]byte(l.key))
	return lock == nil || !lock.IsPop
}

// doubt forgets a line's stock, and has its sleepers looked at once that is known again.
func (ws *waiters) doubt(lines ...*line) {
	for _, l := range lines {
		l.stock, l.isExact = call.Stock{}, false
		ws.markReady(l)
	}
}

func (ws *waiters) markReady(l *line) {
	if k := l.keyCluster(); !l.isReady && len(l.sleepers) > 0 {
		l.isReady, k.ready = true, append(k.ready, l)
		ws.activate(k)
	}
}

func (ws *waiters) markUnchecked(l *line) {
	if !l.isUnchecked {
		l.isUnchecked, ws.unchecked = true, append(ws.unchecked, l)
	}
}

// noteWrite notes that an entry may change a line's key.
func (ws *waiters) noteWrite(l *line, seq clustermap.Seq) {
	l.lastWrite, l.changedAt = seq, 0
	ws.markUnchecked(l)
}

// await closes a line's cluster until an entry has been applied, if that may feed a sleeper.
func (ws *waiters) await(l *line, seq clustermap.Seq, isScript bool) {
	if len(l.sleepers) == 0 {
		return
	}
	k := l.keyCluster()
	if !isScript {
		k.firstScript = 0
	} else if k.awaited == 0 {
		k.firstScript = seq
	}
	ws.markReady(l)
	k.awaited = seq
}

// allLines returns them in an order that does not depend on chance.
func (ws *waiters) allLines() (lines []*line) {
	for _, key := range slices.Sorted(maps.Keys(ws.lines)) {
		lines = append(lines, ws.lines[key])
	}
	return lines
}

// linesOf yields those of a command's keys that have one, each with the number of its key.
func (ws *waiters) linesOf(cmd *command.Command) func(yield func(int, *line) bool) {
	return func(yield func(int, *line) bool) {
		if cmd.Spec.Is(command.PerPartition) && cmd.Changes() {
			slices.All(ws.allLines())(yield)
			return
		}
		for i := range cmd.KeyCount() {
			if l := ws.lines[string(cmd.KeyAt(i))]; l != nil && !yield(i, l) {
				return
			}
		}
	}
}

// forecast is told of each write that is logged, but for those of waiters. isSure is false if it may not run as it is written.
func (a *admission) forecast(p *pending, isSure bool) {
	ws, c, seq, isScript := a.waiters, p.Call, p.at.Seq, isPlainScript(p)
	isSure = isSure && len(c.Watches) == 0 &&
		!slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.HasVersion || cmd.Strict })
	for i := range c.Commands {
		cmd := &c.Commands[i]
		if !cmd.Changes() {
			continue
		}
		for key, l := range ws.linesOf(cmd) {
			if cmd.Takes() && len(l.promises) > 0 {
				l.promises = l.promises[1:]
				ws.markUnchecked(l)
			}
			if cmd.LeavesStreamEnd() {
				continue
			}
			wasAbsent := a.knows(l) && l.isAbsent()
			ws.noteWrite(l, seq)
			switch kind, count := cmd.Push(); {
			case wasAbsent && !cmd.MayCreate(key), isSure && cmd.SetsLaterExpiry():
				continue
			case isSure && kind == command.StreamType && !c.IsBlock:
				a.wakeGroups(l, func(call.Cursor) int { return 1 })
				l.add(kind, -1)
				continue
			case isSure && kind == "list", isSure && kind == "zset" && wasAbsent:
				if l.add(kind, count); l.isExact {
					ws.markReady(l)
					continue
				}
			case isSure && l.isExact && cmd.IsPoll() && cmd.KeyCount() == 1 && cmd.ReplyIfAbsent() != nil:
				l.take(cmd.Pop())
				continue
			case !cmd.MayCreate(key):
				l.isExact = false
			case cmd.Spec.Is(command.MovesElement):
				l.add("list", -1)
			default:
				l.stock, l.isExact = call.Stock{}, false
			}
			ws.await(l, seq, isScript)
		}
	}
}

// forecastStep is told of each step that is logged. A Prepare changes nothing, and a provisional pop has been counted already.
func (a *admission) forecastStep(p *pending) {
	r, step := a.replica, p.Call.Step
	if step.Kind == twophase.Decide {
		a.forecast(p, false)
	}
	if step.Kind != twophase.Finish {
		return
	}
	if lock := r.host.Machine.Blocks(r.id).LockOf(step); lock != nil && lock.Writes && lock.IsPop != step.Commit {
		c := r.host.calls.Open(lock.Payload)
		defer r.host.calls.Release(c)
		_ = c.Decode() // the lock was made from it
		for key := range c.Keys() {
			if l := a.waiters.lines[string(key)]; l != nil {
				a.waiters.noteWrite(l, p.at.Seq)
				a.waiters.doubt(l)
				a.waiters.await(l, p.at.Seq, false)
			}
		}
	}
}

// noteChange is called in the middle of an entry, which may yet be taken back. A nil key stands for all.
func (a *admission) noteChange(key []byte) {
	r, ws := a.replica, a.waiters
	if key == nil {
		for _, l := range ws.allLines() {
			a.noteChange([]byte(l.key))
		}
		return
	}
	l := ws.lines[string(key)]
	if l == nil {
		return
	}
	l.isSeenEmpty = false
	ws.markUnread(l)
	ws.markUnchecked(l)
	if l.changedAt == 0 && l.lastWrite == r.Applied()+1 {
		l.changedAt = r.host.NextTicket()
	}
	if r.opened.Len() > 0 && isCommand(r.opened.Front().Call) && r.opened.Front().RunsScripts() { // it need not have named the key
		ws.doubt(l)
	}
}

// checkStocks replaces the forecast of each idle line with the data, so that no error outlasts the entry that caused it.
func (a *admission) checkStocks() {
	ws := a.waiters
	ws.unchecked = slices.DeleteFunc(ws.unchecked, func(l *line) bool {
		if !a.isIdle(l) {
			return false
		}
		ws.doubt(l)
		l.isUnchecked = false
		return true
	})
}

// forgetStocks is called when entries that were logged turn out not to run.
func (a *admission) forgetStocks() {
	if a.waiters == nil {
		return
	}
	end := a.replica.End().Seq
	for _, l := range a.waiters.allLines() {
		k := l.keyCluster()
		l.lastWrite, l.readsFollow, k.awaited, k.firstScript = min(l.lastWrite, end), 0, 0, 0
		a.waiters.doubt(l)
	}
}
