package session

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
)

// Some clients resend a block without its WATCH. So a block's watches end only once it has run, or at DISCARD, UNWATCH or
// RESET. If it is refused, aborted or left in doubt, they wait for the next block with its wording. Other blocks are unharmed.

const (
	maxKeptGuards = 16

	errLostGuard command.Error = "EXECABORT this block was refused under a WATCH that has since been dropped; send WATCH or UNWATCH first"
)

var multiSpec = command.Lookup([]byte("multi"))

type guards struct {
	kept []*command.Guard
	// dropped has the wordings of those that kept had no room for, and is nil if there are none.
	dropped *command.WordingFilter
	// awaitsResend says that the client has been told to send a block again, and has ended none since.
	awaitsResend bool
	// wording is that of the commands since MULTI, if isWorded. It is needed only where there are watches.
	wording   command.Wording
	isWorded  bool
	lastNoted uint64
	// ofDoomed has the watches of the open block, once its commands have been dropped.
	ofDoomed *command.Guard
}

func (g *guards) bytes() (bytes int) {
	if g.dropped != nil {
		bytes = command.WordingFilterBytes
	}
	for _, guard := range g.kept {
		bytes += guard.Bytes()
	}
	return bytes
}

// NoteSent must be told of each command before it is changed, run or refused, and may be told again.
// Args are nil if they are too large to read.
func (t *Transaction) NoteSent(number uint64, args [][]byte) {
	g := &t.guards
	if hasWatches := !t.open && (t.block != nil || len(g.kept) > 0 || g.dropped != nil); !g.isWorded && !hasWatches || number == g.lastNoted {
		return
	}
	g.lastNoted = number
	var spec *command.Spec
	if args != nil {
		spec = command.Lookup(args[0])
	}
	if !g.isWorded {
		g.isWorded = spec == multiSpec
	} else if spec == nil || !spec.Is(command.RunsBlock) {
		g.wording.Add(spec, args)
	}
}

// HasWatches reports whether a key is watched, or the open block may get the watches of one that was refused.
func (t *Transaction) HasWatches() bool { return t.block.HasWatches() || t.open && t.KeepsGuards() }

// WatchesSlotOf is HasWatches for the slot of a key. It is for a node, whose blocks have one slot.
func (t *Transaction) WatchesSlotOf(key []byte) bool {
	if t.block.HasWatches() {
		watched, _ := t.block.Key()
		return command.SameSlot(watched, key)
	}
	return t.open && slices.ContainsFunc(t.guards.kept, func(g *command.Guard) bool { return command.SameSlot(g.Key(), key) })
}

// KeepGuard keeps the watches of a block that has not surely run. Without a wording they came from its own commands, as they will again.
func (t *Transaction) KeepGuard(guard *command.Guard) {
	g := &t.guards
	if guard.Wording == (command.Wording{}) {
		return
	}
	if len(g.kept) == maxKeptGuards {
		if g.dropped == nil {
			g.dropped = new(command.WordingFilter)
		}
		g.dropped.Add(g.kept[0].Wording)
		g.kept = slices.Delete(g.kept, 0, 1)
	}
	g.kept = append(g.kept, guard)
}

// abort ends a block that will not run.
func (t *Transaction) abort() {
	if guard := cmp.Or(t.guards.ofDoomed, t.block.Guard()); guard != nil {
		guard.Wording = t.guards.wording
		t.guards.kept = slices.DeleteFunc(t.guards.kept, func(g *command.Guard) bool { return g.Wording == guard.Wording })
		t.KeepGuard(guard)
	}
	t.endBlock()
}

// endBlock is Reset, but keeps the guards of other blocks.
func (t *Transaction) endBlock() {
	kept, dropped := t.guards.kept, t.guards.dropped
	t.Reset()
	t.guards.kept, t.guards.dropped = kept, dropped
}

// IsPlainWrite reports whether the open block would count twice if it were run, and then resent.
func (t *Transaction) IsPlainWrite() bool {
	return t.block != nil && t.block.Writes() && !t.block.HasRequestID()
}
