package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// serve starts a listener of cluster "a", and returns its address and the links that it admits.
func serve(t testing.TB, credentials Credentials) (string, chan *Conn) {
	listener := must(Listen("127.0.0.1:0", credentials, testShares))
	admitted := make(chan *Conn, 8)
	var serving sync.WaitGroup
	serving.Go(func() {
		listener.Serve(t.Context(), func() Hello { return Hello{Cluster: "a", Sender: "listener"} }, func(conn *Conn) {
			admitted <- conn
			<-t.Context().Done()
		})
	})
	t.Cleanup(serving.Wait)
	return listener.Addr().String(), admitted
}

func link(t testing.TB, credentials Credentials) (caller, listener *Conn) {
	address, admitted := serve(t, credentials)
	caller = must(Dial(t.Context(), address, credentials, Hello{Purpose: "test", Sender: "caller"}))
	t.Cleanup(func() { _ = caller.Close() })
	return caller, <-admitted
}

func mutualTLS(t testing.TB) *tls.Config {
	files := testcluster.NewCertificate(t)
	return must(LoadMutualTLS(files.Cert, files.Key, files.CA))
}

func plainAndTLS(t *testing.T, test func(t *testing.T, caller, listener *Conn)) {
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": mutualTLS(t)} {
		t.Run(name, func(t *testing.T) {
			caller, listener := link(t, Credentials{Secret: "s", TLS: config})
			test(t, caller, listener)
		})
	}
}

func TestHellosCross(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, caller, listener *Conn) {
		if caller.Remote() != (Hello{Cluster: "a", Sender: "listener"}) || listener.Remote() != (Hello{Purpose: "test", Sender: "caller", Level: clustermap.NewestLevel}) {
			t.Fatalf("got %+v and %+v", caller.Remote(), listener.Remote())
		}
	})
}

func TestEitherSecretMakesASignedLink(t *testing.T) {
	both := Credentials{Secret: "old", SecondSecret: "new"}
	for _, one := range []Credentials{{Secret: "old"}, {Secret: "new"}} {
		for _, ends := range [][2]Credentials{{one, both}, {both, one}} {
			address, admitted := serve(t, ends[0])
			caller := must(Dial(t.Context(), address, ends[1], Hello{}))
			if err := errors.Join(caller.WriteFrame([]byte("x")), caller.Close()); err != nil || string(must((<-admitted).ReadFrame())) != "x" {
				t.Errorf("%+v: the frame was lost: %v", ends, err)
			}
		}
	}
}

func TestStrangersAreRefused(t *testing.T) {
	ours := mutualTLS(t)
	foreign, anonymous := mutualTLS(t), ours.Clone()
	foreign.RootCAs, anonymous.Certificates = ours.RootCAs, nil
	for name, c := range map[string]struct {
		listener, caller Credentials
		cluster          string
		want             error // nil for any
	}{
		"wrong secret":        {listener: Credentials{Secret: "s"}, caller: Credentials{Secret: "t"}, want: ErrWrongSecret},
		"no secret":           {listener: Credentials{Secret: "s"}, want: ErrWrongSecret},
		"listener has none":   {caller: Credentials{Secret: "s"}, want: ErrWrongSecret},
		"other cluster":       {cluster: "b", want: ErrWrongCluster},
		"no TLS":              {listener: Credentials{TLS: ours}},
		"unwanted TLS":        {caller: Credentials{TLS: ours}},
		"no certificate":      {listener: Credentials{TLS: ours}, caller: Credentials{TLS: anonymous}},
		"foreign certificate": {listener: Credentials{TLS: ours}, caller: Credentials{TLS: foreign}},
	} {
		var admitted chan *Conn
		t.Run(name, func(t *testing.T) {
			var address string
			address, admitted = serve(t, c.listener)
			if _, err := Dial(t.Context(), address, c.caller, Hello{Cluster: c.cluster}); err == nil || c.want != nil && !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
		})
		if len(admitted) > 0 {
			t.Errorf("%s: the listener admitted the link", name)
		}
	}
}

type recorder struct {
	*net.TCPConn
	sent bytes.Buffer
}

func (r *recorder) Write(data []byte) (int, error) {
	r.sent.Write(data)
	return r.TCPConn.Write(data)
}

func TestRecordedHandshakeIsUseless(t *testing.T) {
	const secret = "correct horse battery staple"
	address, _ := serve(t, Credentials{Secret: secret})
	tap := &recorder{TCPConn: must(net.Dial("tcp", address)).(*net.TCPConn)}
	defer tap.Close()
	if err := newConn(tap, nil, nil).handshake(t.Context(), func(c *Conn) error { return c.call(secret, Hello{}) }); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(tap.sent.String(), secret) {
		t.Fatal("the secret crossed the wire")
	}
	replay := newConn(must(net.Dial("tcp", address)), nil, nil)
	defer replay.Close()
	must(replay.stream.Write(tap.sent.Bytes()))
	replay.frames.limit = maxHandshakeFrame
	must(replay.readChallenge())
	if verdict := must(replay.ReadFrame()); len(verdict) != 0 {
		t.Fatal("the replay was accepted")
	}
}

func TestDialNamesWhatItReached(t *testing.T) {
	for greeting, want := range map[string]error{"-ERR unknown command\r\n": ErrNotTallow, magic + "\x01": ErrVersion, "": context.DeadlineExceeded} {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go func() {
			conn := must(listener.Accept())
			defer conn.Close()
			must(io.WriteString(conn, greeting))
			_, _ = io.Copy(io.Discard, conn)
		}()
		patience := testcluster.Patience
		if greeting == "" {
			patience = time.Second
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		if _, err := Dial(ctx, listener.Addr().String(), Credentials{}, Hello{}); !errors.Is(err, want) {
			t.Errorf("after %q got %v, want %v", greeting, err, want)
		}
		cancel()
		listener.Close()
	}
}

func TestListenStaysOnLoopbackWithoutASecret(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		if _, err := Listen(address, Credentials{}, testShares); err == nil || !strings.Contains(err.Error(), "TALLOW_CLUSTER_SECRET") {
			t.Errorf("%s: got %v", address, err)
		}
	}
}

func TestByteStream(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, caller, listener *Conn) {
		want := pattern(1, 3*streamChunk+5)
		go func() {
			must(caller.Write(want))
			caller.Close()
		}()
		if got := must(io.ReadAll(listener)); !bytes.Equal(got, want) {
			t.Fatalf("got %d bytes, or other ones", len(got))
		}
	})
}

func TestReadSurvivesADeadline(t *testing.T) {
	caller, listener := link(t, Credentials{})
	frame := appendFrame(nil, []byte("late"))
	must(caller.stream.Write(frame[:10]))
	must(0, listener.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
	if _, err := listener.ReadFrame(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
	must(0, listener.SetReadDeadline(time.Time{}))
	must(caller.stream.Write(slices.Concat(frame[10:], frame)))
	if frames := must(listener.ReadFrames()); len(frames) != 2 || string(frames[0]) != "late" {
		t.Fatalf("got %q", frames)
	}
}

// An address may have passed to another process, which must not take the call for one from its own peer.
func TestACallForAnotherProcessReachesNoHandler(t *testing.T) {
	address, admitted := serve(t, Credentials{})
	if _, err := Dial(t.Context(), address, Credentials{}, Hello{Sender: "mistaken", Receiver: "gone"}); !errors.Is(err, errWrongReceiver) {
		t.Errorf("the caller got %v", err)
	}
	defer must(Dial(t.Context(), address, Credentials{}, Hello{Sender: "right", Receiver: "listener"})).Close()
	if from := (<-admitted).Remote().Sender; from != "right" || len(admitted) > 0 {
		t.Errorf("the listener admitted %q, and %d more", from, len(admitted))
	}
}
