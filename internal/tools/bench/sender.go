package bench

import (
	"context"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/tools/bench/fleet"
	"lanternfall.example/tallow/internal/tools/bench/stock"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// A message is a command for a sender. Its owner reuses it, but only once it has been answered.
type message struct {
	key     string
	command []any
	isWrite bool
	// id is empty unless the game server makes its own request IDs.
	id []byte
	// wire is room for a sender to encode it in.
	wire []byte
}

// A sender is a game server's client.
type sender interface {
	// Primary returns the address to which a key's requests go, if that is known.
	Primary(key string) string
	Connect(context.Context) error
	Close() error
	Resends() uint64
	send(m *message, done client.Callback)
}

// goSender is Tallow's own client.
type goSender struct {
	*client.Client
	edges *driver.EdgeWatch
	ctx   context.Context
}

func newGoSender(c *client.Client) goSender {
	edges := new(driver.EdgeWatch)
	return goSender{c, edges, edges.Context()}
}

func (s goSender) Primary(key string) string {
	if edge := s.edges.Edge(); edge != "" && key == workload.BoardKey {
		return edge
	}
	return s.Client.Primary(key)
}

func (s goSender) Resends() uint64 { return s.Stats().Resends }

func (s goSender) send(m *message, done client.Callback) {
	caller := s.At(m.key)
	if len(m.id) > 0 {
		caller = caller.Once(string(m.id))
	}
	caller.Send(s.ctx, done, m.command...)
}

// stockSender imitates a Redis library.
type stockSender struct{ *fleet.Client }

func (s stockSender) Primary(key string) string { return s.Address(clustermap.SlotOf(key)) }

func (s stockSender) send(m *message, done client.Callback) {
	request := fleet.Request{Slot: clustermap.SlotOf(m.key), Done: done}
	if len(m.id) > 0 {
		request.Effect = fleet.WriteWithID
		m.wire = resp.AppendCommandHeader(m.wire[:0], len(m.command)+2)
		m.wire = resp.AppendArgument(resp.AppendArgument(m.wire, "ONCE"), m.id)
	} else {
		if m.isWrite {
			request.Effect = fleet.PlainWrite
		}
		m.wire = resp.AppendCommandHeader(m.wire[:0], len(m.command))
	}
	for _, word := range m.command {
		m.wire = stock.AppendWord(m.wire, word)
	}
	request.Wire = m.wire
	s.Send(request)
}
