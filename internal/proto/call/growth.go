package call

import "lanternfall.example/tallow/internal/proto/command"

// AnyGrowth is beyond every limit on a sorted set.
const AnyGrowth = 1 << 40

// Growth returns the most memory that the call can add to any one sorted set.
func (c *Call) Growth() uint64 {
	const mostCommands, memberBytes = 64, 64
	if c.Kind != Command || !c.decoded || c.err != nil || len(c.Commands) > mostCommands {
		return AnyGrowth
	}
	bytes := len(c.Payload)
	for i := range c.Commands {
		switch cmd := &c.Commands[i]; {
		case cmd.Spec.Is(command.AddsScores):
			bytes += len(cmd.Args) * memberBytes
		case cmd.Spec.Is(command.Write) && !cmd.Spec.Is(command.Modest) && cmd.KeyCount() > 1: // it may put one set in another's place
			return AnyGrowth
		}
	}
	return uint64(bytes)
}
