package conn

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/pubsub"
)

// unsubscribePatience is how long the reply to UNSUBSCRIBE waits for the hubs to have lowered their counts.
const unsubscribePatience = 500 * time.Millisecond

// subscriptions are the topics of one connection.
type subscriptions struct {
	names      map[pubsub.Kind]map[string]bool
	topicBytes int
}

func bytesOfTopic(name string) int { return 2*pubsub.SubscriptionBytes + len(name) }

// set reports whether it has changed anything.
func (s *subscriptions) set(topic pubsub.Topic, subscribed bool) bool {
	if s.names == nil {
		s.names = map[pubsub.Kind]map[string]bool{pubsub.Channel: {}, pubsub.Pattern: {}, pubsub.Shard: {}}
	}
	switch names := s.names[topic.Kind]; {
	case names[topic.Name] == subscribed:
		return false
	case subscribed:
		names[topic.Name] = true
		s.topicBytes += bytesOfTopic(topic.Name)
	default:
		delete(names, topic.Name)
		s.topicBytes -= bytesOfTopic(topic.Name)
	}
	return true
}

// total is the count in a confirmation. Shard channels have their own.
func (s *subscriptions) total(kind pubsub.Kind) int {
	if kind == pubsub.Shard {
		return len(s.names[kind])
	}
	return len(s.names[pubsub.Channel]) + len(s.names[pubsub.Pattern])
}

// isSubscriber reports whether the client waits for messages, and so is not idle.
func (c *Conn) isSubscriber() bool { return c.pushes != nil && c.pushes.topicBytes > 0 }

func (c *Conn) relay() *pubsub.Relay { return c.worker.server.config.Relay }

// runPubSub runs a command that is marked PubSub, outside a block.
func (c *Conn) runPubSub(op *Call, parsed *command.Command) {
	name := parsed.Spec.Name
	if parsed.Spec.Is(command.Publishes) {
		c.publish(op, parsed)
	} else if parsed.Spec.Is(command.Stateless) {
		c.describeSubscriptions(op, parsed.Args)
	} else if c.order.tagged {
		op.Refuse("ERR '" + name + "' is not available on a tagged connection")
	} else if kind, leaves := strings.CutSuffix(name, "unsubscribe"); leaves {
		c.unsubscribe(op, name, pubsub.Kind(kind), topicsOf(pubsub.Kind(kind), parsed.Args[1:]))
	} else {
		c.subscribe(op, name, topicsOf(pubsub.Kind(strings.TrimSuffix(name, "subscribe")), parsed.Args[1:]))
	}
}

func topicsOf[Text resp.Text](kind pubsub.Kind, names []Text) (topics []pubsub.Topic) {
	for _, name := range names {
		topics = append(topics, pubsub.Topic{Kind: kind, Name: string(name)})
	}
	return topics
}

// answerSubscriber answers the commands that differ for a subscriber, and reports whether it did. In RESP2 most replies could be taken for messages.
func (c *Conn) answerSubscriber(op *Call, parsed *command.Command) bool {
	name := parsed.Spec.Name
	switch name {
	case "reset":
		c.unsubscribeAll()
		c.pushes.inbox.TakeAll()
		return false
	case "quit":
		return false
	}
	mayHearItself := parsed.Spec.Is(command.Publishes | command.RunsBlock | command.RunsScript)
	if p := c.pushes; mayHearItself && p.heldBehind < c.oldestUnsent() { // or a pipeline that never ends would hold all messages
		p.heldBehind = op.Number
	}
	switch changesTopics := parsed.Spec.Is(command.PubSub) && !parsed.Spec.Is(command.Stateless); {
	case changesTopics || c.session.Protocol() == resp.RESP3:
		return false
	case parsed.Spec == pingSpec && len(parsed.Args) <= 2:
		op.Answer(resp.AppendBulks(resp.AppendArray(op.Reply.Body, 2), []byte("pong"), slices.Concat(parsed.Args[1:]...)))
	default:
		op.Refuse("ERR Can't execute '" + name + "': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context")
	}
	return true
}

var pingSpec = command.Lookup([]byte("ping"))

// appendConfirmation takes the topic's name as a neutral reply.
func (c *Conn) appendConfirmation(dst []byte, commandName string, kind pubsub.Kind, name []byte) []byte {
	dst = resp.AppendArgument(c.appendFrame(dst, []byte(">3\r\n")), commandName)
	return resp.AppendWireInt(resp.Render(dst, name, c.session.Protocol()), int64(c.pushes.total(kind)))
}

func (c *Conn) subscribe(op *Call, commandName string, topics []pubsub.Topic) {
	bytes := 0
	for _, topic := range topics {
		bytes += bytesOfTopic(topic.Name)
	}
	if !c.hasMemory(bytes) {
		c.refuseSubscription(op, pubsub.ErrTooManySubscriptions)
		return
	}
	p, ctx, relay := c.openPushes(), c.Waiting(), c.relay()
	var added []pubsub.Topic
	var reply []byte
	for _, topic := range topics {
		if p.set(topic, true) {
			added = append(added, topic)
		}
		reply = c.appendConfirmation(reply, commandName, topic.Kind, resp.AppendBulk(nil, topic.Name))
	}
	p.heldBehind = op.Number
	op.HoldBackLaterCommands()
	sitsOut, server := c.sitsOutOutages(), c.worker.server
	go func() {
		err := relay.Subscribe(ctx, p.inbox, added)
		for sitsOut && errors.Is(err, pubsub.ErrNoHub) && !server.draining.Load() {
			err = relay.Subscribe(ctx, p.inbox, added)
		}
		c.Post(func() {
			if err != nil || c.state >= orphaned {
				c.leave(added...)
			}
			if err != nil {
				c.refuseSubscription(op, err)
				return
			}
			op.AnswerRendered(reply)
		})
	}()
}

// sitsOutOutages reports whether a subscription waits for the cluster for as long as its client stays.
// At a node it never does, since another node may serve the client.
func (c *Conn) sitsOutOutages() bool {
	server := c.worker.server
	return server.config.Users.Forward != nil && !server.draining.Load()
}

// refuseSubscription closes the connection without a reply if the refusal may pass. A plain server never gives such an error, so
// stock clients ignore it, forget the topic or stop listening. But all of them ask again for what a lost connection left unanswered.
func (c *Conn) refuseSubscription(op *Call, err error) {
	reply := asErrorReply(err)
	switch {
	case errors.Is(err, pubsub.ErrTooManySubscriptions):
		c.stopReading()
	case command.Error(reply).Refusal().InvitesRetry():
		c.stopReading()
		op.AnswerRendered(nil)
		return
	}
	op.Refuse(reply)
}

var subscribeSpecs = []*command.Spec{specOf("subscribe"), specOf("psubscribe"), specOf("ssubscribe")}

func (c *Conn) leave(topics ...pubsub.Topic) {
	for _, topic := range topics {
		c.pushes.set(topic, false)
		c.relay().Unsubscribe(c.pushes.inbox, topic)
	}
}

func (s *subscriptions) all(kind pubsub.Kind) []pubsub.Topic {
	return topicsOf(kind, slices.Sorted(maps.Keys(s.names[kind])))
}

func (c *Conn) unsubscribeAll() {
	for kind := range c.pushes.names {
		c.leave(c.pushes.all(kind)...)
	}
}

// unsubscribe puts the messages that have arrived before its reply, since none of these topics may follow that.
func (c *Conn) unsubscribe(op *Call, commandName string, kind pubsub.Kind, topics []pubsub.Topic) {
	p, relay := c.openPushes(), c.relay()
	if len(topics) == 0 {
		topics = p.all(kind)
	}
	var confirmations, reply []byte
	for _, topic := range topics {
		c.leave(topic)
		confirmations = c.appendConfirmation(confirmations, commandName, kind, resp.AppendBulk(nil, topic.Name))
	}
	if len(topics) == 0 {
		confirmations = c.appendConfirmation(nil, commandName, kind, resp.AppendNull(nil))
	}
	for _, frame := range p.inbox.TakeAll() {
		reply = append(c.appendFrame(reply, frame.Head), frame.Body...)
	}
	p.heldBehind = op.Number
	// Later commands go on meanwhile. Celery counts on a SUBSCRIBE behind many of these, without awaiting its reply.
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), unsubscribePatience)
		defer cancel()
		_ = relay.Sync(ctx) // the subscriptions have ended all the same
		c.Post(func() { op.AnswerRendered(append(reply, confirmations...)) })
	}()
}

// subscriberCounter counts for the whole cluster, but for a cluster client only the node's share.
func (c *Conn) subscriberCounter() pubsub.Counter {
	hub, relay := c.worker.server.config.Hub, c.relay()
	if hub == nil || c.order.tagged {
		return relay.Counts
	}
	return func(_ context.Context, topics []pubsub.Topic) ([]int64, error) { return hub.Shares(topics), nil }
}

// describeSubscriptions answers PUBSUB.
func (c *Conn) describeSubscriptions(op *Call, args [][]byte) {
	questions, pairs, failure := command.QuestionsOf(args)
	if failure != "" {
		op.Refuse(failure.Error())
		return
	}
	relay, count := c.relay(), c.subscriberCounter()
	describe := func(ctx context.Context) ([]byte, error) {
		replies, err := relay.Answer(ctx, questions, count)
		if err != nil {
			return nil, err
		} else if !pairs {
			return replies[0], nil
		}
		reply := resp.AppendArray(nil, 2*len(replies))
		for i, q := range questions {
			reply = append(resp.AppendBulk(reply, q.Name), replies[i]...)
		}
		return reply, nil
	}
	if op.Go(false, describe); c.order.tagged {
		c.blocker = nil // other callers share the connection
	}
}
