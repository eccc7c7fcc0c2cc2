package pubsub

import (
	"maps"
	"slices"
)

// AllCommands is the name that a guard is given for a request that takes every permission.
const AllCommands = "*"

// A Guard returns the refusal of a command with one argument, or nil. A nil Guard allows all.
type Guard func(name, argument string) error

// check asks about the command that a request stands for.
func (guard Guard) check(request string, topic Topic) error {
	if guard == nil {
		return nil
	}
	publish, prefix := "publish", ""
	if topic.Kind == Shard {
		publish, prefix = "spublish", "shard"
	}
	switch {
	case request == askSubscribe:
		return guard(string(topic.Kind)+"subscribe", topic.Name)
	case request == askPost, request == askReach, request == askTaken:
		return guard(publish, topic.Name)
	case request == askCount:
		return guard("pubsub", prefix+"numsub")
	case request == askNames && topic.Kind == Pattern:
		return guard("pubsub", "numpat")
	case request == askNames:
		return guard("pubsub", prefix+"channels")
	}
	return nil
}

// Review revokes the link's subscriptions that a guard does not allow, and leaves the rest undisturbed.
// The guard may take long, so it runs without the hub's mutex. Only messages for this link wait for it.
func (l *Link) Review(guard Guard) {
	h, ended := l.hub, make(chan struct{})
	defer close(ended)
	h.mu.Lock()
	topics := slices.Collect(maps.Keys(l.topics))
	l.review = ended
	h.mu.Unlock()

	h.reviewing.Lock()
	defer h.reviewing.Unlock()
	refusals := map[Topic]error{}
	for _, topic := range topics {
		if err := guard.check(askSubscribe, topic); err != nil {
			refusals[topic] = err
		}
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	for topic, err := range refusals {
		if l.topics[topic] {
			h.revoke(l, topic, err)
		}
	}
	if l.review == ended {
		l.review = nil
	}
}
