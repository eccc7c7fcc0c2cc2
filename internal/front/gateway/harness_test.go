package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/stats"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// start runs a gateway in this process, and returns its address.
func start(t *testing.T, config Config) string {
	address, _ := startObserved(t, config)
	return address
}

// startWithDefaults starts a gateway with the shipped timeouts.
func startWithDefaults(t *testing.T, cluster *testcluster.Cluster) string {
	return start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}, Clients: conn.Config{PlainWriteTimeout: conn.DefaultPlainWriteTimeout}})
}

// startObserved also returns the gateway's figures. INFO would count its own call in them.
// Unless config says otherwise, a plain write gets as long as any other request, as in [testcluster.Options].
func startObserved(t *testing.T, config Config, changes ...func(*gateway)) (address string, totals func() stats.Totals) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	config.Clients.Logger = slog.New(slog.DiscardHandler)
	config.Cluster.Timeout = cmp.Or(config.Cluster.Timeout, DefaultRequestTimeout)
	g, err := newGateway(config)
	if err != nil {
		t.Fatal(err)
	}
	for _, change := range changes {
		change(g)
	}
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- g.serve(ctx, listener) }()
	t.Cleanup(func() {
		stop()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
	return listener.Addr().String(), g.server.Recorder().Totals
}

// A user is a plain Redis connection.
type user struct {
	t       *testing.T
	socket  net.Conn
	replies *resp.Reader
}

func connect(t *testing.T, address string) *user {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	return newUser(t, socket)
}

func newUser(t *testing.T, socket net.Conn) *user {
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(testcluster.Patience))
	return &user{t: t, socket: socket, replies: resp.NewReader(socket)}
}

// send writes commands, whose words are separated by spaces, as one pipeline.
func (u *user) send(commands ...string) {
	u.t.Helper()
	var wire []byte
	for _, command := range commands {
		wire = resp.AppendCommand(wire, strings.Fields(command)...)
	}
	if _, err := u.socket.Write(wire); err != nil {
		u.t.Fatal(err)
	}
}

func (u *user) read() resp.Value {
	u.t.Helper()
	value, err := u.replies.ReadValue()
	if err != nil {
		u.t.Fatal(err)
	}
	return value
}

// script pipelines lines of the form "command => reply". A reply that ends in "..." is a prefix.
// At an empty line it reads the replies, and begins another pipeline.
func (u *user) script(lines ...string) {
	u.t.Helper()
	if end := slices.Index(lines, ""); end >= 0 {
		u.script(lines[:end]...)
		u.script(lines[end+1:]...)
		return
	}
	commands, replies := make([]string, len(lines)), make([]string, len(lines))
	for i, line := range lines {
		commands[i], replies[i], _ = strings.Cut(line, " => ")
	}
	u.send(commands...)
	for i, want := range replies {
		got := u.read().String()
		if prefix, partial := strings.CutSuffix(want, "..."); got != want && (!partial || !strings.HasPrefix(got, prefix)) {
			u.t.Errorf("%.80s: got %.200s, want %.200s", commands[i], got, want)
		}
	}
}

// drain counts the replies until the gateway closes the connection.
func (u *user) drain() (replies int) {
	u.t.Helper()
	for ; ; replies++ {
		if _, err := u.replies.ReadRaw(); os.IsTimeout(err) {
			u.t.Fatal("the gateway kept the connection open")
		} else if err != nil {
			return replies
		}
	}
}
