package subscriber

import (
	"context"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/pubsub"
)

// When a slot leaves a node, most libraries keep their shard subscriptions there, and miss nothing. ioredis subscribes again at the
// slot's next node, and counts on the last to have ended the subscription, or it hears each message twice. Only what a client
// does tells the two apart. So each node announces its shard subscriptions, and one whose slot has left listens for its own client's.

// announceAgain is for a former node that hears of the move later than its client.
const announceAgain = 2 * time.Second

// Announce tells the former nodes of some shard channels that the client subscribes to them at a node.
func (s *Subscriber) Announce(channels []pubsub.Topic, node string) {
	relay, client := s.relay, s.session.Likeness()
	announce := func() {
		for _, channel := range channels {
			notice := command.Message{Channel: pubsub.Arrivals(channel, client).Name, Payload: []byte(node), Sharded: true}
			relay.Publish(notice, call.LateWrite, func(int64, error) {})
		}
	}
	announce()
	time.AfterFunc(announceAgain, announce)
}

// A lookout listens for the announcements of a subscriber's own client, in the channels whose slots have left its node.
type lookout struct {
	inbox *pubsub.Inbox
	// arrivals has the topic for each of those channels.
	arrivals map[pubsub.Topic]pubsub.Topic
}

// LookOut begins to listen at a node for some shard channels. post runs a function on the connection's worker.
// There it calls end once the client has subscribed to one of them at another node, or if it may have missed that.
func (s *Subscriber) LookOut(ctx context.Context, channels []pubsub.Topic, node string, post func(func()), end func()) {
	if s.lookout == nil {
		isElsewhere := func(frame pubsub.Frame) bool {
			_, _, from, _ := pubsub.ParseMessage(slices.Concat(frame.Head, frame.Body))
			return string(from) != node
		}
		take := func() {
			if slices.ContainsFunc(s.lookout.inbox.TakeAll(), isElsewhere) {
				end()
			}
		}
		s.lookout = &lookout{pubsub.NewInbox(func() { post(take) }, func(error) { post(end) }), map[pubsub.Topic]pubsub.Topic{}}
	}
	l, added := s.lookout, map[pubsub.Topic]pubsub.Topic{}
	var topics []pubsub.Topic
	for _, channel := range channels {
		if _, listens := l.arrivals[channel]; !listens {
			topic := pubsub.Arrivals(channel, s.session.Likeness())
			l.arrivals[channel], added[channel], topics = topic, topic, append(topics, topic)
		}
	}
	go func() {
		err := s.relay.Subscribe(ctx, l.inbox, topics)
		post(func() {
			for channel, topic := range added {
				if l.arrivals[channel] != topic { // the client has left it meanwhile
					s.relay.Unsubscribe(l.inbox, topic)
				}
			}
			if err != nil {
				end()
			}
		})
	}()
}

func (s *Subscriber) stopLookingOut(channel pubsub.Topic) {
	if l := s.lookout; l != nil {
		if topic, listens := l.arrivals[channel]; listens {
			delete(l.arrivals, channel)
			s.relay.Unsubscribe(l.inbox, topic)
		}
	}
}
