package goredis

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
)

// go-redis parses a reply only from a connection. So a reply that the adapter has
// taken apart, or put together, is read from memory by a client that has no server.
var replayer struct {
	sync.Mutex
	client  *redis.Client
	replies bytes.Reader
}

// replay gives commands their replies, which are in wire form.
func replay(replies []byte, cmds ...redis.Cmder) {
	replayer.Lock()
	defer replayer.Unlock()
	if replayer.client == nil {
		replayer.client = redis.NewClient(&redis.Options{
			Addr: "memory", Protocol: 2, DisableIdentity: true, MaxRetries: -1, PoolSize: 1,
			MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
			Dialer: func(context.Context, string, string) (net.Conn, error) {
				return &memoryConn{greeting: *strings.NewReader("-ERR unknown command 'hello'\r\n"), replies: &replayer.replies}, nil
			},
		})
	}
	replayer.replies.Reset(replies)
	defer replayer.replies.Reset(nil)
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
