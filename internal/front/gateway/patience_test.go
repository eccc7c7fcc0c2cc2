package gateway

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A sheddingLink has its node refuse a command for overload, for as long as some refusals are left.
// It spoils the command's name, and changes the error that this draws.
type sheddingLink struct {
	net.Conn
	name    []byte
	left    *atomic.Int64
	replies *bufio.Reader
	unread  []byte
}

func (l *sheddingLink) Write(requests []byte) (int, error) {
	spoiled := bytes.Clone(requests)
	for at := bytes.Index(spoiled, l.name); at >= 0 && l.left.Add(-1) >= 0; at = bytes.Index(spoiled, l.name) {
		spoiled[at] = '?'
	}
	return l.Conn.Write(spoiled)
}

func (l *sheddingLink) Read(into []byte) (size int, err error) {
	if len(l.unread) == 0 {
		if l.unread, err = l.replies.ReadBytes('\n'); bytes.HasPrefix(l.unread, []byte("-ERR")) && bytes.Contains(l.unread, []byte("'?")) {
			l.unread = []byte("-" + command.ErrOverloaded + "\r\n")
		}
	}
	size = copy(into, l.unread)
	l.unread = l.unread[size:]
	return size, err
}

// The nodes refuse far more than the gateway's budget for retries covers.
func TestOverloadRefusesNoPlainCommandThatSpansSlots(t *testing.T) {
	t.Parallel()
	const clients = 200
	cluster := testcluster.Start(t, testcluster.Options{})
	for _, scene := range []struct{ shed, command, want string }{
		{"mset", "MSET a# 1 b# 2", "+OK"},
		{"exists", "EXISTS none# nothing#", ":0"},
		{"BLOCKSTEP", "MSETNX c# 1 d# 2", ":1"},
		{"BLOCKSTEP", "SINTERCARD 2 e# f#", ":0"},
		{"SCAN", "KEYS none", "*[]"},
		{"XREAD", "XREAD STREAMS g# h# 0 0", "_"},
		{"EXISTS", "BLPOP i# j# 0.01", "_"},
	} {
		t.Run(strings.Fields(scene.command)[0], func(t *testing.T) {
			t.Parallel()
			var left atomic.Int64
			dial := func(ctx context.Context, network, address string) (net.Conn, error) {
				socket, err := new(net.Dialer).DialContext(ctx, network, address)
				if err != nil {
					return nil, err
				}
				return &sheddingLink{Conn: socket, name: []byte(scene.shed), left: &left, replies: bufio.NewReader(socket)}, nil
			}
			address := start(t, Config{
				Cluster: driver.Options{Seeds: cluster.Seeds(), Dial: dial, Timeout: time.Hour, QuietAfter: time.Hour},
				Clients: conn.Config{PlainWriteTimeout: time.Hour},
			})
			var users []*user
			for range clients {
				users = append(users, connect(t, address))
			}
			left.Store(clients)
			for i, u := range users {
				u.send(strings.ReplaceAll(scene.command, "#", strconv.Itoa(i)))
			}
			for _, u := range users {
				if got := u.read().String(); got != scene.want {
					t.Fatalf("got %s, want %s", got, scene.want)
				}
			}
			if left.Load() > 0 {
				t.Errorf("%d refusals were never made", left.Load())
			}
		})
	}
}
