package conn

import (
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/command"
)

// A Spreader is a Handler that runs some blocks across slots beside the connection's other commands. See [pipeline.Spread].
type Spreader interface {
	// SpreadOf returns nil unless RunBlock would do so with a block.
	SpreadOf(block *command.Block) *pipeline.Spread
}

// spreadOfBlock returns nil unless the open transaction is such a block.
func (c *Conn) spreadOfBlock() *pipeline.Spread {
	if spreader, spreads := c.handler.(Spreader); spreads && c.session.Transaction.Open() && !c.session.Transaction.KeepsGuards() {
		return spreader.SpreadOf(c.session.Transaction.Block())
	}
	return nil
}

var multiSpec = command.Lookup([]byte("multi"))

// HasSpreads reports whether a spread block is under way.
func (c *Conn) HasSpreads() bool { return c.pipe.HasSpreads() }

// waitsForSpreads is waitsForEarlier for anything but a block across slots, while spread blocks are under way.
// Only a command whose slot is known may start beside them.
func (c *Conn) waitsForSpreads(parsed *command.Command, invalid error) bool {
	transaction, hasKey := &c.session.Transaction, parsed.HasKey && !parsed.Spec.Is(command.Local)
	switch {
	case invalid != nil:
		hasKey = false
	case parsed.Spec.Is(command.RunsBlock):
		_, hasKey = transaction.Key()
	case transaction.Queues(parsed.Spec), parsed.Spec == multiSpec, parsed.Spec.Is(command.Stateless) && parsed.Spec.Is(command.TendsConnection):
		return false
	}
	return !hasKey && c.pipe.Await(pipeline.ForReturns)
}
