// Package pubsub carries messages from publishers to subscribers, at most once and without the log.
//
// Each node has a [Hub]. Each process with subscribers or publishers, be it a node, a gateway or a Go client, has a [Relay].
// A relay subscribes once for all of its subscribers: to a channel at every replica of that channel's slot, and to a
// pattern at every node. A message goes to one of those replicas, which sends it to the relays that want it.
// So its cost does not depend on the size of the cluster, and a new primary knows the subscribers already.
package pubsub

import (
	"errors"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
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

// A relay's requests are commands, whose first two arguments are a kind and a name. Each reply follows its request's number.
const (
	// askSubscribe has the relay's number of subscribers.
	askSubscribe = "sub"
	// askPublish has a message and its stamp, and is answered with the number of subscribers. So is askPublishNext, which is refused if the slot's last one was.
	askPublish     = "pub"
	askPublishNext = "next"
	askCount       = "count"
	// askNames lists the topics whose names match a pattern, and askHubs the hubs of a topic.
	askNames = "names"
	askHubs  = "hubs"
)

// A hub pushes these.
const (
	// deliveryWord is followed by a kind, a stamp, the relay's patterns that match, a channel and a payload.
	deliveryWord = "deliver"
	// newsWord is followed by a group, a version of the map, and the group's hubs.
	newsWord = "hubs"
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
