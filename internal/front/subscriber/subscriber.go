// Package subscriber holds one connection's part in pub/sub: its topics, the messages that wait to be pushed
// to it, and the replies of the commands that change those. Package pubsub carries the messages between processes.
//
// A pushed frame answers no command. The connection decides when one may be sent, which is between two replies,
// and then calls [Subscriber.Deliver]. Only the connection's worker may use a Subscriber, unless a method says otherwise.
package subscriber

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/pubsub"
)

// unsubscribePatience is how long the reply to UNSUBSCRIBE waits for the hubs to have lowered their counts.
const unsubscribePatience = 500 * time.Millisecond

// A Subscriber is made when a connection first uses a subscription command, or turns out to be a relay.
type Subscriber struct {
	relay   *pubsub.Relay
	session *session.Session
	inbox   *pubsub.Inbox

	names      map[pubsub.Kind]map[string]bool
	topicBytes int
	// lookout is nil until the slot of a shard channel has left the node.
	lookout *lookout

	// shared has the long frames in the connection's backlog, which does not count them.
	// sharedBytes is their size, and sharedCost this connection's part of that.
	shared                  []pubsub.Frame
	sharedBytes, sharedCost int

	// hub is set if the client is another process's relay. All its requests then go there.
	hub *hubLink
}

// New returns a Subscriber without topics. On any goroutine, it calls arrived when there are
// frames to deliver, and ended when it has missed some.
func New(relay *pubsub.Relay, session *session.Session, arrived func(), ended func(error)) *Subscriber {
	names := map[pubsub.Kind]map[string]bool{pubsub.Channel: {}, pubsub.Pattern: {}, pubsub.Shard: {}}
	return &Subscriber{relay: relay, session: session, inbox: pubsub.NewInbox(arrived, ended), names: names}
}

// HasTopics reports whether the client waits for messages. The Subscriber may be nil.
func (s *Subscriber) HasTopics() bool { return s != nil && s.topicBytes > 0 }

// HeldBytes is the memory that the connection is charged for. The Subscriber may be nil.
func (s *Subscriber) HeldBytes() int {
	if s == nil {
		return 0
	}
	return s.sharedCost + s.topicBytes
}

// Count returns the number of topics of one kind.
func (s *Subscriber) Count(kind pubsub.Kind) int { return len(s.names[kind]) }

// Topics returns all of them.
func (s *Subscriber) Topics() (all []pubsub.Topic) {
	for kind := range s.names {
		all = append(all, s.TopicsOf(kind)...)
	}
	return all
}

// TopicsOf returns those of one kind.
func (s *Subscriber) TopicsOf(kind pubsub.Kind) []pubsub.Topic {
	return toTopics(kind, slices.Sorted(maps.Keys(s.names[kind])))
}

func toTopics[Text resp.Text](kind pubsub.Kind, names []Text) (topics []pubsub.Topic) {
	for _, name := range names {
		topics = append(topics, pubsub.Topic{Kind: kind, Name: string(name)})
	}
	return topics
}

func bytesOf(topic pubsub.Topic) int { return 2*pubsub.SubscriptionBytes + len(topic.Name) }

// set reports whether it has changed anything.
func (s *Subscriber) set(topic pubsub.Topic, subscribed bool) bool {
	switch names := s.names[topic.Kind]; {
	case names[topic.Name] == subscribed:
		return false
	case subscribed:
		names[topic.Name] = true
		s.topicBytes += bytesOf(topic)
	default:
		delete(names, topic.Name)
		s.topicBytes -= bytesOf(topic)
	}
	return true
}

// A Change is a SUBSCRIBE or an UNSUBSCRIBE, of any kind.
type Change struct {
	// Leaves tells the two apart.
	Leaves bool

	command string
	kind    pubsub.Kind
	topics  []pubsub.Topic
}

// ChangeOf copies what it needs of such a command.
func ChangeOf(parsed *command.Command) Change {
	name := parsed.Spec.Name
	prefix, leaves := strings.CutSuffix(name, "unsubscribe")
	kind := pubsub.Kind(strings.TrimSuffix(prefix, "subscribe"))
	return Change{Leaves: leaves, command: name, kind: kind, topics: toTopics(kind, parsed.Args[1:])}
}

// Bytes is the most memory that its topics would add.
func (c Change) Bytes() (total int) {
	for _, topic := range c.topics {
		total += bytesOf(topic)
	}
	return total
}

// Subscribe notes a change's topics. It returns those that are new, which must then be given to Register, and the reply in wire form.
func (s *Subscriber) Subscribe(change Change) (added []pubsub.Topic, reply []byte) {
	for _, topic := range change.topics {
		if s.set(topic, true) {
			added = append(added, topic)
		}
		reply = s.appendConfirmation(reply, change, resp.AppendBulk(nil, topic.Name))
	}
	return added, reply
}

// Register returns once the hubs know of some topics. While none can be reached, it goes on
// trying for as long as isPatient says. It blocks, so it belongs on a goroutine of its own.
func (s *Subscriber) Register(ctx context.Context, topics []pubsub.Topic, isPatient func() bool) error {
	for {
		if err := s.relay.Subscribe(ctx, s.inbox, topics); !errors.Is(err, pubsub.ErrNoHub) || !isPatient() {
			return err
		}
	}
}

// Unsubscribe ends a change's topics, or all of its kind if it names none, and returns the reply in wire form.
// That begins with the messages that have arrived, since none of these topics may follow it.
func (s *Subscriber) Unsubscribe(change Change) (reply []byte) {
	topics := change.topics
	if len(topics) == 0 {
		topics = s.TopicsOf(change.kind)
	}
	var confirmations []byte
	for _, topic := range topics {
		s.Leave(topic)
		confirmations = s.appendConfirmation(confirmations, change, resp.AppendBulk(nil, topic.Name))
	}
	if len(topics) == 0 {
		confirmations = s.appendConfirmation(nil, change, resp.AppendNull(nil))
	}
	for _, frame := range s.inbox.TakeAll() {
		reply = append(s.appendHead(reply, frame.Head), frame.Body...)
	}
	return append(reply, confirmations...)
}

// AwaitHubs gives the hubs a moment to hear of an Unsubscribe, which has taken effect in any case. It belongs on a goroutine of its own.
func (s *Subscriber) AwaitHubs() {
	ctx, cancel := context.WithTimeout(context.Background(), unsubscribePatience)
	defer cancel()
	_ = s.relay.Sync(ctx)
}

// Leave ends topics without a reply.
func (s *Subscriber) Leave(topics ...pubsub.Topic) {
	for _, topic := range topics {
		s.set(topic, false)
		s.relay.Unsubscribe(s.inbox, topic)
		s.stopLookingOut(topic)
	}
}

// Reset ends all topics, and drops their messages.
func (s *Subscriber) Reset() {
	s.Leave(s.Topics()...)
	s.inbox.TakeAll()
}

// Close is for a connection whose socket is closed.
func (s *Subscriber) Close() {
	s.CloseHubLink()
	s.Reset()
	s.forgetSent(0)
}

// appendConfirmation takes the topic's name as a neutral reply. Shard channels have a count of their own.
func (s *Subscriber) appendConfirmation(dst []byte, change Change, name []byte) []byte {
	count := s.Count(pubsub.Channel) + s.Count(pubsub.Pattern)
	if change.kind == pubsub.Shard {
		count = s.Count(pubsub.Shard)
	}
	dst = resp.AppendArgument(s.appendHead(dst, []byte(">3\r\n")), change.command)
	return resp.AppendWireInt(resp.Render(dst, name, s.session.Protocol()), int64(count))
}

var pingSpec, resetSpec, quitSpec = command.Lookup([]byte("ping")), command.Lookup([]byte("reset")), command.Lookup([]byte("quit"))

// Intercept appends the neutral reply of a command that is different for a client with topics, and reports whether it is one.
// In RESP2 most are refused, since their replies could be taken for messages.
func (s *Subscriber) Intercept(dst []byte, parsed *command.Command) ([]byte, bool) {
	switch spec := parsed.Spec; {
	case spec == resetSpec:
		s.Reset()
	case spec == quitSpec, spec.Is(command.PubSub) && !spec.Is(command.Stateless), s.session.Protocol() == resp.RESP3:
	case spec == pingSpec && len(parsed.Args) <= 2:
		return resp.AppendBulks(resp.AppendArray(dst, 2), []byte("pong"), slices.Concat(parsed.Args[1:]...)), true
	default:
		return resp.AppendError(dst, "ERR Can't execute '"+spec.Name+"': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"), true
	}
	return dst, false
}
