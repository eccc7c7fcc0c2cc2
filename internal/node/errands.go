package node

import (
	"bytes"
	"errors"
	"io"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/peer"
)

// On a link for sweeps, each frame of steps is answered by one of outcomes, after errandWait at most. A slower
// step's outcome goes with a later answer, so one partition without a quorum delays no other. Both are strings and varints:
//
//	steps     | payload ... |
//	outcomes  | ( payload | outcome, or 0 after an error | its order, if it is Ordered ) ... |
const (
	purposeSweep peer.Purpose = "sweep"
	errandWait                = 50 * time.Millisecond
)

// An errandDesk runs the steps of one sweeper. It belongs to the core.
type errandDesk struct {
	node     *Node
	running  map[string]bool // by payload
	outcomes []byte
	idle     chan struct{}
}

func (n *Node) newErrandDesk() *errandDesk {
	return &errandDesk{node: n, running: map[string]bool{}}
}

// exchangeOn sends a frame on a link for sweeps, and returns the answer.
func exchangeOn(conn *peer.Conn, frame []byte) ([]byte, error) {
	return exchangeWithin(errandSilence, conn, frame)
}

func exchangeWithin(limit time.Duration, conn *peer.Conn, frame []byte) ([]byte, error) {
	if err := errors.Join(conn.SetDeadline(time.Now().Add(limit)), conn.WriteFrame(frame)); err != nil {
		return nil, err
	}
	return conn.ReadFrame()
}

// serveExchanges is the other end.
func (n *Node) serveExchanges(conn *peer.Conn, exchange func([]byte) ([]byte, error)) error {
	for {
		frame, err := conn.ReadFrame()
		if err == nil {
			frame, err = exchange(bytes.Clone(frame)) // the log keeps the payloads
		}
		if err == nil {
			err = errors.Join(conn.SetDeadline(time.Now().Add(2*errandIdle)), conn.WriteFrame(frame))
		}
		if errors.Is(err, io.EOF) || n.life.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// exchange is called off the core.
func (d *errandDesk) exchange(steps []byte) (outcomes []byte, err error) {
	var requests []*call.Request
	partitions := len(d.node.Map().Partitions)
	for in := wire.NewReader(steps); in.Len() > 0 && partitions > 0; {
		c := call.New(in.Bytes())
		if c.Decode() != nil || c.Step == nil || !c.Step.Kind.Settles() {
			return nil, wire.ErrMalformed
		}
		requests = append(requests, &call.Request{Partition: c.Step.Slot.Partition(partitions), Write: true, Payload: c.Payload})
	}
	idle := make(chan struct{}, 1)
	d.node.Post(func() {
		d.idle = idle
		d.start(requests)
	})
	select {
	case <-idle:
	case <-time.After(errandWait):
	}
	d.node.OnCore(func() { outcomes, d.outcomes = d.outcomes, nil })
	return outcomes, nil
}

func (d *errandDesk) start(requests []*call.Request) {
	for _, request := range requests {
		if !d.running[string(request.Payload)] {
			d.running[string(request.Payload)] = true
			request.Owner = ownRequest(func() { d.end(request) })
			d.node.host.Submit(request)
		}
	}
}

// answerTo returns that of a step that has ended, or the zero Answer after an error.
func answerTo(request *call.Request) (answer twophase.Answer) {
	if reply, err := resp.Decode(request.Reply.Body, resp.RESP3); err == nil && reply.Kind == resp.Bulk {
		answer, _ = twophase.ParseAnswer(reply.Bytes) // this node has made it
	}
	return answer
}

func (d *errandDesk) end(request *call.Request) {
	answer := answerTo(request)
	d.outcomes = wire.AppendUint(wire.AppendBytes(d.outcomes, request.Payload), uint64(answer.Outcome))
	if answer.Outcome == twophase.Ordered {
		d.outcomes = answer.Order.Append(d.outcomes)
	}
	if delete(d.running, string(request.Payload)); len(d.running) == 0 {
		select {
		case d.idle <- struct{}{}:
		default:
		}
	}
}
