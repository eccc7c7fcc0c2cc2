package driver

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/duplex"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Parked calls and subscriptions have connections of their own, since on the main one their waits would look like silence.

// The subcommands of TALLOW that end the greeting of each kind of connection.
var (
	mainModes  = []string{"PIECES", "RUNS", "CONCURRENT", "TAGGED"}
	edgeModes  = append([]string{"EDGE"}, mainModes...)
	parkModes  = []string{"RUNS", "TAGGED"}
	relayModes = []string{"RELAY"}
)

func (c *Client) dialSide(ctx context.Context, address string, modes []string) (net.Conn, error) {
	socket, node, err := connect(ctx, &c.options, address, modes)
	if err != nil {
		return nil, err
	}
	if err := c.identity.check(node.cluster); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return socket, nil
}

// A parkLink is the one that a node's parked calls share.
type parkLink struct {
	*duplex.Link
	lease startLease
}

func (c *Client) parkLinkTo(address string) *parkLink {
	c.mu.Lock()
	defer c.unlock()
	if l := c.parkLinks[address]; l == nil || l.Life().Err() != nil {
		dial := func(ctx context.Context) (net.Conn, error) { return c.dialSide(ctx, address, parkModes) }
		c.parkLinks[address] = &parkLink{Link: duplex.Open(c.life, duplex.Options{Address: address, Dial: dial, Patience: c.options.patience()})}
	}
	return c.parkLinks[address]
}

// park runs a command that may wait at a key's primary. If ctx ends first, it has the node
// end the command, and still waits for the outcome, until that primary is replaced.
// If waiting ends, the command times out where it stands in line. It is cancelled only if its node does not see to that.
func (c *Client) park(ctx context.Context, round *blockingPop, key, wire []byte) (Reply, error) {
	waiting, place := round.waiting, round.place
	b := c.enterWaitSite(key)
	defer c.leaveWaitSite(b)
	type outcome struct {
		reply Reply
		err   error
	}
	link, answered := c.parkLinkTo(b.address), make(chan outcome, 1)
	var isAnswered atomic.Bool
	answer := func(first outcome) (isFirst bool) {
		if isFirst = !isAnswered.Swap(true); isFirst {
			answered <- first
		}
		return isFirst
	}
	if round.needsLease {
		defer link.holdLease(c)()
	}
	place.noteServed(false)
	tag := link.Send(wire, func(frame []byte, err error) {
		if kind := Reply(frame).item().Kind; err == nil && kind != resp.Status && !Reply(frame).isError() && !isAnswered.Load() {
			place.noteServed(true)
		}
		if !isAnswered.Load() {
			answer(outcome{reply: Reply(frame).Clone(), err: err})
		}
	})
	tell := func(word string) {
		link.Send(resp.AppendCommand(nil, "TALLOW", word, strconv.Itoa(tag)), duplex.Ignore)
	}
	cancel := func() { tell("CANCEL") }
	caller := ctx
	ctx, end := context.WithCancel(ctx)
	defer end()
	defer context.AfterFunc(ctx, cancel)()
	place.noteRound(&sentRound{site: b, link: link.Link, isAnswered: &isAnswered, recall: end})
	inLineBy := now() + heldRound // many return together, and their primary must first put them in order
	defer context.AfterFunc(waiting, func() {
		select {
		case <-ctx.Done():
		case <-time.After(inLineBy - now()):
			tell("EXPIRE")
			time.AfterFunc(heldRound, end)
		}
	})()
	var first outcome
	select {
	case <-b.deserted:
		if answer(outcome{err: duplex.GiveUp(errReplaced)}) {
			cancel()
		}
		first = <-answered
	case first = <-answered:
	}
	place.endRound((first.err != nil || first.reply.isError() && mayPass(first.reply.Err())) && caller.Err() == nil)
	if first.reply.isError() {
		c.followRedirect(b, first.reply.Err())
		return nil, first.reply.Err()
	}
	return first.reply, first.err
}
