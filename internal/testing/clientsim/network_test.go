package clientsim

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

var errReset = errors.New("connection reset")

// A link is one connection. The driver has it as a net.Conn, and the rest belongs to its node. The world's mutex guards it.
type link struct {
	net.Conn // nil, for the methods that the driver does not call
	world    *world
	node     int

	// up and down are when the latest bytes arrive each way. Nothing passes them.
	up, down time.Time
	// input has arrived at the node, and output at the driver.
	input, output []byte
	arrived       *sync.Cond
	// isBroken says that the driver can use it no more, and isGone that the node has heard so.
	isBroken, isGone bool

	session
}

func address(node int) string { return "node" + strconv.Itoa(node) + ":1" }

func (w *world) dial(_ context.Context, _, to string) (net.Conn, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	l := &link{world: w, node: int(to[len("node")] - '0'), arrived: sync.NewCond(&w.mu), session: newSession()}
	w.links = append(slices.DeleteFunc(w.links, func(old *link) bool { return old.isBroken }), l)
	return l, nil
}

// carry runs arrive after a network delay, behind whatever was sent that way before, and once the node is awake.
func (l *link) carry(last *time.Time, arrive func()) {
	w := l.world
	*last = latest(time.Now().Add(w.upTo(time.Millisecond)), last.Add(1), w.frozenUntil[l.node])
	w.at(*last, arrive)
}

func (l *link) Write(data []byte) (int, error) {
	l.world.mu.Lock()
	defer l.world.mu.Unlock()
	if l.isBroken {
		return 0, errReset
	}
	if w := l.world; w.favoursLateAttempts && bytes.Contains(data, []byte("INCR")) && !bytes.Contains(data, []byte("AGAIN")) && w.random.IntN(8) == 0 {
		// These first attempts are delayed, and the driver loses the connection meanwhile.
		l.up = latest(l.up, time.Now().Add(w.upTo(300*time.Millisecond)))
		w.at(time.Now().Add(w.upTo(5*time.Millisecond)), l.reset)
	}
	// The two halves may be parted by a fault.
	cut := l.world.random.IntN(len(data) + 1)
	for _, half := range [][]byte{slices.Clone(data[:cut]), slices.Clone(data[cut:])} {
		l.carry(&l.up, func() { l.receive(half) })
	}
	return len(data), nil
}

func (l *link) receive(data []byte) {
	l.input = append(l.input, data...)
	for !l.isGone {
		size, _ := new(resp.Framer).Frame(l.input)
		if size == 0 {
			return
		}
		request, _ := resp.ParseValue(l.input[:size])
		var args []string
		for _, arg := range request.Elements {
			args = append(args, arg.Text())
		}
		l.input = l.input[size:]
		l.serve(args)
	}
}

func (l *link) send(wire string) {
	l.carry(&l.down, func() {
		l.output = append(l.output, wire...)
		l.arrived.Broadcast()
	})
}

func (l *link) Read(into []byte) (int, error) {
	l.world.mu.Lock()
	defer l.world.mu.Unlock()
	for len(l.output) == 0 && !l.isBroken {
		l.arrived.Wait()
	}
	if l.isBroken {
		return 0, errReset
	}
	size := copy(into, l.output)
	l.output = l.output[size:]
	return size, nil
}

func (l *link) Close() error {
	l.world.mu.Lock()
	defer l.world.mu.Unlock()
	l.reset()
	return nil
}

// reset ends the connection for the driver at once. What that has sent may still arrive, however late.
func (l *link) reset() {
	l.isBroken = true
	l.arrived.Broadcast()
	if l.world.random.IntN(2) == 0 && !l.world.favoursLateAttempts {
		l.isGone = true
	} else {
		l.carry(&l.up, func() { l.isGone = true })
	}
}

func (*link) SetDeadline(time.Time) error { return nil }

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
