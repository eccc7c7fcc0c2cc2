package conn

import (
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/pubsub"
)

// A pushed frame answers no command. It is sent between two replies, and counts against the connection's buffers.

// pushes is what a connection has once it may be pushed frames.
type pushes struct {
	inbox *pubsub.Inbox
	// heldBehind is the latest command whose reply must leave before any frame does.
	heldBehind uint64
	// shared has the long frames in the backlog, which does not count them. sharedBytes is their size, and sharedCost this connection's part of that.
	shared                  []pubsub.Frame
	sharedBytes, sharedCost int

	subscriptions
	// hubLink is set if the client is a relay. All its requests then go there.
	hubLink *hubLink
}

func (c *Conn) openPushes() *pushes {
	if c.pushes == nil {
		touch := c.touch
		ended := func(cause error) { c.Post(func() { c.evictSubscriber(cause) }) }
		c.pushes = &pushes{inbox: pubsub.NewInbox(func() { c.Post(touch) }, ended)}
	}
	return c.pushes
}

// evictSubscriber is how a client learns that it lacks messages. Stock clients subscribe again only on a new connection.
func (c *Conn) evictSubscriber(cause error) {
	if c.state < orphaned {
		c.evict(cause.Error())
	}
}

// heldBytes is what the connection holds for its subscriptions. The pushes may be nil.
func (p *pushes) heldBytes() int {
	if p == nil {
		return 0
	}
	return p.sharedCost + p.topicBytes
}

func (c *Conn) unreadBytes() int { return c.backlog.bytes + c.pushes.sharedBytes }

// sendPushes follows a flush, and closes a connection that has fallen too far behind.
func (c *Conn) sendPushes() {
	p := c.pushes
	p.forgetSent(&c.backlog)
	if c.stopped {
		p.hubLink.close()
		return
	}
	if head := c.replies.head; head != nil && (head.answered || head.Number <= p.heldBehind) {
		return
	}
	if !c.hasSureUser() { // reviewUser comes back to them
		return
	}
	frames := p.inbox.TakeAll()
	unread := c.unreadBytes()
	if len(frames) > 0 && (unread > p.inbox.Limit() || unread > 0 && c.account.Strained(c.backlog.bytes+p.sharedCost)) {
		c.evictSubscriber(pubsub.ErrFellBehind)
		return
	}
	var err error
	for i := 0; i < len(frames) && err == nil; i++ {
		err = c.push(frames[i])
	}
	if err != nil || c.sendOutput() != nil {
		c.disconnect()
	} else if p.hubLink != nil {
		p.forgetSent(&c.backlog)
		p.inbox.NoteUnsent(c.unreadBytes())
		c.feedHub()
	}
}

func (c *Conn) push(frame pubsub.Frame) error {
	w, p := c.worker, c.pushes
	w.output = c.appendFrame(w.output, frame.Head)
	if len(frame.Body) < minSharedBytes {
		if w.output = append(w.output, frame.Body...); len(w.output) < writeSize {
			return nil
		}
		return c.sendOutput()
	}
	if err := c.sendOutput(); err != nil {
		return err
	}
	err := c.send(segment{data: frame.Body, shared: true})
	if !c.backlog.empty() {
		p.shared = append(p.shared, frame)
		p.count(frame, 1)
	}
	return err
}

// appendFrame appends the start of a frame in the connection's protocol. In RESP2 a push is an array.
func (c *Conn) appendFrame(dst, wire []byte) []byte {
	if c.pushes.hubLink == nil && c.session.Protocol() == resp.RESP2 {
		return append(append(dst, byte(resp.Array)), wire[1:]...)
	}
	return append(dst, wire...)
}

func (p *pushes) count(frame pubsub.Frame, change int) {
	p.sharedBytes += change * len(frame.Body)
	p.sharedCost += change * (len(frame.Body) / frame.Sharers)
}

func (p *pushes) forgetSent(b *backlog) {
	for len(p.shared) > b.sharedSegments {
		p.count(p.shared[0], -1)
		p.shared[0], p.shared = pubsub.Frame{}, p.shared[1:]
	}
}

func (c *Conn) closePushes() {
	p := c.pushes
	if p.hubLink.close(); p.hubLink != nil {
		c.stopReading()
	}
	c.unsubscribeAll()
	p.inbox.TakeAll()
	p.forgetSent(new(backlog))
}
