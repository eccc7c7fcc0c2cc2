package goredis

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
)

// go-redis parses a reply only from a connection. So a reply that the adapter has
// taken apart, or put together, is read from memory by a client that has no server.
type replayer struct {
	client  *redis.Client
	replies bytes.Reader
}

// Each is used by one call at a time, since a command may pass its reply to a slow writer.
var idleReplayers = make(chan *replayer, 64)

func takeReplayer() *replayer {
	select {
	case idle := <-idleReplayers:
		return idle
	default:
	}
	r := new(replayer)
	r.client = redis.NewClient(&redis.Options{
		Addr: "memory", Protocol: 2, DisableIdentity: true, MaxRetries: -1, PoolSize: 1,
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
		Dialer: func(context.Context, string, string) (net.Conn, error) {
			return &memoryConn{greeting: *strings.NewReader("-ERR unknown command 'hello'\r\n"), replies: &r.replies}, nil
		},
	})
	return r
}

func (r *replayer) release() {
	r.replies.Reset(nil)
	select {
	case idleReplayers <- r:
	default:
		_ = r.client.Close()
	}
}

// replay gives commands their replies, which are in wire form.
func replay(replies []byte, cmds ...redis.Cmder) {
	replayer := takeReplayer()
	defer replayer.release()
	replayer.replies.Reset(replies)
	attempts := make([]redis.Cmder, len(cmds))
	for i, cmd := range cmds {
		cmd.SetErr(nil)
		attempts[i] = attempt{Cmder: cmd}
	}
	_ = linkTo(replayer.client).sendAll(context.Background(), attempts)
}

// A memoryConn drops what is written to it.
type memoryConn struct {
	greeting strings.Reader
	replies  io.Reader
}

func (c *memoryConn) Read(p []byte) (int, error) {
	if c.greeting.Len() > 0 {
		return c.greeting.Read(p)
	}
	return c.replies.Read(p)
}

func (*memoryConn) Write(p []byte) (int, error)      { return len(p), nil }
func (*memoryConn) Close() error                     { return nil }
func (*memoryConn) LocalAddr() net.Addr              { return new(net.TCPAddr) }
func (*memoryConn) RemoteAddr() net.Addr             { return new(net.TCPAddr) }
func (*memoryConn) SetDeadline(time.Time) error      { return nil }
func (*memoryConn) SetReadDeadline(time.Time) error  { return nil }
func (*memoryConn) SetWriteDeadline(time.Time) error { return nil }
