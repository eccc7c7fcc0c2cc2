package command

// MaxChannelBytes bounds the name of a channel or a pattern, and so the time that it takes to match the two.
const MaxChannelBytes = 4096

// ErrChannelTooLong refuses a name beyond that.
const ErrChannelTooLong Error = "ERR a channel or a pattern may have 4096 bytes at most"

// A Message is what is published.
type Message struct {
	Channel string
	Payload []byte
	Sharded bool
}

var shardedPublishSpec = byName["spublish"]

// MessageOf returns a copy of what a command that is marked Publishes sends. clone copies the payload, which may be long.
func MessageOf(spec *Spec, args [][]byte, clone func([]byte) []byte) (Message, error) {
	if len(args[1]) > MaxChannelBytes {
		return Message{}, ErrChannelTooLong
	}
	return Message{Channel: string(args[1]), Payload: clone(args[2]), Sharded: spec == shardedPublishSpec}, nil
}
