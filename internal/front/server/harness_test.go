package server

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/sys/wait"
)

const patience = 30 * time.Second

// A variant is one of the ways in which bytes can reach a conn.
type variant struct {
	name          string
	portable, tls bool
	host          func(testing.TB) *wait.Loop
}

var variants = []variant{
	{name: "native"},
	{name: "native-tls", tls: true},
	{name: "portable", portable: true},
	{name: "portable-tls", portable: true, tls: true},
}

// A fixture is a running server and its backend.
type fixture struct {
	*Server
	t         testing.TB
	backend   *fakeBackend
	address   string
	clientTLS *tls.Config
	stop      func()
}

// inEveryVariant runs a test against a fresh server of each variant.
func inEveryVariant(t *testing.T, config conn.Config, test func(*testing.T, *fixture)) {
	for _, v := range variants {
		t.Run(v.name, func(t *testing.T) {
			t.Parallel()
			test(t, start(t, v, config, newFakeBackend()))
		})
	}
}

// start runs a server. When the test ends, it checks that nothing is still held.
func start(t testing.TB, v variant, config conn.Config, backend *fakeBackend) *fixture {
	f := &fixture{t: t, backend: backend}
	if v.tls {
		config.TLS, f.clientTLS = selfSigned(t)
	}
	config.Portable = v.portable
	if v.host != nil {
		config.Host = v.host(t)
	}
	f.Server = New(config, backend)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	f.address = listener.Addr().String()

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { backend.run(ctx) })
	running.Go(func() {
		if err := f.Serve(ctx, listener); err != nil {
			t.Error(err)
		}
	})
	f.stop = func() { cancel(); running.Wait() }
	t.Cleanup(func() {
		defer f.stop()
		f.eventually("everything is released", func() bool {
			stats := f.Stats()
			return stats.Connections == 0 && stats.BufferedBytes == 0 && backend.openStreams.Load() == 0
		})
	})
	return f
}

func selfSigned(t testing.TB) (server, client *tls.Config) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	must(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}},
		&tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) eventually(what string, holds func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timed out waiting until %s: %+v", what, f.Stats())
		}
	}
}

type testClient struct {
	net.Conn
	t      testing.TB
	reader *resp.Reader
}

func (f *fixture) dial() *testClient {
	f.t.Helper()
	socket, err := net.Dial("tcp", f.address)
	must(f.t, err)
	f.t.Cleanup(func() { _ = socket.Close() })
	must(f.t, socket.SetDeadline(time.Now().Add(patience)))
	c := &testClient{Conn: socket, t: f.t}
	if f.clientTLS != nil {
		c.Conn = tls.Client(socket, f.clientTLS)
	}
	c.reader = resp.NewReader(c.Conn)
	return c
}

// send writes commands, whose words are separated by spaces, in one piece.
func (c *testClient) send(commands ...string) {
	c.t.Helper()
	var wire []byte
	for _, line := range commands {
		wire = resp.AppendCommand(wire, strings.Split(line, " ")...)
	}
	c.sendRaw(string(wire))
}

func (c *testClient) sendRaw(wire string) {
	c.t.Helper()
	_, err := io.WriteString(c, wire)
	must(c.t, err)
}

func (c *testClient) read() resp.Value {
	c.t.Helper()
	value, err := c.reader.ReadValue()
	must(c.t, err)
	return value
}

// expect reads replies, each of which must start as given.
func (c *testClient) expect(replies ...string) {
	c.t.Helper()
	for _, want := range replies {
		if got := c.read().String(); !strings.HasPrefix(got, want) {
			c.t.Fatalf("got %.200s, want %.200s", got, want)
		}
	}
}

// converse takes commands and the starts of their replies in turn.
func (c *testClient) converse(script ...string) {
	c.t.Helper()
	for ; len(script) > 0; script = script[2:] {
		c.send(script[0])
		c.expect(script[1])
	}
}

// expectEnd requires that no further whole reply comes before the connection ends.
func (c *testClient) expectEnd() {
	c.t.Helper()
	value, err := c.reader.ReadValue()
	if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, syscall.ECONNRESET) {
		c.t.Fatalf("got %.100s and %v, want the end of the connection", value, err)
	}
}

func (*fakeBackend) OpenEdge(*conn.Conn) EdgeHandler { panic("this node is no edge") }
