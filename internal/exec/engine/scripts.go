package engine

import (
	"bytes"
	"context"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/script"
)

const (
	errOtherSlot command.Error = "ERR Script attempted to access keys that do not hash to the same slot; give its keys one {hash tag}"
	errNoSlot    command.Error = "ERR Script attempted to access a key, but declares none; pass one of its slot in KEYS"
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
	// replies is the buffer for those of the script's commands.
	replies []byte
}

// runScript leaves a script's writes in place after its own error, as Valkey does. Only a limit undoes them.
func (x *execution) runScript(cmd *command.Command) {
	program, failure := x.programOf(cmd)
	if failure == command.ErrNoScript && !x.call.IsBlock {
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
	h.request = script.Request{Seed: x.scope.Seed, ReadOnly: !cmd.Spec.Is(command.Write), Logs: x.reply != nil}
	h.request.ReadsMayPublish = x.call.Writes && x.scope.Level() < clustermap.Level5
	h.request.Keys, h.request.Args = cmd.ScriptInput()
	h.request.Restrictions, h.request.OnDenial = cmd.Restrictions(), x.OnDenial
	defer func() { *h = scriptHost{replies: buffers.Reuse(h.replies, maxIdleReplyBytes)} }()
	if refusal := program.Run(h, &h.request, x.out.Stored); refusal != "" {
		panic(scriptStopped(refusal))
	}
}

// programOf goes by what the command carries. The cache only saves time, since replicas differ in it.
func (x *execution) programOf(cmd *command.Command) (*script.Program, command.Error) {
	cache, carried, isPacked := &x.scripts, cmd.Args[1], cmd.Spec.Is(command.NamesScript)
	var cached *script.Source
	if !isPacked {
		cached = cache.ByText(carried)
	} else if len(carried) <= len(command.Digest{}) {
		return nil, command.ErrNoScript
	} else if s := cache.ByDigest(command.Digest(carried)); s != nil && bytes.Equal(s.Packed, carried) {
		cached = s
	}
	if cached != nil {
		if program, failure := cached.Compiled(); program != nil || failure != "" {
			return program, failure
		}
	}
	return x.compile(cached, carried, isPacked)
}

func (x *execution) compile(source *script.Source, carried []byte, isPacked bool) (program *script.Program, failure command.Error) {
	cache := &x.scripts
	x.tx.OffCore(func(context.Context) {
		if source == nil && isPacked {
			source = script.Unpack(carried)
		} else if source == nil {
			source = script.NewSource(carried)
		}
		if failure = command.ErrNoScript; source != nil {
			cache.Add(source)
			program, failure = cache.Compile(source)
		}
	})
	return program, failure
}

func (h *scriptHost) Step(count int)                 { h.x.tx.Step(count) }
func (h *scriptHost) Charge(bytes int64)             { h.x.tx.Charge(bytes) }
func (h *scriptHost) Compute(steps int, work func()) { h.x.tx.Compute(steps, work) }

// Call builds the whole reply on every replica, since the script depends on it.
func (h *scriptHost) Call(cmd *command.Command) []byte {
	x, outer := h.x, h.x.out
	defer func() { x.out, x.scope.InScript = outer, false }()
	x.scope.InScript = true
	x.out = handler.Output{Mode: handler.Whole, Body: h.replies[:0], Owner: x.tx}
	if refusal := h.check(cmd); refusal != "" {
		x.out.Error(refusal)
	} else {
		x.habits.note(h.outer, cmd)
		x.dispatch(cmd)
	}
	if x.out.Withheld != "" {
		panic(scriptStopped(x.out.Withheld))
	}
	h.replies = x.out.Body
	return h.replies
}

// check does for a script's command what routing and admission do for a client's.
func (h *scriptHost) check(cmd *command.Command) command.Error {
	if level := h.x.scope.Level(); cmd.Spec.Level > level {
		return cmd.Spec.TooNewFor(level)
	}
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
