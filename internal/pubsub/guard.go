package pubsub

// AllCommands is the name that a guard is given for a request that takes every permission.
const AllCommands = "*"

// checkGuard asks the link's guard about the command that a request stands for.
func (l *Link) checkGuard(request string, topic Topic) error {
	if l.Guard == nil {
		return nil
	}
	publish, prefix := "publish", ""
	if topic.Kind == Shard {
		publish, prefix = "spublish", "shard"
	}
	switch {
	case topic.Kind == Gateways:
		return l.Guard(AllCommands, "")
	case request == askSubscribe:
		return l.Guard(string(topic.Kind)+"subscribe", topic.Name)
	case request == askPost, request == askReach, request == askTaken, request == askPublish, request == askPublishNext:
		return l.Guard(publish, topic.Name)
	case request == askCount:
		return l.Guard("pubsub", prefix+"numsub")
	case request == askNames && topic.Kind == Pattern:
		return l.Guard("pubsub", "numpat")
	case request == askNames:
		return l.Guard("pubsub", prefix+"channels")
	}
	return nil
}

// Review revokes the link's subscriptions that its guard no longer allows, and leaves the rest undisturbed.
func (l *Link) Review() {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	for topic := range l.topics {
		if err := l.checkGuard(askSubscribe, topic); err != nil {
			l.hub.revoke(l, topic, err)
		}
	}
}
