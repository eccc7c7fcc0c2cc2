package conn

import (
	"context"

	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/proto/command"
)

// readyScript readies a command that runs a script, or pauses the connection while the library looks for something.
func (c *Conn) readyScript(parsed *command.Command) (ready bool, err error) {
	scripts, found := c.worker.server.config.Scripts, c.finding
	if scripts == nil || !c.session.Authenticated() {
		return true, nil
	}
	c.finding = nil
	wait, err := scripts.Ready(parsed, library.Use{InBlock: c.session.Transaction.Open(), Shared: c.order.tagged}, found)
	if wait != nil {
		c.awaitFinding(wait)
	}
	return wait == nil, err
}

func (c *Conn) awaitFinding(wait func(context.Context) *library.Finding) {
	var found *library.Finding
	part := c.NewPart(func(part *Call) {
		c.finding = found
		part.Release()
	})
	part.Go(false, func(ctx context.Context) ([]byte, error) {
		found = wait(ctx)
		return nil, nil
	})
}

// script answers SCRIPT. On a shared connection it holds up no other caller.
func (c *Conn) script(op *Call, parsed *command.Command) {
	scripts := c.worker.server.config.Scripts
	if scripts == nil {
		c.handler.Run(op, parsed)
		return
	}
	op.Go(false, scripts.Answerer(parsed.Args))
	if c.order.tagged {
		c.blocker = nil
	}
}
