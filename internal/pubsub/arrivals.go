package pubsub

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// arrivalMark follows the hash tag in the name of such a topic.
const arrivalMark = "\x00arrival "

// Arrivals returns the topic on which nodes say that a client has subscribed to a shard channel. It has that channel's hubs.
func Arrivals(channel Topic, client string) Topic {
	digest := sha256.Sum256([]byte(client + "\x00" + channel.Name))
	return Topic{Shard, channel.slot().Tag() + arrivalMark + hex.EncodeToString(digest[:16])}
}

func (t Topic) isArrivals() bool { return t.Kind == Shard && strings.Contains(t.Name, arrivalMark) }
