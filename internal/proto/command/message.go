package command

import "lanternfall.example/tallow/internal/proto/clustermap"

// MaxChannelBytes bounds the name of a channel or a pattern, and so the time that it takes to match the two.
const MaxChannelBytes = 4096

// KeyspacePrefix and a key's name make a channel, which may be as long as MaxKeyspaceChannelBytes. Only a pattern can reach such a one.
const (
	KeyspacePrefix          = "__keyspace@0__:"
	MaxKeyspaceChannelBytes = len(KeyspacePrefix) + MaxKeyBytes
)

// ErrChannelTooLong refuses a name beyond MaxChannelBytes.
const ErrChannelTooLong Error = "ERR a channel or a pattern may have 4096 bytes at most"

// ErrIDWithoutKey refuses a message under ONCE, unless it leads a block that has a key to remember the ID by.
const ErrIDWithoutKey Error = "ERR ONCE needs a command that acts on a key, or a block that has one"

// A Message is what is published.
type Message struct {
	Channel string
	Payload []byte
	Sharded bool
	// ID is zero until a log or a relay has given it one.
	ID MessageID
	// Loss is set if it has no payload, and stands for notifications that were dropped.
	Loss Loss
}

// A Loss says whose subscribers must be closed: those of the message's channel, or of any channel in its slot.
type Loss uint8

// The zero Loss is that of a whole message.
const (
	ChannelLost Loss = iota + 1
	SlotLost
)

// A MessageID tells a repeat from a new message. A source's numbers rise, and are above zero.
type MessageID struct{ Source, Number uint64 }

// LoggedMessageID returns the ID of one of an entry's messages. The meter allows an entry fewer than a million.
func LoggedMessageID(partition clustermap.PartitionID, at clustermap.Position, index int) MessageID {
	return MessageID{uint64(at.Epoch)<<16 | uint64(partition), uint64(at.Seq)<<20 | uint64(index)}
}

// Partition returns the partition in whose log a logged message is.
func (id MessageID) Partition() clustermap.PartitionID {
	return clustermap.PartitionID(id.Source & (1<<16 - 1))
}

var shardedPublishSpec = byName["spublish"]

// MayPublish reports whether the command publishes, or runs a script that could.
func (c *Command) MayPublish() bool { return c.Spec.Is(Publishes) || c.IsWritingScript() }

// MessageOf returns a copy of what a command that is marked Publishes sends. clone copies the payload, which may be long.
func MessageOf(spec *Spec, args [][]byte, clone func([]byte) []byte) (Message, error) {
	if len(args[1]) > MaxChannelBytes {
		return Message{}, ErrChannelTooLong
	}
	return Message{Channel: string(args[1]), Payload: clone(args[2]), Sharded: spec == shardedPublishSpec}, nil
}
