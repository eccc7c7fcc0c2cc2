package conn

import (
	"bytes"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/pubsub"
)

// A hubLink passes a relay's requests to the node's hub, in batches and on another goroutine.
// Matching many patterns takes long, and the connection's worker may be the core.
type hubLink struct {
	*pubsub.Link
	isBusy bool
	// next are the requests of the next batch, and holder the call that is charged for them.
	next   [][][]byte
	holder *Call
}

// ServeRelay answers TALLOW RELAY, after which the connection belongs to the hub.
func (c *Conn) ServeRelay(op *Call) {
	hub := c.worker.server.config.Hub
	if err := hub.Check(); err != nil {
		op.Refuse(err.Error())
		return
	}
	p := c.openPushes()
	p.hubLink, p.heldBehind = &hubLink{Link: hub.Open(p.inbox)}, op.Number
	p.hubLink.Guard = c.relayGuard(nil)
	op.Answer(resp.AppendOK(op.Reply.Body))
}

func (c *Conn) queueForHub(args [][]byte) {
	const argumentBytes = 48
	l := c.pushes.hubLink
	if l.holder == nil {
		l.holder = c.NewPart(nil)
		c.touch()
	}
	kept := make([][]byte, len(args))
	for i, arg := range args {
		kept[i] = bytes.Clone(arg)
		l.holder.hold(argumentBytes + len(arg))
	}
	l.next = append(l.next, kept)
}

// feedHub starts the next batch, unless the relay has much left to read. So its own messages can't make it fall behind.
func (c *Conn) feedHub() {
	const mostUnread = 1 << 20
	l := c.pushes.hubLink
	if l.isBusy || l.holder == nil || c.unreadBytes() > mostUnread {
		return
	}
	batch, holder := l.next, l.holder
	l.isBusy, l.next, l.holder = true, nil, nil
	go func() {
		for _, args := range batch {
			l.Handle(args)
		}
		c.Post(func() {
			l.isBusy = false
			holder.Release()
			c.touch()
		})
	}()
}

// close takes a link that may be nil, or closed.
func (l *hubLink) close() {
	if l == nil {
		return
	}
	if l.holder != nil {
		l.holder.Release()
	}
	l.next, l.holder = nil, nil
	go l.Close()
}
