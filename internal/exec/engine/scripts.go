package engine

import (
	"bytes"
	"cmp"
	"context"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/script"
)

const (
	errOtherSlot   command.Error = "ERR Script attempted to access keys that do not hash to the same slot; give its keys one {hash tag}"
	errLeavesPivot               = command.ErrLocksHotBoard + "have a script use that slot last, or give its keys one {hash tag}"
	errNoSlot      command.Error = "ERR Script attempted to access a key, but declares none; pass one of its slot in KEYS"
)

// Scripts returns the scripts that the node has run lately. Any goroutine may use it.
func (e *Engine) Scripts() *script.Cache { return &e.scripts }

// A scriptStopped is the panic that refuses a whole call for one of its scripts.
type scriptStopped command.Error

// A scriptHost runs a script's commands in its call's Tx. It implements script.Host.
type scriptHost struct {
	x       *execution
	outer   *command.Command
	request script.Request
	// isEnding says that the script has begun at a coordinator, and voted has the commands that it has yet to repeat.
	isEnding bool
	voted    []twophase.VotedCall
	// replies is the buffer for those of the script's commands.
	replies []byte
	// detached says that the script is off the core, and untold counts its steps that the Tx has yet to hear of.
	detached bool
	untold   int
}

// runScript leaves a script's writes in place after its own error, as Valkey does. Only a limit undoes them.
func (x *execution) runScript(cmd *command.Command) {
	compilation := x.compilationOf(cmd)
	x.visitForScript(compilation.Steps)
	program, failure := compilation.Program, compilation.Failure
	isMissing := failure == command.ErrNoScript || failure == script.ErrNoFunction
	usesUpReceipt := isMissing && isKept(x.call) && x.scope.Level() >= sinceReceiptsAwaitScripts
	if failure == command.ErrNoScript && !x.call.IsBlock || usesUpReceipt {
		x.lacksScript = true
		panic(scriptStopped(failure))
	} else if failure != "" {
		x.out.Error(failure)
		return
	}
	if cmd.KeyCount() > 1 {
		x.openKeys(cmd)
	}
	h := &x.scriptHost
	h.x, h.outer = x, cmd
	h.request = script.Request{Seed: cmp.Or(cmd.ScriptSeed(), x.scope.Seed), ReadOnly: !cmd.Spec.Is(command.Write), Logs: x.reply != nil}
	h.request.ReadsMayPublish = x.call.Writes && x.scope.Level() < sinceReadsCannotPublish
	h.request.Keys, h.request.Args = cmd.ScriptInput()
	if e := x.endingOf(cmd); e != nil {
		h.isEnding, h.voted, h.request.Seed, h.request.Keys = true, e.Voted, e.Seed, e.Keys
	}
	h.request.Restrictions, h.request.OnDenial = cmd.Restrictions(), x.OnDenial
	defer func() { *h = scriptHost{replies: buffers.Reuse(h.replies, maxIdleReplyBytes)} }()
	defer x.tx.Attach()
	if refusal := program.Run(h, &h.request, h.deliver); refusal != "" {
		panic(scriptStopped(refusal))
	}
}

// endingOf returns nil unless a script of the call ends one across slots.
func (x *execution) endingOf(cmd *command.Command) *twophase.Ending {
	if s := x.call.Step; s != nil {
		for i := range s.Endings {
			if e := &s.Endings[i]; &x.call.Commands[e.Command] == cmd {
				return e
			}
		}
	}
	return nil
}

// visitForScript bounds the work of all of a block's scripts together, as that of its commands is.
func (x *execution) visitForScript(steps int) {
	const visitsPerStep = 2
	if x.scope.Level() >= sinceScriptsShareLimits {
		x.tx.Visit(visitsPerStep * steps)
	}
}

var unknownScript = &script.Compilation{Failure: command.ErrNoScript}

// compilationOf goes by what the command carries. The cache only saves time, since replicas differ in it.
func (x *execution) compilationOf(cmd *command.Command) *script.Compilation {
	cache, carried, isPacked := &x.scripts, cmd.Args[1], cmd.Spec.Is(command.NamesScript)
	var cached *script.Source
	if cmd.Spec.CallsFunction() {
		return &script.Compilation{Failure: command.ErrUnresolvedFunction}
	} else if !isPacked {
		cached = cache.ByText(carried)
	} else if len(carried) <= len(command.Digest{}) {
		return unknownScript
	} else if s := cache.ByDigest(command.Digest(carried)); s != nil && bytes.Equal(s.Packed, carried) {
		cached = s
	}
	if cached != nil {
		if compilation := cached.Compiled(x.scope.Level()); compilation != nil {
			return compilation
		}
	}
	return x.compile(cached, carried, isPacked)
}

func (x *execution) compile(source *script.Source, carried []byte, isPacked bool) *script.Compilation {
	cache, level, compilation := &x.scripts, x.scope.Level(), unknownScript
	x.tx.OffCore(func(context.Context) {
		if source == nil && isPacked {
			source = script.Unpack(carried)
		} else if source == nil {
			source = script.NewSource(carried)
		}
		if source != nil {
			cache.Add(source)
			_, _ = cache.Compile(source, level)
			compilation = source.Compiled(level)
		}
	})
	return compilation
}

// onCore is the way to the execution for all that the script calls.
func (h *scriptHost) onCore() *execution {
	x, steps := h.x, h.untold
	h.detached, h.untold = false, 0
	if x.tx.Attach(); steps > 0 {
		x.visitForScript(steps)
		x.tx.Step(steps)
	}
	return x
}

// Step leaves a script off the core until it has done about a turn's work, since each return waits for the turns of others.
func (h *scriptHost) Step(count int) {
	const mostUntold = 1024
	if h.untold += count; !h.detached || h.untold > mostUntold {
		h.onCore()
	}
}

func (h *scriptHost) Detach() {
	h.detached = true
	h.x.tx.Detach()
}

func (h *scriptHost) Charge(bytes int64)             { h.onCore().tx.Charge(bytes) }
func (h *scriptHost) Compute(steps int, work func()) { h.onCore().tx.Compute(steps, work) }
func (h *scriptHost) deliver(reply []byte)           { h.onCore().out.Stored(reply) }

// Call builds the whole reply on every replica, since the script depends on it.
func (h *scriptHost) Call(cmd *command.Command) []byte {
	x := h.onCore()
	if len(h.voted) > 0 {
		voted := h.voted[0]
		if h.voted = h.voted[1:]; voted.Hash != twophase.HashOfCall(cmd.Args) {
			panic(scriptStopped(errLeavesPivot))
		}
		if !resp.IsSoundValue(voted.Reply) { // release 0.5 logged any, and a deep one would overflow the stack
			panic(scriptStopped(command.ErrBadStep))
		}
		return voted.Reply
	}
	outer := x.out
	defer func() { x.out, x.scope.InScript = outer, false }()
	x.scope.InScript = true
	x.out = handler.Output{Mode: handler.Whole, Body: h.replies[:0], Owner: x.tx, Limit: x.scriptReplyLimit()}
	if refusal := h.check(cmd); refusal != "" && h.isEnding {
		panic(scriptStopped(errLeavesPivot))
	} else if refusal != "" {
		x.out.Error(refusal)
	} else {
		x.habits.note(h.outer, cmd)
		x.scriptHasPopped = x.scriptHasPopped || popsAtLevel6(cmd)
		x.dispatch(cmd)
	}
	if x.out.OverLimit() {
		panic(values.Refusal{Limit: values.CallLimit, Value: int64(x.out.Limit)})
	}
	if x.out.Withheld != "" {
		panic(scriptStopped(x.out.Withheld))
	}
	h.replies = x.out.Body
	return h.replies
}

// scriptReplyLimit stops the building of a reply that the script could not be charged for. Zero leaves it to MaxReplyBytes.
func (x *execution) scriptReplyLimit() int {
	if limit := x.tx.Settings().CallBytes; x.scope.Level() >= sinceScriptsShareLimits && limit < handler.MaxReplyBytes {
		return int(limit)
	}
	return 0
}

// check does for a script's command what routing and admission do for a client's.
func (h *scriptHost) check(cmd *command.Command) command.Error {
	if cmd.HasKey && !h.outer.HasKey {
		return errNoSlot
	}
	for key := range cmd.Keys() {
		if !bytes.Equal(key, h.outer.Key) && clustermap.SlotOf(key) != clustermap.SlotOf(h.outer.Key) {
			return errOtherSlot
		}
	}
	return ""
}
