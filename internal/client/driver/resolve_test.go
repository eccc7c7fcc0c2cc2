package driver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A detour is a connection that keeps what is written from the first INCR on, and hears no more from then.
type detour struct {
	net.Conn
	armed *atomic.Bool
	taken atomic.Bool
	kept  []byte
	// full gets the connection once it has kept a pop.
	full chan *detour
}

func (d *detour) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("INCR")) && d.armed.Swap(false) {
		d.taken.Store(true)
	}
	if !d.taken.Load() {
		return d.Conn.Write(data)
	}
	if !bytes.Contains(d.kept, []byte("LPOP")) {
		if d.kept = append(d.kept, data...); bytes.Contains(data, []byte("LPOP")) {
			d.full <- d
		}
	}
	return len(data), nil
}

func (d *detour) Read(data []byte) (int, error) {
	for {
		if n, err := d.Conn.Read(data); err != nil || !d.taken.Load() {
			return n, err
		}
	}
}

func (d *detour) Close() error {
	if d.taken.Load() {
		return nil
	}
	return d.Conn.Close()
}

// deliver lets the node have what was kept, and returns once that has been through the log.
func (d *detour) deliver(t *testing.T, observer *Client, marker string) {
	if _, err := fmt.Fprintf(d.Conn, "%sSET %s 1\r\n", d.kept, marker); err != nil {
		t.Fatal(err)
	}
	testcluster.Eventually(t, func() error {
		reply, err := observer.Do(t.Context(), "GET", marker)
		if err == nil && reply.IsNull() {
			return ErrNull
		}
		return err
	})
}

func TestPopInDoubtIsResolvedBehindACancelledWrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for _, c := range []struct {
		name          string
		ran, callerID bool
		want, left    string
	}{
		{name: "has run", ran: true, want: `"first"`, left: ":1"},
		{name: "has run under the caller's ID", ran: true, callerID: true, want: `"first"`, left: ":1"},
		{name: "arrives late", want: "UNKNOWN", left: ":2"},
		{name: "arrives late under the caller's ID", callerID: true, want: "UNKNOWN", left: ":1"},
	} {
		t.Run(c.name, func(t *testing.T) {
			armed, full := new(atomic.Bool), make(chan *detour, 1)
			options := Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience, QuietAfter: time.Hour}
			observer := newClientFor(t, options)
			options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				socket, err := new(net.Dialer).DialContext(ctx, network, address)
				return &detour{Conn: socket, armed: armed, full: full}, err
			}
			stream, tag := newClientFor(t, options).Stream(), fmt.Sprintf("{%x}", c.name)
			send(t, stream, "RPUSH", tag+"jobs", "first", "second").wantReply(t, ":2")
			popper := stream
			if c.callerID {
				popper = stream.Once(idNow("pop"))
			}

			armed.Store(true)
			ctx, cancel := context.WithCancel(t.Context())
			counted := make(outcome, 1)
			stream.Send(ctx, counted, "INCR", tag+"n")
			popped := send(t, popper, "LPOP", tag+"jobs")
			link := receive(t, full)
			defer link.Conn.Close()
			cancel()
			_ = counted.wantError(t, "UNKNOWN")
			if c.ran {
				link.deliver(t, observer, tag+"marker")
			}
			_ = link.SetReadDeadline(time.Now())
			if c.ran {
				popped.wantReply(t, c.want)
			} else {
				_ = popped.wantError(t, c.want)
				link.deliver(t, observer, tag+"marker")
			}
			if c.callerID {
				send(t, popper, "LPOP", tag+"jobs").wantReply(t, `"first"`)
			}
			send(t, stream, "LLEN", tag+"jobs").wantReply(t, c.left)
		})
	}
}

func newClientFor(t *testing.T, options Options) *Client {
	c, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// expectFence returns the next command, which must take the pop's request ID.
func (n *fakeNode) expectFence(pop call) call {
	return n.expect("ONCE " + pop.args[1] + " EXISTS " + pop.args[3])
}

func TestPopInDoubtIsResolvedBehindAWriteInDoubtThatIsRefused(t *testing.T) {
	f := newFakeCluster(t)
	node, c := f.nodes[0], f.client(Options{QuietAfter: time.Hour})
	stream := c.Stream()
	counted, popped := send(t, stream, "INCR", "n"), send(t, stream, "LPOP", "k")
	count, pop := node.expect("INCR n"), node.expect("LPOP k")
	count.reply("-UNKNOWN")
	pop.reply("-UNKNOWN")
	node.expect(count.String()).reply("-OOM")
	node.expect(pop.String()).reply("-" + string(errOutOfTurn))
	_ = counted.wantError(t, "UNKNOWN")
	for _, refusal := range []string{"-CLUSTERDOWN", "-OOM", "-IDREUSED"} {
		fence := node.expectFence(pop)
		_ = send(t, stream, "DEL", "k").wantError(t, "TRYAGAIN")
		fence.reply(refusal)
	}
	node.expect(pop.String()).reply("+job")
	popped.wantReply(t, "+job")
	removed := send(t, stream, "DEL", "k")
	node.expect("DEL k").reply(":1")
	removed.wantReply(t, ":1")
}

func TestPopInDoubtThatIsRefusedIsResolved(t *testing.T) {
	f := newFakeCluster(t)
	node, c := f.nodes[0], f.client(Options{QuietAfter: time.Hour})
	refuse := func(ctx context.Context, popper Caller) (outcome, call) {
		popped := make(outcome, 1)
		popper.Send(ctx, popped, "LPOP", "k")
		pop := node.expect("LPOP k")
		pop.reply("-UNKNOWN")
		node.expect(pop.String()).reply("-OOM")
		return popped, node.expectFence(pop)
	}

	popped, fence := refuse(t.Context(), c.Caller)
	counted := send(t, c.Caller, "INCR", "n") // other callers go on meanwhile
	node.expect("INCR n").reply(":1")
	counted.wantReply(t, ":1")
	fence.reply(":1")
	_ = popped.wantError(t, "UNKNOWN")

	ctx, cancel := context.WithCancel(t.Context())
	popped, _ = refuse(ctx, c.Stream())
	cancel()
	age(c, 0)
	age(c, c.options.Timeout)
	if err := popped.wantError(t, "UNKNOWN"); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}

	popped, _ = refuse(t.Context(), c.Stream())
	age(c, 2*longestRun)
	_ = popped.wantError(t, "UNKNOWN")
}
