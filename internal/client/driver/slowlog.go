package driver

import (
	"context"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// SetSender has nodes' slow logs ascribe the Caller's requests to a gateway's client. See survey.Sender.
func (c *Caller) SetSender(sender string) { c.sender = sender }

// senders is what a connection has told its node about whose requests it carries.
type senders struct {
	latest            string
	accepted, refused bool
}

// announceSender precedes a request. It uses the form without a reply once the node has accepted
// the other, which it does only from a user with all permissions.
func (c *conn) announceSender(sender string, now instant) {
	s := &c.senders
	switch {
	case sender == s.latest || s.refused:
	case s.accepted:
		c.put([]byte("*3\r\n$6\r\nTALLOW\r\n$4\r\nFROM\r\n"), now)
		c.out.bytes = resp.AppendArgument(c.out.bytes, sender)
	default:
		c.ask(resp.AppendCommand(nil, "TALLOW", "SENDER", sender), func(reply Reply, _ error) {
			s.accepted = string(reply) == ":1\r\n"
			s.refused = !s.accepted
		})
	}
	s.latest = sender
}

// Survey has a slot's primary put an encoded survey.Question to all.
func (c *Client) Survey(ctx context.Context, slot clustermap.Slot, question []byte) (Reply, error) {
	return c.await(ctx, newRawRequest(slot, "TALLOW", "SURVEY", string(question)))
}

// ReportGateway leaves a gateway's encoded report at the primary of a slot.
func (c *Client) ReportGateway(ctx context.Context, slot clustermap.Slot, report []byte) error {
	_, err := c.await(ctx, newRawRequest(slot, "TALLOW", "GATEWAY", string(report)))
	return err
}
