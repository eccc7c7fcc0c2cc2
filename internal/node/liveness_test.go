package node

import (
	"bytes"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/repl/replica"
	"lanternfall.example/tallow/internal/serve"
	"lanternfall.example/tallow/internal/sys/openfiles"
)

// newTestLink returns a link, and the frames that reach its other end.
func newTestLink(t *testing.T) (*link, <-chan []byte) {
	listener, err := peer.Listen("127.0.0.1:0", peer.Credentials{}, openfiles.Shares{Handshakes: 8, Links: 8})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	arrived := make(chan []byte, 1024)
	go listener.Serve(t.Context(), func() peer.Hello { return peer.Hello{} }, func(conn *peer.Conn) {
		for frame, err := conn.ReadFrame(); err == nil; frame, err = conn.ReadFrame() {
			arrived <- bytes.Clone(frame)
		}
		_ = conn.Close()
	})
	conn, err := peer.Dial(t.Context(), listener.Addr().String(), peer.Credentials{}, peer.Hello{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return &link{conn: conn, queue: peer.NewQueue(conn, 1<<20)}, arrived
}

// A turn that has queued a large frame may go on to a long command, and flushes only after that.
// If it is the disk that holds the turn up, the peers must hear of that.
func TestSignsOfLifeDoNotWaitForATurnToEnd(t *testing.T) {
	l, arrived := newTestLink(t)
	n := &Node{config: Config{Tuning: serve.DefaultTuning()}, links: map[clustermap.NodeID]*link{1: l}}
	n.publishLinks()
	l.add([]byte("entries"))
	heartbeats := n.newHeartbeatTimer(func() bool { return true })
	defer heartbeats.stop()
	heartbeats.postpone()
	select {
	case frame := <-arrived:
		if !bytes.HasSuffix(frame, replica.SignOfLife(0, true)) || !bytes.Contains(frame, []byte("entries")) {
			t.Fatalf("got %q", frame)
		}
	case <-time.After(2 * maxBusy):
		t.Fatal("nothing was sent")
	}
}
