package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/pubsub"
)

// ErrTooSlow ends a Subscription that has left 32 MiB of messages unread.
var ErrTooSlow = errors.New("tallow: the subscription fell too far behind, and was closed")

// ErrInterrupted ends a Subscription that may have missed messages, as when most of a channel's nodes are out of reach.
// Subscribe again, and then read whatever the messages would have announced.
var ErrInterrupted = errors.New("tallow: the subscription may have missed messages, and was closed")

// Publish sends a message to a channel's subscribers, and returns their number. It is never sent twice, so a failover may end it with ErrUnknown.
func (c Caller) Publish(ctx context.Context, channel string, message any) (int64, error) {
	return asInt(c.Do(ctx, "PUBLISH", channel, message))
}

// A Topic is something to subscribe to.
type Topic struct{ topic pubsub.Topic }

// Channel is the topic of what PUBLISH sends to one channel.
func Channel(name string) Topic { return Topic{pubsub.Topic{Kind: pubsub.Channel, Name: name}} }

// Pattern is the topic of all the channels that match a pattern, such as "chat:*".
func Pattern(glob string) Topic { return Topic{pubsub.Topic{Kind: pubsub.Pattern, Name: glob}} }

// ShardChannel is the topic of what SPUBLISH sends to one channel.
func ShardChannel(name string) Topic { return Topic{pubsub.Topic{Kind: pubsub.Shard, Name: name}} }

// A Message is what has been published. Its Pattern is empty unless it has come by one.
type Message struct {
	Channel, Pattern string
	Payload          []byte
}

// A Subscription gathers the messages of some topics, and outlasts failovers and moves. It is safe for concurrent use.
type Subscription struct {
	relay   *pubsub.Relay
	inbox   *pubsub.Inbox
	arrived chan struct{}
	life    context.Context
	end     context.CancelCauseFunc

	mu     sync.Mutex
	topics map[pubsub.Topic]bool
}

// Subscribe returns once later messages of the topics will reach the Subscription. The caller must close that.
func (c *Client) Subscribe(ctx context.Context, topics ...Topic) (*Subscription, error) {
	s := &Subscription{relay: c.driver.Relay(), arrived: make(chan struct{}, 1), topics: map[pubsub.Topic]bool{}}
	s.life, s.end = context.WithCancelCause(s.relay.Life())
	s.inbox = pubsub.NewInbox(s.wake, s.fail)
	context.AfterFunc(s.life, s.leaveAll)
	if err := s.Add(ctx, topics...); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Add subscribes to more topics. If it fails, they are left as they were.
func (s *Subscription) Add(ctx context.Context, topics ...Topic) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := context.Cause(s.life); err != nil {
		return err
	}
	var added []pubsub.Topic
	for _, t := range topics {
		if !s.topics[t.topic] {
			added = append(added, t.topic)
		}
	}
	err := s.relay.Subscribe(ctx, s.inbox, added)
	if refusal, isRefusal := errors.AsType[command.Error](err); isRefusal {
		return Error(refusal)
	} else if err != nil {
		return err
	}
	for _, topic := range added {
		s.topics[topic] = true
	}
	return nil
}

// Remove ends the subscription to some topics. Their messages that have arrived can still be received.
func (s *Subscription) Remove(topics ...Topic) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range topics {
		delete(s.topics, t.topic)
		s.relay.Unsubscribe(s.inbox, t.topic)
	}
}

// Receive waits for the next message. Any error but that of ctx has ended the Subscription:
// ErrTooSlow, ErrInterrupted, ErrClosed, or an Error if a node has dropped one of its topics, as for a change of the user.
func (s *Subscription) Receive(ctx context.Context) (Message, error) {
	for s.life.Err() == nil {
		if frame, found := s.inbox.Next(); found {
			s.wake() // another goroutine may be waiting for the next
			topic, channel, payload, err := pubsub.ParseMessage(slices.Concat(frame.Head, frame.Body))
			message := Message{Channel: string(channel), Payload: payload}
			if topic.Kind == pubsub.Pattern {
				message.Pattern = topic.Name
			}
			return message, err
		}
		select {
		case <-s.arrived:
		case <-s.life.Done():
		case <-ctx.Done():
			return Message{}, ctx.Err()
		}
	}
	return Message{}, context.Cause(s.life)
}

// Close ends the subscription. Receive then returns ErrClosed.
func (s *Subscription) Close() { s.end(ErrClosed) }

func (s *Subscription) fail(cause error) {
	if refusal, isRefusal := errors.AsType[command.Error](cause); isRefusal {
		s.end(Error(refusal))
	} else if errors.Is(cause, pubsub.ErrFellBehind) {
		s.end(ErrTooSlow)
	} else {
		s.end(ErrInterrupted)
	}
}

func (s *Subscription) wake() {
	select {
	case s.arrived <- struct{}{}:
	default:
	}
}

func (s *Subscription) leaveAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for topic := range s.topics {
		s.relay.Unsubscribe(s.inbox, topic)
	}
}
