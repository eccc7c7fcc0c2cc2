package pubsub

import (
	"errors"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// patience is how long a link may be silent, and how long a request may look for a hub.
const patience = 4 * time.Second

// A Kind is the letter by which the names of a topic's commands and messages begin.
type Kind string

// Each kind has names of its own.
const (
	Channel Kind = ""
	Pattern Kind = "p"
	Shard   Kind = "s"
)

// A Topic is something to subscribe to.
type Topic struct {
	Kind Kind
	Name string
}

// A groupID stands for the topics that have the same hubs: the channels of a slot, or all patterns.
type groupID int

const allPatterns groupID = clustermap.SlotCount

func (t Topic) slot() clustermap.Slot { return clustermap.SlotOf(t.Name) }

func (t Topic) group() groupID {
	if t.Kind == Pattern {
		return allPatterns
	}
	return groupID(t.slot())
}

// guide returns a name whose slot has hubs that know the topic's. For patterns any will do.
func (t Topic) guide() string {
	if t.Kind == Pattern {
		return ""
	}
	return t.Name
}

// guideSlot is the slot of the guides of the group's topics.
func (id groupID) guideSlot() clustermap.Slot {
	if id == allPatterns {
		return clustermap.SlotOf("")
	}
	return clustermap.Slot(id)
}

func topicOf(m command.Message) Topic {
	if m.Sharded {
		return Topic{Shard, m.Channel}
	}
	return Topic{Channel, m.Channel}
}

// A relay's requests are commands, whose first two arguments are a kind and a name. Each reply follows its request's number.
const (
	// askSubscribe has the relay's number of subscribers.
	askSubscribe = "sub"
	// askClock has no arguments, and is answered with the hub's time. It is a link's first request.
	askClock = "clock"
	// askPost has a message and its stamp. It is answered with the number of subscribers, the hub's time and the slot's set.
	askPost = "post"
	// askLimit has the hub's time after which it refuses the posts that follow, or 0. askAgain also ends its refusal of the slot (late.go).
	askLimit, askAgain = "limit", "again"
	askCount           = "count"
	// askReach is askCount with the subscribers of the patterns that match.
	askReach = "reach"
	// askTaken has a source, and is answered with the highest number of its messages that the hub has had for the slot.
	askTaken = "taken"
	// askBacklogs asks a primary which logged messages it has yet to publish.
	askBacklogs = "backlogs"
	// askVerify has a slot, and is answered with its set, and then any that its primary has proposed. A hub passes
	// it on to that primary as askPrimary. The primary sends its backups askEpoch, with the slot and its epoch.
	askVerify  = "verify"
	askPrimary = "primary"
	askEpoch   = "epoch"
	// askVerifyAll has a set, and asks the same for each partition that has that set. Its answer is empty.
	askVerifyAll = "verifyall"
	// askNames lists the topics whose names match a pattern, and askHubs the hubs of a topic.
	askNames = "names"
	askHubs  = "hubs"
)

// A hub pushes these.
const (
	// deliveryWord is followed by a kind, a stamp, the relay's patterns that match, a channel and a payload.
	deliveryWord = "deliver"
	// viewWord is followed by a group, its hubs and its sets.
	viewWord = "view"
	// revokedWord is followed by the kind and name of a topic that the hub has dropped, and by an error.
	revokedWord = "revoked"
)

var errBadFrame = errors.New("a pub/sub frame is damaged")

// pushHead begins a push that a messageBody ends.
func pushHead(words ...string) []byte {
	head := resp.AppendCommandHeader(make([]byte, 0, 64), len(words)+2)
	head[0] = byte(resp.Push)
	for _, word := range words {
		head = resp.AppendArgument(head, word)
	}
	return head
}

func pushOf(words ...string) Frame {
	wire := resp.AppendCommand(nil, words...)
	wire[0] = byte(resp.Push)
	return ownFrame(wire)
}

func deliveryHead(kind Kind, stamp []byte, patterns []string) []byte {
	return pushHead(append([]string{deliveryWord, string(kind), string(stamp)}, patterns...)...)
}

// messageHead begins a message as a subscriber gets it.
func messageHead(topic Topic) []byte {
	if topic.Kind == Pattern {
		return pushHead("pmessage", topic.Name)
	}
	return pushHead(string(topic.Kind) + "message")
}

func messageBody(channel, payload []byte) []byte {
	const framingBytes = 24
	body := make([]byte, 0, framingBytes+len(channel)+len(payload))
	return resp.AppendArgument(resp.AppendArgument(body, channel), payload)
}

// ParseMessage takes a message's frame apart, and points into it.
func ParseMessage(frame []byte) (topic Topic, channel, payload []byte, err error) {
	value, err := resp.ParseValue(frame)
	parts := value.Elements
	if err != nil || len(parts) < 3 {
		return topic, nil, nil, errBadFrame
	}
	switch string(parts[0].Bytes) {
	case "message":
	case "pmessage":
		topic.Kind = Pattern
	case "smessage":
		topic.Kind = Shard
	default:
		return topic, nil, nil, errBadFrame
	}
	topic.Name = parts[1].Text()
	return topic, parts[len(parts)-2].Bytes, parts[len(parts)-1].Bytes, nil
}
