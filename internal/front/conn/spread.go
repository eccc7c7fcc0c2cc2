package conn

import (
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/clustermap"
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

// waitsForSpreads is waitsForEarlier for anything but a block across slots, while spread blocks are under way.
// Only a command whose slot is known may pass them.
func (c *Conn) waitsForSpreads(parsed *command.Command, invalid error) bool {
	transaction, key, hasKey := &c.session.Transaction, parsed.Key, parsed.HasKey && !parsed.Spec.Is(command.Local)
	switch {
	case invalid != nil:
		hasKey = false
	case parsed.Spec.Is(command.RunsBlock):
		key, hasKey = transaction.Key()
	case transaction.Queues(parsed.Spec), parsed.Spec == multiSpec, parsed.Spec.Is(command.Stateless) && parsed.Spec.Is(command.TendsConnection):
		return false
	}
	if !hasKey {
		return c.pipe.Await(pipeline.ForReturns)
	}
	return c.pipe.AwaitSpreads(clustermap.SlotOf(key))
}
