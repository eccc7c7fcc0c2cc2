package conn

import (
	"context"
	"errors"
	"slices"

	"lanternfall.example/tallow/internal/front/access"
	"lanternfall.example/tallow/internal/front/admin"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/front/subscriber"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/pubsub"
)

// This file fits a subscriber's commands and messages among the connection's other replies.

// isSubscriber reports whether the client waits for messages, and so is not idle.
func (c *Conn) isSubscriber() bool { return c.pushes.HasTopics() }

func (c *Conn) relay() *pubsub.Relay { return c.worker.server.config.Relay }

// openPushes also holds back all messages until a command's reply has left.
func (c *Conn) openPushes(behind *Call) *subscriber.Subscriber {
	if c.pushesHeldBehind = behind.Number; c.pushes == nil {
		touch := c.Touch
		c.pushes = subscriber.New(c.relay(), c.session, func() { c.Post(touch) }, func(cause error) { c.Post(func() { c.evictSubscriber(cause) }) })
	}
	return c.pushes
}

// evictSubscriber is how a client learns that it lacks messages. Stock clients subscribe again only on a new connection.
func (c *Conn) evictSubscriber(cause error) {
	if c.state < orphaned {
		c.evict(cause.Error())
	}
}

// NoteDepartures is told which slots have left the node, as each client's host sees that. A connection with a shard channel of one is
// closed once its client subscribes to that at another node. Redis Cluster pushes a "sunsubscribe" instead, but if the client is
// only a like one, go-redis and redis-py would then hear nothing more, while every library recovers a lost connection.
func (s *Server) NoteDepartures(hasLeft func(host string, slot clustermap.Slot) bool) {
	if !s.hasHadShards.Load() {
		return
	}
	s.visitAll(func(c *Conn) {
		if !c.isSubscriber() {
			return
		}
		stays := func(topic pubsub.Topic) bool { return !hasLeft(c.session.Host(), clustermap.SlotOf(topic.Name)) }
		if gone := slices.DeleteFunc(c.pushes.TopicsOf(pubsub.Shard), stays); len(gone) > 0 {
			c.pushes.LookOut(c.UntilHangUp(), gone, s.announcer, c.Post, c.endShardSubscriber)
		}
	})
}

func (c *Conn) endShardSubscriber() {
	if c.state < orphaned {
		c.stopReading()
	}
}

// runPubSub runs a command that is marked PubSub, outside a block.
func (c *Conn) runPubSub(op *Call, parsed *command.Command) {
	switch {
	case parsed.Spec.Is(command.Publishes):
		c.publish(op, parsed)
	case parsed.Spec.Is(command.Stateless):
		op.AnswerAside(admin.DescribeSubscriptions(c.relay(), c.subscriberCounter(), parsed.Args))
	case c.Tagged():
		op.Refuse("ERR '" + parsed.Spec.Name + "' is not available on a tagged connection")
	default:
		if change := subscriber.ChangeOf(parsed); change.Leaves {
			c.unsubscribe(op, change)
		} else {
			c.subscribe(op, change)
		}
	}
}

// subscriberCounter counts for the whole cluster, but for a cluster client only the node's share.
func (c *Conn) subscriberCounter() pubsub.Counter {
	hub := c.worker.server.config.Hub
	if hub == nil || c.Tagged() {
		return c.relay().Counts
	}
	return func(_ context.Context, topics []pubsub.Topic) ([]int64, error) { return hub.Shares(topics), nil }
}

// answerSubscriber answers the commands that differ for a subscriber, and reports whether it did.
func (c *Conn) answerSubscriber(op *Call, parsed *command.Command) bool {
	mayHearItself := parsed.Spec.Is(command.Publishes | command.RunsBlock | command.RunsScript)
	if mayHearItself && c.state < orphaned && c.pushesHeldBehind < c.pipe.Next().Number { // or a pipeline that never ends would hold all messages
		c.pushesHeldBehind = op.Number
	}
	reply, isAnswered := c.pushes.Intercept(op.Reply.Body, parsed)
	if isAnswered {
		op.Answer(reply)
	}
	return isAnswered
}

func (c *Conn) subscribe(op *Call, change subscriber.Change) {
	if !c.HasMemory(change.Bytes()) {
		c.refuseSubscription(op, pubsub.ErrTooManySubscriptions)
		return
	}
	p, ctx, sitsOut, server := c.openPushes(op), c.UntilHangUp(), c.sitsOutOutages(), c.worker.server
	added, reply := p.Subscribe(change)
	if isAtNode := server.config.Users.Forward == nil; isAtNode && len(added) > 0 && added[0].Kind == pubsub.Shard {
		server.hasHadShards.Store(true)
		p.Announce(added, server.announcer)
	}
	op.HoldBackLaterCommands()
	go func() {
		err := p.Register(ctx, added, func() bool { return sitsOut && !server.host.Draining.Load() })
		c.Post(func() {
			if err != nil || c.state >= orphaned {
				p.Leave(added...)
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
	return server.config.Users.Forward != nil && !server.host.Draining.Load()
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

// unsubscribe lets later commands go on. Celery counts on a SUBSCRIBE behind many of these, without awaiting its reply.
func (c *Conn) unsubscribe(op *Call, change subscriber.Change) {
	p := c.openPushes(op)
	reply := p.Unsubscribe(change)
	op.Partition, op.GiveUp = pipeline.NoPartition, func() {} // the hubs have a limit of their own
	op.Begin(0, false)                                        // so that a pop waits for its reply
	go func() {
		p.AwaitHubs()
		c.Post(func() { op.AnswerRendered(reply) })
	}()
}

// ServeRelay answers TALLOW RELAY, after which the connection belongs to the hub.
func (c *Conn) ServeRelay(op *Call) {
	config := &c.worker.server.config
	if err := config.Hub.Check(); err != nil {
		op.Refuse(err.Error())
		return
	}
	c.openPushes(op).ServeRelay(config.Hub, access.RelayGuard(config.Users, c.session.Login(), nil), func() subscriber.Charge {
		c.Touch()
		return charge{c, c.NewPart(nil)}
	})
	op.Answer(resp.AppendOK(op.Reply.Body))
}

// A charge is a call that only holds memory.
type charge struct {
	conn *Conn
	part *Call
}

func (c charge) Add(bytes int) { c.part.Hold(bytes) }
func (c charge) Release()      { c.conn.Post(func() { c.part.Release(); c.conn.Touch() }) }

// sendPushes follows a flush, and closes a connection that has fallen too far behind.
func (c *Conn) sendPushes() {
	c.pushes.Settle(c.PushOutput())
	switch head := c.pipe.Next(); {
	case c.stopped:
		c.pushes.CloseHubLink()
	case head != nil && (head.HasReply() || head.Number <= c.pushesHeldBehind):
	case !c.hasSureUser(): // reviewUser comes back to them
	default:
		if err := c.pushes.Deliver(c.PushOutput()); errors.Is(err, pubsub.ErrFellBehind) {
			c.evictSubscriber(err)
		} else if err != nil {
			c.disconnect()
		}
	}
}

func (c *Conn) closePushes() {
	if c.pushes.Close(); c.pushes.IsRelay() {
		c.stopReading()
	}
}
