package engine

import "lanternfall.example/tallow/internal/proto/command"

// takeMessages returns what the call has published. A logged call's messages have the same IDs on every replica.
func (x *execution) takeMessages() []command.Message {
	messages := x.tx.Messages
	x.tx.Messages = nil
	if !x.logged {
		return messages
	}
	for i := range messages {
		messages[i].ID = command.LoggedMessageID(x.partition.ID(), x.entry.Position, i)
	}
	return messages
}
