package server

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/resp"
)

// How a stop treats a client depends on how long that is silent. So these tests run on a simulated clock.

// stopGrace is a gateway's.
const stopGrace = 2 * time.Second

// A pipeListener accepts one connection in memory.
type pipeListener struct {
	conns   chan net.Conn
	closing sync.Once
}

func (*pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

func (l *pipeListener) Accept() (net.Conn, error) {
	if socket, isOpen := <-l.conns; isOpen {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closing.Do(func() { close(l.conns) })
	return nil
}

// aroundStop runs a story about one client, which has written. Its beginStop returns once the server has looked at that client.
func aroundStop(t *testing.T, story func(c *testClient, backend *fakeBackend, beginStop func())) {
	synctest.Test(t, func(t *testing.T) {
		backend, listener := newFakeBackend(), &pipeListener{conns: make(chan net.Conn, 1)}
		near, far := net.Pipe()
		listener.conns <- far
		go backend.run(t.Context())
		ctx, stop := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		serving.Go(func() {
			if err := New(conn.Config{Portable: true, ShutdownGrace: stopGrace}, backend).Serve(ctx, listener); err != nil {
				t.Error(err)
			}
		})
		defer serving.Wait()
		defer stop()
		defer near.Close()
		c := &testClient{Conn: near, t: t, reader: resp.NewReader(near)}
		c.converse("SET b 0", "+OK")
		story(c, backend, func() {
			stop()
			synctest.Wait()
		})
	})
}

// Stock clients drop all the replies of a pipeline that breaks off.
func TestStopFinishesAPipelineThatHasBegun(t *testing.T) {
	aroundStop(t, func(c *testClient, _ *fakeBackend, beginStop func()) {
		c.sendRaw("PI")
		beginStop()
		time.Sleep(stopGrace * 3 / 4)
		c.sendRaw("NG\r\nSET b 1\r\n")
		c.expect("+PONG", "+OK")
		c.expectEnd()
	})
}

// redis-py writes a pipeline in parts that end with whole commands, and begins the next as soon as it has the replies.
func TestStopCutsNoPipelineThatComesInParts(t *testing.T) {
	aroundStop(t, func(c *testClient, _ *fakeBackend, beginStop func()) {
		const parts, pause = 5, 200 * time.Millisecond
		beginStop()
		for range parts {
			c.send("SET b 1")
			time.Sleep(pause)
		}
		c.expect(slices.Repeat([]string{"+OK"}, parts)...)
		c.send("SET b 2")
		c.expectEnd()
	})
}

// A client that is busy with one reply says nothing for a while, and may then go on writing for long before it has read the rest.
func TestStopOutlastsAWriterThatPausesAndGoesOn(t *testing.T) {
	aroundStop(t, func(c *testClient, _ *fakeBackend, beginStop func()) {
		beginStop()
		for range 10 {
			time.Sleep(time.Second)
			c.send("PING")
		}
	})
}

func TestStopLetsAWatchedBlockEnd(t *testing.T) {
	for _, watchTakes := range []time.Duration{0, 2 * stopGrace} {
		aroundStop(t, func(c *testClient, backend *fakeBackend, beginStop func()) {
			time.AfterFunc(watchTakes, backend.hold("b"))
			c.send("WATCH b")
			synctest.Wait()
			beginStop()
			c.expect("+OK")
			time.Sleep(stopGrace / 2) // longer than the silence that ends a pipeline
			c.send("MULTI", "SET b 1", "EXEC")
			c.expect("+OK", "+QUEUED", "*[+OK]")
		})
	}
}
