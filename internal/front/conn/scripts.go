package conn

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// readyScript readies a command that runs a script, or pauses the connection while the library looks for something.
func (c *Conn) readyScript(parsed *command.Command, invalid error) (ready bool, err error) {
	scripts, found := c.worker.server.config.Scripts, c.finding
	runsHere := errors.Is(invalid, command.ErrCrossSlot) && c.session.Transaction.MaySpanSlots()
	if invalid != nil && !runsHere || scripts == nil || !c.session.Authenticated() {
		return true, invalid
	}
	c.finding = nil
	use := library.Use{InBlock: c.session.Transaction.Open() || runsHere, Shared: c.Tagged(), Resent: c.resent == c.pipe.Count()+1}
	if c.session.Transaction.Open() && !parsed.HasKey {
		block := c.session.Transaction.Block()
		key, _ := block.Key()
		if use.BlockKey = bytes.Clone(key); block.HasRequestID() {
			use.Seed = xxh3.HashSeed(block.RequestID(), uint64(block.Len()))
		}
	}
	if parsed.Spec.CallsFunction() {
		if ready, err := c.resolveFunction(parsed, &use); !ready || err != nil {
			return ready, err
		}
	}
	wait, err := scripts.Ready(parsed, use, found)
	if wait != nil {
		c.awaitFinding(wait)
	}
	if errors.Is(err, command.ErrCrossSlot) && c.waitsForEarlier(parsed, err) {
		c.finding = found
		return false, nil
	}
	return wait == nil, cmp.Or(err, invalid)
}

func (c *Conn) awaitFinding(wait func(context.Context) *library.Finding) {
	var found *library.Finding
	part := c.NewPart(func(part *Call) {
		c.finding = found
		part.Release()
	})
	part.GoUntilTimeout(func(ctx context.Context) ([]byte, error) {
		found = wait(ctx)
		return nil, nil
	})
}

func (s *Server) scriptsSection() session.Section {
	var count, bytes int
	if scripts := s.config.Scripts; scripts != nil {
		count, bytes = scripts.Cache.Size()
	}
	return session.Section{Name: "Memory", Fields: []session.Field{{Name: "number_of_cached_scripts", Value: count}, {Name: "used_memory_scripts", Value: bytes}}}
}

// AwaitFlush answers "TALLOW FLUSHES count".
func (c *Conn) AwaitFlush(op *Call, known int64) {
	scripts, id := c.worker.server.config.Scripts, c.session.ID()
	if scripts == nil {
		op.Refuse("ERR this server keeps no scripts")
		return
	}
	ctx := c.UntilHangUp()
	op.Go(false, func(context.Context) ([]byte, error) {
		return resp.AppendInt(nil, scripts.AwaitFlush(ctx, id, known)), nil
	})
}

// script answers SCRIPT and FUNCTION.
func (c *Conn) script(op *Call, parsed *command.Command) {
	scripts := c.worker.server.config.Scripts
	if scripts == nil {
		c.handler.Run(op, parsed)
		return
	}
	c.functionsRead = nil // the commands behind this one must see its change
	c.runAside(op, parsed, scripts.Answerer(parsed.Args, op.ReserveAside))
}
